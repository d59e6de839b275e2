#include "bulk_load/constraints/constraint_checker.h"

#include <absl/container/flat_hash_set.h>

#include "bulk_load/input/check_evaluator.h"
#include "bulk_load/input/value_spelling.h"
#include "common/serialization.h"
#include "sql/constraints/foreign_key_access.h"
#include "sql/constraints/violation_errors.h"
#include "sql/executor/execution_context.h"
#include "types/unique_prefix.h"

namespace sidedb {
namespace {

using Cells = std::span<const Cell>;
using enum PreviewRows;

constexpr uint64_t kMaximumSmallLoadRows = 4096;

Error add_violating_row(Error error, MapId table, const std::string& key) {
  error.fields.emplace_back(kViolatingRowField, serialize(ViolatingRow{table, key}));
  return error;
}

// Converts the values of a foreign key between its two tables.
struct ForeignKeyCodec {
  ForeignKeyCodec(const LoadConstraints& constraints, const CheckedForeignKey& checked_key)
      : key(checked_key),
        definition(*key.definition),
        child(*constraints.get_table(key.child).definition),
        parent(*constraints.get_table(key.parent_key.table).definition) {}

  KeyValues get_child_values(Cells cells) const { return extract_key_values(child, definition.columns, cells); }
  KeyValues get_parent_values(Cells cells) const {
    return extract_key_values(parent, definition.referenced_columns, cells);
  }
  // nullopt if no parent can have values.
  std::optional<std::string> encode_parent_prefix(const KeyValues& values) const {
    return encode_prefix(parent, definition.referenced_columns, key.parent_key.prefix_codec.get_key_codec(), values);
  }
  Error make_removal_error(const KeyValues& values, const std::string& parent_row_key) const {
    Error error = make_referenced_row_error(child, definition, parent, values);
    error.hint = "A load runs no referential actions. Change the referencing rows first, or in the same load.";
    return add_violating_row(std::move(error), parent.id, parent_row_key);
  }

