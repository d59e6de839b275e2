#include "catalog/extract_order.h"

#include <algorithm>

namespace sidedb {
namespace {

// The log is replayed with these values, so they are a stored format. The smallest record has 18 bytes.
constexpr int64_t kOffsetCount = 17;
constexpr size_t kMaximumPublishedExtracts = 1024;
// Any number of loads without --since may start together. Within this time they share a precedence instead of failing.
constexpr int64_t kSimultaneousStartMicroseconds = 10'000'000;

struct OtherExtract {
  int64_t unix_microseconds = 0;
  int64_t offset = 0;  // of its precedence from its position
  bool is_open = false;
};

std::vector<Extract> list_extracts(const OpenLoad& load) {
  std::vector<Extract> extracts;
  if (!load.begin.since_unix_microseconds) return extracts;
  for (const MapId table : load.begin.tables)
    extracts.push_back({table, load.extract_lsn, *load.begin.since_unix_microseconds, load.begin.since_lsn});
  return extracts;
}

// Those with the position of begin and one of its tables.
std::vector<OtherExtract> list_other_extracts(const Catalog& catalog, const BeginLoad& begin) {
  std::vector<OtherExtract> others;
  const auto add_extracts = [&](std::span<const Extract> extracts, bool is_open) {
    for (const Extract& extract : extracts) {
      if (extract.lsn != begin.since_lsn || std::ranges::count(begin.tables, extract.table) == 0) continue;
      others.push_back(
          {extract.unix_microseconds, static_cast<int64_t>(extract.precedence.value - extract.lsn.value), is_open});
    }
  };
  add_extracts(catalog.published_extracts, false);
  for (const auto& [id, load] : catalog.open_loads) add_extracts(list_extracts(load), true);
  return others;
}

}  // namespace

Result<Lsn> choose_extract_precedence(const Catalog& catalog, const BeginLoad& begin) {
  const std::vector<OtherExtract> others = list_other_extracts(catalog, begin);
  // An extract that is given as an LSN counts as the latest one there. Of equal precedences, the last publish wins.
  const int64_t time = begin.since_unix_microseconds.value_or(INT64_MAX);
  bool has_equal_time = !begin.since_unix_microseconds;
  int64_t lower_offset = -1;
  int64_t upper_offset = kOffsetCount;
  for (const OtherExtract& other : others) {
    if (other.unix_microseconds <= time) lower_offset = std::max(lower_offset, other.offset);
    if (other.unix_microseconds > time) upper_offset = std::min(upper_offset, other.offset);
    has_equal_time |= other.unix_microseconds == time;
  }
  const int64_t offset = has_equal_time || lower_offset + 1 >= upper_offset ? std::max<int64_t>(lower_offset, 0)
                                                                            : (lower_offset + upper_offset) / 2;
  const Lsn precedence(begin.since_lsn.value + offset);
  if (!begin.since_unix_microseconds) return precedence;
  const __int128 tolerance = begin.has_explicit_time ? 0 : kSimultaneousStartMicroseconds;
  const auto could_be_overwritten = [&](const OtherExtract& other) {
    return other.offset <= offset && other.unix_microseconds > time + tolerance;
  };
  if (std::ranges::any_of(others, could_be_overwritten)) {
    Error error = make_error(ErrorCode::kInvalidParameterValue,
                             "too many extracts of the table have the log position {}, so this one cannot "
                             "be ordered before the later ones",
                             begin.since_lsn);
    error.hint = fmt::format("Load this extract and then the later ones again, each with --since {}.", begin.since_lsn);
    return error;
  }
  const auto could_overwrite = [&](const OtherExtract& other) {
    return other.is_open && other.offset == offset && other.unix_microseconds < time - tolerance;
  };
  if (std::ranges::none_of(others, could_overwrite)) return precedence;
  return make_error(ErrorCode::kInsufficientResources,
                    "the open load of an earlier extract with the log position {} must be published first",
                    begin.since_lsn);
}

void record_published_extract(Catalog& catalog, const OpenLoad& load) {
  std::vector<Extract>& extracts = catalog.published_extracts;
  std::ranges::copy(list_extracts(load), std::back_inserter(extracts));
  if (extracts.size() > kMaximumPublishedExtracts)
    extracts.erase(extracts.begin(), extracts.end() - kMaximumPublishedExtracts);
}

}  // namespace sidedb
