#include "bulk_load/driver/input_listing.h"

#include <filesystem>

#include "bulk_load/driver/object_download.h"
#include "bulk_load/input/file_description.h"
#include "bulk_load/input/file_listing.h"
#include "runtime/node.h"
#include "runtime/rpc.h"

namespace sidedb {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kListingTimeout = 60s;

using Files = std::vector<InputFile>;
// Loaders with the same host and import directories, which therefore see the same files.
using LoaderGroup = std::vector<const NodeConfig*>;
using GroupKey = std::pair<std::string, std::vector<std::string>>;

Error make_unknown_files_error(const NodeConfig& loader) {
  Error error = make_error(ErrorCode::kUnavailable,
                           "{} does not respond, so the files that only it can see are unknown", loader.name);
  error.hint = "Start the loader, or remove it with \"sidedb node remove\".";
  return error;
}

template <typename Request>
Task<Result<typename Request::Response>> call_group(const LoaderGroup& group, Request request) {
  RpcChannelPool channels;
  for (const NodeConfig* loader : group) {
    if (!co_await channels.get_channel(loader->get_rpc_address()).call(GetNodeStatus{}, kStatusTimeout)) continue;
    auto response = co_await channels.get_channel(loader->get_bulk_address()).call(request, kListingTimeout);
    if (response || !is_retryable(response.get_error().code)) co_return response;
  }
  co_return make_unknown_files_error(*group.front());
}

// The key of the group that confirms that loader belongs to it, or nullopt.
Task<std::optional<GroupKey>> find_group_of_loader(const std::map<GroupKey, LoaderGroup>& groups,
                                                   const NodeConfig& loader) {
  for (const auto& [key, group] : groups) {
    if (key.first != loader.host) continue;
    const CompareImportDirectories request{loader.name};
    const Result<bool> is_member = co_await call_group(group, request);
    if (is_member && *is_member) co_return key;
  }
  co_return std::nullopt;
}

// The cluster file of the driver may be older than that of a loader, so only the loaders of a host know its import
// directories.
Task<Result<std::vector<LoaderGroup>>> group_loaders(LoadContext& context) {
  const std::vector<const NodeConfig*> loaders = context.resources.clients.get_cluster().list_nodes(Role::kLoader);
  RpcChannelPool channels;
  std::vector<Task<Result<std::vector<std::string>>>> calls;
  calls.reserve(loaders.size());
  for (const NodeConfig* loader : loaders) {
    calls.push_back(channels.get_channel(loader->get_rpc_address()).call(GetImportDirectories{}, kStatusTimeout));
  }
  const auto responses = co_await wait_for_all(std::move(calls));
  std::map<GroupKey, LoaderGroup> responsive_groups;
  for (size_t i = 0; i < loaders.size(); ++i) {
    if (responses[i]) responsive_groups[{loaders[i]->host, *responses[i]}].push_back(loaders[i]);
  }
  std::map<GroupKey, size_t> group_indexes;
  std::vector<LoaderGroup> groups;
  for (size_t i = 0; i < loaders.size(); ++i) {
    const NodeConfig* loader = loaders[i];
    std::optional<GroupKey> key;
    if (responses[i]) {
      key.emplace(loader->host, *responses[i]);
    } else {
      key = co_await find_group_of_loader(responsive_groups, *loader);
    }
    if (!key) co_return make_unknown_files_error(*loader);
    if (key->second.empty()) continue;
    const auto [entry, is_new] = group_indexes.try_emplace(*std::move(key), groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(loader);
  }
  co_return groups;
}

// Two groups or import directories have a file of one name, size and sampled contents, and only its whole contents can
// tell them apart.
Task<Status> check_copies_are_equal(const ClusterConfig& cluster, const ListedFile& listed,
                                    std::shared_ptr<const InputFile> copy, const LoaderGroup& copy_group) {
  LoaderGroup group = cluster.list_nodes(Role::kLoader);
  std::erase_if(group, [&](const NodeConfig* loader) { return std::ranges::count(listed.readers, loader->name) == 0; });
  for (uint64_t begin = 0; begin < copy->size_bytes; begin += kDigestTaskBytes) {
    std::vector<Task<Result<uint64_t>>> calls;
    calls.push_back(call_group(group, DigestImportFile{listed.file, begin, begin + kDigestTaskBytes}));
    calls.push_back(call_group(copy_group, DigestImportFile{copy, begin, begin + kDigestTaskBytes}));
    const std::vector<Result<uint64_t>> digests = co_await wait_for_all(std::move(calls));
    for (const Result<uint64_t>& digest : digests) SIDEDB_CO_TRY(digest);
    if (*digests[0] == *digests[1]) continue;
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} and {} have different versions of {}",
                         listed.readers.front(), copy_group.front()->name, copy->relative_path);
  }
  co_return Ok{};
}

