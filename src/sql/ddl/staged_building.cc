#include "sql/ddl/staged_building.h"

#include <algorithm>

#include "catalog/staging_tables.h"
#include "sql/bulk_ddl.h"
#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {
namespace {

// It is valid until the transaction ends.
BulkDdlService& get_service(const DdlContext& context) { return *context.get_session().engine.get_bulk_ddl_service(); }

// Fails if two rows have the value that prefix encodes, at one position. Entries of index may be stale.
Task<Status> check_value_is_unique(ReadAccess& engine, const Table& table, const Index& index,
                                   const std::string& prefix) {
  constexpr size_t kEntryLimit = 16;
  const IndexCodec codec(table, index);
  const TableCodec table_codec(table);
  std::vector<Cell> cells(table.columns.size());
  size_t row_count = 0;
  Lsn lsn;
  for (std::optional<KeyRange> range = make_prefix_range(prefix); range;) {
    SIDEDB_CO_ASSIGN(RowBatch entries, co_await engine.read_latest_range(index.id, *range, kEntryLimit, lsn));
    for (const KeyedRow& entry : entries.rows) {
      const std::string key = entry.key.substr(prefix.size());
      SIDEDB_CO_ASSIGN(const RowPointer row, co_await read_row_at(engine, table.id, key, lsn));
      if (!row) continue;
      std::string value;
      SIDEDB_CO_TRY(table_codec.decode_row(*row, cells));
      SIDEDB_CO_TRY(codec.append_value(value, cells));
      if (value == prefix && ++row_count == 2) {
        co_return make_existing_duplicate_error(table, index.name, codec.format_value(cells));
      }
    }
    range = std::move(entries.remaining);
  }
  co_return Ok{};
}

// index has the map that loaders have built for table. Concurrent writers check their values against it.
Task<Status> check_index_is_unique(DdlContext& context, const Table& table, const Index& index) {
  const KeyCodec codec(table, index.name, index.columns);
  std::vector<KeyPartFormat> parts;
  for (const KeyCodec::Part& part : codec.get_parts()) parts.push_back(part.format);
  std::string first_key;
  do {
    SIDEDB_CO_ASSIGN(const auto entry_key, co_await get_service(context).find_duplicate_entry(
                                               index.id, parts, index.are_nulls_distinct, first_key));
    if (!entry_key) break;
    SIDEDB_CO_ASSIGN(const std::string_view key, codec.get_key_suffix(*entry_key));
    const std::string prefix = entry_key->substr(0, entry_key->size() - key.size());
    SIDEDB_CO_TRY(co_await check_value_is_unique(context.get_session().engine, table, index, prefix));
    first_key = make_prefix_range(prefix).end;
  } while (!first_key.empty());
  co_return Ok{};
}

class OnlineIndexBuild {
 public:
  OnlineIndexBuild(DdlContext& context, std::shared_ptr<const Table> table, Index index)
      : context_(context), session_(context.get_session()), table_(std::move(table)), index_(std::move(index)) {}

  Task<Status> run() {
    SIDEDB_CO_TRY(co_await commit_pending_index());
    // A statement that started before does not maintain the index, so the copy must see its writes.
    SIDEDB_CO_TRY(co_await wait_for_writers());
    const Status status = co_await copy_and_check_rows();
    // No lock keeps other DDL from dropping the rows meanwhile, which is then the cause of the error.
    if (!status && !status.has_error(ErrorCode::kQueryCanceled)) SIDEDB_CO_TRY(refresh_definition());
    SIDEDB_CO_TRY(status);
    SIDEDB_CO_TRY(co_await begin_locked_transaction());
    // The snapshot also tells later statements of a pipeline that they must not restart this transaction.
    session_.begin_statement();
    co_return make_index_usable();
  }

 private:
  Task<Status> copy_and_check_rows() {
    TableCopy copy{table_, staging_table_, index_};
    SIDEDB_CO_TRY(co_await get_service(context_).copy_table(std::move(copy)));
    if (!index_.is_unique) co_return Ok{};
    // Transactions that wrote before the index was complete may have missed a conflict, so they must end first.
    SIDEDB_CO_TRY(co_await wait_for_writers());
    co_return co_await check_index_is_unique(context_, *table_, index_);
  }

  void restart_transaction() {
    session_.engine.rollback();
    session_.engine.begin_transaction();
    session_.transaction.snapshot_object_id.reset();
  }

  // Afterwards a new transaction has a snapshot.
  Task<Status> wait_for_writers() {
    restart_transaction();
    {
      const LockTimeoutScope timeout(session_);
      SIDEDB_CO_TRY(co_await get_service(context_).wait_for_writers(table_->id));
    }
    session_.begin_statement();
    co_return refresh_definition();
  }