  const CheckedForeignKey& key;
  const ForeignKey& definition;
  const Table& child;
  const Table& parent;
};

// The results of encode_row() for rows, other than nullopt.
Task<Result<SortedKeys>> collect_prefixes(const PreviewReader& reader, MapId table, std::span<const PreviewRow> rows,
                                          std::function<Result<std::optional<std::string>>(Cells)> encode_row) {
  SortedKeys prefixes;
  SIDEDB_CO_TRY(co_await reader.run_computation([&]() -> Status {
    absl::flat_hash_set<std::string> distinct_prefixes;
    SIDEDB_TRY(reader.decode_rows(table, rows, [&](const std::string& /*key*/, Cells cells) -> Status {
      SIDEDB_ASSIGN(std::optional<std::string> prefix, encode_row(cells));
      if (prefix) distinct_prefixes.insert(*std::move(prefix));
      return Ok{};
    }));
    prefixes = sort_keys({distinct_prefixes.begin(), distinct_prefixes.end()});
    return Ok{};
  }));
  co_return prefixes;
}

// By element of column_sets: those of rows that selection of other lacks, or has with other cells in these columns.
Task<Result<std::vector<std::vector<PreviewRow>>>> list_differing_rows(
    const PreviewReader& other, PreviewRows selection, const CheckedTable& table, std::span<const PreviewRow> rows,
    const std::vector<std::vector<ColumnId>>& column_sets) {
  const MapId map = table.definition->id;
  SortedKeys keys(rows.size());
  std::ranges::transform(rows, keys.begin(), &PreviewRow::key);
  std::vector<std::vector<bool>> is_equal(column_sets.size(), std::vector<bool>(rows.size()));
  std::vector<Cell> cells(table.definition->columns.size());
  size_t row_index = 0;
  const PreviewReader::RowVisitor compare_row = [&](const std::string& key, Cells other_cells) -> Status {
    while (row_index + 1 < keys.size() && keys[row_index] < key) ++row_index;
    SIDEDB_TRY(table.codec.decode_row(rows[row_index].row, cells));
    for (size_t i = 0; i < column_sets.size(); ++i) {
      is_equal[i][row_index] = std::ranges::all_of(column_sets[i], [&](ColumnId column) {
        const size_t column_index = table.definition->get_column_index(column);
        return cells[column_index] == other_cells[column_index];
      });
    }
    return Ok{};
  };
  SIDEDB_CO_TRY(co_await other.read_prefixes(map, selection, keys, /*are_whole_keys=*/true, [&](auto& other_rows) {
    return other.run_computation([&] { return other.decode_rows(map, other_rows, compare_row); });
  }));
  std::vector<std::vector<PreviewRow>> differing_rows(column_sets.size());
  for (size_t i = 0; i < column_sets.size(); ++i) {
    for (size_t j = 0; j < rows.size(); ++j) {
      if (!is_equal[i][j]) differing_rows[i].push_back(rows[j]);
    }
  }
  co_return differing_rows;
}

}  // namespace

PreviewSource choose_preview_source(const OpenLoad& load, const CheckConstraints& request) {
  const bool reads_whole_table = request.scanned_foreign_key || load.begin.mode == LoadMode::kReplaceTable;
  const bool is_small = !reads_whole_table && load.seal.row_count <= kMaximumSmallLoadRows;
  // The loaded values of a row that has changed since the snapshot are outdated, and the primary checks their
  // correction.
  const Lsn lsn = load.begin.is_corrected ? load.begin.snapshot_lsn : request.seal_lsn;
  return {load.id, lsn, is_small ? PreviewPriority::kCached : PreviewPriority::kScan};
}

Task<Status> ConstraintChecker::run_task(const CheckConstraints& request) {
  const MapId map = request.map;
  const auto check_range = [&](PreviewRows selection, PreviewReader::BatchVisitor check_rows) {
    return reader_.read_ranges(map, selection, {request.range}, std::move(check_rows));
  };
  if (request.scanned_foreign_key) {
    for (const CheckedForeignKey& key : constraints_.get_foreign_keys()) {
      if (key.definition->id != request.scanned_foreign_key || key.child != map) continue;
      co_return co_await check_range(kWithLoad, [&](Rows rows) { return check_parents_exist(key, rows, false); });
    }
    co_return make_error(ErrorCode::kLoadNotSealed, "foreign key {} has changed", request.scanned_foreign_key);
  }
  if (const CheckedUniqueIndex* index = constraints_.find_unique_index(map)) {
    co_return co_await check_range(kStaged, [&](Rows entries) { return check_loaded_entries(*index, entries); });
  }
  if (constraints_.checks_loaded_rows(map)) {
    SIDEDB_CO_TRY(co_await check_range(kLoadedKeys, [&](Rows rows) { return check_loaded_rows(map, rows); }));
  }
  if (!constraints_.checks_replaced_rows(map)) co_return Ok{};
  const PreviewRows selection = constraints_.get_mode() == LoadMode::kReplaceTable ? kWithoutLoad : kReplaced;
  co_return co_await check_range(selection, [&](Rows rows) { return check_replaced_rows(map, rows); });
}

Task<Status> ConstraintChecker::check_written_keys(MapId table, SortedKeys keys, const PreviewReader& previous) {
  if (constraints_.checks_write(table, /*is_deletion=*/false)) {
    SIDEDB_CO_TRY(co_await reader_.read_prefixes(table, kWithLoad, keys, /*are_whole_keys=*/true,
                                                 [&](Rows rows) { return check_written_rows(table, rows, previous); }));
  }
  if (!constraints_.checks_write(table, /*is_deletion=*/true)) co_return Ok{};
  co_return co_await previous.read_prefixes(table, kWithLoad, keys, /*are_whole_keys=*/true,
                                            [&](Rows rows) { return check_replaced_rows(table, rows); });
}

Task<Status> ConstraintChecker::check_loaded_entries(const CheckedUniqueIndex& index, Rows entries) {
  SortedKeys prefixes;
  SIDEDB_CO_TRY(co_await reader_.run_computation([&]() -> Status {
    std::vector<KeyPartFormat> formats;
    for (const KeyCodec::Part& part : index.key.codec.get_parts()) formats.push_back(part.format);
    for (const PreviewRow& entry : entries) {
      const auto prefix = find_unique_prefix(entry.key, formats, index.definition->are_nulls_distinct);
      if (prefix && (prefixes.empty() || prefixes.back() != *prefix)) prefixes.emplace_back(*prefix);
    }
    return Ok{};
  }));
  co_return co_await check_unique_values(index, std::move(prefixes));
}

Task<Status> ConstraintChecker::check_loaded_rows(MapId table, Rows rows) {
  SIDEDB_CO_TRY(co_await evaluate_checks(table, rows));
  for (const CheckedForeignKey& key : constraints_.get_foreign_keys()) {
    if (key.child != table || !key.adds_references) continue;
    if (key.definition->is_validated || !constraints_.get_statement() || constraints_.get_mode() != LoadMode::kUpdate) {
      SIDEDB_CO_TRY(co_await check_parents_exist(key, rows, true));
      continue;
    }
    // An UPDATE may leave a row without a parent as it is.
    const std::vector<std::vector<ColumnId>> column_sets(1, key.definition->columns);
    SIDEDB_CO_ASSIGN(
        const auto changed_rows,
        co_await list_differing_rows(reader_, kWithoutLoad, constraints_.get_table(table), rows, column_sets));
    SIDEDB_CO_TRY(co_await check_parents_exist(key, changed_rows.front(), true));
  }
  co_return Ok{};
}

Task<Status> ConstraintChecker::check_replaced_rows(MapId table, Rows old_rows) {
  std::vector<const CheckedForeignKey*> keys;
  std::vector<std::vector<ColumnId>> column_sets;
  for (const CheckedForeignKey& key : constraints_.get_foreign_keys()) {
    if (key.parent_key.table != table) continue;
    keys.push_back(&key);
    column_sets.push_back(key.definition->referenced_columns);
  }
  SIDEDB_CO_ASSIGN(
      const auto changed_rows,
      co_await list_differing_rows(reader_, kWithLoad, constraints_.get_table(table), old_rows, column_sets));
  for (size_t i = 0; i < keys.size(); ++i) {
    SIDEDB_CO_TRY(co_await check_values_are_unreferenced(*keys[i], changed_rows[i]));
  }
  co_return Ok{};
}

Task<Status> ConstraintChecker::check_written_rows(MapId table, Rows rows, const PreviewReader& previous) {
  const CheckedTable& checked = constraints_.get_table(table);
  SIDEDB_CO_TRY(co_await evaluate_checks(table, rows));
  std::vector<const CheckedForeignKey*> keys;
  std::vector<std::vector<ColumnId>> column_sets;
  for (const CheckedForeignKey& key : constraints_.get_foreign_keys()) {
    if (key.child != table) continue;
    keys.push_back(&key);
    column_sets.push_back(key.definition->columns);
  }
  column_sets.push_back(checked.columns);
  SIDEDB_CO_ASSIGN(const auto changed_rows,
                   co_await list_differing_rows(previous, kWithLoad, checked, rows, column_sets));
  for (size_t i = 0; i < keys.size(); ++i) SIDEDB_CO_TRY(co_await check_parents_exist(*keys[i], changed_rows[i], true));
  for (const CheckedUniqueIndex& index : checked.unique_indexes) {
    const auto encode_row = [&](Cells cells) { return index.encode_value(cells); };
    SIDEDB_CO_ASSIGN(SortedKeys prefixes, co_await collect_prefixes(reader_, table, changed_rows.back(), encode_row));
    SIDEDB_CO_TRY(co_await check_unique_values(index, std::move(prefixes)));
  }
  co_return Ok{};
}

Task<Status> ConstraintChecker::evaluate_checks(MapId table, Rows rows) {
  const CheckedTable& checked = constraints_.get_table(table);
  if (checked.checks.empty()) co_return Ok{};
  const int64_t timestamp = get_current_timestamp();
  co_return co_await reader_.run_computation([&]() -> Status {
    SIDEDB_ASSIGN(const TimeZone time_zone, load_time_zone_or_utc(constraints_.get_time_zone_name()));
    const SessionlessSettings settings = make_load_settings(timestamp, time_zone, constraints_.get_statement());
    SIDEDB_ASSIGN(const auto evaluator, CheckEvaluator::create(checked.definition, checked.checks, settings));
    return reader_.decode_rows(table, rows, [&](const std::string& key, Cells cells) -> Status {
      const Status status = evaluator->check_row(cells);
      return status ? status : add_violating_row(status.get_error(), table, key);
    });
  });
}

Task<Status> ConstraintChecker::check_unique_values(const CheckedUniqueIndex& index, SortedKeys prefixes) {
  // Only a value with several entries needs its rows, which tell whether the entries are stale.
  SortedKeys repeated_prefixes;
  size_t prefix_index = 0;
  size_t entry_count = 0;
  const auto count_entries = [&](Rows entries) -> Task<Status> {
    for (const PreviewRow& entry : entries) {
      for (; prefix_index + 1 < prefixes.size() && !entry.key.starts_with(prefixes[prefix_index]); ++prefix_index) {
        entry_count = 0;
      }
      if (++entry_count == 2) repeated_prefixes.push_back(prefixes[prefix_index]);
    }
    co_return Ok{};
  };
  const SearchKey& key = index.key;
  SIDEDB_CO_TRY(co_await reader_.read_prefixes(key.map, kWithLoad, prefixes, /*are_whole_keys=*/false, count_entries));

  std::vector<std::string> first_row_keys(repeated_prefixes.size());
  const auto add_row = [&](size_t value_index, const std::string& row_key, Cells cells) -> Status {
    std::string& first_row_key = first_row_keys[value_index];
    if (first_row_key.empty()) first_row_key = row_key;
    if (first_row_key == row_key) return Ok{};
    const Table& table = *constraints_.get_table(key.table).definition;
    Error error = make_unique_error(table, index.definition->name, key.prefix_codec.format_value(cells));
    return add_violating_row(add_violating_row(std::move(error), table.id, row_key), table.id, first_row_key);
  };
  co_return co_await reader_.find_rows(key, kWithLoad, repeated_prefixes, add_row);
}

Task<Result<SortedKeys>> ConstraintChecker::list_missing_values(const SearchKey& key, PreviewRows selection,
                                                                SortedKeys prefixes) {
  std::vector<bool> is_found(prefixes.size());
  const auto mark_value = [&](size_t value_index, const std::string& /*row_key*/, Cells /*cells*/) -> Status {
    is_found[value_index] = true;
    return Ok{};
  };
  SIDEDB_CO_TRY(co_await reader_.find_rows(key, selection, prefixes, mark_value));
  SortedKeys missing_prefixes;
  for (size_t i = 0; i < prefixes.size(); ++i) {
    if (!is_found[i]) missing_prefixes.push_back(std::move(prefixes[i]));
  }
  co_return missing_prefixes;
}

Task<Status> ConstraintChecker::check_parents_exist(const CheckedForeignKey& key, Rows rows, bool are_rows_new) {
  const ForeignKeyCodec codec(constraints_, key);
  bool has_impossible_value = false;
  const auto encode_row = [&](Cells cells) -> std::optional<std::string> {
    const KeyValues values = codec.get_child_values(cells);
    if (!needs_parent(codec.definition, values)) return std::nullopt;
    std::optional<std::string> prefix = codec.encode_parent_prefix(values);
    has_impossible_value |= !prefix;
    return prefix;
  };
  SIDEDB_CO_ASSIGN(SortedKeys prefixes, co_await collect_prefixes(reader_, key.child, rows, encode_row));
  SIDEDB_CO_ASSIGN(const SortedKeys missing,
                   co_await list_missing_values(key.parent_key, kWithLoad, std::move(prefixes)));
  if (missing.empty() && !has_impossible_value) co_return Ok{};

  const auto report_removal = [&](size_t /*value_index*/, const std::string& row_key, Cells cells) -> Status {
    return codec.make_removal_error(codec.get_parent_values(cells), row_key);
  };
  SIDEDB_CO_TRY(co_await reader_.find_rows(key.parent_key, kWithoutLoad, missing, report_removal));
  if (!are_rows_new) co_return Ok{};
  const auto report_orphan = [&](const std::string& row_key, Cells cells) -> Status {
    const KeyValues values = codec.get_child_values(cells);
    if (!needs_parent(codec.definition, values)) return Ok{};
    const std::optional<std::string> prefix = codec.encode_parent_prefix(values);
    if (prefix && !std::ranges::binary_search(missing, *prefix)) return Ok{};
    return add_violating_row(make_missing_parent_error(codec.child, codec.definition, codec.parent, values), key.child,
                             row_key);
  };
  co_return co_await reader_.run_computation([&] { return reader_.decode_rows(key.child, rows, report_orphan); });
}

Task<Status> ConstraintChecker::check_values_are_unreferenced(const CheckedForeignKey& key, Rows old_rows) {
  if (old_rows.empty() || unscanned_keys_.contains(&key)) co_return Ok{};
  const ForeignKeyCodec codec(constraints_, key);
  const auto encode_row = [&](Cells cells) { return codec.encode_parent_prefix(codec.get_parent_values(cells)); };
  SIDEDB_CO_ASSIGN(SortedKeys prefixes, co_await collect_prefixes(reader_, codec.parent.id, old_rows, encode_row));
  SIDEDB_CO_ASSIGN(const SortedKeys missing,
                   co_await list_missing_values(key.parent_key, kWithLoad, std::move(prefixes)));
  if (missing.empty()) co_return Ok{};
  if (!key.child_key) {
    // Only the load can reference a value that a transaction has removed.
    SIDEDB_CO_ASSIGN(const SortedKeys removed, co_await list_missing_values(key.parent_key, kWithoutLoad, missing));
    if (key.adds_references || removed.size() < missing.size()) unscanned_keys_.insert(&key);
    co_return Ok{};
  }

  const SearchKey& child_key = *key.child_key;
  std::map<std::string, std::string> parent_row_keys;  // by prefix in child_key
  const auto add_parent = [&](const std::string& row_key, Cells cells) -> Status {
    const std::optional<std::string> prefix = encode_row(cells);
    if (!prefix || !std::ranges::binary_search(missing, *prefix)) return Ok{};
    auto child_prefix = encode_prefix(codec.child, codec.definition.columns, child_key.prefix_codec.get_key_codec(),
                                      codec.get_parent_values(cells));
    if (child_prefix) parent_row_keys.emplace(*std::move(child_prefix), row_key);
    return Ok{};
  };
  SortedKeys child_prefixes;
  SIDEDB_CO_TRY(co_await reader_.run_computation([&]() -> Status {
    SIDEDB_TRY(reader_.decode_rows(codec.parent.id, old_rows, add_parent));
    for (const auto& [prefix, row_key] : parent_row_keys) child_prefixes.push_back(prefix);
    return Ok{};
  }));
  const auto report_child = [&](size_t value_index, const std::string& row_key, Cells cells) -> Status {
    const std::string& parent_row_key = parent_row_keys.at(child_prefixes[value_index]);
    return add_violating_row(codec.make_removal_error(codec.get_child_values(cells), parent_row_key), key.child,
                             row_key);
  };
  co_return co_await reader_.find_rows(child_key, kWithLoad, child_prefixes, report_child);
}

}  // namespace sidedb
