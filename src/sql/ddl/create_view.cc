// CREATE [OR REPLACE] VIEW. A view is stored as the text of its query, and the objects that its names denote.
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/binder/select_binder.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/ddl_statements.h"
#include "sql/ddl/view_definition.h"
#include "sql/functions/function.h"
#include "sql/parser/tokens.h"
#include "sql/system/object_literals.h"
#include "sql/system/system_relation.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

// The text after the first AS that is not part of a qualified name.
Result<std::string> extract_query_text(std::string_view statement_text) {
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(std::string(statement_text)));
  const auto last_before_keyword = std::ranges::adjacent_find(tokens, [](const Token& previous, const Token& token) {
    return token.kind == PG_QUERY__TOKEN__AS && previous.kind != PG_QUERY__TOKEN__ASCII_46;
  });
  if (std::ranges::count(tokens.begin(), std::ranges::find(tokens, PG_QUERY__TOKEN__VIEW, &Token::kind),
                         PG_QUERY__TOKEN__RECURSIVE, &Token::kind) != 0) {
    return make_unsupported_error("CREATE RECURSIVE VIEW, unlike WITH RECURSIVE in a view,");
  }
  return std::string(statement_text.substr(last_before_keyword[2].begin));
}

ViewRelation& add_relation(View& view, const RelationUse& use) {
  auto relation = std::ranges::find_if(view.relations, [&](const ViewRelation& other) {
    return use.written_name == QualifiedName{other.written_schema_name, other.written_name} &&
           other.object_id == use.relation.get_object_id();
  });
  if (relation == view.relations.end()) {
    relation = view.relations.insert(
        relation, {use.written_name.schema_name, use.written_name.name, use.relation.get_object_id()});
    for (const Column& column : use.relation.view ? use.relation.view->columns : use.relation.table->columns) {
      relation->columns.push_back({column.id, column.name, use.relation.view != nullptr});
    }
  }
  return *relation;
}

void mark_referenced_columns(const RelationUse& use, const Planner& planner, std::span<ViewColumn> columns) {
  if (use.field_index) columns[*use.field_index].is_referenced = true;
  for (size_t i = 0; use.first_slot && i < columns.size(); ++i)
    columns[i].is_referenced |= planner.is_referenced(*use.first_slot + i);
  if (use.reference == nullptr) return;
  for (const ColumnSlot& column : use.reference->column_slots)
    columns[column.column_index].is_referenced |= !column.is_only_row_field;
}

// As in PostgreSQL, a regclass literal keeps denoting the relation that it names now.
Status add_regclass_relations(const DdlContext& context, const Plan& plan, View& view) {
  for (const QualifiedName& name : list_regclass_names(plan)) {
    if (find_system_relation(*context.get_catalog(), name, context.get_search_path()) != nullptr) continue;
    SIDEDB_ASSIGN(const CatalogRelation relation,
                  resolve_relation(*context.get_catalog(), name, context.get_search_path()));
    if (relation.kind != RelationKind::kTable && !relation.view)
      return make_unsupported_error("a regclass literal for an index or a sequence in a view");
    add_relation(view, {name, relation});
  }
  return Ok{};
}

// Sets the columns and relations of view.
Status bind_definition(const DdlContext& context, const ParseNode& query_node, ParseNodeList column_names, View& view) {
  const CatalogPointer catalog = context.get_catalog();
  Plan plan;
  BindContext binding(*catalog, context.get_bind_options(DefinitionKind::kNew), plan);
  SIDEDB_TRY(binding.add_explicit_collation("C"));  // the view's columns cannot have another one
  std::vector<RelationUse> uses;
  SIDEDB_ASSIGN(const QueryBlockPointer query, bind_query(binding, {.relation_uses = &uses}, *query_node.select_stmt));
  if (!plan.sequences.empty()) return make_unsupported_error("a sequence function in a view");
  if (binding.has_local_time_literal()) {
    return make_unsupported_error("a timestamptz literal without an offset in a view, unless TimeZone is UTC,");
  }
  if (std::ranges::count(plan.views, view.id, &View::id) != 0) {
    return make_unsupported_error(fmt::format("view \"{}\", which would depend on itself,", view.name));
  }
  for (const RelationUse& use : uses)
    mark_referenced_columns(use, binding.get_query_state().planner, add_relation(view, use).columns);
  SIDEDB_TRY(add_regclass_relations(context, plan, view));
  std::vector<ResultColumn> columns = list_result_columns(*query);
  if (!rename_columns(columns, column_names, view.name)) {
    return Error{ErrorCode::kSyntaxError, "CREATE VIEW specifies more column names than columns"};
  }
  for (const ResultColumn& column : columns) {
    if (std::ranges::count(view.columns, column.name, &Column::name) != 0) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once", column.name);
    }
    view.columns.push_back({ColumnId(view.columns.size() + 1), column.name, column.type});
  }
  return Ok{};
}

