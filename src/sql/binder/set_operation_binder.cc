// Binds UNION, INTERSECT, EXCEPT and VALUES.
#include "pgwire/result_limits.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/select_binder.h"

namespace sidedb {
namespace {

Result<FromItem> bind_values(BindContext& context, const NameScope& scope, ParseNodeList row_nodes) {
  ClauseBinder binder(context, scope, {"VALUES"});
  const size_t column_count = row_nodes[0]->list->n_items;
  SIDEDB_TRY(check_result_column_count(column_count));
  std::vector<ExpressionList> column_values(column_count);
  for (const ParseNode* row : row_nodes) {
    SIDEDB_TRY(check_no_star(SIDEDB_NODE_LIST(*row->list, items), "VALUES"));
    if (row->list->n_items != column_count)
      return Error{ErrorCode::kSyntaxError, "VALUES lists must all be the same length"};
    for (size_t i = 0; i < column_count; ++i) {
      SIDEDB_ASSIGN(column_values[i].emplace_back(), binder.bind_expression(*row->list->items[i]));
    }
  }
  ValuesSource source{std::vector<ExpressionList>(row_nodes.size())};
  std::vector<ResultColumn> columns;
  for (ExpressionList& values : column_values) {
    SIDEDB_ASSIGN(const SqlType type, context.coerce_to_common_type(values, "VALUES"));
    columns.push_back({fmt::format("column{}", columns.size() + 1), type});
    for (size_t i = 0; i < values.size(); ++i) source.rows[i].push_back(std::move(values[i]));
  }
  return make_from_item(context, std::move(source), columns);
}

// Lets the second term of a recursive union refer to the rows of the first.
Status open_recursive_term(BindContext& context, QueryBlock& first_term, WithQuery& definition) {
  for (ExpressionPointer& target : first_term.targets) {
    SIDEDB_ASSIGN(target, context.resolve_unknown_type(target));
  }
  SIDEDB_TRY(set_with_query_columns(definition, list_result_columns(first_term)));
  definition.working_table = std::make_shared<WorkingTable>(context.allocate_slots());
  return Ok{};
}

Result<std::vector<ResultColumn>> unify_operands(BindContext& context, const SetOperationSource& source,
                                                 std::string_view keyword) {
  if (source.left->targets.size() != source.right->targets.size()) {
    return make_error(ErrorCode::kSyntaxError, "each {} query must have the same number of columns", keyword);
  }
  const SetOperationOptions& options = source.options;
  std::vector<ResultColumn> columns = list_result_columns(*source.left);
  for (size_t i = 0; i < columns.size(); ++i) {
    std::array targets = {source.left->targets[i], source.right->targets[i]};
    SIDEDB_ASSIGN(const SqlType type, context.coerce_to_common_type(targets, keyword));
    if (options.working_table && type != columns[i].type) {
      return make_error(ErrorCode::kDatatypeMismatch,
                        "column {} of a recursive query has type {} in its first term, but {} overall", i + 1,
                        format_type_name(columns[i].type), format_type_name(type));
    }
    if (options.set_operator != SetOperator::kUnion || !options.keeps_duplicates)
      SIDEDB_TRY(check_comparable_type(type.id));
    columns[i].type = type;
    source.left->targets[i] = targets[0];
    source.right->targets[i] = targets[1];
  }
  return columns;
}

}  // namespace

Result<FromItem> bind_row_combination(BindContext& context, const NameScope& scope,
                                      const PgQuery__SelectStmt& statement, WithQuery* recursive_query) {
  if (statement.larg == nullptr) return bind_values(context, scope, SIDEDB_NODE_LIST(statement, values_lists));
  constexpr std::string_view kKeywords[] = {"UNION", "INTERSECT", "EXCEPT"};
  const int operator_index = statement.op - PG_QUERY__SET_OPERATION__SETOP_UNION;
  const std::string_view keyword = kKeywords[operator_index];
  if (statement.n_locking_clause + statement.larg->n_locking_clause + statement.rarg->n_locking_clause != 0) {
    return make_unsupported_error(fmt::format("FOR UPDATE with {}", keyword));
  }
  SetOperationSource source{.options = {static_cast<SetOperator>(operator_index), statement.all != 0}};
  const bool is_union = source.options.set_operator == SetOperator::kUnion;
  SIDEDB_ASSIGN(source.left, bind_query(context, scope, *statement.larg, {.keeps_unknown_types = true}));
  if (recursive_query != nullptr && is_union) SIDEDB_TRY(open_recursive_term(context, *source.left, *recursive_query));
  SIDEDB_ASSIGN(source.right, bind_query(context, scope, *statement.rarg, {.keeps_unknown_types = true}));
  if (recursive_query != nullptr) {
    if (std::exchange(recursive_query->reference_count, 0) > 0)
      source.options.working_table = recursive_query->working_table;
    recursive_query->working_table = nullptr;
  }
  if (source.options.working_table &&
      !check_supported_fields(statement.base, {"op", "all", "larg", "rarg", "with_clause"})) {
    return make_unsupported_error("ORDER BY, LIMIT or OFFSET in a recursive query");
  }
  if (!is_union && statement.all != 0) SIDEDB_TRY(check_no_recursion(scope, source.left->outer_slots, keyword));
  if (!is_union && (statement.all != 0 || source.options.set_operator == SetOperator::kExcept)) {
    SIDEDB_TRY(check_no_recursion(scope, source.right->outer_slots, keyword));
  }
  SIDEDB_ASSIGN(const std::vector<ResultColumn> columns, unify_operands(context, source, keyword));
  return make_from_item(context, std::move(source), columns);
}

}  // namespace sidedb
