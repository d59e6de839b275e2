#include "storage/shard/readahead_page_loader.h"

#include "storage/segment/page.h"

namespace sidedb {
namespace {

// Reading this many blocks that are not needed costs less than another request.
constexpr size_t kMaximumBlockDistance = 8;
constexpr uint64_t kMinimumReadaheadBytes = 12 << 10;
constexpr uint64_t kMaximumReadaheadBytes = 124 << 10;
constexpr uint64_t kReadaheadGrowthFactor = 3;

}  // namespace

Status ReadaheadPageLoader::read_around_block(const Segment& segment, size_t block, const BlockLocation& location,
                                              SegmentState& state) {
  const bool is_forward = block > state.last_block;
  const size_t distance = is_forward ? block - state.last_block : state.last_block - block;
  state.readahead_bytes =
      state.last_page == nullptr || distance > kMaximumBlockDistance
          ? 0
          : std::clamp(state.readahead_bytes * kReadaheadGrowthFactor, kMinimumReadaheadBytes, kMaximumReadaheadBytes);
  if (state.readahead_bytes > 0) {
    const auto [begin, end] = segment.locate_stripe(segment.find_stripe_of_page(location.page));
    const uint64_t preceding_bytes = is_forward ? 0 : std::min(state.readahead_bytes, location.begin_offset - begin);
    const uint64_t following_bytes = is_forward ? std::min(state.readahead_bytes, end - location.end_offset) : 0;
    Result<FileBytes> bytes =
        segment.read_block_bytes(location.begin_offset - preceding_bytes, location.end_offset + following_bytes);
    // An unreadable sector may belong to another block.
    if (!bytes.has_error(ErrorCode::kDataCorrupted)) {
      SIDEDB_ASSIGN(state.bytes, std::move(bytes));
      return Ok{};
    }
  }
  SIDEDB_ASSIGN(state.bytes, segment.read_block_bytes(location.begin_offset, location.end_offset));
  return Ok{};
}

Result<PagePointer> ReadaheadPageLoader::operator()(const Segment& segment, size_t block) const {
  SegmentState& state = states_[segment.get_content_id()];
  if (state.segment.get() != &segment) state = {segment.shared_from_this()};
  if (state.last_page != nullptr && state.last_block == block) return state.last_page;
  PagePointer page = cache_use_ == CacheUse::kBypass ? nullptr : segment.find_cached_block(block);
  if (page == nullptr) {
    const BlockLocation location = segment.locate_block(block);
    if (!state.bytes.contains_range(location.begin_offset, location.end_offset)) {
      SIDEDB_TRY(read_around_block(segment, block, location, state));
    }
    if (cache_use_ == CacheUse::kBypass) {
      SIDEDB_ASSIGN(page, segment.parse_block(state.bytes, location));
    } else {
      SIDEDB_ASSIGN(page, segment.cache_block(state.bytes, block, location));
    }
  }
  state.last_block = block;
  return state.last_page = std::move(page);
}

}  // namespace sidedb
