#include "bulk_load/driver/file_source.h"

#include <ranges>

#include <absl/strings/str_replace.h>

#include "bulk_load/driver/decoding_stage.h"
#include "bulk_load/driver/input_completeness.h"
#include "bulk_load/driver/late_json_keys.h"
#include "bulk_load/driver/load_identity.h"
#include "bulk_load/input/check_evaluator.h"
#include "bulk_load/input/default_evaluator.h"
#include "bulk_load/input/input_errors.h"
#include "bulk_load/input/key_sampler.h"
#include "bulk_load/key_spellings.h"
#include "catalog/databases.h"
#include "catalog/materialized_view.h"
#include "catalog/name_resolution.h"

namespace sidedb {
namespace {

using Tables = std::vector<std::shared_ptr<const Table>>;
using TablesByName = std::map<std::string, std::shared_ptr<const Table>>;

std::string format_quoted_name(const Table& table) {
  const auto escape_quotes = [](const std::string& name) { return absl::StrReplaceAll(name, {{"\"", "\"\""}}); };
  return fmt::format(R"("{}"."{}")", escape_quotes(table.schema_name), escape_quotes(table.name));
}

// name is a table's exact name in the default schema, or it has the spelling of SQL.
Result<std::shared_ptr<const Table>> resolve_table_name(const Catalog& catalog, const std::string& name) {
  const Result<QualifiedName> qualified_name = parse_qualified_name(name);
  Result<std::shared_ptr<const Table>> sql_table =
      qualified_name ? resolve_table(catalog, *qualified_name) : qualified_name.get_error();
  const CatalogRelation exact = find_relation(catalog, QualifiedName{"", name});
  if (exact.kind != RelationKind::kTable) return sql_table;
  if (!sql_table || (*sql_table)->id == exact.table->id) return exact.table;
  return make_error(ErrorCode::kInvalidName, "table name {} is ambiguous: write {} or {}, with the quotes", name,
                    format_quoted_name(**sql_table), format_quoted_name(*exact.table));
}

// Refuses a CHECK constraint that the load would need and cannot evaluate. written_table has the columns of the input.
Status check_conditions_are_supported(const std::shared_ptr<const Table>& table, const Table& written_table,
                                      LoadMode mode) {
  const auto is_written = [&](ColumnId id) { return std::ranges::count(written_table.columns, id, &Column::id) > 0; };
  for (const CheckConstraint& check : table->checks) {
    if (mode != LoadMode::kDelete && (check.columns.empty() || std::ranges::any_of(check.columns, is_written))) {
      SIDEDB_TRY(CheckEvaluator::create(table, std::span(&check, 1), {}));
    }
  }
  return Ok{};
}

// Refuses an update whose spelling of a key would change a generated column or index entry that it does not write.
Status check_key_spellings_are_unused(const Table& table, const Table& written_table) {
  const auto make_refusal = [](std::string_view kind, std::string_view name) {
    return Error{ErrorCode::kFeatureNotSupported,
                 fmt::format("--mode update cannot recompute {} \"{}\", which may depend on the spelling of the key",
                             kind, name),
                 "", "Load whole rows with --on-conflict replace, or use UPDATE."};
  };
  for (const Column& column : table.columns) {
    if (has_key_with_several_spellings(table, column.generation_columns) &&
        std::ranges::count(written_table.columns, column.id, &Column::id) == 0)
      return make_refusal("column", column.name);
  }
  for (const Index& index : table.indexes) {
    if (has_key_with_several_spellings(table, index.expression_columns) &&
        std::ranges::count(written_table.indexes, index.id, &Index::id) == 0)
      return make_refusal("index", index.name);
  }
  return Ok{};
}

class FileSource final : public InputSource {
 public:
  FileSource(SpooledStreams streams, TablesByName initial_tables, bool is_query_result)
      : streams_(std::move(streams)), initial_tables_(std::move(initial_tables)), is_query_result_(is_query_result) {}

  Task<Result<uint64_t>> list_input(LoadContext& context) override {
    SIDEDB_CO_ASSIGN(files_, co_await list_input_files(context, streams_));
    streams_.clear();
    SIDEDB_CO_TRY(co_await complete_json_headers(context));
    co_return compute_input_fingerprint(files_);
  }

  Task<Status> check_published_load(LoadContext& context, const Catalog& catalog,
                                    const PublishedLoad& published) override {
    FileTables tables;
    for (const ListedFile& listed : files_) {
      SIDEDB_CO_ASSIGN(tables.emplace_back(), find_table(context, catalog, listed.table));
    }
    co_return co_await check_load_identity(context, files_, tables, published);
  }

