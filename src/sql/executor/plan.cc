#include "sql/executor/plan.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr size_t kMaximumKeyPrefetches = 1024;

void collect_parameters(const Expression& expression, std::vector<size_t>& parameters) {
  if (expression.kind == ExpressionKind::kParameter && std::ranges::count(parameters, expression.index) == 0) {
    parameters.push_back(expression.index);
  }
  for (const ExpressionPointer& argument : expression.arguments) {
    if (argument->reads_parameters) collect_parameters(*argument, parameters);
  }
}

}  // namespace

bool Plan::is_valid_for(const Catalog& catalog) const {
  const auto is_table_current = [&](const TableReference& reference) {
    const auto found = catalog.tables.find(reference.table->id);
    return found != catalog.tables.end() && found->second == reference.table;
  };
  const auto is_sequence_current = [&](const auto& sequence) {
    const auto found = catalog.sequences.find(sequence.first);
    return found != catalog.sequences.end() && found->second.name == sequence.second.name &&
           found->second.schema_name == sequence.second.schema_name;
  };
  const auto is_view_current = [&](const auto& view) { return catalog.find_view(view->id) == view; };
  const auto is_defined = [&](const QualifiedName& name) {
    return catalog.find_schema(name.schema_name) != nullptr && find_relation(catalog, name);
  };
  if (catalog_user_objects != catalog.user_objects) return false;
  const auto is_current = [&](const auto& table) { return catalog.find_table(table->id) == table; };
  if (!std::ranges::all_of(row_type_tables, is_current) || !std::ranges::all_of(cascade_tables, is_current))
    return false;
  if (catalog.schemas.size() > 1 && std::ranges::any_of(shadowing_names, is_defined)) return false;
  return std::ranges::all_of(table_references, is_table_current) && std::ranges::all_of(views, is_view_current) &&
         std::ranges::all_of(sequences, is_sequence_current);
}

bool Plan::has_current_user_objects(const Catalog& catalog) const {
  const auto is_current = [&](const UserObjectPointer& object) {
    const auto found = catalog.user_objects.find(object->id);
    return found != catalog.user_objects.end() && found->second == object;
  };
  return std::ranges::all_of(user_objects, is_current);
}

bool Plan::reads_table(MapId table) const {
  return std::ranges::any_of(table_references, [&](const TableReference& other) { return other.table->id == table; });
}

void Plan::add_privilege_requirement(PrivilegeRequirement requirement) {
  for (PrivilegeRequirement& existing : privilege_requirements) {
    if (existing.object.id != requirement.object.id || existing.view != requirement.view) continue;
    existing.privileges |= requirement.privileges;
    return;
  }
  privilege_requirements.push_back(std::move(requirement));
}

void Plan::add_shadowing_names(const QualifiedName& relation, std::span<const std::string> search_path) {
  for (const std::string& schema_name : search_path) {
    if (schema_name == relation.schema_name) break;
    shadowing_names.push_back({schema_name, relation.name});
  }
}

void Plan::add_key_prefetch(MapId table, std::vector<KeyEquality> equalities) {
  const auto is_known_in_advance = [](const KeyEquality& equality) {
    return equality.values.size() == 1 && !equality.is_array &&
           equality.values[0]->volatility == Volatility::kImmutable && !equality.values[0]->reads_slots;
  };
  if (key_prefetches.size() == kMaximumKeyPrefetches || !std::ranges::all_of(equalities, is_known_in_advance)) return;
  for (const KeyEquality& equality : equalities) collect_parameters(*equality.values[0], prefetch_parameters);
  key_prefetches.push_back({table, std::move(equalities)});
}

void Plan::append_prefetch_keys(std::span<const Value> parameters, RowKeyList& output) const {
  ExecutionContext context{.parameters = parameters};
  for (const KeyPrefetch& prefetch : key_prefetches) {
    Result<KeyList> keys = compute_key_prefixes(prefetch.equalities, context);
    if (keys && !keys->empty()) output.push_back({prefetch.table, std::move(keys->front())});
  }
}

}  // namespace sidedb
