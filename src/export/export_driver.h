// Holds a position, lets the scan workers write the files, and completes the export. See docs/export.md.
#pragma once

#include "export/export_destination.h"
#include "holds/hold_client.h"

namespace sidedb {

constexpr uint32_t kDefaultExportHoldSeconds = 48 * 3600;
// S3 renames a file by copying it, which takes seconds.
constexpr uint32_t kExportFileThreadCount = 16;

struct ExportOptions {
  ExportSource source;  // without lsn and table
  ExportFormat format = ExportFormat::kParquet;
  std::string url;
  uint32_t hold_seconds = kDefaultExportHoldSeconds;  // zero releases the position at the end
  std::function<void(size_t finished_count, size_t part_count)> report_progress;
};

// file_pool runs the blocking calls.
Task<Result<ExportResult>> run_export(const ClusterConfig& cluster, HoldClient& holds, Executor& file_pool,
                                      ExportOptions options);

}  // namespace sidedb
