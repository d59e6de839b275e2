// The work of one stage, and which finished fragments have done it.
#pragma once

#include "scan/fragments/query_workers.h"
#include "scan/scan_units.h"

namespace sidedb {

// The smallest part of a stage that a fragment gets: keys of one unit of a table, or some buckets of the inputs.
struct WorkItem {
  const ScanUnit* unit = nullptr;
  uint32_t table_index = 0;          // in Stage::divided_tables
  std::vector<KeyRange> ranges;      // of unit; those that move to another worker become a new item
  uint64_t row_count = 0;            // an estimate for ranges
  BucketSet buckets = 0;             // without a unit
  WorkerIndex preferred_worker = 0;  // without a unit
  std::optional<WorkerIndex> slow_worker;
  bool is_done = false;
};

struct FragmentOutput {
  FragmentId id = 0;
  WorkerIndex holder = 0;
  std::vector<size_t> items;
  ExchangeSummary summary;
};

// Each item that is done belongs to exactly one output, which is why no row is lost or repeated.
struct StageProgress {
  explicit StageProgress(Stage planned_stage) : stage(std::move(planned_stage)) {}

  // Whether keys can move from a running fragment to a new one.
  bool is_shrinkable() const {
    return !stage.is_streamed && stage.divided_tables.size() == 1 && stage.divided_tables[0].ranges.size() == 1;
  }
  // Those among the first item_count.
  bool has_unfinished_items(size_t item_count) const;
  // Releases the outputs for which predicate is true, so that their items are done again.
  void discard_outputs(QueryWorkers& workers, absl::FunctionRef<bool(const FragmentOutput&)> predicate);
  // Returns false if there was none.
  bool discard_lost_outputs(QueryWorkers& workers);

  const Stage stage;
  std::vector<ScanUnitsPointer> units;         // to which items point
  std::optional<std::vector<WorkItem>> items;  // planned once the inputs are complete
  std::vector<FragmentOutput> outputs;
  uint64_t discard_count = 0;
  // The sum of discard_count over the inputs that are not deterministic, when `outputs` were computed.
  uint64_t input_discard_count = 0;
  std::optional<Error> error;
  Semaphore scheduling{1};  // held by the coroutine that runs the stage
  Notifier attempt_ended;

  StageStatistics statistics;
  std::set<WorkerIndex> used_workers;
};

// Without its id. inputs are all stages of the query; those that `stage` reads are complete.
RunFragment build_fragment_request(const StageProgress& stage, std::span<const size_t> items,
                                   const std::deque<StageProgress>& inputs, const QueryWorkers& workers,
                                   WorkerIndex target, const OutputStore& local_outputs);

}  // namespace sidedb
