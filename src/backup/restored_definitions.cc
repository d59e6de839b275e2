#include "backup/restored_definitions.h"

#include <absl/strings/strip.h>

#include <set>

#include "backup/table_rebinding.h"
#include "catalog/sequence_change.h"
#include "catalog/staging_tables.h"
#include "common/serialization.h"
#include "sql/binder/bind_context.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/system/user_object_names.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// The SQL parser truncates longer identifiers, so no statement could name such a relation.
constexpr size_t kMaximumRelationNameBytes = 63;

std::string truncate_name(std::string_view name, std::string_view suffix = {}) {
  while (name.size() + suffix.size() > kMaximumRelationNameBytes)
    name = get_character_prefix(name, count_characters(name) - 1);
  return fmt::format("{}{}", name, suffix);
}

// Its indexes get names that start with the new name, and that are unused in target.
void rename_table(const Catalog& target, const QualifiedName& name, Table& table) {
  const std::string old_prefix = table.name + "_";
  table.schema_name = name.schema_name;
  table.name = truncate_name(name.name);
  std::set<std::string> used_names{table.name};
  const auto rename_index = [&](std::string& index_name) {
    const std::string full_name = fmt::format("{}_{}", table.name, absl::StripPrefix(index_name, old_prefix));
    index_name = truncate_name(full_name);
    for (int number = 1;
         find_relation(target, {table.schema_name, index_name}) || !used_names.insert(index_name).second; ++number)
      index_name = truncate_name(full_name, std::to_string(number));
  };
  if (!table.primary_key_name.empty()) rename_index(table.primary_key_name);
  for (Index& index : table.indexes) rename_index(index.name);
}

// Null if the target has none for the archived sequence.
const Sequence* find_target_sequence(const ArchivedObjects& objects, SequenceId archived) {
  const std::optional<uint32_t> oid = objects.find_oid(compute_oid(ObjectId(archived.value)));
  if (!oid) return nullptr;
  return find_relation(objects.get_target(), ObjectId((*oid - kFirstUserOid) / kOidsPerObject)).sequence;
}

// Those of its default, then those that it owns.
std::vector<Sequence> list_column_sequences(const Catalog& catalog, const Table& table, const Column& column) {
  std::vector<Sequence> sequences;
  for (const SequenceId id : list_default_sequences(catalog, column)) sequences.push_back(catalog.sequences.at(id));
  std::ranges::move(list_owned_sequences(catalog, table, column.id), std::back_inserter(sequences));
  return sequences;
}

// After a RESTART WITH or a setval() without is_called, it is the value before the next one.
std::optional<int64_t> get_last_used_value(const Sequence& sequence) {
  const bool is_ascending = sequence.increment > 0;
  if (sequence.reserved_count > 0 || sequence.start == (is_ascending ? sequence.minimum : sequence.maximum))
    return get_last_reserved_value(sequence);
  return sequence.start + (is_ascending ? -1 : 1);
}

// Whether the labels of an archived enum have the same order in the target. True for another object.
bool has_same_label_order(const ArchivedObjects& objects, const UserObject& archived) {
  const uint32_t source_oid = compute_oid(archived.id);
  const uint32_t oid = objects.find_oid(source_oid).value_or(0);
  const UserObjectPointer current = find_user_object(objects.get_target(), oid);
  if (!archived.is_type() || !current || objects.is_identical(source_oid, oid)) return true;
  const std::vector<EnumLabel>& labels = current->get_enum()->labels;
  auto position = labels.begin();
  for (const EnumLabel& label : archived.get_enum()->labels) {
    position = std::ranges::find(position, labels.end(), label.name, &EnumLabel::name);
    if (position == labels.end()) return false;
  }
  return true;
}

// Whether the expressions of archived give the same results in restored, apart from their functions.
bool has_same_rules(const ArchivedObjects& objects, const Table& archived, const Table& restored) {
  const auto has_same_order = [&](const UserObjectPointer& object) { return has_same_label_order(objects, *object); };
  return archived.environment.character_rules == restored.environment.character_rules &&
         std::ranges::all_of(archived.environment.objects, has_same_order);
}

// Loaders call no SQL or PL/pgSQL function, so such a check stays valid only if nothing that it uses has changed.
void invalidate_unverified_checks(const ArchivedObjects& objects, const Table& archived, Table& restored) {
  const auto is_unverified = [&](uint32_t source_oid) {
    const UserObjectPointer source = find_user_routine(objects.get_source(), source_oid);
    if (!source || !source->has_body()) return false;
    const uint32_t oid = objects.find_oid(source_oid).value_or(0);
    const UserObjectPointer target = find_user_routine(objects.get_target(), oid);
    return !has_same_rules(objects, archived, restored) || !target ||
           (!objects.is_identical(source_oid, oid) && target->get_routine()->body != source->get_routine()->body);
  };
  for (size_t i = 0; i < archived.checks.size(); ++i) {
    if (std::ranges::any_of(list_named_oids(archived.checks[i].expression), is_unverified))
      restored.checks[i].is_validated = false;
  }
}

void add_sequence_advance(AdvanceSequences& step, const Sequence& source, const Sequence& target) {
  const std::optional<int64_t> last_value = get_last_used_value(source);
  if (last_value && (source.increment > 0) == (target.increment > 0)) add_last_value(step, target, *last_value);
}

}  // namespace

FinishFullRestore plan_full_restore(const Catalog& source,
                                    const std::map<MapId, std::shared_ptr<const Table>>& staging_tables) {
  FinishFullRestore step;
  for (const auto& [id, staging] : staging_tables) {
    step.tables.push_back(adopt_staging_maps(*source.find_table(id), *staging));
    step.catalog.tables[id] = staging->id;
  }
  Catalog objects = source;
  objects.tables = {};
  objects.maps = {};
  objects.open_loads = {};
  objects.holds = {};
  objects.extracts = {};
  step.catalog.source = serialize(objects);
  return step;
}

