#include "sql/binder/name_scope.h"

#include <algorithm>

#include "sql/binder/expression_binder.h"
#include "sql/functions/record_functions.h"
#include "types/record.h"

namespace sidedb {
namespace {

// The value that expression has in owner, as an expression of its descendant scope.
ExpressionPointer import_value(BindContext& context, const NameScope& scope, const NameScope& owner,
                               ExpressionPointer expression) {
  if (&scope == &owner) return expression;
  expression = import_value(context, *scope.parent, owner, std::move(expression));
  if (scope.parameters != nullptr) {
    auto parameter = std::ranges::find_if(*scope.parameters, [&](const Projection& other) {
      return are_expressions_equal(*other.expression, *expression);
    });
    if (parameter == scope.parameters->end()) {
      parameter = scope.parameters->insert(parameter, {expression, context.allocate_slots()});
    }
    expression = make_slot_reference(expression->type, parameter->slot);
  }
  if (scope.query != nullptr) collect_slots(expression, scope.query->outer_slots);
  return expression;
}

// The fields of a qualified reference before its last.
Result<QualifiedName> get_qualifier(const PgQuery__ColumnRef& reference) {
  return read_relation_name(SIDEDB_NODE_LIST(reference, fields).first(reference.n_fields - 1));
}

Error make_missing_range_error(const QualifiedName& name) {
  return make_error(ErrorCode::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name.name);
}

Error make_missing_column_error(std::string_view name, bool has_relations) {
  if (has_relations && is_system_column_name(name)) {
    return make_unsupported_error(fmt::format("system column \"{}\"", name));
  }
  if (name == "system_user") return make_unsupported_error("SYSTEM_USER");
  return make_error(ErrorCode::kUndefinedColumn, "column \"{}\" does not exist", name);
}

// The value of the range variable's name. get_value is called for each column.
ExpressionPointer make_whole_row(const RangeVariable& range,
                                 absl::FunctionRef<ExpressionPointer(const Target&)> get_value) {
  if (range.is_scalar) return get_value(range.columns[0]);
  ExpressionList arguments;
  for (const Target& column : range.row_fields ? *range.row_fields : range.columns) {
    if (column.name.empty()) continue;  // of a join: dropped since a view was created
    arguments.push_back(make_constant({TypeId::kText}, Value::make_string(column.name)));
    arguments.push_back(get_value(column));
  }
  const auto make_row_call = [&](std::string_view name, ExpressionList operands) {
    return make_expression({.kind = ExpressionKind::kCall,
                            .type = range.row_type,
                            .arguments = std::move(operands),
                            .function = &FunctionRegistry::get_instance().get_function(name)});
  };
  ExpressionPointer row = make_row_call(kRowFunction, std::move(arguments));
  if (!range.is_nullable) return row;
  return make_row_call(
      kJoinedRowFunction,
      {std::move(row), make_constant({TypeId::kBoolean}, Value::make_boolean(range.has_required_column))});
}

struct ScopedColumns {
  const NameScope* owner = nullptr;
  std::span<const Target> columns;
  const RangeVariable* range = nullptr;
};

Result<ScopedColumns> resolve_range(const NameScope& scope, const QualifiedName& name) {
  for (const NameScope* owner = &scope; owner != nullptr; owner = owner->parent) {
    if (owner->names == nullptr) continue;
    SIDEDB_ASSIGN(const RangeVariable* range, owner->names->find_range(name));
    if (range != nullptr) return ScopedColumns{owner, range->columns, range};
  }
  return make_missing_range_error(name);
}

Result<ScopedColumns> resolve_qualifier(const NameScope& scope, const PgQuery__ColumnRef& reference) {
  SIDEDB_ASSIGN(const QualifiedName name, get_qualifier(reference));
  return resolve_range(scope, name);
}

// nullopt if every reference to column, which is one of those of source, would be ambiguous.
std::optional<StarUse::ColumnName> find_unambiguous_name(const NameScope& scope, const ScopedColumns& source,
                                                         const Target& column) {
  const auto denotes_column = [&](std::span<const Target> columns) {
    const Result<const Target*> found = find_column(columns, column.name);
    return found && *found != nullptr && (*found)->expression == column.expression && (*found)->table == column.table;
  };
  if (source.range == nullptr && denotes_column(source.columns)) return StarUse::ColumnName{"", column.name};
  for (const RangeVariable& range : source.owner->names->ranges) {
    const Result<ScopedColumns> named = resolve_range(scope, {"", range.name});
    if (named && denotes_column(named->columns)) return StarUse::ColumnName{range.name, column.name};
  }
  return std::nullopt;
}

StarUse describe_star(const NameScope& scope, const ScopedColumns& source, int32_t location) {
  StarUse use{location};
  for (const Target& column : source.columns) {
    std::optional<StarUse::ColumnName> name = find_unambiguous_name(scope, source, column);
    if (!name) return {location};
    use.columns.push_back(*std::move(name));
  }
  return use;
}

// As reference_column(), for a field of a whole row.
ExpressionPointer reference_row_field(BindContext& context, const Target& column) {
  if (column.table == nullptr) return reference_column(context, column);
  return context.bind_column(*column.table, column.column_index, /*is_row_field=*/true);
}

}  // namespace

Status QueryBindingState::count_relation() {
  if (++relation_count <= maximum_relation_count) return Ok{};
  return make_error(ErrorCode::kStatementTooComplex,
                    "statement exceeds the limit of {} subqueries, FROM items and windows", maximum_relation_count);
}

namespace {

Result<ExpressionPointer> resolve_relation_column(BindContext& context, const NameScope& scope,
                                                  const PgQuery__ColumnRef& reference) {
  const ParseNode& last_field = *SIDEDB_NODE_LIST(reference, fields).back();
  const auto import_row = [&](const ScopedColumns& row) {
    return make_whole_row(*row.range, [&](const Target& column) {
      return import_value(context, scope, *row.owner, reference_row_field(context, column));
    });
  };
  if (last_field.node_case != PG_QUERY__NODE__NODE_STRING) {
    SIDEDB_ASSIGN(const ScopedColumns row, resolve_qualifier(scope, reference));
    return import_row(row);
  }
  const std::string_view name = get_string(last_field);
  std::vector<ScopedColumns> candidates;
  if (reference.n_fields > 1) {
    SIDEDB_ASSIGN(candidates.emplace_back(), resolve_qualifier(scope, reference));
  }
  for (const NameScope* owner = &scope; reference.n_fields == 1 && owner != nullptr; owner = owner->parent) {
    if (owner->names == nullptr || owner->names->ranges.empty()) continue;
    candidates.push_back({owner, owner->names->columns});
  }
  for (const auto& [owner, columns, range] : candidates) {
    SIDEDB_ASSIGN(const Target* column, find_column(columns, name));
    if (column != nullptr) return import_value(context, scope, *owner, reference_column(context, *column));
  }
  if (name == "tableoid" && !candidates.empty()) {
    auto [owner, columns, range] = candidates.front();
    if (range == nullptr && owner->names->ranges.size() == 1) range = &owner->names->ranges.front();
    if (range != nullptr && range->system_table_oid != 0) {
      // The first column of a system table is NULL only if an outer join has found no row.
      ExpressionPointer has_row =
          make_builtin_call(kIsNotNullFunction,
                            {import_value(context, scope, *owner, reference_column(context, range->columns.front()))});
      constexpr SqlType kType{TypeId::kOid};
      return make_expression(
          {.kind = ExpressionKind::kCase,
           .type = kType,
           .arguments = {std::move(has_row), make_constant(kType, Value::make_integer(range->system_table_oid)),
                         make_constant(kType, Value())}});
    }
  }
  if (reference.n_fields > 1 && name == "count") return make_unsupported_error("a call of count in attribute notation");
  const Result<ScopedColumns> row = resolve_range(scope, {"", std::string(name)});
  if (reference.n_fields > 1 || !row) return make_missing_column_error(name, !candidates.empty());
  return import_row(*row);
}

}  // namespace

Result<ExpressionPointer> resolve_column(BindContext& context, const NameScope& scope,
                                         const PgQuery__ColumnRef& reference) {
  Result<ExpressionPointer> column = resolve_relation_column(context, scope, reference);
  VariableResolver* variables = context.get_options().variables;
  if (variables == nullptr || (column && variables->prefers_columns())) return column;
  const std::vector<std::string_view> parts = list_name_parts(reference);
  Result<ExpressionPointer> variable = variables->bind_variable(parts);
  if (variable ? !*variable : bool(column)) return column;
  if (!column) return column.has_error(ErrorCode::kAmbiguousColumn) ? column : variable;
  return Error{ErrorCode::kAmbiguousColumn, fmt::format("column reference \"{}\" is ambiguous", parts.back()),
               "It could refer to either a PL/pgSQL variable or a table column."};
}

Result<std::vector<Target>> expand_star(BindContext& context, const NameScope& scope, const PgQuery__ColumnRef& star) {
  if (VariableResolver* variables = context.get_options().variables;
      variables != nullptr && star.n_fields > 1 && !resolve_qualifier(scope, star)) {
    SIDEDB_ASSIGN(const auto fields, variables->bind_fields(list_name_parts(star)));
    std::vector<Target> targets;
    targets.reserve(fields.size());
    for (const auto& [name, value] : fields) targets.push_back({name, value});
    if (!targets.empty()) return targets;
  }
  ScopedColumns source{&scope, scope.names->columns};
  if (star.n_fields > 1) {
    SIDEDB_ASSIGN(source, resolve_qualifier(scope, star));
  } else if (scope.names->ranges.empty()) {
    return Error{ErrorCode::kSyntaxError, "SELECT * with no tables specified is not valid"};
  }
  if (std::vector<StarUse>* uses = scope.get_root().star_uses)
    uses->push_back(describe_star(scope, source, star.location));
  std::vector<Target> targets;
  for (const Target& column : source.columns) {
    targets.push_back({column.name, import_value(context, scope, *source.owner, reference_column(context, column))});
  }
  return targets;
}

ExpressionPointer reference_column(BindContext& context, const Target& column) {
  if (column.table != nullptr) return context.bind_column(*column.table, column.column_index);
  context.get_query_state().planner.mark_referenced(column.expression);
  return column.expression;
}

void add_dependency(const NameScope& scope, const NameScope& owner, size_t slot) {
  for (const NameScope* link = &scope; link != &owner; link = link->parent) {
    if (link->query != nullptr) link->query->outer_slots.insert(slot);
    if (link->parameters != nullptr) link->parameters->push_back({make_slot_reference({}, slot), slot});
  }
}

RelationNames list_table_names(TableReference& reference) {
  const Table& table = *reference.table;
  RelationNames names;
  for (size_t i = 0; i < table.columns.size(); ++i) names.columns.push_back({table.columns[i].name, {}, &reference, i});
  names.ranges.push_back({reference.name, names.columns});
  names.ranges[0].row_type = make_row_type(compute_oid(table.get_object_id(), OidKind::kRowType));
  if (reference.name == table.name) names.ranges[0].schema_name = table.schema_name;
  return names;
}

}  // namespace sidedb