// Other views rely on the old columns.
Status keep_old_columns(const View& old_view, View& view) {
  if (view.columns.size() < old_view.columns.size())
    return Error{ErrorCode::kInvalidTableDefinition, "cannot drop columns from view"};
  for (size_t i = 0; i < old_view.columns.size(); ++i) {
    const Column& old_column = old_view.columns[i];
    if (view.columns[i].name != old_column.name || view.columns[i].type.id != old_column.type.id ||
        (old_column.type.modifier != view.columns[i].type.modifier && old_column.type != SqlType{TypeId::kRecord})) {
      return make_error(ErrorCode::kInvalidTableDefinition, "cannot change the name or data type of view column \"{}\"",
                        old_column.name);
    }
    view.columns[i] = old_column;
  }
  return Ok{};
}

}  // namespace

std::vector<QualifiedName> list_regclass_names(const Plan& plan) {
  std::vector<QualifiedName> names;
  for (const ExpressionPointer& call : plan.constant_checks) {
    if (call->function != nullptr && call->function->name == kResolveObjectFunction)
      std::ranges::move(list_regclass_names(*call->arguments[0]), std::back_inserter(names));
  }
  return names;
}

Status define_view(const DdlContext& context, std::string_view statement_text, const ParseNode& query,
                   ParseNodeList column_names, View& view) {
  SIDEDB_ASSIGN(view.definition, extract_query_text(statement_text));
  SIDEDB_TRY(bind_definition(context, query, column_names, view));
  SIDEDB_ASSIGN(view.definition, qualify_names_with_oids(context.get_session(), view));
  SIDEDB_ASSIGN(view.definition, replace_names_by_oids(context.get_session(), view));
  return Ok{};
}

Task<Status> create_view(DdlContext& context, const PgQuery__ViewStmt& statement, std::string_view statement_text) {
  SIDEDB_CO_TRY(check_supported_fields(statement.base, {"view", "aliases", "query", "replace"}));
  SIDEDB_CO_TRY(co_await context.lock_schema_for(
      *statement.view, statement.replace != 0 ? SchemaLockMode::kChange : SchemaLockMode::kAddition));
  SIDEDB_CO_ASSIGN(const QualifiedName name, context.qualify_new_name(*statement.view));
  const CatalogRelation existing = find_relation(*context.get_catalog(), name);
  if (existing.view && statement.replace != 0) SIDEDB_CO_TRY(co_await context.lock_view(*existing.view));
  if (existing) {
    SIDEDB_CO_TRY(statement.replace != 0 ? check_relation_kind(existing, RelationKind::kView)
                                         : context.check_relation_name_unused(name));
    SIDEDB_CO_TRY(check_relation_owner(context.get_session(), existing));
  }
  View view{existing ? existing.view->id : ObjectId(context.allocate_ids()), name.schema_name, name.name};
  SIDEDB_CO_TRY(define_view(context, statement_text, *statement.query, SIDEDB_NODE_LIST(statement, aliases), view));
  if (existing) {
    SIDEDB_CO_TRY(keep_old_columns(*existing.view, view));
    view.comment = existing.view->comment;
  }
  co_return context.change_catalog(PutView{std::move(view)});
}

}  // namespace sidedb
