#include "catalog/extract_order.h"

#include <algorithm>
#include <set>

#include "catalog/legacy_extracts.h"

namespace sidedb {
namespace {

using Cause = ExtractConflict::Cause;

constexpr size_t kMaximumExtractsPerTable = 128;
// Release 0.3.0 recorded a time with two bounds as this distance from the lower one.
constexpr int64_t kLegacyAmbiguousOffset = 18;

Lsn add_offset(Lsn lsn, int64_t offset) { return Lsn(lsn.value + offset); }

bool is_exact(const ExtractPosition& position) { return position.lower_lsn == position.upper_lsn; }

bool is_lsn(const ExtractPosition& position) { return is_exact(position) && !position.unix_microseconds; }

ExtractPosition make_position(Lsn lower_lsn, Lsn upper_lsn, int64_t time) {
  return {lower_lsn, upper_lsn, time == kTimeOfLsnExtract ? std::nullopt : std::optional(time)};
}

TableExtracts copy_stored_extracts(const Catalog& catalog, MapId table) {
  return catalog.extracts.contains(table) ? *catalog.extracts.at(table) : TableExtracts{};
}

// Includes the legacy extracts, and is not sorted.
TableExtracts collect_extracts(const Catalog& catalog, MapId table) {
  TableExtracts result = copy_stored_extracts(catalog, table);
  for (const LegacyExtract& legacy : catalog.legacy_extracts) {
    if (legacy.table != table) continue;
    result.extracts.push_back({make_position(legacy.lsn, legacy.lsn, legacy.unix_microseconds), legacy.precedence});
  }
  result.evicted_lsn = std::max(result.evicted_lsn, get_evicted_legacy_lsn(catalog));
  return result;
}

PublishedExtract describe_extract(const OpenLoad& load, MapId table) {
  const auto& columns = load.begin.updated_columns;
  return {get_extract_position(load), load.begin.since_lsn,
          columns.contains(table) ? WrittenColumns(columns.at(table)) : std::nullopt};
}

bool includes_columns(const Table& table, const WrittenColumns& superset, const WrittenColumns& subset) {
  if (!superset) return true;
  return subset ? std::ranges::includes(*superset, *subset)
                : std::ranges::includes(*superset, table.columns, {}, {}, &Column::id);
}

// Whether a later extract that wrote later_columns of a row leaves nothing of load's write of that row. An update does
// not undo a deletion, whatever its columns.
bool is_superseded(const Table& table, const OpenLoad& load, const WrittenColumns& later_columns) {
  if (load.begin.mode == LoadMode::kDelete) return !later_columns;
  return includes_columns(table, later_columns, describe_extract(load, table.id).columns);
}

// The conflicts of load with a later extract that wrote later_columns.
std::vector<Cause> list_later_update_causes(const Table& table, const OpenLoad& load,
                                            const WrittenColumns& later_columns) {
  std::vector<Cause> causes;
  if (!is_superseded(table, load, later_columns)) causes.push_back(Cause::kLaterUpdate);
  const bool inserts_rows = load.begin.mode != LoadMode::kDelete && !load.begin.updated_columns.contains(table.id);
  if (later_columns && inserts_rows) causes.push_back(Cause::kIgnoredKey);
  return causes;
}

// Why load, if it is published after other, must have none of its keys. Of equal precedences, the last publish wins.
std::vector<Cause> list_conflict_causes(const Table& table, const OpenLoad& load, const PublishedExtract& other) {
  const PublishedExtract next = describe_extract(load, table.id);
  const std::partial_ordering order = compare_extract_positions(next.position, other.position);
  const bool overwrites_other = next.precedence >= other.precedence;
  if (!(overwrites_other ? std::is_gteq(order) : std::is_lt(order))) return {Cause::kUnorderedExtract};
  if (overwrites_other) return {};
  return list_later_update_causes(table, load, other.columns);
}

// Whether load would skip a row of writes that has not changed since its extract. AmbiguityPolicy::kKeep permits that.
bool may_skip_excluded_row(const OpenLoad& load, const ExcludingWrites& writes) {
  return load.begin.policy == ConflictPolicy::kKeepNewer && load.begin.ambiguity_policy != AmbiguityPolicy::kKeep &&
         writes.first_excluded_lsn <= get_extract_position(load).upper_lsn &&
         load.begin.since_lsn < writes.last_publish_lsn;
}

// An extract with two bounds stays until it expires, because the summary could not tell which loads it overlaps.
void evict_earliest_extract(TableExtracts& table) {
  const auto evicted = std::ranges::find_if(table.extracts, is_exact, &PublishedExtract::position);
  if (evicted == table.extracts.end()) return;
  table.evicted_lsn = std::max(table.evicted_lsn, evicted->position.upper_lsn);
  if (evicted->columns) {
    table.evicted_update_precedence = std::max(table.evicted_update_precedence, evicted->precedence);
    if (!table.evicted_columns) table.evicted_columns = evicted->columns;
    std::erase_if(*table.evicted_columns,
                  [&](ColumnId column) { return !std::ranges::binary_search(*evicted->columns, column); });
  }
  table.extracts.erase(evicted);
}

// The lower bound of position, or the position of the legacy extracts with the same bounds. No commit is between them.
Lsn find_lowest_precedence(const ExtractPosition& position, std::span<const PublishedExtract> others) {
  const Lsn legacy_lsn = add_offset(position.lower_lsn, kLegacyAmbiguousOffset);
  const auto is_at_legacy_lsn = [&](const PublishedExtract& other) {
    return other.position.unix_microseconds && other.position.lower_lsn == legacy_lsn;
  };
  return legacy_lsn < position.upper_lsn && std::ranges::any_of(others, is_at_legacy_lsn) ? legacy_lsn
                                                                                          : position.lower_lsn;
}

// The bound of position whose precedences the load takes.
Lsn choose_bound(const ExtractPosition& position, AmbiguityPolicy policy, std::span<const PublishedExtract> others) {
  const Lsn lowest = find_lowest_precedence(position, others);
  if (policy == AmbiguityPolicy::kKeep) return lowest;
  if (policy == AmbiguityPolicy::kOverwrite) return position.upper_lsn;
  // The load has no key of the commits between the bounds, so both give the same rows.
  const auto requires_upper_bound = [&](const PublishedExtract& other) {
    return std::is_lteq(compare_extract_positions(other.position, position)) &&
           other.precedence >= add_offset(lowest, kPrecedencesPerPosition);
  };
  return std::ranges::any_of(others, requires_upper_bound) ? position.upper_lsn : lowest;
}

}  // namespace

std::optional<VersionKind> ExtractConflict::get_conflicting_kind() const {
  if (cause == Cause::kLaterUpdate) return VersionKind::kRow;
  if (cause == Cause::kIgnoredKey) return VersionKind::kTombstone;
  return std::nullopt;
}

std::partial_ordering compare_extract_positions(const ExtractPosition& left, const ExtractPosition& right) {
  const auto precedes = [](const ExtractPosition& first, const ExtractPosition& second) {
    return std::pair(first.upper_lsn, is_lsn(first)) < std::pair(second.lower_lsn, is_lsn(second));
  };
  if (precedes(left, right)) return std::partial_ordering::less;
  if (precedes(right, left)) return std::partial_ordering::greater;
  if (left.unix_microseconds && right.unix_microseconds) return *left.unix_microseconds <=> *right.unix_microseconds;
  return is_lsn(left) && is_lsn(right) ? std::partial_ordering::equivalent : std::partial_ordering::unordered;
}

ExtractPosition get_extract_position(const OpenLoad& load) {
  const BeginLoad& begin = load.begin;
  if (!begin.since_unix_microseconds) return {begin.since_lsn, begin.since_lsn};
  if (begin.has_explicit_time) {
    return make_position(load.extract_lsn, std::max(load.extract_lsn, begin.since_upper_lsn),
                         *begin.since_unix_microseconds);
  }
  // Earlier releases had loads without --since. Those appended a record before they read input, so their extract is the
  // last one before that record.
  const Lsn lsn = add_offset(load.extract_lsn, kPrecedencesPerPosition);
  return {lsn, lsn};
}

Lsn choose_extract_precedence(const Catalog& catalog, const OpenLoad& load) {
  if (!load.begin.since_unix_microseconds) return load.begin.since_lsn;
  const ExtractPosition position = get_extract_position(load);
  std::vector<PublishedExtract> others;
  for (const MapId table : load.begin.tables)
    std::ranges::move(collect_extracts(catalog, table).extracts, std::back_inserter(others));

  const Lsn first = choose_bound(position, load.begin.ambiguity_policy, others);
  const Lsn end = add_offset(first, kPrecedencesPerPosition);
  Lsn last_earlier = add_offset(first, -1);
  Lsn first_later = end;
  // An LSN may be inside a record, so only the precedence of an earlier extract shows that no commit follows it.
  bool takes_least_precedence = is_lsn(position);
  for (const PublishedExtract& other : others) {
    // The bound of a time is the end of a record, and an LSN follows all times of that position.
    if (is_lsn(position) && other.position.unix_microseconds && other.position.upper_lsn == first)
      return add_offset(end, -1);
    if (other.precedence < first || other.precedence >= end) continue;
    const std::partial_ordering order = compare_extract_positions(other.position, position);
    if (std::is_lteq(order)) last_earlier = std::max(last_earlier, other.precedence);
    if (std::is_gt(order)) first_later = std::min(first_later, other.precedence);
    takes_least_precedence |= std::is_eq(order);
  }
  const Lsn least = std::max(first, last_earlier);
  // The middle leaves precedences for both earlier and later extracts.
  return takes_least_precedence ? least : std::max(least, Lsn((last_earlier.value + first_later.value) / 2));
}

std::vector<ExtractConflict> list_extract_conflicts(const Catalog& catalog, const OpenLoad& load, MapId table) {
  const Table& definition = *catalog.tables.at(table);
  const PublishedExtract next = describe_extract(load, table);
  const ExtractPosition& position = next.position;
  const TableExtracts published = collect_extracts(catalog, table);
  std::set<ExtractConflict> conflicts;
  if (!is_exact(position) && load.begin.ambiguity_policy == AmbiguityPolicy::kRefuse) {
    const Lsn first = add_offset(find_lowest_precedence(position, published.extracts), kPrecedencesPerPosition);
    conflicts.insert({Cause::kAmbiguousCommits, {first, position.upper_lsn}});
  }
  for (const PublishedExtract& other : published.extracts) {
    for (const Cause cause : list_conflict_causes(definition, load, other))
      conflicts.insert({cause, {other.precedence, other.precedence}});
  }
  if (position.lower_lsn <= published.evicted_lsn) {
    // An LSN follows the other extracts of its position, so it may overwrite their rows, but must not lose to them.
    const Lsn first = is_lsn(position) ? add_offset(next.precedence, 1) : position.lower_lsn;
    if (load.begin.has_explicit_time)
      conflicts.insert(
          {Cause::kUnorderedExtract, {first, add_offset(position.upper_lsn, kPrecedencesPerPosition - 1)}});
  }
  if (next.precedence < published.evicted_update_precedence) {
    for (const Cause cause : list_later_update_causes(definition, load, published.evicted_columns))
      conflicts.insert({cause, {add_offset(next.precedence, 1), published.evicted_update_precedence}});
  }
  for (const ExcludingWrites& writes : published.excluding_writes) {
    if (!may_skip_excluded_row(load, writes)) continue;
    const Lsn first = std::max(writes.first_publish_lsn, add_offset(next.precedence, 1));
    conflicts.insert({Cause::kExcludedRow, {first, writes.last_publish_lsn}});
  }
  return {conflicts.begin(), conflicts.end()};
}

void record_published_extract(Catalog& catalog, const OpenLoad& load) {
  for (const MapId table : load.begin.tables) {
    const Table& definition = *catalog.tables.at(table);
    if (definition.is_staging) continue;
    const PublishedExtract published = describe_extract(load, table);
    for (auto& [id, other] : catalog.open_loads) {
      if (id != load.id && other.begin.policy == ConflictPolicy::kKeepNewer &&
          std::ranges::count(other.begin.tables, table) > 0 &&
          !list_conflict_causes(definition, other, published).empty()) {
        other.seal_lsn = {};
      }
    }
    TableExtracts stored = copy_stored_extracts(catalog, table);
    std::vector<PublishedExtract>& extracts = stored.extracts;
    if (std::ranges::count(extracts, published) > 0) continue;
    const auto get_lower_lsn = [](const PublishedExtract& extract) { return extract.position.lower_lsn; };
    extracts.insert(std::ranges::upper_bound(extracts, get_lower_lsn(published), {}, get_lower_lsn), published);
    if (extracts.size() > kMaximumExtractsPerTable) evict_earliest_extract(stored);
    catalog.extracts[table] = std::make_shared<TableExtracts>(std::move(stored));
  }
}

void record_excluding_write(Catalog& catalog, MapId table, Lsn first_excluded_lsn) {
  TableExtracts stored = copy_stored_extracts(catalog, table);
  std::vector<ExcludingWrites>& writes = stored.excluding_writes;
  writes.push_back({first_excluded_lsn, catalog.lsn, catalog.lsn});
  for (auto& [id, load] : catalog.open_loads) {
    if (std::ranges::count(load.begin.tables, table) > 0 && may_skip_excluded_row(load, writes.back()))
      load.seal_lsn = {};
  }
  if (writes.size() > kMaximumExtractsPerTable) {
    writes[1].first_excluded_lsn = std::min(writes[0].first_excluded_lsn, writes[1].first_excluded_lsn);
    writes[1].first_publish_lsn = writes[0].first_publish_lsn;
    writes.erase(writes.begin());
  }
  catalog.extracts[table] = std::make_shared<TableExtracts>(std::move(stored));
}

void expire_extracts(Catalog& catalog) {
  const auto is_expired = [&](Lsn lsn) { return add_offset(lsn, kPrecedencesPerPosition) < catalog.tombstone_horizon; };
  if (std::ranges::all_of(catalog.legacy_extracts, is_expired, &LegacyExtract::lsn)) catalog.legacy_extracts.clear();
  const auto previous_extracts = catalog.extracts;
  for (const auto& [table, previous] : previous_extracts) {
    TableExtracts kept = *previous;
    const size_t expired_count =
        std::erase_if(kept.extracts,
                      [&](const PublishedExtract& extract) { return is_expired(extract.position.upper_lsn); }) +
        std::erase_if(kept.excluding_writes,
                      [&](const ExcludingWrites& writes) { return is_expired(writes.last_publish_lsn); });
    if (!catalog.tables.contains(table) ||
        (kept.extracts.empty() && kept.excluding_writes.empty() && is_expired(kept.evicted_lsn))) {
      catalog.extracts.erase(table);
    } else if (expired_count > 0) {
      catalog.extracts[table] = std::make_shared<TableExtracts>(std::move(kept));
    }
  }
}

}  // namespace sidedb
