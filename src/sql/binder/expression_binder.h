// Turns parse nodes into typed expressions. operator_binding.cc has the methods for operators and function calls,
// array_binding.cc those for arrays, and row_binding.cc those for rows.
#pragma once

#include "sql/binder/bind_context.h"
#include "sql/functions/overload_resolution.h"

namespace sidedb {

// What an expression outside a query, such as a default, can refer to.
struct Scope {
  std::string_view clause_name;  // for error messages
  std::vector<TableReference*> tables;
};

class ExpressionBinder {
 public:
  ExpressionBinder(BindContext& context, Scope scope) : context_(context), scope_(std::move(scope)) {}
  virtual ~ExpressionBinder() = default;

  // The result has type kUnknown for an untyped literal or parameter.
  Result<ExpressionPointer> bind_expression(const ParseNode& node);
  // A boolean expression, or null if node is null.
  Result<ExpressionPointer> bind_predicate(const ParseNode* node);
  // The tables of the scope that the qualifier of a column name or of * selects.
  Result<std::vector<TableReference*>> resolve_qualifier(const PgQuery__ColumnRef& column) const;
  Result<ExpressionPointer> make_resolved_call(std::string_view name, ExpressionList arguments,
                                               CallSyntax syntax = CallSyntax::kOperator);
  // The result calls a built-in function if that fits better than those of list_called_routines().
  Result<ExpressionPointer> bind_routine_call(const PgQuery__FuncCall& call, RoutineUse use);
  // Chooses the overload and coerces arguments to its parameter types.
  Result<const Function*> resolve_call(std::string_view name, ExpressionList& arguments, CallSyntax syntax);

 protected:
  // The binders of queries override it for columns, subqueries, aggregates and window functions.
  virtual Result<ExpressionPointer> bind_node(const ParseNode& node);
  Result<ExpressionList> bind_expressions(ParseNodeList nodes);
  Result<ExpressionPointer> bind_condition(const ParseNode& node, std::string_view construct);
  Result<ExpressionPointer> bind_distinctness(ExpressionList operands);
  // The columns of a row constructor. Any other node is a row of one column.
  Result<ExpressionList> bind_row(const ParseNode& node);
  // An ordering of several columns is CASE WHEN left[0] = right[0] THEN (the rest) ELSE left[0] symbol right[0] END.
  Result<ExpressionPointer> compare_rows(std::string_view symbol, const ExpressionList& left,
                                         const ExpressionList& right);

 private:
  Result<ExpressionPointer> bind_column_reference(const PgQuery__ColumnRef& column);
  Result<ExpressionPointer> bind_cast(const PgQuery__TypeCast& cast);
  Result<ExpressionPointer> bind_collation(const PgQuery__CollateClause& clause);
  Result<ExpressionPointer> bind_logical_operator(const PgQuery__BoolExpr& expression);
  Result<ExpressionPointer> bind_null_test(const PgQuery__NullTest& test);
  Result<ExpressionPointer> bind_boolean_test(const PgQuery__BooleanTest& test);
  Result<ExpressionPointer> bind_case(const PgQuery__CaseExpr& expression);
  Result<ExpressionPointer> bind_case_branches(const PgQuery__CaseExpr& expression, const ExpressionPointer& operand);
  Result<ExpressionPointer> bind_coalesce(const PgQuery__CoalesceExpr& expression);
  Result<ExpressionPointer> bind_greatest_or_least(const PgQuery__MinMaxExpr& expression);
  Result<ExpressionPointer> bind_value_function(const PgQuery__SQLValueFunction& function);
  // Returns bind_body's expression, which may use its argument several times while operand is evaluated once.
  Result<ExpressionPointer> bind_with_operand(
      ExpressionPointer operand, absl::FunctionRef<Result<ExpressionPointer>(const ExpressionPointer&)> bind_body);

  // type is that of an enclosing cast, or unspecified.
  Result<ExpressionPointer> bind_array_constructor(const PgQuery__AArrayExpr& array, SqlType type);
  Result<ExpressionPointer> bind_subscripts(const PgQuery__AIndirection& indirection);
  Result<ExpressionPointer> bind_jsonb_subscripts(ExpressionPointer document, ParseNodeList subscripts);
  Result<ExpressionPointer> bind_array_comparison(ExpressionKind kind, std::string_view symbol,
                                                  ExpressionList operands);
  Result<ExpressionPointer> bind_row_constructor(const ParseNode& node);
  // Returns null unless every operand is a row constructor.
  Result<ExpressionPointer> bind_row_operator(PgQuery__AExprKind kind, std::string_view symbol, ParseNodeList rows);

  Result<ExpressionPointer> bind_operator(const PgQuery__AExpr& expression);
  // A column of an enclosing query does not count.
  virtual bool reads_own_column(const ExpressionPointer& expression) const { return expression->reads_slots; }
  Result<ExpressionPointer> bind_in_list(std::string_view operator_name, ExpressionList operands);
  Result<ExpressionPointer> bind_between(PgQuery__AExprKind kind, const ExpressionList& operands);
  Result<ExpressionPointer> bind_nullif(ExpressionList operands);
  Result<ExpressionPointer> bind_function_call(const PgQuery__FuncCall& call);
  Result<ExpressionPointer> bind_sequence_argument(const ParseNode& node);

  BindContext& context_;
  Scope scope_;
};

// The user's routines that have the name of call.
std::vector<UserObjectPointer> list_called_routines(const BindContext& context, const PgQuery__FuncCall& call);
// The names of column, without a final *.
std::vector<std::string_view> list_name_parts(const PgQuery__ColumnRef& column);
bool is_system_column_name(std::string_view name);
// True for =, <>, <, <=, > and >=.
bool is_comparison_symbol(std::string_view symbol);
// Calls a function that has one overload, with arguments of its types.
ExpressionPointer make_builtin_call(std::string_view name, ExpressionList arguments);

// The functions behind SQL syntax rely on the binder for their argument types, so no statement may name them.
inline bool is_syntax_function(std::string_view name) {
  return std::ranges::any_of(name, [](char character) { return character >= 'A' && character <= 'Z'; });
}

// The binder replaces the first argument of such a function by the id of a sequence.
inline bool takes_sequence_argument(std::string_view name) {
  return name == "nextval" || name == "currval" || name == "setval";
}

}  // namespace sidedb
