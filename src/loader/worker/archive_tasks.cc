#include "loader/worker/archive_tasks.h"

#include "bulk_load/input/row_copier.h"
#include "loader/request_checks.h"

namespace sidedb {
namespace {

// A failure repeats at most this many requests to page servers.
constexpr size_t kMaximumExportsPerTask = 64;
// Two responses of page servers, and one object.
constexpr uint64_t kArchiveRowsBytes = uint64_t{48} << 20;
// Beside the compressed rows: the forms of one log chunk, the unsorted entries, and one object.
constexpr uint64_t kCheckpointBufferBytes = uint64_t{80} << 20;
constexpr uint64_t kCheckpointBytes = uint64_t{512} << 20;
constexpr size_t kMaximumSampledBlockCount = 16;
constexpr uint64_t kSampledRowsPerBlock = 64;

Status visit_archived_entries(const Archive& archive, std::span<const LayerSlice> slices, const KeyRange& range,
                              EntryVisitor visit) {
  Status status = merge_slices(archive, slices, range, visit);
  if (!status.has_error(ErrorCode::kDataCorrupted)) return status;
  SIDEDB_ASSIGN(const auto heads, archive.list_heads());
  if (heads.empty())
    return make_error(ErrorCode::kUnavailable, "{} has no archive on this loader; mount its volume", archive.get_url());
  return Error{kDamagedArchiveCode, status.get_error().message};
}

// About count blocks of the split, each as a slice of its own.
std::vector<LayerSlice> choose_sampled_blocks(const ArchiveSplit& split, size_t count) {
  size_t block_count = 0;
  for (const LayerSlice& slice : split.slices) block_count += slice.blocks.size();
  std::vector<LayerSlice> sampled;
  size_t index = 0;
  for (const LayerSlice& slice : split.slices) {
    for (const LayerBlock& block : slice.blocks) {
      if (index++ % (block_count / (count + 1) + 1) != 0) continue;
      sampled.push_back(select_blocks(slice, {block.first_key, make_next_key(block.first_key)}));
    }
  }
  return sampled;
}

// It returns no rows, because the driver would train shared dictionaries on them, which RowCopier does not apply.
Result<SplitSample> sample_blocks(const SampleSplit& request, const ArchiveSplit& split) {
  const TableSplit& table = split.table;
  SIDEDB_ASSIGN(const Archive archive, Archive::open_archive(split.url));
  RowCopier copier(table.copy, {.load = request.load, .split = table.number});
  SplitSample sample{table.estimated_row_count,
                     std::vector<std::vector<SampledKey>>(1 + table.copy.target->indexes.size())};
  const std::vector<LayerSlice> blocks = choose_sampled_blocks(split, kMaximumSampledBlockCount);
  uint64_t sampled_row_count = 0;
  for (size_t block = 0; block < blocks.size(); ++block) {
    if (blocks[block].blocks.empty()) continue;
    const uint64_t stride = blocks[block].blocks.front().entry_count / kSampledRowsPerBlock + 1;
    uint64_t entry_index = 0;
    SIDEDB_TRY(
        visit_archived_entries(archive, {&blocks[block], 1}, table.range, [&](const LayerEntry& entry) -> Status {
          if (entry_index++ % stride != 0 || entry.kind != VersionKind::kRow) return Ok{};
          const uint64_t row_index = block * table.estimated_row_count / blocks.size() + entry_index;
          if (!copier.copy_row(entry.key, entry.row, row_index)) return Ok{};
          ++sampled_row_count;
          for (size_t i = 0; i < sample.keys.size(); ++i) {
            if (copier.get_keys()[i].empty()) continue;
            sample.keys[i].push_back({std::string(copier.get_keys()[i]), copier.estimate_entry_bytes(i)});
          }
          return Ok{};
        }));
  }
  for (std::vector<SampledKey>& keys : sample.keys) {
    for (SampledKey& key : keys)
      key.represented_bytes = key.represented_bytes * table.estimated_row_count / sampled_row_count;
  }
  return sample;
}

}  // namespace

Task<Result<ArchivedRows>> archive_rows(TaskResources& resources, HeldPositionReader& reader, ArchiveRows request) {
  const LayerId& layer = request.layer;
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_for_writing(request.url));
  const Semaphore::Permit memory = co_await resources.working_memory.acquire(kArchiveRowsBytes);
  SIDEDB_CO_ASSIGN(const CatalogPointer pinned_catalog, co_await reader.pin_catalog(layer.lsn));
  const auto start_read = [&](KeyRange range) {
    ExportRows read{layer.map, std::move(range), layer.lsn};
    if (layer.kind == LayerKind::kLoad) read.since_lsn = Lsn(layer.lsn.value - 1);
    return start_task(reader.get_page_client().export_rows(std::move(read)));
  };
  LayerWriter writer(archive, Timeline{archive, request.timeline}.format_layer_directory(layer));
  ArchivedRows result;
  size_t export_count = 1;
  for (std::optional next_batch = start_read(request.range); next_batch;) {
    SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await *next_batch);
    result.remaining = batch.remaining;
    next_batch.reset();
    if (batch.remaining && ++export_count <= kMaximumExportsPerTask) next_batch = start_read(*batch.remaining);
    SIDEDB_CO_TRY(co_await run_blocking(resources.compute_pool, [&]() -> Status {
      for (const auto& [key, version] : batch.rows)
        SIDEDB_TRY(writer.add_entry({layer.lsn, version.kind, key, version.row}));
      return Ok{};
    }));
  }
  SIDEDB_CO_ASSIGN(LayerSlice slice,
                   co_await run_blocking(resources.compute_pool, [&] { return writer.finish_slice(); }));
  result.blocks = std::move(slice.blocks);
  co_return result;
}

