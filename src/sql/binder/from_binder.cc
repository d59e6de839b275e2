#include "sql/binder/from_binder.h"

#include <algorithm>

#include "sql/binder/clause_binder.h"
#include "sql/binder/deferred_columns.h"
#include "sql/binder/row_type_binding.h"
#include "sql/binder/select_binder.h"
#include "sql/functions/function_records.h"
#include "sql/parser/column_name.h"
#include "sql/planner/join_planner.h"

namespace sidedb {
namespace {

Result<RowSourcePointer> make_join_source(const BindContext& context, JoinSource join) {
  if (context.get_options().is_for_planner &&
      join.left->relation_count + join.right->relation_count > kMaximumJoinedRelations) {
    return make_error(ErrorCode::kStatementTooComplex, "a FROM clause can join at most {} relations",
                      kMaximumJoinedRelations);
  }
  return make_row_source(std::move(join));
}

// Each method takes the names of the items before its own, which LATERAL can refer to.
class FromBinder {
 public:
  FromBinder(BindContext& context, const NameScope& scope) : context_(context), scope_(scope) {}

  Result<FromItem> bind_item(const ParseNode& node, const RelationNames& preceding_names, Nullability nullability) {
    if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR)
      return bind_join(*node.join_expr, preceding_names, nullability);
    SIDEDB_TRY(context_.get_query_state().count_relation());
    SIDEDB_ASSIGN(FromItem item, bind_single_item(node, {.parent = &scope_, .names = &preceding_names}));
    item.names.ranges[0].source = item.source.get();
    defer_partial_columns(context_, item, nullability);
    return item;
  }

