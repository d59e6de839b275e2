// The directory of an export. It is complete once it has a manifest.
#pragma once

#include "object_store/object_store.h"
#include "protocol/export_messages.h"

namespace sidedb {

constexpr std::string_view kExportFilePrefix = "sidedb-";
constexpr std::string_view kExportManifestName = "_manifest.json";

struct ExportResult {
  ExportSource source;
  ExportFormat format = ExportFormat::kParquet;
  std::vector<std::string> primary_key;
  ExportedFiles contents;

  uint64_t count_rows() const;
};

// These block.

// Fails if store has anything but the files of unfinished exports.
Status check_export_destination(ObjectStore& store, std::string_view url);
// Verifies that store has the files of result, deletes those of other attempts, and then writes the manifest.
Status complete_export(ObjectStore& store, std::string_view url, const ExportResult& result);

}  // namespace sidedb
