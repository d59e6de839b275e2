#include "sql/system/object_definitions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/system/expression_printer.h"

namespace sidedb {
namespace {

std::string format_column_list(const Table& table, std::span<const ColumnId> columns) {
  std::vector<std::string> names;
  for (const ColumnId column : columns) names.push_back(quote_identifier(table.get_column(column).name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_action(std::string_view event, ReferentialAction action) {
  using enum ReferentialAction;
  for (const auto& [candidate, name] : {std::pair{kRestrict, "RESTRICT"},
                                        {kCascade, "CASCADE"},
                                        {kSetNull, "SET NULL"},
                                        {kSetDefault, "SET DEFAULT"}}) {
    if (candidate == action) return fmt::format(" ON {} {}", event, name);
  }
  return "";
}

std::string format_references_clause(const SystemCatalog& catalog, const ForeignKey& key) {
  const RelationEntry& target = *catalog.find_relation(compute_oid(key.referenced_table));
  return fmt::format("REFERENCES {}{}{}{}{}{}{}", catalog.format_relation_name(target),
                     format_column_list(*target.table, key.referenced_columns), key.is_match_full ? " MATCH FULL" : "",
                     format_action("UPDATE", key.on_update), format_action("DELETE", key.on_delete),
                     key.is_deferrable ? " DEFERRABLE" : "", key.is_initially_deferred ? " INITIALLY DEFERRED" : "");
}

std::string_view get_null_treatment(const Index* index) {
  return index == nullptr || index->are_nulls_distinct ? "" : " NULLS NOT DISTINCT";
}

std::string format_storage_options(std::span<const std::string> options) {
  std::vector<std::string> assignments;
  for (const std::string& option : options) {
    const size_t value_offset = option.find('=') + 1;
    const std::string value = option.substr(value_offset);
    assignments.push_back(option.substr(0, value_offset) +
                          (quote_identifier(value) == value ? value : quote_literal(value)));
  }
  return options.empty() ? "" : fmt::format(" WITH ({})", fmt::join(assignments, ", "));
}

std::string format_included_columns(const Table& table, std::span<const ColumnId> columns) {
  return columns.empty() ? "" : " INCLUDE " + format_column_list(table, columns);
}

// Whether CREATE INDEX accepts the expression without parentheses.
bool has_call_syntax(std::string_view expression) {
  const Result<ParsedExpression> parsed = parse_expression(expression);
  return parsed && (parsed->get_node().node_case == PG_QUERY__NODE__NODE_FUNC_CALL ||
                    parsed->get_node().node_case == PG_QUERY__NODE__NODE_COALESCE_EXPR);
}

std::string format_index_predicate(const SystemCatalog& catalog, const RelationEntry& index, bool is_pretty) {
  return print_stored_expression(catalog, *index.table, index.index->predicate, {TypeId::kBoolean}, is_pretty);
}

}  // namespace

std::string format_index_column(const SystemCatalog& catalog, const RelationEntry& index, size_t position,
                                bool is_pretty) {
  const std::span<const KeyColumn> key = index.get_key_columns();
  if (position >= key.size() + index.get_included_columns().size()) return "";
  const ColumnId column =
      position < key.size() ? key[position].column : index.get_included_columns()[position - key.size()];
  if (column) return quote_identifier(index.table->get_column(column).name);
  const std::string text = print_stored_expression(catalog, *index.table, key[position].expression,
                                                   key[position].expression_type, is_pretty);
  return has_call_syntax(key[position].expression) ? text : fmt::format("({})", text);
}

std::string format_index_definition(const SystemCatalog& catalog, const RelationEntry& index, bool is_pretty) {
  const RelationEntry& table = *catalog.find_relation(compute_oid(index.table->get_object_id()));
  std::vector<std::string> keys;
  for (const KeyColumn& key : index.get_key_columns()) {
    std::string text = format_index_column(catalog, index, keys.size(), is_pretty);
    if (!key.operator_class.empty()) text += " " + key.operator_class;
    if (key.is_descending) text += " DESC";
    if (key.is_null_smallest) text += key.is_descending ? " NULLS LAST" : " NULLS FIRST";
    keys.push_back(std::move(text));
  }
  const bool is_partial = index.index != nullptr && !index.index->predicate.empty();
  return fmt::format("CREATE {}INDEX {} ON {} USING btree ({}){}{}{}{}", index.is_unique_index() ? "UNIQUE " : "",
                     quote_identifier(index.name),
                     is_pretty ? catalog.format_relation_name(table) : table.format_qualified_name(),
                     fmt::join(keys, ", "), format_included_columns(*index.table, index.get_included_columns()),
                     get_null_treatment(index.index), format_storage_options(index.get_index_hints().storage_options),
                     is_partial ? " WHERE " + format_index_predicate(catalog, index, is_pretty) : "");
}

std::string format_constraint_definition(const SystemCatalog& catalog, const ConstraintEntry& constraint,
                                         bool is_pretty) {
  const std::string_view validity = constraint.is_validated() ? "" : " NOT VALID";
  if (constraint.check != nullptr)
    return fmt::format("CHECK ({}){}{}", print_check(catalog, *constraint.table, *constraint.check, is_pretty),
                       constraint.check->is_no_inherit ? " NO INHERIT" : "", validity);
  const std::string columns = format_column_list(*constraint.table, constraint.columns);
  if (const ForeignKey* key = constraint.foreign_key)
    return fmt::format("FOREIGN KEY {} {}{}", columns, format_references_clause(catalog, *key), validity);
  if (constraint.index == nullptr) return "PRIMARY KEY " + columns;
  return fmt::format("UNIQUE{} {}{}", get_null_treatment(constraint.index), columns,
                     format_included_columns(*constraint.table, constraint.index->included_columns));
}

bool has_default_expression(const Column& column) {
  const ColumnDefault& value = column.default_value;
  // PostgreSQL keeps DEFAULT NULL if it has to convert the NULL.
  const bool keeps_null = column.type.modifier >= 0 && !value.expression.empty();
  return column.is_generated() ||
         ((value.kind != DefaultKind::kNone || keeps_null) && column.identity == IdentityKind::kNone);
}

Value make_expression_reference(uint32_t oid, ColumnId column) {
  return Value::make_string(fmt::format("{}.{}", oid, column));
}

std::optional<std::string> format_referenced_expression(const SystemCatalog& catalog, std::string_view reference,
                                                        bool is_pretty) {
  const std::pair<std::string_view, std::string_view> parts = absl::StrSplit(reference, '.');
  uint32_t oid = 0;
  uint32_t column_number = 0;
  if (!absl::SimpleAtoi(parts.first, &oid) || !absl::SimpleAtoi(parts.second, &column_number)) return std::nullopt;
  if (column_number == 0) {
    const ConstraintEntry* constraint = catalog.find_constraint(oid);
    if (constraint == nullptr || constraint->check == nullptr) return std::nullopt;
    return print_check(catalog, *constraint->table, *constraint->check, is_pretty);
  }
  if (const RelationEntry* index = catalog.find_relation(oid); index != nullptr && index->index != nullptr) {
    if (column_number == kIndexPredicate.value) return format_index_predicate(catalog, *index, is_pretty);
    std::vector<std::string> texts;
    for (const KeyColumn& part : index->index->columns) {
      if (!part.column)
        texts.push_back(
            print_stored_expression(catalog, *index->table, part.expression, part.expression_type, is_pretty));
    }
    return fmt::to_string(fmt::join(texts, ", "));
  }
  const Column* column = catalog.find_user_column(oid, column_number);
  if (column == nullptr || !has_default_expression(*column)) return std::nullopt;
  return print_default(catalog, *catalog.find_relation(oid)->table, *column, is_pretty);
}

}  // namespace sidedb
