#include "export/export_destination.h"

#include <nlohmann/json.hpp>

namespace sidedb {
namespace {

Result<std::vector<ObjectInfo>> list_unfinished_files(ObjectStore& store, std::string_view url) {
  SIDEDB_ASSIGN(std::vector<ObjectInfo> objects, store.list_objects(""));
  for (const ObjectInfo& object : objects) {
    const std::string& name = object.name;
    if (name.starts_with(kExportFilePrefix) && name.find('/') == std::string::npos &&
        name.find("-attempt") != std::string::npos && (name.ends_with(".parquet") || name.ends_with(".csv")))
      continue;
    return Error{ErrorCode::kDuplicateObject,
                 name == kExportManifestName ? fmt::format("{} has a complete export already", url)
                                             : fmt::format("{} is not empty: it has {:?}", url, name),
                 "", "Give each export a directory of its own."};
  }
  return objects;
}

std::string format_manifest(const ExportResult& result) {
  const ExportSource& source = result.source;
  nlohmann::ordered_json manifest;
  manifest[source.query.empty() ? "table" : "query"] = source.query.empty() ? source.table_name : source.query;
  manifest["format"] = result.format == ExportFormat::kCsv ? "csv" : "parquet";
  manifest["lsn"] = source.lsn.value;
  if (source.since_lsn) manifest["since"] = source.since_lsn.value;
  manifest["rows"] = result.count_rows();
  for (const auto& [name, type_name] : result.contents.columns)
    manifest["columns"].push_back({{"name", name}, {"type", type_name}});
  manifest["primary_key"] = result.primary_key;
  for (const auto& [name, row_count, size_bytes] : result.contents.files)
    manifest["files"].push_back({{"name", name}, {"rows", row_count}, {"bytes", size_bytes}});
  return manifest.dump(2, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

uint64_t ExportResult::count_rows() const {
  uint64_t row_count = 0;
  for (const ExportedFile& file : contents.files) row_count += file.row_count;
  return row_count;
}

Status check_export_destination(ObjectStore& store, std::string_view url) {
  SIDEDB_TRY(list_unfinished_files(store, url));
  return Ok{};
}

Status complete_export(ObjectStore& store, std::string_view url, const ExportResult& result) {
  SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, list_unfinished_files(store, url));
  std::map<std::string, uint64_t> other_sizes;
  for (const ObjectInfo& object : objects) other_sizes[object.name] = object.size_bytes;
  for (const ExportedFile& file : result.contents.files) {
    if (const auto entry = other_sizes.extract(file.name); entry && entry.mapped() == file.size_bytes) continue;
    return Error{ErrorCode::kUndefinedFile, fmt::format("{} lacks {}, which a scan worker has written", url, file.name),
                 "", "This command and all scan workers must reach the same storage under that URL."};
  }
  for (const auto& [name, size_bytes] : other_sizes) SIDEDB_TRY(store.delete_object(name));
  return store.put_object(std::string(kExportManifestName), format_manifest(result));
}

}  // namespace sidedb
