#include "page_server/indexes/index_warmer.h"

#include <set>

namespace sidedb {
namespace {

// One step takes about 0.1 ms of the loop, and one disk request.
constexpr size_t kBlocksPerStep = 32;

// The blocks from begin to end whose last key is in a cached block of model.
std::vector<size_t> select_warm_blocks(const SortedRun& model, const Segment& segment, size_t begin, size_t end) {
  std::vector<size_t> blocks;
  for (size_t block = begin; block < end; ++block) {
    const std::string_view key = get_block_key(segment.get_metadata(), block);
    const SegmentFile* file = model.find_segment(key);
    const LoadedSegment other = file != nullptr ? file->peek_loaded_segment() : nullptr;
    if (other != nullptr && other->has_cached_block(other->find_block(key))) blocks.push_back(block);
  }
  return blocks;
}

Task<Status> cache_blocks(const Segment& segment, const std::vector<size_t>& blocks, Executor& pool) {
  const uint64_t begin_offset = segment.locate_block(blocks.front()).begin_offset;
  const uint64_t end_offset = segment.locate_block(blocks.back()).end_offset;
  SIDEDB_CO_ASSIGN(const FileBytes bytes,
                   co_await run_blocking(pool, [&] { return segment.read_bytes(begin_offset, end_offset); }));
  for (const size_t block : blocks) SIDEDB_CO_TRY(segment.cache_block(bytes, block, segment.locate_block(block)));
  co_return Ok{};
}

Task<> warm_load(ReplicaStore& store, const PreparedLoads& prepared_loads, LoadId load, Executor& pool) {
  std::vector<std::pair<ShardView, RunPointer>> runs;
  for (const ServerViewPointer view = store.get_view(); const ReplicaPointer& replica : view->replicas) {
    if (!replica->is_index || !replica->can_compact()) continue;
    const KeyRange& range = replica->contents.range;
    const Result<RunPointer> run = prepared_loads.make_staged_run(*view->catalog, load, replica->map, range);
    if (run && !(*run)->segments.empty()) runs.push_back({{range, {}, replica->contents.runs}, *run});
  }
  for (auto& [current, run] : runs) co_await warm_index_run(std::move(current), *run, pool);
}

}  // namespace

Task<> warm_index_run(ShardView current, const SortedRun& new_run, Executor& pool) {
  if (current.runs.empty()) co_return;
  const RunPointer model = std::ranges::max(
      current.runs, {}, [&](const RunPointer& run) { return estimate_run_size(*run, current.range).row_count; });
  const auto is_warm = [](const SegmentPointer& file) {
    const LoadedSegment segment = file->peek_loaded_segment();
    return segment && segment->has_had_cached_index_block();
  };
  if (std::ranges::none_of(model->segments, is_warm)) co_return;
  for (const SegmentPointer& file : new_run.find_segments(current.range)) {
    const LoadedSegment segment = file->find_loaded_segment();
    if (!segment) continue;
    const size_t block_count = segment->get_metadata().blocks.size();
    for (size_t begin = 0; begin < block_count; begin += kBlocksPerStep) {
      const std::vector<size_t> blocks =
          select_warm_blocks(*model, *segment, begin, std::min(begin + kBlocksPerStep, block_count));
      if (blocks.empty()) {
        co_await yield_to_loop();
      } else if (!co_await cache_blocks(*segment, blocks, pool)) {
        co_return;
      }
    }
  }
}

Task<> warm_sealed_loads(ReplicaStore& store, const PreparedLoads& prepared_loads, Executor& pool) {
  Notifier view_notifier;
  store.add_listener(view_notifier);
  for (std::set<LoadId> sealed_loads;; co_await view_notifier.wait_without_timeout()) {
    const std::set<LoadId> previous_loads = std::exchange(sealed_loads, {});
    for (const CatalogPointer catalog = store.get_view()->catalog; const auto& [id, load] : catalog->open_loads) {
      if (!load.seal_lsn) continue;
      sealed_loads.insert(id);
      if (!previous_loads.contains(id)) spawn(warm_load(store, prepared_loads, id, pool));
    }
  }
}

}  // namespace sidedb