  Result<Tables> bind_tables(LoadContext& context, const Catalog& catalog) override {
    const LoadOptions& options = context.options;
    std::map<MapId, BindingOptions> binding_options;
    for (const ListedFile& listed : files_) {
      SIDEDB_ASSIGN(const std::shared_ptr<const Table> table, find_table(context, catalog, listed.table));
      SIDEDB_TRY(check_is_changeable(*table));
      const auto [entry, is_new] =
          binding_options.try_emplace(table->id, options.read_options, options.mode, options.policy);
      entry->second.add_file(*listed.file);
      if (!is_new) continue;
      // A stored default names its sequence within the table's database.
      const CatalogPointer database = select_database(std::make_shared<const Catalog>(catalog), table->database);
      for (const Column& column : table->columns) {
        if (const auto sequence = find_default_sequence(*database, column))
          entry->second.default_sequences[column.id] = *sequence;
      }
    }
    Tables tables;
    bindings_.clear();
    for (const ListedFile& listed : files_) {
      SIDEDB_ASSIGN(const std::shared_ptr<const Table> table, find_table(context, catalog, listed.table));
      SIDEDB_ASSIGN(RowLayout layout, bind_header(*listed.file, table, binding_options.at(table->id)));
      const size_t table_index = std::ranges::find(tables, table->id, &Table::id) - tables.begin();
      if (table_index == tables.size()) {
        SIDEDB_TRY(check_conditions_are_supported(table, *layout.table, options.mode));
        if (options.mode == LoadMode::kUpdate) SIDEDB_TRY(check_key_spellings_are_unused(*table, *layout.table));
        tables.push_back(layout.table);
      } else if (!std::ranges::equal(tables[table_index]->columns, layout.table->columns, {}, &Column::id,
                                     &Column::id)) {
        return make_error(ErrorCode::kBadCopyFileFormat,
                          "{}: with --mode update, all files of table \"{}\" must have the same columns",
                          listed.file->path, table->name);
      }
      layout.table = tables[table_index];
      bindings_.push_back({table_index, std::move(layout)});
    }
    return tables;
  }

  Task<Status> plan_splits(LoadContext& context) override {
    for (size_t i = 0; i < files_.size(); ++i) {
      if (!files_[i].file->parquet_rows) continue;
      const auto file = std::make_shared<InputFile>(*files_[i].file);
      file->parquet_rows->column_types = list_field_types(*file, bindings_[i].layout);
      files_[i].file = file;
    }
    SIDEDB_CO_TRY(co_await decode_files(context, files_));
    for (const ListedFile& listed : files_) SIDEDB_CO_TRY(check_input_is_complete(context, listed));
    LoadPlan& plan = context.plan;
    for (size_t i = 0; i < files_.size(); ++i)
      plan.tables[bindings_[i].table_index].input_bytes += files_[i].file->data_end;
    const uint64_t split_bytes = context.choose_task_sizes();
    choose_helpers(context, files_);
    for (size_t i = 0; i < files_.size(); ++i) {
      for (const SplitRange& range : divide_file(*files_[i].file, split_bytes)) {
        splits_.push_back({i, range});
        PlannedSplit& split = plan.splits.emplace_back(bindings_[i].table_index, range.end - range.begin);
        split.is_sent_by_driver = files_[i].readers.empty();
        split.continues_previous = !range.starts_at_record;
        split.first_line = files_[i].file->first_line;
        for (const ColumnSource& source : bindings_[i].layout.sources) {
          if (source.sequence_values) split.sequence_values.push_back(*source.sequence_values);
        }
      }
    }
    co_return Ok{};
  }

  // The active loaders, and the draining ones without which an imported file could not be read.
  std::vector<const NodeConfig*> list_usable_loaders(const ClusterConfig& cluster) const override {
    const auto is_active = [&](const NodeName& name) { return cluster.get_state(name) == MemberState::kActive; };
    std::vector<const NodeConfig*> loaders = cluster.list_nodes(Role::kLoader);
    std::erase_if(loaders, [&](const NodeConfig* loader) {
      return !is_active(loader->name) && std::ranges::none_of(files_, [&](const ListedFile& file) {
        return std::ranges::count(file.readers, loader->name) > 0 && std::ranges::none_of(file.readers, is_active);
      });
    });
    return loaders;
  }

  std::vector<NodeName> list_readers(LoadContext& context, size_t split_index) const override {
    const ListedFile& listed = get_file(split_index);
    if (!listed.decoder) return listed.readers;
    std::vector<NodeName> readers = listed.helpers;
    readers.push_back(context.loaders->get_name(*listed.decoder));
    return readers;
  }

