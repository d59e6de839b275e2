// CREATE TABLE, with LIKE too.
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/storage_hints.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/ddl/temporary_objects.h"

namespace sidedb {
namespace {

// The bits of TableLikeClause::options.
enum LikeOption : uint16_t {
  kComments = 1,
  kCompression = 2,
  kConstraints = 4,
  kDefaults = 8,
  kGenerated = 16,
  kIdentity = 32,
  kIndexes = 64,
  kStorage = 256
};

struct LikeClause {
  std::shared_ptr<const Table> source;
  uint32_t options = 0;

  bool includes(LikeOption option) const { return (options & option) != 0; }
};

// The schema is locked.
class TableCreator {
 public:
  TableCreator(DdlContext& context, const QualifiedName& name)
      : context_(context),
        table_{.id = MapId(context.allocate_ids()), .name = name.name, .schema_name = name.schema_name},
        id_(table_.get_object_id()) {}

  Status set_options(const PgQuery__CreateStmt& statement) {
    SIDEDB_TRY(set_persistence(context_, table_, *statement.relation, statement.oncommit));
    return set_storage_options(table_, SIDEDB_NODE_LIST(statement, options));
  }

  Status add_element(const ParseNode& element) {
    if (element.node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE)
      return add_like_columns(*element.table_like_clause);
    if (element.node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      constraints_.push_back(read_table_constraint(*element.constraint));
      return Ok{};
    }
    SIDEDB_ASSIGN(ColumnDeclaration declaration, read_column_declaration(context_, *element.column_def));
    SIDEDB_ASSIGN(const ColumnId column, append_column(table_, std::move(declaration.column)));
    if (declaration.has_sequence) sequence_columns_.emplace_back(column, declaration.identity);
    if (declaration.default_expression != nullptr) defaults_.emplace_back(column, declaration.default_expression);
    if (declaration.generation_expression != nullptr)
      generated_columns_.emplace_back(column, declaration.generation_expression);
    std::ranges::move(declaration.constraints, std::back_inserter(constraints_));
    return Ok{};
  }

  Task<Status> add_to_catalog() {
    for (const auto& [column, expression] : generated_columns_)
      SIDEDB_CO_TRY(set_generation_expression(context_, table_, column, *expression));
    sort_constraints(constraints_);
    constraints_ = merge_repeated_keys(std::move(constraints_));
    for (const ConstraintDeclaration& constraint : constraints_) {
      if (constraint.is_primary_key()) SIDEDB_CO_TRY(set_primary_key(context_, table_, constraint));
    }
    for (const LikeClause& like : like_clauses_) {
      if (!like.includes(kIndexes) || like.source->primary_key.empty()) continue;
      SIDEDB_CO_TRY(set_primary_key(context_, table_, list_key_columns(map_key(like, like.source->primary_key)), ""));
      table_.primary_key_hints = {like.source->primary_key_hints.storage_options};
      if (like.includes(kComments)) table_.primary_key_index_comment = like.source->primary_key_index_comment;
    }
    SIDEDB_CO_TRY(context_.change_catalog(PutTable{table_}));
    for (const auto& [column, identity] : sequence_columns_)
      SIDEDB_CO_TRY(add_column_sequence(context_, id_, column, identity));
    if (!defaults_.empty()) SIDEDB_CO_TRY(add_defaults());
    for (const Column& column : table_.columns) SIDEDB_CO_TRY(resolve_default_objects(context_, id_, column.id));
    for (const ConstraintDeclaration& constraint : constraints_) {
      if (!constraint.is_primary_key()) SIDEDB_CO_TRY(co_await add_constraint(context_, id_, constraint));
    }
    for (const LikeClause& like : like_clauses_) {
      if (like.includes(kIdentity)) SIDEDB_CO_TRY(copy_identities(like));
      if (like.includes(kConstraints)) SIDEDB_CO_TRY(copy_checks(like));
      if (like.includes(kIndexes)) SIDEDB_CO_TRY(co_await copy_indexes(like));
    }
    co_return Ok{};
  }

 private:
  // They follow the sequences of serial columns, which they may name.
  Status add_defaults() {
    SIDEDB_ASSIGN(Table table, context_.copy_table(id_));
    for (const auto& [id, expression] : defaults_) {
      Column& column = table.columns[table.get_column_index(id)];
      SIDEDB_ASSIGN(column.default_value, build_column_default(context_, column, *expression));
    }
    return context_.change_catalog(PutTable{std::move(table)});
  }

