#include "loader/driver/input_listing.h"

#include "loader/messages.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kListingTimeout = 60s;

using Files = std::vector<InputFile>;
// Loaders with the same host and import directories, which therefore see the same files.
using LoaderGroup = std::vector<const NodeConfig*>;

std::vector<LoaderGroup> group_loaders(const ClusterConfig& cluster) {
  std::map<std::pair<std::string, std::vector<std::string>>, size_t> group_indexes;
  std::vector<LoaderGroup> groups;
  for (const NodeConfig* loader : cluster.list_nodes(Role::kLoader)) {
    if (loader->import_directories.empty()) continue;
    const auto [entry, is_new] = group_indexes.try_emplace({loader->host, loader->import_directories}, groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(loader);
  }
  return groups;
}

Task<Result<Files>> list_group_files(const LoaderGroup& group, const std::string& pattern) {
  RpcChannelPool channels;
  for (const NodeConfig* loader : group) {
    if (!co_await channels.get_channel(loader->get_rpc_address()).call(GetNodeStatus{}, kStatusTimeout)) continue;
    auto files =
        co_await channels.get_channel(loader->get_bulk_address()).call(ListImportFiles{pattern}, kListingTimeout);
    if (files || !is_retryable(files.get_error().code)) co_return files;
  }
  co_return make_error(ErrorCode::kUnavailable, "{} does not respond, so the files that only it can see are unknown",
                       group.front()->name);
}

// A file that another group has listed too gains readers, if they know it by the same path.
void add_imported_file(std::vector<ListedFile>& listed_files, const std::string& table, InputFile file,
                       const LoaderGroup& group) {
  auto listed = std::ranges::find_if(listed_files, [&](const ListedFile& other) {
    return other.file->content_hash == file.content_hash && other.table == table &&
           (other.file->path == file.path ||
            (other.file->relative_path == file.relative_path && !std::ranges::count(other.readers, group[0]->name)));
  });
  if (listed == listed_files.end()) {
    listed = listed_files.insert(listed, {table, std::make_shared<InputFile>(std::move(file))});
  } else if (listed->file->path != file.path || std::ranges::count(listed->readers, group[0]->name) > 0) {
    return;
  }
  for (const NodeConfig* loader : group) listed->readers.push_back(loader->name);
}

Task<Status> add_imported_files(const ClusterConfig& cluster, const std::string& table, const std::string& pattern,
                                std::vector<ListedFile>& listed_files) {
  const std::vector<LoaderGroup> groups = group_loaders(cluster);
  if (groups.empty()) {
    co_return make_error(ErrorCode::kConfigFileError, "--on-workers needs a loader with import_directories");
  }
  std::vector<Task<Result<Files>>> listings;
  listings.reserve(groups.size());
  for (const LoaderGroup& group : groups) listings.push_back(list_group_files(group, pattern));
  std::vector<Result<Files>> results = co_await wait_for_all(std::move(listings));

  bool has_match = false;
  for (size_t i = 0; i < groups.size(); ++i) {
    SIDEDB_CO_TRY(results[i]);
    has_match |= !results[i]->empty();
    for (InputFile& file : *results[i]) add_imported_file(listed_files, table, std::move(file), groups[i]);
  }
  if (has_match) co_return Ok{};
  co_return make_error(ErrorCode::kUndefinedFile, "no file inside the loaders' import_directories matches {}", pattern);
}

Task<Status> add_local_files(Executor& file_pool, const std::string& table, const std::string& pattern,
                             std::vector<ListedFile>& listed_files) {
  SIDEDB_CO_ASSIGN(Files files, co_await run_blocking(file_pool, [&] {
                     return list_local_files(get_environment().get_file_system(), pattern);
                   }));
  if (files.empty()) co_return make_error(ErrorCode::kUndefinedFile, "no file matches {}", pattern);
  for (InputFile& file : files) listed_files.push_back({table, std::make_shared<InputFile>(std::move(file))});
  co_return Ok{};
}

}  // namespace

Task<Result<std::vector<ListedFile>>> list_input_files(const ClusterConfig& cluster, Executor& file_pool,
                                                       const LoadOptions& options) {
  std::vector<ListedFile> files;
  for (const LoadInput& input : options.inputs) {
    for (const std::string& pattern : input.patterns) {
      Task<Status> listing = options.is_on_workers ? add_imported_files(cluster, input.table, pattern, files)
                                                   : add_local_files(file_pool, input.table, pattern, files);
      SIDEDB_CO_TRY(co_await listing);
    }
  }
  if (files.empty()) co_return make_error(ErrorCode::kInvalidParameterValue, "the load has no input files");
  co_return files;
}

uint64_t compute_input_fingerprint(std::span<const ListedFile> files) {
  uint64_t fingerprint = 0;
  for (const ListedFile& listed : files) fingerprint += compute_checksum(listed.table, listed.file->content_hash);
  return fingerprint;
}

}  // namespace sidedb