 private:
  Result<FromItem> bind_single_item(const ParseNode& node, const NameScope& lateral_scope) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) return bind_relation(context_, scope_, *node.range_var);
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION) return bind_functions(node, lateral_scope);
    if (node.node_case != PG_QUERY__NODE__NODE_RANGE_SUBSELECT) return make_unsupported_error(node);
    const PgQuery__RangeSubselect& subquery = *node.range_subselect;
    SIDEDB_ASSIGN(const QueryBlockPointer query, bind_query(context_, subquery.lateral != 0 ? lateral_scope : scope_,
                                                            *subquery.subquery->select_stmt));
    FromItem item = make_from_item(context_, SubquerySource{query}, list_result_columns(*query));
    SIDEDB_TRY(item.names.apply_alias(subquery.alias, "unnamed_subquery"));
    return item;
  }

  Result<FromItem> bind_join(const PgQuery__JoinExpr& join, const RelationNames& preceding_names,
                             Nullability nullability) {
    const bool is_full = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
    const bool is_left = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT;
    const bool is_right = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
    SIDEDB_ASSIGN(FromItem left,
                  bind_item(*join.larg, preceding_names, is_full || is_right ? Nullability::kNullable : nullability));
    RelationNames lateral_names = preceding_names;
    std::ranges::copy(left.names.columns, std::back_inserter(lateral_names.columns));
    std::ranges::copy(left.names.ranges, std::back_inserter(lateral_names.ranges));
    SIDEDB_ASSIGN(FromItem right,
                  bind_item(*join.rarg, lateral_names, is_full || is_left ? Nullability::kNullable : nullability));
    SIDEDB_ASSIGN(JoinNames merged, merge_join_names(context_, join, std::move(left.names), std::move(right.names)));
    if (join.quals != nullptr) {
      const NameScope scope{.parent = &scope_, .names = &merged.names};
      SIDEDB_ASSIGN(merged.conditions.emplace_back(),
                    ClauseBinder(context_, scope, {"JOIN/ON"}).bind_predicate(join.quals));
    }
    if (join.alias != nullptr) SIDEDB_TRY(merged.names.apply_alias(join.alias, ""));

    JoinSource source{JoinKind::kInner, left.source, right.source, make_conjunction(std::move(merged.conditions))};
    if (join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER) source.kind = is_full ? JoinKind::kFull : JoinKind::kLeft;
    if (is_right) std::swap(source.left, source.right);
    const auto is_read_by_right = [&](size_t slot) { return right.source->outer_slots.contains(slot); };
    if ((is_full || is_right) && std::ranges::any_of(list_output_slots(*left.source), is_read_by_right)) {
      return Error{ErrorCode::kInvalidColumnReference, "the JOIN type must be INNER or LEFT for a LATERAL reference"};
    }
    if (is_full) SIDEDB_TRY(check_no_recursion(scope_, source.left->outer_slots, "an outer join"));
    if (source.kind != JoinKind::kInner)
      SIDEDB_TRY(check_no_recursion(scope_, source.right->outer_slots, "an outer join"));
    SIDEDB_ASSIGN(RowSourcePointer result, make_join_source(context_, std::move(source)));
    return FromItem{std::move(result), std::move(merged.names)};
  }

  Result<FromItem> bind_functions(const ParseNode& node, const NameScope& scope) {
    const PgQuery__RangeFunction& range = *node.range_function;
    FunctionSource source;
    FromItem item;
    RowTypeUse use{&node};
    for (const ParseNode* entry : SIDEDB_NODE_LIST(range, functions)) {
      if (range.n_coldeflist != 0 || entry->list->items[1]->node_case != PG_QUERY__NODE__NODE__NOT_SET) {
        return make_unsupported_error("a column definition list");
      }
      SIDEDB_TRY(add_function(*entry->list->items[0], scope, source, item.names.columns, use));
    }
    const bool is_one_scalar = source.calls.size() == 1 && list_named_columns(*source.calls[0].expression).empty();
    std::optional<SqlType> row_type;  // of a table or view
    if (const SqlType type = source.calls[0].expression->type;
        source.calls.size() == 1 && !is_one_scalar && find_row_type_relation(context_.get_catalog(), type))
      row_type = type;
    if (is_one_scalar && range.alias != nullptr) item.names.columns[0].name = range.alias->aliasname;
    if (range.ordinality != 0) {
      source.ordinality_slot = context_.allocate_slots();
      item.names.columns.push_back({"ordinality", make_slot_reference({TypeId::kBigint}, *source.ordinality_slot)});
      use.columns.push_back({"ordinality", item.names.columns.back().expression});
    }
    ExpressionList columns;
    for (const RowTypeUse::Column& column : use.columns) columns.push_back(column.value);
    item.source = make_row_source(std::move(source), std::move(columns));
    SIDEDB_TRY(item.names.apply_alias(range.alias, choose_column_name(*range.functions[0]->list->items[0])));
    item.names.ranges[0].is_scalar = item.names.columns.size() == 1;
    if (range.ordinality == 0 && row_type) {
      RangeVariable& variable = item.names.ranges[0];
      variable.is_scalar = false;
      variable.row_type = *row_type;
      variable.row_fields.emplace();
      for (const RowTypeUse::Column& column : use.columns)
        variable.row_fields->push_back({column.current_name, column.value});
    }
    if (std::vector<RowTypeUse>* uses = scope.get_root().row_type_uses) {
      for (RowTypeUse::Column& column : use.columns) {
        const auto known = std::ranges::find(item.names.columns, column.value, &Target::expression);
        if (known != item.names.columns.end()) column.query_name = known->name;
      }
      if (!is_one_scalar) uses->push_back(std::move(use));
    }
    return item;
  }

  Status add_function(const ParseNode& node, const NameScope& scope, FunctionSource& source,
                      std::vector<Target>& columns, RowTypeUse& use) {
    const std::string name = choose_column_name(node);
    if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && name == "unnest" && node.func_call->n_args > 1) {
      // It stands for one call for each argument.
      PgQuery__FuncCall call = *node.func_call;
      ParseNode call_node = node;
      call_node.func_call = &call;
      call.n_args = 1;
      for (size_t i = 0; i < node.func_call->n_args; ++i, ++call.args)
        SIDEDB_TRY(add_function(call_node, scope, source, columns, use));
      return Ok{};
    }
    SIDEDB_ASSIGN(const ExpressionPointer call,
                  ClauseBinder(context_, scope, {"functions in FROM"}).bind_table_function(node));
    std::vector<ResultColumn> results = list_named_columns(*call);
    if (results.empty()) results.push_back({name, call->type});
    size_t slot = context_.allocate_slots(results.size());
    source.calls.push_back({call, slot, results.size()});
    std::vector<Target> current_columns;
    current_columns.reserve(results.size());
    for (const ResultColumn& result : results)
      current_columns.push_back({result.name, make_slot_reference(result.type, slot++)});
    std::ranges::move(expose_function_columns(context_, scope, *call, current_columns, use),
                      std::back_inserter(columns));
    return Ok{};
  }

  BindContext& context_;
  const NameScope& scope_;
};

}  // namespace

Result<FromItem> bind_from_clause(BindContext& context, const NameScope& scope, ParseNodeList nodes) {
  FromItem result;
  for (const ParseNode* node : nodes) {
    SIDEDB_ASSIGN(const FromItem item,
                  FromBinder(context, scope).bind_item(*node, result.names, Nullability::kNotNullable));
    SIDEDB_ASSIGN(result, make_cross_join(context, std::move(result), item));
  }
  return result;
}

Result<FromItem> make_cross_join(const BindContext& context, FromItem left, const FromItem& right) {
  if (!right.source) return left;
  if (!left.source) return right;
  SIDEDB_TRY(left.names.append_names(right.names));
  SIDEDB_ASSIGN(left.source, make_join_source(context, {JoinKind::kInner, left.source, right.source}));
  return left;
}

FromItem make_from_item(BindContext& context, RowSource::Definition definition, std::span<const ResultColumn> columns) {
  FromItem item;
  ExpressionList slots;
  for (const ResultColumn& column : columns) {
    item.names.columns.push_back(
        {column.name, slots.emplace_back(make_slot_reference(column.type, context.allocate_slots()))});
  }
  item.source = make_row_source(std::move(definition), std::move(slots));
  return item;
}

std::vector<ResultColumn> list_result_columns(const QueryBlock& query) {
  std::vector<ResultColumn> columns;
  columns.reserve(query.targets.size());
  for (size_t i = 0; i < query.targets.size(); ++i) columns.push_back({query.target_names[i], query.targets[i]->type});
  return columns;
}

}  // namespace sidedb
