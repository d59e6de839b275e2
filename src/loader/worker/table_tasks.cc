#include "loader/worker/table_tasks.h"

#include "bulk_load/input/row_copier.h"
#include "loader/request_checks.h"

namespace sidedb {
namespace {

constexpr uint64_t kRowsPerProbe = 16;

}  // namespace

Task<Result<SplitSample>> sample_table_split(TaskResources& resources, PageClient& pages, const SampleSplit& request,
                                             const TableSplit& split) {
  SIDEDB_CO_TRY(check_split(split));
  const size_t probe_count = std::min<size_t>(request.size.probe_count, split.sample_keys.size());
  RowCopier copier(split.copy, {.load = request.load, .split = split.number});
  SplitSample sample{split.estimated_row_count,
                     std::vector<std::vector<SampledKey>>(1 + split.copy.target->indexes.size())};
  for (size_t probe = 0; probe < probe_count; ++probe) {
    const std::string& first_key = split.sample_keys[probe * split.sample_keys.size() / probe_count];
    ExportRows read{split.copy.source->id, {first_key, split.range.end}, split.lsn, kRowsPerProbe};
    SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await pages.export_rows(std::move(read)));
    co_await run_blocking(resources.compute_pool, [&] {
      for (const auto& [key, version] : batch.rows) {
        if (!copier.copy_row(key, version.row, probe * split.estimated_row_count / probe_count)) continue;
        for (size_t i = 0; i < sample.keys.size(); ++i) {
          if (copier.get_keys()[i].empty()) continue;
          const uint64_t split_bytes = copier.estimate_entry_bytes(i) * split.estimated_row_count;
          sample.keys[i].push_back(
              {std::string(copier.get_keys()[i]), split_bytes / (probe_count * batch.rows.size())});
        }
      }
      return Ok{};
    });
  }
  co_return sample;
}

Task<Result<MapOutput>> map_table_split(TaskResources& resources, PageClient& pages, const MapSplit& request,
                                        const TablePlan* plan, const TableSplit& split) {
  SIDEDB_CO_TRY(check_map_request(request, plan, split));
  SIDEDB_CO_ASSIGN(
      const Semaphore::Permit memory,
      co_await resources.admit_task(request.load, 0, split.estimated_output_bytes * kMapBytesPerInputByte));
  RowCopier copier(split.copy, {.load = request.load, .split = split.number});
  EntryPartitioner partitioner(*plan, request.output.split, split.estimated_output_bytes,
                               {&resources.spill_directory, resources.budget.get_map_buffer_bytes()});
  const auto start_read = [&](KeyRange range) {
    return start_task(pages.export_rows({.map = split.copy.source->id,
                                         .range = std::move(range),
                                         .lsn = split.lsn,
                                         .reverted_lsn = split.reverted_lsn,
                                         .undone_loads = split.undone_loads}));
  };
  uint64_t row_count = 0;
  std::vector<std::string_view> deleted_keys(1 + split.copy.target->indexes.size());
  for (std::optional next_batch = start_read(split.range); next_batch;) {
    SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await *next_batch);
    next_batch = batch.remaining ? std::optional(start_read(*batch.remaining)) : std::nullopt;
    SIDEDB_CO_TRY(co_await run_blocking(resources.compute_pool, [&]() -> Status {
      for (const auto& [key, version] : batch.rows) {
        if (split.reverted_lsn && version.stamp.visibility > split.reverted_lsn) continue;
        if (version.kind == VersionKind::kTombstone) {
          deleted_keys.front() = key;
          SIDEDB_TRY(partitioner.add_record(deleted_keys, {}, 0));
          continue;
        }
        SIDEDB_TRY(copier.copy_row(key, version.row, row_count++));
        SIDEDB_TRY(partitioner.add_record(copier.get_keys(), copier.get_row(), 0));
      }
      return Ok{};
    }));
  }
  co_return co_await run_blocking(resources.compute_pool,
                                  [&] { return partitioner.take_output({.input_checksum = row_count}); });
}

}  // namespace sidedb
