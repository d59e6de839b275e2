#include "sql/binder/clause_binder.h"

#include "pgwire/result_limits.h"
#include "sql/binder/row_type_binding.h"
#include "sql/functions/function_records.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/parser/column_name.h"

namespace sidedb {
namespace {

// (record).*
bool is_record_expansion(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION && node.a_indirection->n_indirection == 1 &&
         node.a_indirection->indirection[0]->node_case == PG_QUERY__NODE__NODE_A_STAR;
}

bool is_row_subquery_comparison(const PgQuery__AExpr& expression) {
  return expression.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP && expression.lexpr != nullptr &&
         expression.lexpr->node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
         expression.rexpr->node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
         expression.rexpr->sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK;
}

}  // namespace

Result<ExpressionPointer> ClauseBinder::bind_node(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF) return resolve_column(context_, scope_, *node.column_ref);
  if (node.node_case == PG_QUERY__NODE__NODE_SUB_LINK) return bind_shared_subquery(node);
  if (node.node_case == PG_QUERY__NODE__NODE_GROUPING_FUNC) return bind_grouping_function(*node.grouping_func);
  if (node.node_case == PG_QUERY__NODE__NODE_A_EXPR && is_row_subquery_comparison(*node.a_expr)) {
    return bind_subquery_comparison(*node.a_expr->lexpr, SIDEDB_NODE_LIST(*node.a_expr, name),
                                    *node.a_expr->rexpr->sub_link, SubqueryKind::kScalar);
  }
  if (node.node_case == PG_QUERY__NODE__NODE_A_INDIRECTION && node.a_indirection->n_indirection == 1 &&
      node.a_indirection->indirection[0]->node_case == PG_QUERY__NODE__NODE_STRING) {
    SIDEDB_ASSIGN(const ExpressionPointer record, bind_expression(*node.a_indirection->arg));
    SIDEDB_ASSIGN(const std::vector<Target> fields, bind_record_fields(context_, scope_, record, node));
    return fields.front().expression;
  }
  if (clause_.allows_set_calls &&
      (node.node_case == PG_QUERY__NODE__NODE_CASE_EXPR || node.node_case == PG_QUERY__NODE__NODE_COALESCE_EXPR)) {
    Clause conditional_clause = clause_;
    conditional_clause.allows_set_calls = false;
    return ClauseBinder(context_, scope_, conditional_clause).bind_node(node);
  }
  const Function* function = find_called_function(node);
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && (function == nullptr || !function->aggregate)) {
    const auto returns_set = [](const UserObjectPointer& object) { return object->get_routine()->returns_set; };
    if (clause_.allows_set_calls && std::ranges::any_of(list_called_routines(context_, *node.func_call), returns_set))
      return bind_set_call(node);
  }
  if (function == nullptr) return ExpressionBinder::bind_node(node);
  const PgQuery__FuncCall& call = *node.func_call;
  if (function->aggregate)
    return call.over != nullptr ? bind_window_call(call, *function) : bind_aggregate(call, *function);
  if (call.over != nullptr || call.agg_filter != nullptr || call.n_agg_order != 0) {
    return make_error(ErrorCode::kWrongObjectType,
                      "OVER, FILTER or ORDER BY specified, but {} is not an aggregate function", function->name);
  }
  if (function->set_returning != nullptr) return bind_set_call(node);
  return ExpressionBinder::bind_node(node);
}

bool ClauseBinder::reads_own_column(const ExpressionPointer& expression) const {
  for (const NameScope* link = &scope_; link != nullptr; link = link->parent) {
    if (link->query != nullptr) return !reads_only_slots(expression, link->query->outer_slots);
  }
  return expression->reads_slots;
}