Task<Result<CheckpointResult>> write_checkpoint(TaskResources& resources, WriteCheckpoint request) {
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_for_writing(request.url));
  const uint64_t log_bytes = request.lsn.value - request.previous.position.lsn.value;
  const Semaphore::Permit memory =
      co_await resources.working_memory.acquire(std::min(kCheckpointBytes, kCheckpointBufferBytes + log_bytes));
  co_return co_await run_blocking(resources.compute_pool, [&] {
    return write_checkpoint({archive, request.timeline}, request.previous, request.lsn, request.full_layers,
                            request.maximum_time);
  });
}

Task<Result<SplitSample>> sample_archive_split(TaskResources& resources, const SampleSplit& request,
                                               const ArchiveSplit& split) {
  SIDEDB_CO_TRY(check_split(split.table));
  co_return co_await run_blocking(resources.compute_pool, [&] { return sample_blocks(request, split); });
}

Task<Result<MapOutput>> map_archive_split(TaskResources& resources, const MapSplit& request, const TablePlan* plan,
                                          const ArchiveSplit& split) {
  const TableSplit& table = split.table;
  SIDEDB_CO_TRY(check_map_request(request, plan, table));
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_archive(split.url));
  SIDEDB_CO_ASSIGN(
      const Semaphore::Permit memory,
      co_await resources.admit_task(request.load, 0, table.estimated_output_bytes * kMapBytesPerInputByte));
  co_return co_await run_blocking(resources.compute_pool, [&]() -> Result<MapOutput> {
    RowCopier copier(table.copy, {.load = request.load, .split = table.number});
    EntryPartitioner partitioner(*plan, request.output.split, table.estimated_output_bytes,
                                 {&resources.spill_directory, resources.budget.get_map_buffer_bytes()});
    uint64_t row_count = 0;
    SIDEDB_TRY(visit_archived_entries(archive, split.slices, table.range, [&](const LayerEntry& entry) -> Status {
      if (entry.kind != VersionKind::kRow) return Ok{};
      SIDEDB_TRY(copier.copy_row(entry.key, entry.row, row_count++));
      return partitioner.add_record(copier.get_keys(), copier.get_row(), 0);
    }));
    return partitioner.take_output({.input_checksum = row_count});
  });
}

}  // namespace sidedb
