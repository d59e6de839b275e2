#include "primary/publish/load_key_filters.h"

#include <deque>

#include "page_client/page_client.h"
#include "runtime/future.h"

namespace sidedb {
namespace {

// The responses share the primary's network link with misses.
constexpr size_t kMaximumPendingRequests = 8;

}  // namespace

Task<LoadKeyFiltersPointer> LoadKeyFilters::fetch(PageClient& pages, const Catalog& catalog, const OpenLoad& load,
                                                  uint64_t maximum_bytes, Duration timeout) {
  if (load.seal.row_count > maximum_bytes * 8 / kBloomBitsPerKey || timeout <= 0s) co_return nullptr;
  const TimePoint deadline = get_monotonic_time() + timeout;
  const auto filters = std::make_shared<LoadKeyFilters>();
  uint64_t row_count = 0;
  for (const MapId table : load.begin.tables) {
    const ShardList& shards = catalog.find_map(table)->shards;
    std::vector<SegmentKeyFilter>& segments = filters->segments_[table];
    std::deque<Future<Result<GetLoadKeyFilters::Response>>> responses;
    for (auto shard = shards.begin(); shard != shards.end() || !responses.empty(); responses.pop_front()) {
      for (; shard != shards.end() && responses.size() < kMaximumPendingRequests; ++shard) {
        responses.push_back(start_task(pages.get_load_key_filters({load.id, load.seal_lsn, table, shard->range})));
      }
      auto response = co_await responses.front().wait_for(deadline - get_monotonic_time());
      if (!response || !*response) co_return nullptr;
      for (SegmentKeyFilter& segment : **response) {
        row_count += segment.row_count;
        filters->size_bytes_ +=
            sizeof segment + segment.range.begin.size() + segment.range.end.size() + segment.filter.bits.size();
        segments.push_back(std::move(segment));
      }
    }
  }
  // A missing segment would leave its keys' old rows in the cache.
  co_return row_count == load.seal.row_count ? filters : nullptr;
}

bool LoadKeyFilters::may_contain(MapId table, std::string_view key) const {
  const std::vector<SegmentKeyFilter>& segments = segments_.at(table);
  const auto segment = std::ranges::partition_point(
      segments, [&](const SegmentKeyFilter& candidate) { return !candidate.range.is_before_end(key); });
  return segment != segments.end() && segment->range.begin <= key && segment->filter.may_contain(key);
}

}  // namespace sidedb
