// The SQL text of users' functions and triggers.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "sql/parser/quoting.h"
#include "sql/system/expression_printer.h"
#include "sql/system/object_literals.h"
#include "sql/system/object_lookup.h"
#include "sql/system/overloaded_calls.h"
#include "sql/system/routine_catalogs.h"
#include "sql/system/user_object_names.h"
#include "types/record.h"

namespace sidedb {
namespace {

std::string format_routine_type(const SystemCatalog& catalog, SqlType type) {
  return format_object_name(catalog, TypeId::kRegtype, static_cast<uint32_t>(get_external_type(type).id));
}

std::string format_named_type(const SystemCatalog& catalog, const RoutineParameter& parameter) {
  return (parameter.name.empty() ? "" : quote_identifier(parameter.name) + " ") +
         format_routine_type(catalog, parameter.type);
}

std::string format_routine_setting(const std::string& name, const std::string& value) {
  std::vector<std::string> items = {value};
  if (name == "search_path") items = *parse_search_path(value, "$user");
  if (items.empty()) items.emplace_back();
  for (std::string& item : items) item = quote_literal(item);
  return fmt::format(" SET {} TO {}\n", quote_identifier(name), fmt::join(items, ", "));
}

std::string format_routine_options(const UserRoutine& routine) {
  std::string text = routine.volatility == 'i' ? " IMMUTABLE" : routine.volatility == 's' ? " STABLE" : "";
  text += routine.parallel_safety == 's'   ? " PARALLEL SAFE"
          : routine.parallel_safety == 'r' ? " PARALLEL RESTRICTED"
                                           : "";
  if (routine.is_strict) text += " STRICT";
  if (routine.is_security_definer) text += " SECURITY DEFINER";
  if (routine.is_leakproof) text += " LEAKPROOF";
  if (routine.cost != UserRoutine().cost) text += fmt::format(" COST {}", routine.cost);
  if (routine.returns_set && routine.row_estimate != UserRoutine().row_estimate)
    text += fmt::format(" ROWS {}", routine.row_estimate);
  if (!text.empty()) text += '\n';
  for (const auto& [name, value] : routine.settings) text += format_routine_setting(name, value);
  return text;
}

std::string format_trigger_events(const Table& table, const Trigger& trigger) {
  std::vector<std::string> events;
  if ((trigger.flags & kOnInsert) != 0) events.emplace_back("INSERT");
  if ((trigger.flags & kOnDelete) != 0) events.emplace_back("DELETE");
  if ((trigger.flags & kOnUpdate) != 0) events.emplace_back("UPDATE");
  for (size_t i = 0; i < trigger.columns.size(); ++i)
    events.back() += (i == 0 ? " OF " : ", ") + quote_identifier(table.get_column(trigger.columns[i]).name);
  if ((trigger.flags & kOnTruncate) != 0) events.emplace_back("TRUNCATE");
  return fmt::to_string(fmt::join(events, " OR "));
}

}  // namespace

std::string format_routine_arguments(const SystemCatalog& catalog, const UserRoutine& routine, bool has_defaults) {
  std::vector<std::string> items;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) continue;
    const std::string_view mode = parameter.mode == ParameterMode::kOut        ? "OUT "
                                  : parameter.mode == ParameterMode::kInOut    ? "INOUT "
                                  : parameter.mode == ParameterMode::kVariadic ? "VARIADIC "
                                  : routine.is_procedure                       ? "IN "
                                                                               : "";
    items.push_back(fmt::format("{}{}", mode, format_named_type(catalog, parameter)));
    if (has_defaults && !parameter.default_expression.empty())
      items.back() +=
          " DEFAULT " + print_stored_expression(catalog, {}, parameter.default_expression, parameter.type, false);
  }
  return fmt::to_string(fmt::join(items, ", "));
}

std::string format_routine_result(const SystemCatalog& catalog, const UserRoutine& routine) {
  if (routine.is_procedure) return "";
  std::vector<std::string> columns;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (parameter.mode == ParameterMode::kTable) columns.push_back(format_named_type(catalog, parameter));
  }
  if (!columns.empty()) return fmt::format("TABLE({})", fmt::join(columns, ", "));
  return (routine.returns_set ? "SETOF " : "") + format_routine_type(catalog, routine.result_type);
}

std::string format_routine_definition(const SystemCatalog& catalog, const UserObject& object) {
  const UserRoutine& routine = *object.get_routine();
  std::string delimiter = routine.is_procedure ? "$procedure" : "$function";
  while (absl::StrContains(routine.body, delimiter)) delimiter += 'x';
  return fmt::format("CREATE OR REPLACE {} {}.{}({})\n{} LANGUAGE {}\n{}AS {}${}{}$\n",
                     routine.is_procedure ? "PROCEDURE" : "FUNCTION", quote_identifier(object.schema_name),
                     quote_identifier(object.name), format_routine_arguments(catalog, routine, true),
                     routine.is_procedure ? "" : fmt::format(" RETURNS {}\n", format_routine_result(catalog, routine)),
                     routine.language == RoutineLanguage::kSql       ? "sql"
                     : routine.language == RoutineLanguage::kPlPgSql ? "plpgsql"
                                                                     : "internal",
                     format_routine_options(routine), delimiter, routine.body, delimiter);
}

std::string format_trigger_definition(const SystemCatalog& catalog, int64_t oid, bool is_pretty) {
  for (const RelationEntry& relation : catalog.list_relations()) {
    if (!relation.is_user_table()) continue;
    for (const Trigger& trigger : relation.table->triggers) {
      if (compute_oid(trigger.id) != oid) continue;
      std::vector<std::string> arguments;
      arguments.reserve(trigger.arguments.size());
      for (const std::string& argument : trigger.arguments) arguments.push_back(quote_literal(argument));
      const std::string condition = print_user_object_names(
          catalog.get_catalog(), catalog.get_search_path(),
          add_argument_casts(catalog.get_catalog(),
                             replace_oids_by_names(catalog, *relation.table, trigger.condition)));
      return fmt::format(
          "CREATE TRIGGER {} {} {} ON {} FOR EACH {} {}EXECUTE FUNCTION {}({})", quote_identifier(trigger.name),
          (trigger.flags & kBefore) != 0 ? "BEFORE" : "AFTER", format_trigger_events(*relation.table, trigger),
          is_pretty ? catalog.format_relation_name(relation) : relation.format_qualified_name(),
          (trigger.flags & kForEachRow) != 0 ? "ROW" : "STATEMENT",
          condition.empty() ? ""
          : is_pretty       ? fmt::format("WHEN ({}) ", condition)
                            : fmt::format("WHEN (({})) ", condition),
          format_object_name(catalog, TypeId::kRegproc, compute_oid(trigger.function)), fmt::join(arguments, ", "));
    }
  }
  return "";
}

}  // namespace sidedb
