// The directory of an export. It is complete once it has a manifest.
//
// Workers write their files under staging names, which readers skip. The driver then creates the claim, a copy of its
// manifest, with a conditional write. From there on only that export can be completed, and any driver completes it.
#pragma once

#include "object_store/object_store.h"
#include "protocol/export_messages.h"
#include "runtime/future.h"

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

Result<std::shared_ptr<ObjectStore>> open_export_store(std::string_view url, Environment& environment);
std::string format_staging_name(std::string_view file_name);

class ExportDestination {
 public:
  // pool runs the requests to store.
  ExportDestination(std::shared_ptr<ObjectStore> store, std::string url, Executor& pool)
      : store_(std::move(store)), url_(std::move(url)), pool_(pool) {}

  // Fails if the directory has anything but the files of exports without a claim.
  Task<Status> check_is_unused();
  // Verifies the files of result, gives them their names, deletes those of other attempts, and writes the manifest.
  Task<Status> complete_export(const ExportResult& result);
  // After complete_export() has failed: whether another run may still complete that result.
  bool may_have_claim() const { return may_have_claim_; }
  // Deletes the staged files whose final names start with name_prefix.
  Task<Status> delete_staged_files(std::string name_prefix);

 private:
  using FileSizes = std::map<std::string, uint64_t, std::less<>>;

  Task<Result<FileSizes>> list_files();
  Task<Result<FileSizes>> list_unclaimed_files();
  Task<Status> complete_claimed_export();
  Task<Status> publish_files(std::span<const ExportedFile> files);
  Status check_file_exists(const FileSizes& sizes, std::string_view name, uint64_t size_bytes) const;
  Error make_complete_export_error() const;

  const std::shared_ptr<ObjectStore> store_;
  const std::string url_;
  Executor& pool_;
  bool may_have_claim_ = false;
};

}  // namespace sidedb
