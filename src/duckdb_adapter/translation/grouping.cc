#include "duckdb_adapter/translation/grouping.h"

#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

// For each set and thread, DuckDB has a hash table of megabytes that it cannot spill.
constexpr size_t kMaximumNativeSetCount = 16;

// The column of write_joined_sets() that tells whether a set has the key.
std::string write_key_flag(size_t key) { return fmt::format("\"has key {}\"", key); }

// DuckDB gives an aggregate to an outer query if its text names only that query's columns, those before first_slot.
// The text may have lost a column of expression, for example beside a NULL.
void check_aggregate_level(TranslationContext& context, const Expression& expression, std::string_view sql,
                           size_t first_slot) {
  bool has_outer_column = false;
  bool has_own_column = false;
  context.visit_slots(expression, [&](size_t slot) {
    const SlotDefinition& definition = context.writer.get_slot(slot);
    if (definition.kind != SlotKind::kColumn) return;
    has_outer_column |= slot < first_slot;
    has_own_column |= slot >= first_slot && sql.find(definition.fragment.sql) != std::string_view::npos;
  });
  if (has_outer_column && !has_own_column) context.refuse_shape("an aggregate of only an outer query's columns");
}

}  // namespace

void Grouping::add_keys(const QueryBlock& query, const ExpressionList& values) {
  sets_.resize(std::max<size_t>(query.grouping_sets.size(), 1));
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t key = add_key(values[i]);
    for (size_t set = 0; set < sets_.size(); ++set) {
      if (query.grouping_sets.empty() || query.grouping_sets[set].contains(query.group_keys[i].slot))
        sets_[set].insert(key);
    }
  }
  for (size_t key = 0; key < keys_.size(); ++key) {
    const auto has_same_text = [&](const Key& other) {
      return write_grouping_key(other.value) == write_grouping_key(keys_[key].value);
    };
    if (!is_in_every_set(key) && std::ranges::count_if(keys_, has_same_text) > 1)
      context_.refuse_shape("a key and a cast of it in grouping sets");
  }
}

size_t Grouping::add_key(ExpressionPointer expression) {
  if (const std::optional<size_t> key = find_key(*expression)) return *key;
  if (sets_.size() > 1) ++context_.counts.grouping_set_keys;
  ExpressionWriter& writer = context_.writer;
  const bool is_column =
      expression->kind == ExpressionKind::kSlot && writer.get_slot(expression->index).kind == SlotKind::kColumn;
  // A column keeps its name and type, because the text of correlated subqueries already refers to it.
  const Fragment value = writer.write_expression(
      is_column ? *make_slot_reference({writer.get_slot(expression->index).fragment.type.id}, expression->index)
                : *expression);
  // Such a key is selected with the aggregate first().
  if (needs_grouping_key(value.type)) check_aggregate_level(context_, *expression, value.sql, first_slot_);
  // DuckDB copies a key into the filters on it.
  if (expression->volatility == Volatility::kVolatile) context_.refuse_shape("grouping by a volatile expression");
  keys_.push_back(
      {expression, value, is_column ? expression : context_.add_column("key", expression->type, value.type)});
  return keys_.size() - 1;
}

std::optional<size_t> Grouping::find_key(const Expression& expression) const {
  const auto key = std::ranges::find_if(
      keys_, [&](const Key& other) { return are_expressions_equal(*other.expression, expression); });
  return key == keys_.end() ? std::nullopt : std::optional<size_t>(key - keys_.begin());
}

bool Grouping::is_in_every_set(size_t key) const {
  return std::ranges::all_of(sets_, [&](const KeySet& set) { return set.contains(key); });
}

ExpressionPointer Grouping::substitute_keys(const ExpressionPointer& expression) {
  if (!expression || (!expression->reads_slots && expression->volatility != Volatility::kVolatile)) return expression;
  if (const std::optional<size_t> key = find_key(*expression))
    return make_slot_reference(expression->type, keys_[*key].column->index);
  if (expression->kind == ExpressionKind::kSlot) return substitute_slot(expression);
  ExpressionList arguments;
  for (const ExpressionPointer& argument : expression->arguments) arguments.push_back(substitute_keys(argument));
  return replace_arguments(expression, std::move(arguments));
}

ExpressionPointer Grouping::substitute_slot(const ExpressionPointer& reference) {
  const size_t slot = reference->index;
  ExpressionWriter& writer = context_.writer;
  SlotDefinition definition = writer.get_slot(slot);
  if (definition.kind == SlotKind::kColumn) {
    if (slot >= first_slot_) add_dependent_column(slot);
    return reference;
  }
  if (definition.kind == SlotKind::kSubquery || definition.kind == SlotKind::kWindow) {
    for (ExpressionPointer& argument : definition.arguments) argument = substitute_keys(argument);
    for (const ExpressionPointer& column : definition.correlated_columns) substitute_keys(column);
    return make_slot_reference(reference->type, writer.add_slot(std::move(definition)));
  }
  if (!substituted_slots_.contains(slot)) {
    const VectorType type = definition.fragment.type;
    aggregates_.push_back(definition.kind == SlotKind::kGrouping
                              ? write_grouping_function(definition.arguments)
                              : writer.write_expression(*make_slot_reference({type.id}, slot)));
    check_aggregate_level(context_, *reference, aggregates_.back().sql, first_slot_);
    aggregate_columns_.push_back({"", context_.add_column("aggregate", {type.id}, type)});
    substituted_slots_[slot] = aggregate_columns_.back().expression->index;
  }
  return make_slot_reference(reference->type, substituted_slots_[slot]);
}

