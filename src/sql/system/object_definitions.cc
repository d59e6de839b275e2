#include "sql/system/object_definitions.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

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

}  // namespace

std::string format_index_definition(const SystemCatalog& catalog, const RelationEntry& index, bool is_pretty) {
  const RelationEntry& table = *catalog.find_relation(compute_oid(index.table->get_object_id()));
  std::vector<std::string> keys;
  for (const KeyColumn& key : index.get_key_columns())
    keys.push_back(quote_identifier(index.table->get_column(key.column).name) + (key.is_descending ? " DESC" : ""));
  return fmt::format("CREATE {}INDEX {} ON {} USING btree ({}){}{}", index.is_unique_index() ? "UNIQUE " : "",
                     quote_identifier(index.name),
                     is_pretty ? catalog.format_relation_name(table) : table.format_qualified_name(),
                     fmt::join(keys, ", "), get_null_treatment(index.index),
                     format_storage_options(index.get_index_hints().storage_options));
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
  return fmt::format("UNIQUE{} {}", get_null_treatment(constraint.index), columns);
}

bool has_default_expression(const Column& column) {
  return column.default_value.kind != DefaultKind::kNone && column.identity == IdentityKind::kNone;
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
  const Column* column = catalog.find_user_column(oid, column_number);
  if (column == nullptr || !has_default_expression(*column)) return std::nullopt;
  return print_default(catalog, *catalog.find_relation(oid)->table, *column, is_pretty);
}

}  // namespace sidedb