  Status add_like_columns(const PgQuery__TableLikeClause& clause) {
    SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(*clause.relation));
    SIDEDB_ASSIGN(const CatalogRelation relation,
                  resolve_relation(*context_.get_catalog(), name, context_.get_search_path()));
    if (!relation.view && relation.kind != RelationKind::kTable) {
      return make_error(ErrorCode::kWrongObjectType, "relation \"{}\" is invalid in LIKE clause", name.name);
    }
    SIDEDB_TRY(check_relation_privileges(context_.get_session(), relation, kSelectPrivilege));
    const LikeClause like{relation.table, clause.options};
    for (Column column : relation.view ? relation.view->columns : relation.table->columns) {
      SIDEDB_TRY(check_column_type(column.type.id));
      if (!like.includes(kDefaults) || column.identity != IdentityKind::kNone) column.default_value = {};
      if (!like.includes(kComments)) column.comment.clear();
      if (!like.includes(kCompression)) column.hints.compression = 0;
      if (!like.includes(kStorage)) column.hints.storage = 0;
      column.hints.statistics_target = -1;
      column.identity = IdentityKind::kNone;
      column.absent_value = {};
      if (!like.includes(kGenerated)) column.generation_expression.clear();
      if (!column.is_generated()) column.generation_columns.clear();
      SIDEDB_TRY(append_column(table_, std::move(column)));
    }
    for (Column& column : std::span(table_.columns).last(relation.table ? relation.table->columns.size() : 0)) {
      for (ColumnId& input : column.generation_columns) input = map_column(like, input);
    }
    if (relation.table) like_clauses_.push_back(like);
    return Ok{};
  }

  ColumnId map_column(const LikeClause& like, ColumnId column) const {
    return column ? table_.find_column(like.source->get_column(column).name)->id : column;
  }

  std::vector<KeyColumn> map_key(const LikeClause& like, std::vector<KeyColumn> key) const {
    for (KeyColumn& part : key) part.column = map_column(like, part.column);
    return key;
  }

  Status copy_identities(const LikeClause& like) {
    for (const Column& column : like.source->columns) {
      if (column.identity == IdentityKind::kNone) continue;
      Sequence sequence = context_.get_catalog()->sequences.at(column.default_value.sequence);
      sequence.name = sequence.comment = "";
      sequence.start = sequence.declared_start;
      sequence.reserved_count = 0;
      SIDEDB_TRY(add_column_sequence(context_, id_, map_column(like, column.id), column.identity, std::move(sequence)));
    }
    return Ok{};
  }

  Status copy_checks(const LikeClause& like) {
    for (CheckConstraint check : like.source->checks) {
      for (ColumnId& column : check.columns) column = map_column(like, column);
      if (!like.includes(kComments)) check.comment.clear();
      check.is_validated = true;
      SIDEDB_TRY(add_check_definition(context_, id_, std::move(check)));
    }
    return Ok{};
  }

  Task<Status> copy_indexes(const LikeClause& like) {
    for (Index index : like.source->indexes) {
      index.name.clear();
      index.id = {};
      index.object_id = {};
      index.hints = {index.hints.storage_options};
      index.columns = map_key(like, index.columns);
      for (ColumnId& column : index.expression_columns) column = map_column(like, column);
      for (ColumnId& column : index.included_columns) column = map_column(like, column);
      if (!like.includes(kComments)) index.comment = index.constraint_comment = "";
      SIDEDB_CO_ASSIGN(const auto table, context_.get_table(id_));
      SIDEDB_CO_TRY(assign_index_name(context_, *table, index));
      SIDEDB_CO_TRY(co_await build_index(context_, id_, std::move(index)));
    }
    co_return Ok{};
  }

  DdlContext& context_;
  Table table_;  // the columns and the primary key
  const ObjectId id_;
  std::vector<std::pair<ColumnId, const PgQuery__Constraint*>> sequence_columns_;
  std::vector<std::pair<ColumnId, const ParseNode*>> generated_columns_;
  std::vector<std::pair<ColumnId, const ParseNode*>> defaults_;
  std::vector<ConstraintDeclaration> constraints_;
  std::vector<LikeClause> like_clauses_;
};

}  // namespace

Task<Status> create_table(DdlContext& context, const PgQuery__CreateStmt& statement) {
  SIDEDB_CO_TRY(
      check_supported_fields(statement.base, {"relation", "table_elts", "options", "if_not_exists", "oncommit"}));
  SIDEDB_CO_TRY(co_await context.lock_schema_for(*statement.relation));
  SIDEDB_CO_ASSIGN(const auto name, context.choose_relation_name(*statement.relation, statement.if_not_exists != 0));
  if (!name) co_return Ok{};
  TableCreator creator(context, *name);
  SIDEDB_CO_TRY(creator.set_options(statement));
  for (const ParseNode* element : SIDEDB_NODE_LIST(statement, table_elts)) SIDEDB_CO_TRY(creator.add_element(*element));
  co_return co_await creator.add_to_catalog();
}

}  // namespace sidedb
