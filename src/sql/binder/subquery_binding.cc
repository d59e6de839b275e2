// The methods of ClauseBinder for subqueries.
#include "sql/binder/clause_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/parser/expression_text.h"

namespace sidedb {

struct ClauseBinder::SubqueryParts {
  SubqueryFunction* function = nullptr;
  ExpressionList arguments;
  ExpressionList columns;

  ExpressionPointer make_subquery_call(SqlType type, size_t result_index = 0) const {
    function->result_type = type.id;
    return make_expression({.kind = ExpressionKind::kCall,
                            .type = type,
                            .arguments = arguments,
                            .index = result_index,
                            .function = function});
  }
};

Result<ClauseBinder::SubqueryParts> ClauseBinder::bind_subquery_parts(const PgQuery__SubLink& link, SubqueryKind kind) {
  std::vector<Projection> parameters;
  const NameScope scope{.parent = &scope_, .parameters = &parameters};
  SIDEDB_ASSIGN(const QueryBlockPointer query, bind_query(context_, scope, *link.subselect->select_stmt));
  if (query->targets.size() == 1) context_.get_subquery_column_names()[&link] = query->target_names[0];
  const auto function = std::make_shared<SubqueryFunction>(kind);
  context_.get_plan().subqueries.push_back(function);
  function->is_correlated = !parameters.empty();
  function->has_volatile_query = query->is_volatile;
  // An uncorrelated subquery runs once.
  if (query->is_volatile && function->is_correlated) function->flags |= Function::kVolatile;
  SubqueryParts parts{function.get()};
  for (const auto& [expression, slot] : parameters) {
    parts.arguments.push_back(expression);
    function->argument_slots.push_back(slot);
  }
  Planner& planner = context_.get_query_state().planner;
  for (const ExpressionPointer& target : kind == SubqueryKind::kExists ? ExpressionList() : query->targets) {
    planner.mark_referenced(parts.columns.emplace_back(make_slot_reference(target->type, context_.allocate_slots())));
  }
  planner.add_subquery({function.get(), query, parts.columns});
  return parts;
}

Result<ExpressionPointer> ClauseBinder::bind_shared_subquery(const ParseNode& node) {
  SelectState* select = clause_.select;
  if (select == nullptr || select->statement.n_group_clause + select->statement.n_distinct_clause == 0) {
    return bind_subquery(*node.sub_link);
  }
  auto& [subquery, column_name] = select->subqueries[serialize_node(node)];
  SubqueryColumnNames& column_names = context_.get_subquery_column_names();
  if (!subquery || find_subquery_function(*subquery)->has_volatile_query) {
    SIDEDB_ASSIGN(subquery, bind_subquery(*node.sub_link));
    column_name = column_names[node.sub_link];
  } else if (context_.get_options().observe_literal_node) {  // it needs the literals of each copy
    SIDEDB_TRY(bind_subquery(*node.sub_link));
  }
  column_names[node.sub_link] = column_name;
  return subquery;
}

Result<ExpressionPointer> ClauseBinder::bind_subquery(const PgQuery__SubLink& link) {
  if (link.testexpr != nullptr) {
    const bool is_any = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ANY_SUBLINK;
    return bind_subquery_comparison(*link.testexpr, SIDEDB_NODE_LIST(link, oper_name), link,
                                    is_any ? SubqueryKind::kAny : SubqueryKind::kAll);
  }
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    SIDEDB_ASSIGN(const SubqueryParts parts, bind_subquery_parts(link, SubqueryKind::kExists));
    return parts.make_subquery_call({TypeId::kBoolean});
  }
  const bool is_array = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK;
  SIDEDB_ASSIGN(const SubqueryParts parts,
                bind_subquery_parts(link, is_array ? SubqueryKind::kArray : SubqueryKind::kScalar));
  if (parts.columns.size() != 1) return Error{ErrorCode::kSyntaxError, "subquery must return only one column"};
  parts.function->results = parts.columns;
  SqlType type = parts.columns[0]->type;
  if (is_array && (!is_array_type(type.id) || is_vector_type(type.id))) {
    SIDEDB_ASSIGN(type.id, resolve_array_type(type.id));
  }
  return parts.make_subquery_call(type);
}

Result<ExpressionPointer> ClauseBinder::bind_subquery_comparison(const ParseNode& row, ParseNodeList operator_name,
                                                                 const PgQuery__SubLink& link, SubqueryKind kind) {
  SIDEDB_ASSIGN(const std::string_view symbol, operator_name.empty() ? "=" : get_builtin_name(operator_name));
  SIDEDB_ASSIGN(SubqueryParts parts, bind_subquery_parts(link, kind));
  SIDEDB_ASSIGN(ExpressionList operands, bind_row(row));
  for (ExpressionPointer& operand : operands) {
    if (operand->type.id == TypeId::kUnknown) continue;  // the comparison gives it a type
    parts.arguments.push_back(operand);
    operand =
        make_slot_reference(operand->type, parts.function->argument_slots.emplace_back(context_.allocate_slots()));
  }
  SIDEDB_ASSIGN(parts.function->results.emplace_back(), compare_rows(symbol, operands, parts.columns));
  return parts.make_subquery_call({TypeId::kBoolean});
}

Result<ExpressionList> ClauseBinder::bind_subquery_columns(const PgQuery__SubLink& link) {
  SIDEDB_ASSIGN(const SubqueryParts parts, bind_subquery_parts(link, SubqueryKind::kScalar));
  if (parts.function->get_volatility() == Volatility::kVolatile) {
    return make_unsupported_error("a multiple-column assignment from a volatile, correlated subquery");
  }
  parts.function->results = parts.columns;
  ExpressionList calls;
  for (size_t i = 0; i < parts.columns.size(); ++i)
    calls.push_back(parts.make_subquery_call(parts.columns[i]->type, i));
  return calls;
}

}  // namespace sidedb
