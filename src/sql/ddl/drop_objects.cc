#include <algorithm>

#include "sql/binder/assignment_binder.h"
#include "sql/ddl/ddl_statements.h"

namespace sidedb {
namespace {

bool does_default_use_sequence(const Catalog& catalog, const Column& column, SequenceId sequence) {
  if (column.default_value.kind != DefaultKind::kExpression) return column.default_value.sequence == sequence;
  Plan plan;
  BindContext context(catalog, {}, plan);
  return bind_column_default(context, column) &&
         std::ranges::any_of(plan.sequences, [&](const auto& dependency) { return dependency.first == sequence; });
}

// Drops the objects of one statement. Dependencies are checked last, since the statement may drop both of their ends.
class ObjectDropper {
 public:
  ObjectDropper(SessionState& session, const PgQuery__DropStmt& statement) : session_(session), statement_(statement) {}

  Task<Status> drop_object(std::string_view name) {
    const bool is_table = statement_.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
    const bool is_index = statement_.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX;
    const auto find_table = [&](const Catalog& catalog) {
      return is_table ? catalog.find_table(name) : is_index ? catalog.find_table_of_index(name) : nullptr;
    };
    SIDEDB_CO_ASSIGN(const auto table, co_await lock_table_for_ddl(session_, find_table));
    session_.begin_statement();
    const CatalogPointer catalog = session_.engine.get_catalog();
    if (!original_catalog_) original_catalog_ = catalog;
    if (table && is_table) co_return session_.engine.change_catalog(DropTable{table->id});
    if (table) {
      Table new_table = *table;
      std::erase_if(new_table.indexes, [&](const Index& index) { return index.name == name; });
      co_return session_.engine.change_catalog(PutTable{std::move(new_table)});
    }
    const Sequence* sequence = catalog->find_sequence(name);
    if (sequence != nullptr && !is_table && !is_index)
      co_return session_.engine.change_catalog(DropSequence{sequence->id});
    if (is_index && sequence == nullptr && !catalog->find_table(name) && catalog->has_relation(name)) {
      co_return make_error(ErrorCode::kDependentObjectsStillExist,
                           "cannot drop index {} because its primary key constraint requires it", name);
    }
    co_return report_missing_object(*catalog, name, is_table ? "table" : is_index ? "index" : "sequence");
  }

  Status check_dependencies() const {
    const CatalogPointer catalog = session_.engine.get_catalog();
    for (const auto& [id, sequence] : original_catalog_->sequences) {
      if (catalog->sequences.contains(id)) continue;
      for (const auto& [table_id, table] : catalog->tables) SIDEDB_TRY(check_sequence_unused(*table, sequence));
    }
    return Ok{};
  }

 private:
  Status report_missing_object(const Catalog& catalog, std::string_view name, std::string_view kind) const {
    if (catalog.has_relation(name)) {
      return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not of the object type {}", name, kind);
    }
    Error error = make_error(kind == "index" ? ErrorCode::kUndefinedObject : ErrorCode::kUndefinedTable,
                             "{} \"{}\" does not exist", kind, name);
    if (statement_.missing_ok == 0) return error;
    session_.connection.send_notice(Severity::kNotice,
                                    {ErrorCode::kSuccessfulCompletion, error.message + ", skipping"});
    return Ok{};
  }

  Status check_sequence_unused(const Table& table, const Sequence& sequence) const {
    for (const Column& column : table.columns) {
      if (!does_default_use_sequence(*original_catalog_, column, sequence.id)) continue;
      if (statement_.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {
        return make_unsupported_error("CASCADE to the default of a column");
      }
      return make_error(ErrorCode::kDependentObjectsStillExist,
                        "cannot drop sequence {} because the default of column {} of table {} depends on it",
                        sequence.name, column.name, table.name);
    }
    return Ok{};
  }

  SessionState& session_;
  const PgQuery__DropStmt& statement_;
  CatalogPointer original_catalog_;  // under the schema lock, before the first change
};

}  // namespace

Task<Status> drop_objects(SessionState& session, const PgQuery__DropStmt& statement) {
  SIDEDB_CO_TRY(check_supported_fields(statement.base, {"objects", "remove_type", "behavior", "missing_ok"}));
  ObjectDropper dropper(session, statement);
  std::vector<std::string_view> dropped_names;
  for (const ParseNode* object : SIDEDB_NODE_LIST(statement, objects)) {
    SIDEDB_CO_ASSIGN(const std::string_view name, get_relation_name(SIDEDB_NODE_LIST(*object->list, items)));
    if (std::ranges::count(dropped_names, name) == 0) SIDEDB_CO_TRY(co_await dropper.drop_object(name));
    dropped_names.push_back(name);
  }
  co_return dropper.check_dependencies();
}

}  // namespace sidedb
