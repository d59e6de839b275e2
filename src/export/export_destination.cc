#include "export/export_destination.h"

#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "runtime/retry.h"

namespace sidedb {
namespace {

constexpr std::string_view kExportClaimName = "_manifest.claim";
constexpr std::string_view kStagingSuffix = ".staged";
// After the claim, another run of the command could only fail.
constexpr RetryPolicy kCompletionRetryPolicy{200ms, 2s, 120s};

bool is_export_file_name(std::string_view name) {
  if (absl::ConsumePrefix(&name, "_") && !absl::ConsumeSuffix(&name, kStagingSuffix)) return false;
  return name.starts_with(kExportFilePrefix) && name.find('/') == std::string::npos &&
         name.find("-attempt") != std::string::npos && (name.ends_with(".parquet") || name.ends_with(".csv"));
}

// nullopt if manifest is malformed.
std::optional<std::vector<ExportedFile>> parse_manifest_files(const std::string& manifest) {
  try {
    std::vector<ExportedFile> files;
    for (const auto document = nlohmann::json::parse(manifest); const nlohmann::json& file : document.at("files")) {
      files.push_back({file.at("name"), file.at("rows"), file.at("bytes")});
    }
    return files;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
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

Result<std::shared_ptr<ObjectStore>> open_export_store(std::string_view url, Environment& environment) {
  return open_object_store(url, environment, OpenMode::kCreateShared);
}

std::string format_staging_name(std::string_view file_name) { return fmt::format("_{}{}", file_name, kStagingSuffix); }

Task<Status> ExportDestination::check_is_unused() {
  SIDEDB_CO_TRY(co_await list_unclaimed_files());
  co_return Ok{};
}

Task<Status> ExportDestination::complete_export(const ExportResult& result) {
  SIDEDB_CO_ASSIGN(const FileSizes sizes, co_await list_unclaimed_files());
  for (const ExportedFile& file : result.contents.files)
    SIDEDB_CO_TRY(check_file_exists(sizes, format_staging_name(file.name), file.size_bytes));
  const std::string manifest = format_manifest(result);
  may_have_claim_ = true;
  const auto try_completion = [&]() -> Task<Result<std::string>> {
    SIDEDB_CO_TRY(
        co_await run_blocking(pool_, [&] { return store_->create_object(std::string(kExportClaimName), manifest); }));
    SIDEDB_CO_TRY(co_await complete_claimed_export());
    co_return co_await run_blocking(pool_, [&] { return store_->read_object(std::string(kExportManifestName)); });
  };
  SIDEDB_CO_ASSIGN(const std::string stored_manifest,
                   co_await retry_with_backoff(kCompletionRetryPolicy, try_completion));
  if (stored_manifest == manifest) co_return Ok{};
  may_have_claim_ = false;
  co_return make_complete_export_error();
}

Task<Status> ExportDestination::delete_staged_files(std::string name_prefix) {
  co_return co_await run_blocking(pool_, [&]() -> Status {
    SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, store_->list_objects(""));
    for (const ObjectInfo& object : objects) {
      if (object.name.starts_with("_" + name_prefix)) SIDEDB_TRY(store_->delete_object(object.name));
    }
    return Ok{};
  });
}

Task<Result<ExportDestination::FileSizes>> ExportDestination::list_files() {
  SIDEDB_CO_ASSIGN(const std::vector<ObjectInfo> objects,
                   co_await run_blocking(pool_, [&] { return store_->list_objects(""); }));
  FileSizes sizes;
  for (const ObjectInfo& object : objects) sizes[object.name] = object.size_bytes;
  co_return sizes;
}

Task<Result<ExportDestination::FileSizes>> ExportDestination::list_unclaimed_files() {
  SIDEDB_CO_ASSIGN(FileSizes sizes, co_await list_files());
  if (sizes.contains(kExportClaimName)) {
    // Its driver may have died.
    SIDEDB_CO_TRY(co_await complete_claimed_export());
    co_return make_complete_export_error();
  }
  if (sizes.contains(kExportManifestName)) co_return make_complete_export_error();
  for (const auto& [name, size_bytes] : sizes) {
    if (is_export_file_name(name)) continue;
    co_return Error{ErrorCode::kDuplicateObject, fmt::format("{} is not empty: it has {:?}", url_, name), "",
                    "Give each export a directory of its own."};
  }
  co_return sizes;
}

// A claim is deleted only after the manifest has been written. So all drivers that read a claim and then find no
// manifest have read the same claim, and a late step of one repeats a step of another.
Task<Status> ExportDestination::complete_claimed_export() {
  const std::string claim_name(kExportClaimName);
  const std::string manifest_name(kExportManifestName);
  const Result<std::string> claim = co_await run_blocking(pool_, [&] { return store_->read_object(claim_name); });
  const Result<ObjectInfo> manifest =
      co_await run_blocking(pool_, [&] { return store_->get_object_info(manifest_name); });
  if (manifest.has_error(ErrorCode::kUndefinedFile)) {
    SIDEDB_CO_TRY(claim);
    const std::optional<std::vector<ExportedFile>> files = parse_manifest_files(*claim);
    if (!files) co_return make_error(ErrorCode::kDataCorrupted, "{}/{} is malformed", url_, claim_name);
    SIDEDB_CO_TRY(co_await publish_files(*files));
    SIDEDB_CO_TRY(co_await run_blocking(pool_, [&] { return store_->create_object(manifest_name, *claim); }));
  } else {
    SIDEDB_CO_TRY(manifest);
  }
  // The export is complete even if the claim stays.
  std::ignore = co_await run_blocking(pool_, [&] { return store_->delete_object(claim_name); });
  co_return Ok{};
}

Task<Status> ExportDestination::publish_files(std::span<const ExportedFile> files) {
  std::atomic<bool> has_failed = false;
  const auto move_file = [&](const ExportedFile& file) -> Status {
    if (has_failed) return Ok{};
    Status status = store_->move_object(format_staging_name(file.name), file.name);
    // Another driver may have moved it. Stores differ in their error for a missing source.
    if (status || store_->get_object_info(file.name)) return Ok{};
    has_failed = true;
    return status;
  };
  std::vector<Task<Status>> moves;
  for (const ExportedFile& file : files) moves.push_back(run_blocking(pool_, [&] { return move_file(file); }));
  for (const Status& status : co_await wait_for_all(std::move(moves))) SIDEDB_CO_TRY(status);
  SIDEDB_CO_ASSIGN(FileSizes sizes, co_await list_files());
  for (const ExportedFile& file : files) {
    SIDEDB_CO_TRY(check_file_exists(sizes, file.name, file.size_bytes));
    sizes.erase(file.name);
  }
  co_return co_await run_blocking(pool_, [&]() -> Status {
    for (const auto& [name, size_bytes] : sizes) {
      if (is_export_file_name(name)) SIDEDB_TRY(store_->delete_object(name));
    }
    return Ok{};
  });
}

Status ExportDestination::check_file_exists(const FileSizes& sizes, std::string_view name, uint64_t size_bytes) const {
  if (const auto entry = sizes.find(name); entry != sizes.end() && entry->second == size_bytes) return Ok{};
  return Error{ErrorCode::kUndefinedFile, fmt::format("{} lacks {}, which a scan worker has written", url_, name), "",
               "This command and all scan workers must reach the same storage under that URL. If files were deleted, "
               "empty the directory."};
}

Error ExportDestination::make_complete_export_error() const {
  return {ErrorCode::kDuplicateObject, fmt::format("{} has a complete export already", url_), "",
          "Give each export a directory of its own."};
}

}  // namespace sidedb