// The table, the sampled hash, the first row, whether the path is relative, and the path.
using CopyKey = std::tuple<std::string, uint64_t, uint64_t, bool, std::string>;
// Into the listed files.
using CopyIndexes = std::map<CopyKey, size_t>;

// Two files that share one of their keys are copies.
std::array<CopyKey, 2> list_copy_keys(const std::string& table, const InputFile& file) {
  return {CopyKey{table, file.content_hash, file.get_first_row(), false, file.path},
          CopyKey{table, file.content_hash, file.get_first_row(), true, file.relative_path}};
}

// A file that another group has listed too gains readers, if they know it by the same path.
Task<Status> add_imported_file(const ClusterConfig& cluster, std::vector<ListedFile>& listed_files,
                               CopyIndexes& indexes, const std::string& table, std::shared_ptr<InputFile> file,
                               const LoaderGroup& group) {
  size_t index = listed_files.size();
  for (const CopyKey& key : list_copy_keys(table, *file)) {
    if (const auto copy = indexes.find(key); copy != indexes.end()) index = std::min(index, copy->second);
  }
  auto listed = listed_files.begin() + static_cast<ptrdiff_t>(index);
  if (listed == listed_files.end()) {
    for (const CopyKey& key : list_copy_keys(table, *file)) indexes.emplace(key, index);
    listed = listed_files.insert(listed, {table, file});
  } else if (listed->file->path == file->path && std::ranges::count(listed->readers, group[0]->name) > 0) {
    co_return Ok{};
  } else if (listed->file->path != file->path || listed->file->modification_time != file->modification_time) {
    if (file->size_bytes > kMaximumFullyHashedBytes && file->get_first_row() == 0) {
      SIDEDB_CO_TRY(co_await check_copies_are_equal(cluster, *listed, file, group));
    }
    if (listed->file->path == file->path) {
      const auto merged = std::make_shared<InputFile>(*listed->file);
      merged->copy_modification_times.push_back(file->modification_time);
      listed->file = merged;
    }
  }
  if (listed->file->path != file->path) co_return Ok{};
  for (const NodeConfig* loader : group) listed->readers.push_back(loader->name);
  co_return Ok{};
}

Task<Result<Files>> list_group_files(const LoaderGroup& group, const ListImportFiles& request) {
  Result<Files> files = co_await call_group(group, request);
  if (!files.has_error(ErrorCode::kConfigFileError)) co_return files;
  Error error = make_error(ErrorCode::kConfigFileError,
                           "{} on {}; if a volume is not mounted there, the load would lack its files",
                           files.get_error().message, group.front()->name);
  error.hint = "Mount the volume. If the directory is meant to have no input, create a file named .keep in it.";
  co_return error;
}

Task<Status> add_imported_files(const ClusterConfig& cluster, const std::vector<LoaderGroup>& groups,
                                const std::string& table, const ListImportFiles& request,
                                std::vector<ListedFile>& listed_files, CopyIndexes& indexes) {
  if (groups.empty()) {
    co_return make_error(ErrorCode::kConfigFileError, "--on-workers needs a loader with import_directories");
  }
  std::vector<Task<Result<Files>>> listings;
  listings.reserve(groups.size());
  for (const LoaderGroup& group : groups) listings.push_back(list_group_files(group, request));
  std::vector<Result<Files>> results = co_await wait_for_all(std::move(listings));

  // Equal paths keep their order, so the row ranges of a Parquet file stay together.
  std::multimap<std::filesystem::path, std::pair<std::shared_ptr<InputFile>, const LoaderGroup*>> files_by_path;
  for (size_t i = 0; i < groups.size(); ++i) {
    SIDEDB_CO_TRY(results[i]);
    for (InputFile& file : *results[i]) {
      const auto shared_file = std::make_shared<InputFile>(std::move(file));
      files_by_path.emplace(shared_file->listed_path, std::pair(shared_file, &groups[i]));
    }
  }
  for (const auto& [path, entry] : files_by_path) {
    SIDEDB_CO_TRY(co_await add_imported_file(cluster, listed_files, indexes, table, entry.first, *entry.second));
  }
  if (!files_by_path.empty()) co_return Ok{};
  co_return make_error(ErrorCode::kUndefinedFile, "no file inside the loaders' import_directories matches {}",
                       request.pattern);
}

