#include "catalog/legacy_extracts.h"

#include <algorithm>

#include "catalog/extract_order.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumPublishedExtracts = 1024;

struct OtherExtract {
  int64_t unix_microseconds = 0;
  int64_t offset = 0;  // of its precedence from its position
  bool is_open = false;
};

bool has_explicit_extract(const BeginLoad& begin) { return begin.since_unix_microseconds && begin.has_explicit_time; }

std::vector<LegacyExtract> list_extracts(const OpenLoad& load) {
  std::vector<LegacyExtract> extracts;
  if (!has_explicit_extract(load.begin)) return extracts;
  for (const MapId table : load.begin.tables)
    extracts.push_back({table, load.extract_lsn, *load.begin.since_unix_microseconds, load.begin.since_lsn});
  return extracts;
}

// Those with the position lsn and one of tables.
std::vector<OtherExtract> list_other_extracts(const Catalog& catalog, std::span<const MapId> tables, Lsn lsn) {
  std::vector<OtherExtract> others;
  const auto add_extracts = [&](std::span<const LegacyExtract> extracts, bool is_open) {
    for (const LegacyExtract& extract : extracts) {
      if (extract.lsn != lsn || std::ranges::count(tables, extract.table) == 0) continue;
      others.push_back(
          {extract.unix_microseconds, static_cast<int64_t>(extract.precedence.value - extract.lsn.value), is_open});
    }
  };
  add_extracts(catalog.legacy_extracts, false);
  for (const auto& [id, load] : catalog.open_loads) add_extracts(list_extracts(load), true);
  return others;
}

}  // namespace

Result<Lsn> choose_legacy_precedence(const Catalog& catalog, const BeginLoad& begin) {
  if (!begin.since_unix_microseconds) return begin.since_lsn;
  // A load without --since appends a record before it reads input, so its extract is the last one of its position.
  if (!begin.has_explicit_time) return Lsn(begin.since_lsn.value + kPrecedencesPerPosition);
  const std::vector<OtherExtract> others = list_other_extracts(catalog, begin.tables, begin.since_lsn);
  const int64_t time = *begin.since_unix_microseconds;
  // An LSN of the user may be inside a record, unless a time has the same position.
  if (time == kTimeOfLsnExtract && others.empty()) return begin.since_lsn;
  bool has_equal_time = false;
  int64_t lower_offset = -1;
  int64_t upper_offset = kPrecedencesPerPosition;
  for (const OtherExtract& other : others) {
    if (other.unix_microseconds <= time) lower_offset = std::max(lower_offset, other.offset);
    if (other.unix_microseconds > time) upper_offset = std::min(upper_offset, other.offset);
    has_equal_time |= other.unix_microseconds == time;
  }
  const int64_t offset = has_equal_time || lower_offset + 1 >= upper_offset ? std::max<int64_t>(lower_offset, 0)
                                                                            : (lower_offset + upper_offset) / 2;
  // Of equal precedences, the last publish wins.
  const auto is_unordered = [&](const OtherExtract& other) {
    const bool is_earlier = other.unix_microseconds < time;
    const bool is_later = other.unix_microseconds > time;
    return other.is_open && ((is_earlier && other.offset >= offset) || (is_later && other.offset <= offset));
  };
  if (std::ranges::none_of(others, is_unordered)) return Lsn(begin.since_lsn.value + offset);
  return make_error(ErrorCode::kInsufficientResources,
                    "the open load of another extract with the log position {} must end first", begin.since_lsn);
}

Lsn get_evicted_legacy_lsn(const Catalog& catalog) {
  return catalog.legacy_extracts.size() == kMaximumPublishedExtracts ? catalog.legacy_extracts.front().lsn : Lsn();
}

void record_legacy_extract(Catalog& catalog, const OpenLoad& load) {
  std::vector<LegacyExtract>& extracts = catalog.legacy_extracts;
  for (const LegacyExtract& extract : list_extracts(load))
    extracts.insert(std::ranges::upper_bound(extracts, extract.lsn, {}, &LegacyExtract::lsn), extract);
  if (extracts.size() > kMaximumPublishedExtracts)
    extracts.erase(extracts.begin(), extracts.end() - kMaximumPublishedExtracts);
}

}  // namespace sidedb