  // The tasks of a decoded file stay on the loader that has its text, and on its helpers.
  Task<Result<LoaderPool::Slot>> acquire_slot(LoadContext& context, size_t split_index) override {
    ListedFile& listed = files_[splits_[split_index].file_index];
    if (!listed.decoder) co_return co_await acquire_reader_slot(context, split_index);
    if (!listed.helpers.empty()) {
      Result<LoaderPool::Slot> slot = co_await context.loaders->acquire_slot(list_readers(context, split_index));
      if (slot && !context.loaders->is_responsive(*listed.decoder)) listed.decoder = LoaderPool::get_loader(*slot);
      if (slot) co_return std::move(slot);
      listed.helpers.clear();
    }
    co_return co_await acquire_decoder_slot(context, listed);
  }

  Task<Result<SplitInput>> make_input(LoadContext& context, size_t split_index,
                                      std::optional<bool> starts_in_quotes) override {
    FileSplit split = make_split(context.plan, split_index);
    split.range.starts_in_quotes = starts_in_quotes;
    split.layout.maximum_rejected_count = context.options.get_collected_error_count();
    if (const auto& decoder = get_file(split_index).decoder) split.decoder = context.loaders->get_name(*decoder);
    if (!context.plan.splits[split_index].is_sent_by_driver) co_return std::move(split);
    SIDEDB_CO_TRY(context.check_is_running());
    Result<SplitText> text = co_await run_blocking(context.resources.file_pool, [&]() -> Result<SplitText> {
      SIDEDB_ASSIGN(const std::shared_ptr<File> file, get_file(split_index).open_on_driver());
      return read_split(*file, split.file->syntax, split.range);
    });
    // Another loader would not remove an error of the driver's own disk.
    if (!text) context.end_load(text.get_error());
    SIDEDB_CO_ASSIGN(split.text, std::move(text));
    co_return std::move(split);
  }

  Task<Result<SplitSample>> sample_split(LoadContext& context, size_t split_index, SampleSize size) override {
    if (ListedFile& listed = files_[splits_[split_index].file_index]; listed.decoder) {
      SIDEDB_CO_ASSIGN(const LoaderPool::Slot slot, co_await acquire_decoder_slot(context, listed));
      co_return co_await sample_on_loader(context, LoaderPool::get_loader(slot), split_index, size);
    }
    if (!context.plan.splits[split_index].is_sent_by_driver) {
      co_return co_await InputSource::sample_split(context, split_index, size);
    }
    const FileSplit split = make_split(context.plan, split_index);
    co_return co_await run_blocking(context.resources.file_pool, [&]() -> Result<SplitSample> {
      SIDEDB_ASSIGN(const std::shared_ptr<File> file, get_file(split_index).open_on_driver());
      return sidedb::sample_split(*file, split, size);
    });
  }

  std::optional<LoadIdentity> compute_identity(const LoadContext& context,
                                               std::span<const uint64_t> split_digests) const override {
    FileTables tables;
    std::vector<uint64_t> digests;
    for (size_t i = 0; i < files_.size(); ++i) {
      tables.push_back(bindings_[i].layout.table);
      digests.push_back(files_[i].file->digest.value_or(0));
    }
    for (size_t i = 0; i < splits_.size(); ++i) {
      if (!get_file(i).file->needs_decoding()) digests[splits_[i].file_index] += split_digests[i];
    }
    return compute_load_identity(context.options, files_, tables, digests);
  }

  std::string format_origin(size_t split_index, uint64_t line) const override {
    return is_query_result_ ? "" : format_record_location(*get_file(split_index).file, line);
  }

 private:
  // Only for a load that would be refused if a column's key does not occur.
  Task<Status> complete_json_headers(LoadContext& context) {
    const LoadOptions& options = context.options;
    if (options.mode != LoadMode::kUpsert || takes_defaults(options.mode, options.policy) || options.is_on_workers ||
        !options.read_options.columns.empty())
      co_return Ok{};
    std::map<std::string, std::vector<ListedFile*>> files_by_table;
    for (ListedFile& listed : files_) {
      if (listed.file->syntax.format == FileFormat::kJsonLines) files_by_table[listed.table].push_back(&listed);
    }
    for (const auto& entry : files_by_table) {
      SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await context.resources.clients.read_latest_catalog());
      // The binding reports an unknown table.
      if (const auto table = find_table(context, *catalog, entry.first)) {
        SIDEDB_CO_TRY(co_await run_blocking(context.resources.file_pool,
                                            [&] { return find_late_json_keys(**table, entry.second); }));
      }
    }
    co_return Ok{};
  }

