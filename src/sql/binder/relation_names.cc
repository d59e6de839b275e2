#include "sql/binder/relation_names.h"

#include <algorithm>

#include "sql/binder/name_scope.h"

namespace sidedb {
namespace {

Result<std::vector<std::string>> list_join_columns(const PgQuery__JoinExpr& join, const RelationNames& left,
                                                   const RelationNames& right) {
  std::vector<std::string> names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(join, using_clause)) {
    if (std::ranges::count(names, get_string(*node)) != 0) {
      return make_error(ErrorCode::kDuplicateColumn, "column name \"{}\" appears more than once in USING clause",
                        get_string(*node));
    }
    names.emplace_back(get_string(*node));
  }
  for (const Target& column : left.columns) {
    if (join.is_natural != 0 && std::ranges::count(right.columns, column.name, &Target::name) != 0) {
      names.push_back(column.name);
    }
  }
  return names;
}

Result<ExpressionPointer> take_join_column(BindContext& context, std::vector<Target>& columns, std::string_view name) {
  SIDEDB_ASSIGN(const Target* column, find_column(columns, name));
  if (column == nullptr) {
    return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" specified in USING clause does not exist", name);
  }
  ExpressionPointer expression = reference_column(context, *column);
  columns.erase(columns.begin() + (column - columns.data()));
  return expression;
}

Result<ExpressionPointer> merge_columns(BindContext& context, PgQuery__JoinType join_type,
                                        const ExpressionList& operands) {
  ExpressionList columns = operands;
  SIDEDB_ASSIGN(const SqlType type, context.coerce_to_common_type(columns, "JOIN/USING"));
  // An inner join prefers the side that needs no conversion.
  const bool prefers_right =
      join_type == PG_QUERY__JOIN_TYPE__JOIN_INNER && operands[0]->type != type && operands[1]->type == type;
  const ExpressionPointer merged =
      join_type == PG_QUERY__JOIN_TYPE__JOIN_FULL
          ? make_expression({.kind = ExpressionKind::kCoalesce, .type = type, .arguments = columns})
          : columns[prefers_right || join_type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ? 1 : 0];
  return context.coerce_expression(merged, type, CastContext::kExplicit);
}

}  // namespace

Status RelationNames::append_names(const RelationNames& other) {
  for (const RangeVariable& range : other.ranges) {
    const auto has_same_name = [&](const RangeVariable& existing) {
      return existing.name == range.name &&
             (!existing.schema_name || !range.schema_name || existing.schema_name == range.schema_name);
    };
    if (std::ranges::any_of(ranges, has_same_name)) {
      return make_error(ErrorCode::kDuplicateAlias, "table name \"{}\" specified more than once", range.name);
    }
    ranges.push_back(range);
  }
  columns.insert(columns.end(), other.columns.begin(), other.columns.end());
  return Ok{};
}

Status RelationNames::apply_alias(const PgQuery__Alias* alias, std::string_view default_name) {
  std::vector<Target*> dropped_columns;  // a view's placeholders, which stay without a name
  for (Target& column : columns) {
    if (column.name.empty() && column.expression && column.expression->kind == ExpressionKind::kConstant)
      dropped_columns.push_back(&column);
  }
  if (alias != nullptr) SIDEDB_TRY(rename_columns(columns, SIDEDB_NODE_LIST(*alias, colnames), alias->aliasname));
  for (Target* column : dropped_columns) column->name.clear();
  ranges = {{std::string(alias == nullptr ? default_name : alias->aliasname), columns}};
  return Ok{};
}

Result<const RangeVariable*> RelationNames::find_range(const QualifiedName& name) const {
  const RangeVariable* match = nullptr;
  for (const RangeVariable& range : ranges) {
    if (range.name != name.name) continue;
    if (!name.schema_name.empty() && range.schema_name == name.schema_name) return &range;
    if (!name.schema_name.empty() && range.schema_name != "") continue;
    if (match != nullptr) return make_error(ErrorCode::kAmbiguousAlias, "table reference \"{}\" is ambiguous", name);
    match = &range;
  }
  return match;
}

Result<const Target*> find_column(std::span<const Target> columns, std::string_view name) {
  if (std::ranges::count(columns, name, &Target::name) > 1) {
    return make_error(ErrorCode::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
  }
  const auto column = std::ranges::find(columns, name, &Target::name);
  return column == columns.end() ? nullptr : &*column;
}

Result<JoinNames> merge_join_names(BindContext& context, const PgQuery__JoinExpr& join, RelationNames left,
                                   RelationNames right) {
  JoinNames result;
  SIDEDB_ASSIGN(const std::vector<std::string> column_names, list_join_columns(join, left, right));
  for (const std::string& name : column_names) {
    ExpressionList operands(2);
    SIDEDB_ASSIGN(operands[0], take_join_column(context, left.columns, name));
    SIDEDB_ASSIGN(operands[1], take_join_column(context, right.columns, name));
    SIDEDB_ASSIGN(ExpressionPointer merged, merge_columns(context, join.jointype, operands));
    result.names.columns.push_back({name, std::move(merged)});
    SIDEDB_ASSIGN(result.conditions.emplace_back(), ExpressionBinder(context, {}).make_resolved_call("=", operands));
  }
  if (join.join_using_alias != nullptr) SIDEDB_TRY(result.names.apply_alias(join.join_using_alias, ""));
  const bool is_full = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
  for (RangeVariable& range : left.ranges)
    range.is_nullable |= is_full || join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
  for (RangeVariable& range : right.ranges)
    range.is_nullable |= is_full || join.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT;
  SIDEDB_TRY(result.names.append_names(left));
  SIDEDB_TRY(result.names.append_names(right));
  return result;
}

}  // namespace sidedb
