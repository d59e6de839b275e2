#include "sql/ddl/table_expressions.h"

#include "sql/constraints/stored_expressions.h"
#include "sql/ddl/column_definition.h"
#include "sql/expression/constant_folding.h"
#include "sql/parser/expression_text.h"
#include "sql/system/object_literals.h"
#include "sql/system/user_object_names.h"

namespace sidedb {

Result<ImmutableExpression> build_immutable_expression(const DdlContext& context, const Table& table,
                                                       const ParseNode& node, std::string_view clause_name,
                                                       std::optional<SqlType> result_type) {
  const CatalogPointer catalog = context.get_catalog();
  RowExpressions expressions(std::make_shared<const Table>(table));
  BindContext binding(*catalog, context.get_bind_options(DefinitionKind::kNew), expressions.get_plan());
  ExpressionBinder binder(binding, {clause_name, {&expressions.get_plan().table_references.front()}});
  SIDEDB_ASSIGN(ExpressionPointer value, binder.bind_expression(node));
  SIDEDB_ASSIGN(value, result_type ? binding.coerce_for_assignment(value, *result_type, clause_name)
                                   : binding.resolve_unknown_type(value));
  if (expressions.get_plan().calls_routines)
    return make_unsupported_error(fmt::format("an SQL or PL/pgSQL function in {}", clause_name));
  if (value->volatility != Volatility::kImmutable)
    return make_error(ErrorCode::kInvalidObjectDefinition, "functions in {} must be marked IMMUTABLE", clause_name);
  if (value->is_asynchronous) return make_unsupported_error(fmt::format("this function in {}", clause_name));
  if (binding.has_local_time_literal())
    return make_unsupported_error(fmt::format("a timestamptz literal without a UTC offset in {}", clause_name));
  ExecutionContext execution = expressions.make_context(context.get_session());
  if (value->has_constant_operation) SIDEDB_TRY(check_constant_subexpressions(*value, execution));
  ImmutableExpression result{.type = value->type};
  SIDEDB_ASSIGN(result.text, format_expression(node));
  SIDEDB_ASSIGN(result.text, map_column_names(result.text, [](std::string_view name) { return std::string(name); }));
  SIDEDB_ASSIGN(result.text, qualify_names_with_oids(context.get_session(), table, result.text));
  SIDEDB_ASSIGN(result.text, replace_names_by_oids(context.get_session(), table, result.text));
  for (const ColumnSlot& slot : expressions.get_reference().column_slots)
    result.columns.push_back(table.columns[slot.column_index].id);
  return result;
}

Status set_generation_expression(const DdlContext& context, Table& table, ColumnId column, const ParseNode& node) {
  Column& definition = table.columns[table.get_column_index(column)];
  SIDEDB_ASSIGN(ImmutableExpression expression,
                build_immutable_expression(context, table, node, "column generation expressions", definition.type));
  definition.generation_expression = std::move(expression.text);
  definition.generation_columns = std::move(expression.columns);
  for (const Column& input : table.columns) {
    if (!input.is_generated() || find_dependent_column(table, input.id) == nullptr) continue;
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      "cannot use generated column \"{}\" in column generation expression", input.name);
  }
  return Ok{};
}

const Column* find_dependent_column(const Table& table, ColumnId column) {
  for (const Column& candidate : table.columns) {
    if (std::ranges::count(candidate.generation_columns, column) > 0) return &candidate;
  }
  return nullptr;
}

std::vector<std::string*> list_column_expressions(Table& table) {
  std::vector<std::string*> texts;
  for (std::vector<Index>* indexes : {&table.indexes, &table.pending_indexes}) {
    for (Index& index : *indexes) {
      texts.push_back(&index.predicate);
      for (KeyColumn& part : index.columns) texts.push_back(&part.expression);
    }
  }
  for (CheckConstraint& check : table.checks) texts.push_back(&check.expression);
  for (Column& column : table.columns) texts.push_back(&column.generation_expression);
  std::erase_if(texts, [](const std::string* text) { return text->empty(); });
  return texts;
}

Status update_expression_types(const DdlContext& context, const Table& table, Index& index) {
  if (!index.predicate.empty()) {
    SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(index.predicate));
    SIDEDB_TRY(build_immutable_expression(context, table, parsed.get_node(), "index predicates", {{TypeId::kBoolean}}));
  }
  for (KeyColumn& part : index.columns) {
    if (part.expression.empty()) continue;
    SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(part.expression));
    SIDEDB_ASSIGN(const auto value, build_immutable_expression(context, table, parsed.get_node(), "index expressions"));
    SIDEDB_TRY(check_key_type(value.type.id));
    part.expression_type = {value.type.id};
  }
  return Ok{};
}

}  // namespace sidedb
