#include "bulk_load/driver/load_identity.h"

#include <set>

#include "bulk_load/driver/import_task.h"
#include "bulk_load/formats/file_digest.h"
#include "bulk_load/input/directory_values.h"

namespace sidedb {
namespace {

// The fields must not be aggregates, whose serialization changes when they gain a member.
uint64_t hash_fields(const auto&... fields) {
  std::string bytes;
  (append_serialized(bytes, fields), ...);
  return compute_checksum(bytes);
}

uint64_t hash_tables(const FileTables& tables) {
  std::set<std::pair<ObjectId, uint64_t>> identities;
  for (const auto& table : tables) identities.emplace(table->get_object_id(), table->truncation_count);
  return hash_fields(identities);
}

// Covers what each file is read as, so it does not matter whether an option or a default has selected that.
uint64_t hash_options(const LoadOptions& options, std::span<const ListedFile> files) {
  const ReadOptions& read_options = options.read_options;
  std::set<uint64_t> syntax_hashes;
  for (const ListedFile& listed : files) {
    const TextSyntax& syntax = listed.file->syntax;
    if (listed.file->parquet_rows) continue;
    syntax_hashes.insert(hash_fields(syntax.format, syntax.delimiter, syntax.null_text, listed.file->encoding));
  }
  const std::set ignored_columns(read_options.ignored_columns.begin(), read_options.ignored_columns.end());
  const ValueFormat& format = read_options.value_format;
  uint64_t hash = hash_fields(options.mode, options.policy, options.keeps_last_duplicate, options.since_lsn,
                              options.since_unix_microseconds, syntax_hashes, read_options.skipped_line_count,
                              read_options.has_header, read_options.columns, ignored_columns, format.date_formats,
                              format.time_zone.empty() ? "UTC" : format.time_zone, format.has_decimal_comma,
                              format.trims_fields, format.has_quoted_nulls);
  // Labels store this hash, so the default of a newer option must not change it.
  if (read_options.escape != '"') hash = hash_fields(hash, read_options.escape);
  return format.binary_format == BinaryFormat::kStandard ? hash : hash_fields(hash, format.binary_format);
}

uint64_t hash_input(const LoadOptions& options, std::span<const ListedFile> files, const FileTables& tables,
                    std::span<const uint64_t> digests) {
  // Each table's object id, and each of its files' content_hash and digest.
  std::map<ObjectId, std::vector<std::pair<uint64_t, uint64_t>>> table_files;
  for (size_t i = 0; i < files.size(); ++i) {
    auto& hashes = table_files[tables[i]->get_object_id()];
    if (hashes.empty() || files[i].file->get_first_row() == 0) hashes.emplace_back(files[i].file->content_hash, 0);
    hashes.back().second += digests[i];
    // A published load had no invalid directory name, so an error must change the hash too.
    const auto values = parse_directory_values(*files[i].file, *tables[i], options.read_options, options.mode);
    if (!values || !values->empty()) hashes.back().second += hash_fields(values ? *values : DirectoryValues());
  }
  if (!options.keeps_last_duplicate) {
    for (auto& [table, hashes] : table_files) std::ranges::sort(hashes);
  }
  return hash_fields(table_files);
}

Task<Result<uint64_t>> read_digest(LoadContext& context, const ListedFile& listed, uint64_t begin, uint64_t end) {
  if (!listed.readers.empty()) {
    LoaderHandle loader;
    DigestImportFile request{listed.file, begin, end};
    co_return co_await run_import_task(context, listed, std::move(request), loader);
  }
  co_return co_await run_blocking(context.resources.file_pool, [&]() -> Result<uint64_t> {
    SIDEDB_TRY(context.check_is_running());
    SIDEDB_ASSIGN(const std::shared_ptr<File> file, listed.open_on_driver());
    return read_range_digest(*file, begin, end, listed.file->get_digested_bytes());
  });
}

Task<Status> add_digest(LoadContext& context, const ListedFile& listed, uint64_t begin, uint64_t& sum) {
  SIDEDB_CO_ASSIGN(const uint64_t digest, co_await read_digest(context, listed, begin, begin + kDigestTaskBytes));
  sum += digest;
  co_return Ok{};
}

Task<Result<std::vector<uint64_t>>> read_digests(LoadContext& context, std::span<const ListedFile> files) {
  std::vector<uint64_t> digests(files.size());
  std::vector<Task<Status>> tasks;
  for (size_t i = 0; i < files.size(); ++i) {
    if (files[i].file->get_first_row() != 0) continue;
    for (uint64_t begin = 0; begin < files[i].file->get_digested_bytes(); begin += kDigestTaskBytes) {
      tasks.push_back(add_digest(context, files[i], begin, digests[i]));
    }
  }
  if (context.options.is_on_workers) context.use_loaders(tasks.size());
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  co_return digests;
}

// Object ids ascend, and the id of a table's map is never below the table's own.
bool is_any_table_newer(const FileTables& tables, const PublishedLoad& published) {
  const MapId last_map = std::ranges::max(published.tables);
  return std::ranges::any_of(tables, [&](const auto& table) { return table->get_object_id().value > last_map.value; });
}

}  // namespace

LoadIdentity compute_load_identity(const LoadOptions& options, std::span<const ListedFile> files,
                                   const FileTables& tables, std::span<const uint64_t> digests) {
  return {hash_tables(tables), hash_options(options, files), hash_input(options, files, tables, digests)};
}

Task<Status> check_load_identity(LoadContext& context, std::span<const ListedFile> files, const FileTables& tables,
                                 const PublishedLoad& published) {
  const auto make_reuse_error = [&](std::string_view difference) {
    Error error = make_error(ErrorCode::kDuplicateObject, "label \"{}\" was already published at LSN {}, {}",
                             context.options.label, published.publish_lsn, difference);
    error.hint = "A label applies only once. Give this load a new label.";
    return error;
  };
  if (!published.identity) {
    if (published.input_fingerprint == context.plan.input_fingerprint && !is_any_table_newer(tables, published)) {
      co_return Ok{};
    }
    co_return make_reuse_error("from different input or into other tables");
  }
  if (published.identity->tables_hash != hash_tables(tables)) {
    co_return make_reuse_error("into other tables, or before one of these was recreated or truncated");
  }
  if (published.identity->options_hash != hash_options(context.options, files)) {
    co_return make_reuse_error("with different options or another format");
  }
  SIDEDB_CO_ASSIGN(const std::vector<uint64_t> digests, co_await read_digests(context, files));
  if (published.identity->input_hash != hash_input(context.options, files, tables, digests)) {
    co_return make_reuse_error("from different input");
  }
  co_return Ok{};
}

}  // namespace sidedb
