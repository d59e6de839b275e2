#include "sql/offload/locked_table_write.h"

#include "catalog/relation_privileges.h"
#include "catalog/staging_tables.h"
#include "sql/access/access_checks.h"
#include "sql/bulk_ddl.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/staged_building.h"

namespace sidedb {
namespace {

// The constraints that a write can violate. The staging table has none of them.
struct AffectedConstraints {
  std::vector<CheckConstraint> checks;
  std::vector<ObjectId> unique_indexes;
  std::vector<std::pair<ObjectId, ObjectId>> foreign_keys;  // with their referencing tables first
};

Result<AffectedConstraints> list_affected_constraints(const Catalog& catalog, const Table& table,
                                                      const PrepareQueryLoad& request, size_t assigned_count) {
  const bool is_deletion = request.mode == LoadMode::kDelete;
  const auto is_assigned = [&](ColumnId id) {
    return std::ranges::count(std::span(request.column_names).first(assigned_count), table.get_column(id).name) > 0;
  };
  const auto has_changed_column = [&](std::span<const ColumnId> columns) {
    return std::ranges::any_of(columns, [&](ColumnId id) {
      return is_assigned(id) || std::ranges::any_of(table.get_column(id).generation_columns, is_assigned);
    });
  };
  const auto make_refusal = [](std::string_view name) {
    return make_offload_refusal(fmt::format("constraint \"{}\" is NOT VALID, and the transaction has run DDL", name));
  };
  AffectedConstraints affected;
  for (const CheckConstraint& check : table.checks) {
    if (!is_deletion && !check.is_validated) return make_refusal(check.name);
    if (has_changed_column(check.columns)) affected.checks.push_back(check);
  }
  for (const Index& index : table.indexes) {
    if (index.is_unique && has_changed_column(index.list_read_columns()))
      affected.unique_indexes.push_back(index.get_object_id());
  }
  if (table.has_disabled_foreign_keys) return affected;
  std::set<ObjectId> children(table.referencing_tables.begin(), table.referencing_tables.end());
  children.insert(table.get_object_id());
  for (const ObjectId child : children) {
    for (const ForeignKey& key : catalog.find_table(child)->foreign_keys) {
      const bool is_parent_changed =
          key.referenced_table == table.get_object_id() && (is_deletion || has_changed_column(key.referenced_columns));
      if (!is_parent_changed && !(child == table.get_object_id() && has_changed_column(key.columns))) continue;
      if (!key.is_validated) return make_refusal(key.name);
      affected.foreign_keys.emplace_back(child, key.id);
    }
  }
  return affected;
}

Task<Status> validate_constraints(DdlContext& context, ObjectId id, const AffectedConstraints& affected) {
  for (const CheckConstraint& check : affected.checks) SIDEDB_CO_TRY(co_await validate_check(context, id, check));
  for (const std::shared_ptr<const Table> table = context.get_table(id); const Index& index : table->indexes) {
    if (std::ranges::count(affected.unique_indexes, index.get_object_id()) > 0)
      SIDEDB_CO_TRY(co_await check_index_is_unique(context, *table, index));
  }
  for (const auto& [child, key] : affected.foreign_keys)
    SIDEDB_CO_TRY(co_await validate_foreign_key(context, child, key));
  co_return Ok{};
}

}  // namespace

Task<Result<uint64_t>> write_locked_table(SessionState& session, QueryOffloader& offloader, const Table& table,
                                          LockedTableWrite write) {
  if (has_transaction_snapshot(session.transaction.isolation_level))
    co_return make_offload_refusal("a large write after DDL needs READ COMMITTED");
  if (session.engine.has_written(table.id))
    co_return make_offload_refusal("a large write after DDL must be the transaction's first write to its table");
  // A rewrite ends the table's history, which only DDL may do.
  if (!check_owner(session, describe_object(table)))
    co_return make_offload_refusal("only the owner of a table can make a large write to it after DDL");
  DdlContext context(session, /*is_in_block=*/true);
  auto* const own_statement = std::exchange(session.running_statement, nullptr);
  const Status usage = context.check_table_not_in_use(table);
  session.running_statement = own_statement;
  if (!usage) co_return make_offload_refusal(usage.get_error().message);
  SIDEDB_CO_ASSIGN(const AffectedConstraints affected,
                   list_affected_constraints(*context.get_catalog(), table, write.request, write.assigned_count));
  BulkDdlService& service = *session.engine.get_bulk_ddl_service();
  const ObjectId id = table.get_object_id();
  TableCopy copy{.source = context.get_table(id), .time_zone_name = context.get_time_zone_name()};
  SIDEDB_CO_ASSIGN(copy.target, service.create_staging_table(id, make_staging_layout(table)));
  SIDEDB_CO_TRY(co_await service.copy_table(copy));
  session.begin_statement();  // a load fails if another one was published after its query's snapshot
  write.request.table = *context.get_catalog()->find_table(copy.target->id);
  SIDEDB_CO_ASSIGN(write.request.query,
                   co_await offloader.describe_query(std::move(write.select_list), std::move(write.types)));
  SIDEDB_CO_ASSIGN(const uint64_t row_count,
                   co_await offloader.get_service().fill_staging_table(std::move(write.request)));
  service.keep_until_transaction_ends(copy.target);
  SIDEDB_CO_TRY(context.change_catalog(PutTable{adopt_staging_maps(table, *copy.target)}));
  session.begin_statement();
  SIDEDB_CO_TRY(co_await validate_constraints(context, id, affected));
  co_return row_count;
}

}  // namespace sidedb
