// The RPCs of `sidedb export`. Scan workers offer them on their bulk address, and stop the work of a request when its
// connection closes. The caller holds every position that a request names.
#pragma once

#include "common/ids.h"
#include "common/key_range.h"

namespace sidedb {

enum class ExportFormat : uint8_t { kParquet, kCsv };

struct ExportSource {
  Lsn lsn;
  std::string query;  // if it is not empty, the other members are unused
  std::string table_name;
  MapId table;
  Lsn since_lsn;  // if it is not zero, only the keys that were written after it
};

struct ExportPart {
  KeyRange range;
  NodeName worker;  // the preferred one
};

// Checks that the export of a table can be complete, and divides its keys.
struct PlanExport {
  static constexpr std::string_view kMethod = "scan_worker.plan_export";
  using Response = std::vector<ExportPart>;
  ExportSource source;
  std::vector<NodeName> workers;
};

struct ExportedFile {
  std::string name;
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
};

struct ExportedColumn {
  std::string name;
  std::string type_name;
};

struct ExportedFiles {
  std::vector<ExportedColumn> columns;
  std::vector<ExportedFile> files;
};

struct WriteExportPart {
  static constexpr std::string_view kMethod = "scan_worker.write_export_part";
  using Response = ExportedFiles;
  ExportSource source;
  KeyRange range;
  ExportFormat format = ExportFormat::kParquet;
  std::string url;
  std::string name_prefix;  // of the files; no other request has the same one
  bool writes_empty_file = false;
};

}  // namespace sidedb