  // The locks exclude other DDL, but no reader or writer.
  Task<Status> begin_locked_transaction() {
    restart_transaction();
    const LockTimeoutScope timeout(session_);
    SIDEDB_CO_TRY(co_await session_.engine.lock_table_and_schema(table_->id, TableLockMode::kShareUpdateExclusive,
                                                                 SchemaLockMode::kAddition));
    co_return refresh_definition();
  }

  Status refresh_definition() {
    const std::shared_ptr<const Table> current = context_.get_catalog()->find_table(table_->id);
    const bool is_valid =
        current && (staging_table_ ? std::ranges::count(current->pending_indexes, index_.id, &Index::id) > 0
                                   : does_index_fit(index_, *table_, *current));
    if (!is_valid) {
      return make_error(ErrorCode::kSerializationFailure, R"(table "{}" was changed while index "{}" was built)",
                        table_->name, index_.name);
    }
    table_ = current;
    return Ok{};
  }

  // Afterwards every new statement maintains the index.
  Task<Status> commit_pending_index() {
    SIDEDB_CO_TRY(co_await begin_locked_transaction());
    SIDEDB_CO_ASSIGN(staging_table_, get_service(context_).create_staging_table(
                                         table_->get_object_id(), {.name = index_.name, .schema_name = ""}));
    index_.id = staging_table_->id;
    SIDEDB_CO_TRY(
        context_.edit_table(table_->get_object_id(), [&](Table& table) { table.pending_indexes.push_back(index_); }));
    co_return co_await context_.commit_statement();
  }

  Status make_index_usable() {
    SIDEDB_TRY(context_.check_relation_name_unused({table_->schema_name, index_.name}));
    get_service(context_).keep_until_transaction_ends(staging_table_);
    index_.object_id = ObjectId(context_.allocate_ids());
    return context_.edit_table(table_->get_object_id(), [&](Table& table) {
      std::erase_if(table.pending_indexes, [&](const Index& pending) { return pending.id == index_.id; });
      table.indexes.push_back(index_);
    });
  }

  DdlContext& context_;
  SessionState& session_;
  std::shared_ptr<const Table> table_;
  Index index_;
  StagingTablePointer staging_table_;
};

}  // namespace

Task<Result<bool>> is_large_table(DdlContext& context, const Table& table) {
  if (context.get_session().engine.get_bulk_ddl_service() == nullptr) co_return false;
  co_return co_await get_service(context).is_large_table(table.id);
}

Task<Result<MapId>> stage_index(DdlContext& context, std::shared_ptr<const Table> table, Index index) {
  BulkDdlService& service = get_service(context);
  SIDEDB_CO_ASSIGN(const StagingTablePointer staging_table,
                   service.create_staging_table(table->get_object_id(), {.name = index.name, .schema_name = ""}));
  index.id = staging_table->id;
  TableCopy copy{table, staging_table, index};
  SIDEDB_CO_TRY(co_await service.copy_table(std::move(copy)));
  if (index.is_unique) SIDEDB_CO_TRY(co_await check_index_is_unique(context, *table, index));
  service.keep_until_transaction_ends(staging_table);
  co_return index.id;
}

Task<Status> stage_rewritten_table(DdlContext& context, Table definition, bool is_explicit_cast) {
  BulkDdlService& service = get_service(context);
  definition.object_id = definition.get_object_id();
  SIDEDB_CO_ASSIGN(const auto source_table, context.get_table(definition.object_id));
  TableCopy copy{
      .source = source_table, .is_explicit_cast = is_explicit_cast, .time_zone_name = context.get_time_zone_name()};
  SIDEDB_CO_ASSIGN(copy.target, service.create_staging_table(definition.object_id, make_staging_layout(definition)));
  SIDEDB_CO_TRY(co_await service.copy_table(copy));
  definition = adopt_staging_maps(std::move(definition), *copy.target);
  const auto is_cast = [&](ColumnId id) { return definition.get_column(id).type != copy.source->get_column(id).type; };
  for (const Index& index : definition.indexes) {
    if (index.is_unique && std::ranges::any_of(index.list_read_columns(), is_cast))
      SIDEDB_CO_TRY(co_await check_index_is_unique(context, definition, index));
  }
  service.keep_until_transaction_ends(copy.target);
  co_return context.change_catalog(PutTable{std::move(definition)});
}

Task<Status> build_index_online(DdlContext& context, std::shared_ptr<const Table> table, Index index) {
  OnlineIndexBuild build(context, std::move(table), std::move(index));
  co_return co_await build.run();
}

}  // namespace sidedb