const Function* ClauseBinder::find_called_function(const ParseNode& node) const {
  if (node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return nullptr;
  const Result<std::string_view> name = get_builtin_name(SIDEDB_NODE_LIST(*node.func_call, funcname));
  const std::deque<Function>* overloads = name ? context_.get_options().functions->find_overloads(*name) : nullptr;
  return overloads == nullptr ? nullptr : &overloads->front();
}

Result<std::vector<Target>> ClauseBinder::bind_target_list(ParseNodeList nodes) {
  std::vector<Target> targets;
  for (const ParseNode* node : nodes) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (is_star(*target.val)) {
      SIDEDB_ASSIGN(std::vector<Target> columns, expand_star(context_, scope_, *target.val->column_ref));
      std::ranges::move(columns, std::back_inserter(targets));
    } else if (is_record_expansion(*target.val)) {
      SIDEDB_ASSIGN(const ExpressionPointer record, bind_expression(*target.val->a_indirection->arg));
      SIDEDB_ASSIGN(std::vector<Target> fields, bind_record_fields(context_, scope_, record, *target.val));
      std::ranges::move(fields, std::back_inserter(targets));
    } else {
      SIDEDB_ASSIGN(ExpressionPointer expression, bind_expression(*target.val));
      std::string name =
          *target.name == '\0' ? choose_column_name(*target.val, context_.get_subquery_column_names()) : target.name;
      targets.push_back({std::move(name), std::move(expression)});
    }
    SIDEDB_TRY(check_result_column_count(targets.size()));
  }
  return targets;
}

Result<ExpressionPointer> ClauseBinder::bind_table_function(const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && !list_called_routines(context_, *node.func_call).empty())
    return bind_routine_call(*node.func_call, RoutineUse::kRows);
  const Function* function = find_called_function(node);
  if (function == nullptr || function->set_returning == nullptr) return bind_expression(node);
  SIDEDB_TRY(check_supported_fields(node.func_call->base, {"funcname", "args", "funcformat"}));
  SIDEDB_ASSIGN(ExpressionList arguments, bind_expressions(SIDEDB_NODE_LIST(*node.func_call, args)));
  SIDEDB_ASSIGN(function, resolve_call(function->name, arguments, CallSyntax::kFunction));
  return make_call(*function, std::move(arguments));
}

Result<ExpressionPointer> ClauseBinder::bind_set_call(const ParseNode& node) {
  if (!clause_.allows_set_calls) {
    return make_unsupported_error(fmt::format("a set-returning function at this position in {}", clause_.name));
  }
  SIDEDB_ASSIGN(ExpressionPointer call, bind_table_function(node));
  if (!is_set_returning_call(*call)) return call;
  SetCallLevels& levels = clause_.select->query.set_calls;
  // A key of GROUP BY or ORDER BY denotes the equal output column, but each output column has its own volatile calls.
  const bool is_shareable = call->volatility != Volatility::kVolatile || clause_.name != "SELECT";
  size_t level = 0;
  for (size_t i = 0; i < levels.size(); ++i) {
    for (const SetCall& other : levels[i]) {
      if (is_shareable && are_expressions_equal(*other.expression, *call))
        return make_set_call_result(*call, other.first_slot);
      if (reads_any_slot(call, {other.first_slot})) level = i + 1;
    }
  }
  if (level == levels.size()) levels.emplace_back();
  const size_t column_count = std::max<size_t>(call->function->set_returning->columns.size(), 1);
  levels[level].push_back({call, context_.allocate_slots(column_count), column_count});
  return make_set_call_result(*call, levels[level].back().first_slot);
}

ExpressionPointer add_projection(BindContext& context, std::vector<Projection>& projections,
                                 const ExpressionPointer& expression) {
  if (expression->kind == ExpressionKind::kSlot) return expression;
  auto projection = std::ranges::find_if(projections, [&](const Projection& other) {
    return expression->volatility != Volatility::kVolatile && are_expressions_equal(*other.expression, *expression);
  });
  if (projection == projections.end())
    projection = projections.insert(projection, {expression, context.allocate_slots()});
  return make_slot_reference(expression->type, projection->slot);
}

Result<SortKey> make_sort_key(const Expression& slot, const PgQuery__SortBy* sort_by) {
  SIDEDB_TRY(check_comparable_type(slot.type.id));
  if (sort_by == nullptr) return SortKey{slot.index, slot.type.id};
  SIDEDB_TRY(check_supported_fields(sort_by->base, {"node", "sortby_dir", "sortby_nulls"}));
  const bool is_descending = sort_by->sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  const bool are_nulls_first = sort_by->sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                                   ? is_descending
                                   : sort_by->sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
  return SortKey{slot.index, slot.type.id, is_descending, are_nulls_first};
}

}  // namespace sidedb