// A table's other columns have one value per primary key, so they can be keys too.
void Grouping::add_dependent_column(size_t slot) {
  const SlotDefinition& column = context_.writer.get_slot(slot);
  const auto is_grouped = [&](size_t key_slot) {
    const std::optional<size_t> key = find_key(*make_slot_reference({}, key_slot));
    return key && is_in_every_set(*key);
  };
  if (!column.primary_key_slots.empty() && std::ranges::all_of(column.primary_key_slots, is_grouped)) {
    const size_t key = add_key(make_slot_reference({column.fragment.type.id}, slot));
    for (KeySet& set : sets_) set.insert(key);
    return;
  }
  // The binder has checked the grouping, so a subquery reads the column through a key that is computed from it.
  context_.refuse_shape("a subquery that reads a computed group key");
}

bool Grouping::has_many_sets() const {
  // sorted_aggregation.cc handles only one set.
  return sets_.size() > (context_.request.spills_aggregate_inputs ? 1 : kMaximumNativeSetCount);
}

Fragment Grouping::write_grouping_function(const ExpressionList& arguments) const {
  std::vector<std::string> keys;
  std::string flag_bits = "0";
  for (const ExpressionPointer& argument : arguments) {
    const size_t key = find_key(*argument).value();
    keys.push_back(write_grouping_key(keys_[key].value));
    flag_bits = fmt::format("(2 * {} + CASE WHEN first({}) THEN 0 ELSE 1 END)", flag_bits, write_key_flag(key));
  }
  return write_native_cast(has_many_sets() ? flag_bits : fmt::format("GROUPING({})", absl::StrJoin(keys, ", ")),
                           {TypeId::kInteger});
}

std::string Grouping::write_native_sets(std::string_view input) const {
  std::vector<Fragment> values;
  for (size_t key = 0; key < keys_.size(); ++key) {
    Fragment& value = values.emplace_back(keys_[key].value);
    if (!needs_grouping_key(value.type)) continue;
    const std::string member = fmt::format("first({})", value.sql);
    value.sql = is_in_every_set(key)
                    ? member
                    : fmt::format("CASE WHEN GROUPING({}) = 0 THEN {} END", write_grouping_key(value), member);
  }
  values.insert(values.end(), aggregates_.begin(), aggregates_.end());
  const auto append_key = [&](std::string* output, size_t key) { *output += write_grouping_key(keys_[key].value); };
  const auto append_set = [&](std::string* output, const KeySet& set) {
    *output += "(" + absl::StrJoin(set, ", ", append_key) + ")";
  };
  return fmt::format("SELECT {} FROM {} GROUP BY GROUPING SETS ({})",
                     values.empty() ? "count(*)" : join_fragments(values), input,
                     absl::StrJoin(sets_, ", ", append_set));
}

// Joins each row with each set, and groups by the set's index and its keys, which needs only one hash table. A second
// query adds the totals of the empty sets if there is no row.
std::string Grouping::write_joined_sets(std::string_view input) const {
  std::string set_columns = "\"set index\"";
  std::string group_keys = set_columns;
  std::vector<Fragment> values;
  for (size_t key = 0; key < keys_.size(); ++key) {
    const auto mask_value = [&](std::string_view sql) {
      return fmt::format("CASE WHEN {} THEN {} END", write_key_flag(key), sql);
    };
    const Fragment& value = keys_[key].value;
    set_columns += ", " + write_key_flag(key);
    group_keys += ", " + mask_value(write_grouping_key(value));
    values.push_back(
        {needs_grouping_key(value.type) ? fmt::format("first({})", mask_value(value.sql)) : mask_value(value.sql)});
  }
  std::vector<std::string> set_rows;
  for (const KeySet& set : sets_) {
    std::string row = std::to_string(set_rows.size());
    for (size_t key = 0; key < keys_.size(); ++key) row += set.contains(key) ? ", true" : ", false";
    set_rows.push_back("(" + row + ")");
  }
  const auto write_select = [&](std::vector<Fragment> columns) {
    columns.insert(columns.end(), aggregates_.begin(), aggregates_.end());
    return fmt::format("SELECT {} FROM (FROM {}), (VALUES {}) AS sets({})",
                       columns.empty() ? "count(*)" : join_fragments(columns), input, absl::StrJoin(set_rows, ", "),
                       set_columns);
  };
  std::string groups = fmt::format("{} GROUP BY {}", write_select(values), group_keys);
  const auto empty_set_count = std::ranges::count(sets_, KeySet());
  if (empty_set_count == 0) return groups;
  return fmt::format(
      "WITH {0} AS MATERIALIZED ({1}) FROM {0} UNION ALL "
      "SELECT totals.* FROM ({2} WHERE false GROUP BY ()) AS totals, range({3}) WHERE NOT EXISTS (FROM {0})",
      context_.generate_name("groups"), groups, write_select(std::vector<Fragment>(keys_.size(), {"NULL"})),
      empty_set_count);
}

std::string Grouping::write_relation(std::string_view input) {
  std::vector<Target> columns;
  columns.reserve(keys_.size() + aggregate_columns_.size());
  for (const Key& key : keys_) columns.push_back({"", key.column});
  columns.insert(columns.end(), aggregate_columns_.begin(), aggregate_columns_.end());
  return context_.write_alias("(" + (has_many_sets() ? write_joined_sets(input) : write_native_sets(input)) + ")",
                              columns);
}

}  // namespace sidedb