Result<FinishTableRestore> plan_table_restore(const ArchivedObjects& objects, const Table& archived,
                                              const QualifiedName& name) {
  const Catalog& source = objects.get_source();
  Table table = archived;
  FinishTableRestore step;
  const bool is_renamed = name != QualifiedName{table.schema_name, table.name};
  if (!is_renamed) step.sequences = list_owned_sequences(source, table);
  const auto is_available = [&](SequenceId id) {
    return !is_renamed &&
           (source.sequences.at(id).owner_table == table.id || find_target_sequence(objects, id) != nullptr);
  };
  for (Column& column : table.columns) {
    if (std::ranges::all_of(list_default_sequences(source, column), is_available)) continue;
    column.default_value = {};
    column.identity = IdentityKind::kNone;
  }
  if (is_renamed) rename_table(objects.get_target(), name, table);
  table.foreign_keys.clear();
  table.referencing_tables.clear();
  table.triggers.clear();
  table.view_definition.clear();
  table.view_relations.clear();
  table.is_populated = true;
  table.has_disabled_foreign_keys = false;
  step.table = std::move(table);
  SIDEDB_ASSIGN(step, rebind_table(objects, std::move(step)));
  invalidate_unverified_checks(objects, archived, step.table);
  return step;
}

Table make_restore_layout(const ArchivedObjects& objects, const Table& archived, const Table& restored) {
  Table layout = make_staging_layout(restored);
  if (has_same_rules(objects, archived, restored)) return layout;
  for (size_t i = 0; i < layout.indexes.size(); ++i) {
    layout.indexes[i].is_unique = restored.indexes[i].is_unique;
    layout.indexes[i].are_nulls_distinct = restored.indexes[i].are_nulls_distinct;
  }
  std::ranges::copy_if(restored.checks, std::back_inserter(layout.checks), &CheckConstraint::is_validated);
  return layout;
}

Table make_copy_source(const ArchivedObjects& objects, Table archived, const Table& target) {
  // A copy converts between two enums by label, and within one by sort key. So equal ids of two enums must differ.
  for (size_t i = 0; i < archived.columns.size(); ++i) {
    TypeId& type = archived.columns[i].type.id;
    const auto oid = static_cast<uint32_t>(type);
    if (is_enum_type(get_scalar_type(type)) && type == target.columns[i].type.id && !objects.is_identical(oid, oid))
      type = static_cast<TypeId>(oid + kOidsPerObject);
  }
  return archived;
}

Status check_columns_match(const ArchivedObjects& objects, const Table& archived, const Table& current) {
  // The load would replace the archived values of a column that has become generated.
  const auto is_same = [&](const Column& left, const Column& right) {
    return left.name == right.name && objects.is_same_type(left.type.id, right.type.id) &&
           left.type.modifier == right.type.modifier && (left.is_generated() || !right.is_generated());
  };
  if (std::ranges::equal(archived.columns, current.columns, is_same)) return Ok{};
  Error error =
      make_error(ErrorCode::kDatatypeMismatch, "table \"{}\" had other columns at the restored position", current.name);
  error.hint = "Restore it under another name with --as.";
  return error;
}

AdvanceSequences plan_sequence_advance(const ArchivedObjects& objects, const Table& archived, const Table& current) {
  AdvanceSequences step;
  for (size_t i = 0; i < current.columns.size(); ++i) {
    const std::vector<Sequence> sources = list_column_sequences(objects.get_source(), archived, archived.columns[i]);
    for (const Sequence& target : list_column_sequences(objects.get_target(), current, current.columns[i])) {
      auto source = std::ranges::find_if(sources, [&](const Sequence& candidate) {
        return find_target_sequence(objects, candidate.id) == &objects.get_target().sequences.at(target.id);
      });
      if (source == sources.end()) source = sources.begin();
      if (source != sources.end()) add_sequence_advance(step, *source, target);
    }
  }
  return step;
}

AdvanceSequences plan_shared_sequence_advance(const ArchivedObjects& objects, const Table& archived,
                                              const Table& restored) {
  AdvanceSequences step;
  for (size_t i = 0; i < archived.columns.size(); ++i) {
    if (restored.columns[i].default_value.kind == DefaultKind::kNone) continue;
    for (const SequenceId id : list_default_sequences(objects.get_source(), archived.columns[i])) {
      const Sequence& source = objects.get_source().sequences.at(id);
      if (const Sequence* target = find_target_sequence(objects, id);
          target != nullptr && source.owner_table != archived.id)
        add_sequence_advance(step, source, *target);
    }
  }
  return step;
}

std::vector<ColumnSequence> list_later_sequences(const ArchivedObjects& objects, const Table& archived,
                                                 const Table& current) {
  std::vector<ColumnSequence> sequences;
  for (size_t i = 0; i < current.columns.size(); ++i) {
    // With any other default, the column's values are not those of the sequence.
    if (current.columns[i].default_value.kind != DefaultKind::kSequence ||
        !list_column_sequences(objects.get_source(), archived, archived.columns[i]).empty())
      continue;
    sequences.push_back({i, objects.get_target().sequences.at(current.columns[i].default_value.sequence)});
  }
  return sequences;
}

void add_last_value(AdvanceSequences& step, const Sequence& target, int64_t last_value) {
  int64_t& planned = step.last_values.try_emplace(target.id, last_value).first->second;
  planned = target.increment > 0 ? std::max(planned, last_value) : std::min(planned, last_value);
}

}  // namespace sidedb