Task<Status> add_local_files(Executor& file_pool, const std::string& table, const ListImportFiles& request,
                             std::vector<ListedFile>& listed_files) {
  SIDEDB_CO_ASSIGN(Files files, co_await run_blocking(file_pool, [&] {
                     return list_local_files(get_environment().get_file_system(), request.pattern, request.options);
                   }));
  if (files.empty()) co_return make_error(ErrorCode::kUndefinedFile, "no file matches {}", request.pattern);
  for (InputFile& file : files) listed_files.push_back({table, std::make_shared<InputFile>(std::move(file))});
  co_return Ok{};
}

// listed has a spooled_file, and lacks its description.
Task<Status> add_spooled_file(LoadContext& context, const std::string& name, const ReadOptions& options,
                              ListedFile listed, std::vector<ListedFile>& listed_files) {
  SIDEDB_CO_ASSIGN(Files files, co_await run_blocking(context.resources.file_pool, [&] {
                     return describe_input_file(*listed.spooled_file, name, options);
                   }));
  for (InputFile& file : files) {
    listed.file = std::make_shared<InputFile>(std::move(file));
    listed_files.push_back(listed);
  }
  co_return Ok{};
}

Task<Status> add_objects(LoadContext& context, const std::string& table, const ListImportFiles& request,
                         std::vector<ListedFile>& listed_files) {
  if (context.options.is_on_workers)
    co_return make_error(ErrorCode::kInvalidParameterValue, "--on-workers cannot read s3:// URLs");
  SIDEDB_CO_ASSIGN(const auto objects, co_await download_objects(context, request.pattern));
  for (const DownloadedObject& object : objects) {
    const ListedFile listed{.table = table, .spooled_file = object.file};
    SIDEDB_CO_TRY(co_await add_spooled_file(context, object.url, request.options, listed, listed_files));
  }
  co_return Ok{};
}

// Some exporters write a file without even a header for each empty partition.
Status remove_empty_parts(std::vector<ListedFile>& files) {
  std::set<std::string_view> tables_with_header;
  for (const ListedFile& listed : files) {
    if (!listed.file->lacks_header) tables_with_header.insert(listed.table);
  }
  for (const ListedFile& listed : files) {
    if (tables_with_header.contains(listed.table)) continue;
    return make_error(ErrorCode::kBadCopyFileFormat, "{}, line 1: no header line: the input is empty",
                      listed.file->path);
  }
  std::erase_if(files, [](const ListedFile& listed) { return listed.file->lacks_header; });
  return Ok{};
}

}  // namespace

Result<std::shared_ptr<File>> ListedFile::open_on_driver() const {
  if (spooled_file) return spooled_file;
  SIDEDB_ASSIGN(std::shared_ptr<File> opened, open_local_file(get_environment().get_file_system(), *file));
  return opened;
}

Task<Result<std::vector<ListedFile>>> list_input_files(LoadContext& context, const SpooledStreams& streams) {
  const LoadOptions& options = context.options;
  const ClusterConfig& cluster = context.resources.clients.get_cluster();
  std::vector<ListedFile> files;
  CopyIndexes copy_indexes;
  std::vector<LoaderGroup> groups;
  if (options.is_on_workers) {
    SIDEDB_CO_ASSIGN(groups, co_await group_loaders(context));
  }
  for (size_t i = 0; i < options.inputs.size(); ++i) {
    const LoadInput& input = options.inputs[i];
    if (streams[i]) {
      const ListedFile listed{.table = input.table, .spooled_file = streams[i], .is_stream = true};
      SIDEDB_CO_TRY(co_await add_spooled_file(context, input.stream_name, options.read_options, listed, files));
      continue;
    }
    for (const std::string& pattern : input.patterns) {
      ListImportFiles request{pattern, options.read_options};
      // An empty file may be a failed extract, whose rows replace-table would delete.
      request.options.allows_missing_header = options.mode != LoadMode::kReplaceTable || options.allows_empty_input;
      if (pattern.starts_with(kS3UrlPrefix)) {
        SIDEDB_CO_TRY(co_await add_objects(context, input.table, request, files));
        continue;
      }
      Task<Status> listing = options.is_on_workers
                                 ? add_imported_files(cluster, groups, input.table, request, files, copy_indexes)
                                 : add_local_files(context.resources.file_pool, input.table, request, files);
      SIDEDB_CO_TRY(co_await listing);
    }
  }
  if (files.empty()) co_return make_error(ErrorCode::kInvalidParameterValue, "the load has no input files");
  SIDEDB_CO_TRY(remove_empty_parts(files));
  co_return files;
}

uint64_t compute_input_fingerprint(std::span<const ListedFile> files) {
  uint64_t fingerprint = 0;
  for (const ListedFile& listed : files) {
    if (listed.file->get_first_row() == 0) fingerprint += compute_checksum(listed.table, listed.file->content_hash);
  }
  return fingerprint;
}

}  // namespace sidedb
