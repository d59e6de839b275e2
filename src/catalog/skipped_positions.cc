#include "catalog/skipped_positions.h"

namespace sidedb {
namespace {

// 100 MB/s for 48 hours. Positions stay below 2^53, which JSON readers need, for at least 256 skips.
constexpr uint64_t kMinimumSkippedCount = uint64_t{1} << 44;
// Leaves the greater part of a bigint's range to records.
constexpr Lsn kMaximumSkipTarget{uint64_t{1} << 61};

}  // namespace

uint64_t choose_skipped_count(uint64_t random_value) {
  return kMinimumSkippedCount + random_value % kMinimumSkippedCount;
}

uint64_t count_skipped_positions(std::span<const CatalogChange> changes) {
  const auto* skip = changes.size() == 1 ? std::get_if<SkipPositions>(&changes.front()) : nullptr;
  return skip != nullptr ? skip->count : 0;
}

Status apply_position_skip(Catalog& catalog, const SkipPositions& change) {
  if (change.count >= catalog.lsn.value || catalog.lsn > kMaximumSkipTarget) {
    return make_error(ErrorCode::kProgramLimitExceeded, "cannot skip {} positions, because the log would pass LSN {}",
                      change.count, kMaximumSkipTarget);
  }
  catalog.skipped_positions.add_range({Lsn(catalog.lsn.value - change.count), catalog.lsn});
  catalog.last_loss_term = std::max(catalog.last_loss_term, change.loss_term);
  return Ok{};
}

uint64_t count_log_bytes(const Catalog& catalog, Lsn begin, Lsn end) {
  const auto count_positions = [](LsnRange range) {
    return range.is_empty() ? 0 : range.end.value - range.begin.value;
  };
  uint64_t byte_count = count_positions({begin, end});
  for (const LsnRange skipped : catalog.skipped_positions.ranges)
    byte_count -= count_positions({std::max(begin, skipped.begin), std::min(end, skipped.end)});
  return byte_count;
}

Lsn pass_skipped_positions(const Catalog& catalog, Lsn lsn) {
  for (const LsnRange skipped : catalog.skipped_positions.ranges) {
    if (skipped.begin <= lsn && lsn < skipped.end) return skipped.end;
  }
  return lsn;
}

}  // namespace sidedb