  struct Binding {
    size_t table_index = 0;
    RowLayout layout;
  };
  struct Split {
    size_t file_index = 0;
    SplitRange range;
    NodeName text_source;  // if not empty, the reader from which the current attempt fetches its text
  };

  // If the disks of all readers are full, each sends the text to one other loader. That bounds the texts in its memory.
  Task<Result<LoaderPool::Slot>> acquire_reader_slot(LoadContext& context, size_t split_index) {
    splits_[split_index].text_source.clear();
    Result<LoaderPool::Slot> slot = co_await InputSource::acquire_slot(context, split_index);
    if (!slot.has_error(ErrorCode::kDiskFull)) co_return std::move(slot);
    while (!slot) {
      const auto substitutes = context.loaders->choose_substitutes(get_file(split_index).readers);
      if (substitutes.empty() || !LoaderPool::is_task_retryable(slot.get_error().code)) break;
      const auto names = std::views::keys(substitutes);
      slot = co_await context.loaders->acquire_slot({names.begin(), names.end()});
      if (slot)
        splits_[split_index].text_source = substitutes.at(context.loaders->get_name(LoaderPool::get_loader(*slot)));
    }
    co_return std::move(slot);
  }

  Result<std::shared_ptr<const Table>> find_table(const LoadContext& context, const Catalog& catalog,
                                                  const std::string& name) const {
    const auto initial = initial_tables_.find(name);
    if (initial == initial_tables_.end()) return resolve_table_name(catalog, name);
    std::shared_ptr<const Table> table = catalog.find_table(initial->second->id);
    if (!table || table->schema_lsn != initial->second->schema_lsn) return context.make_aborted_error();
    return table;
  }

  const ListedFile& get_file(size_t split_index) const { return files_[splits_[split_index].file_index]; }

  FileSplit make_split(const LoadPlan& plan, size_t split_index) const {
    const auto& [file_index, range, text_source] = splits_[split_index];
    FileSplit split{files_[file_index].file, range, bindings_[file_index].layout};
    split.decoder = text_source;
    split.layout.seed = plan.seed;
    split.layout.seed.split = static_cast<uint32_t>(split_index);
    auto assigned_values = plan.splits[split_index].sequence_values.begin();
    for (ColumnSource& source : split.layout.sources) {
      if (source.sequence_values) source.sequence_values = *assigned_values++;
    }
    return split;
  }

  SpooledStreams streams_;
  // Of a load with streams: its tables before those were read. DDL since then aborts it, as if it had been open.
  const TablesByName initial_tables_;
  const bool is_query_result_;  // its lines mean nothing to the client
  std::vector<ListedFile> files_;
  std::vector<Binding> bindings_;  // per file
  std::vector<Split> splits_;      // parallel to LoadPlan::splits
};

}  // namespace

Task<Result<std::shared_ptr<InputSource>>> create_file_source(LoadContext& context) {
  const std::vector<LoadInput>& inputs = context.options.inputs;
  TablesByName tables;
  if (std::ranges::any_of(inputs, [](const LoadInput& input) { return input.read_stream != nullptr; })) {
    for (CatalogPointer catalog; const LoadInput& input : inputs) {
      tables[input.table] = input.resolved_table;
      if (input.resolved_table) continue;
      if (!catalog) {
        SIDEDB_CO_ASSIGN(catalog, co_await context.resources.clients.read_latest_catalog());
      }
      SIDEDB_CO_ASSIGN(tables[input.table], resolve_table_name(*catalog, input.table));
    }
  }
  SIDEDB_CO_ASSIGN(SpooledStreams streams, co_await spool_streams(context));
  co_return std::make_shared<FileSource>(std::move(streams), std::move(tables), context.options.statement.has_value());
}

std::vector<SplitRange> divide_file(const InputFile& file, uint64_t split_bytes) {
  const uint64_t data_bytes = file.data_end - file.data_begin;
  const uint64_t split_count = (data_bytes + split_bytes - 1) / split_bytes;
  const auto get_offset = [&](uint64_t index) {
    return file.data_begin + data_bytes / split_count * index + std::min(index, data_bytes % split_count);
  };
  std::vector<SplitRange> ranges;
  ranges.reserve(split_count);
  for (uint64_t i = 0; i < split_count; ++i) {
    ranges.push_back(
        {.begin = get_offset(i), .end = get_offset(i + 1), .data_end = file.data_end, .starts_at_record = i == 0});
  }
  return ranges;
}

}  // namespace sidedb
