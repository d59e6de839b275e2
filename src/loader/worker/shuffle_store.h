// Keeps a loader's map outputs: in memory up to a budget, and in spill files beyond it.
#pragma once

#include <map>

#include "bulk_load/spill_file.h"
#include "loader/worker/entry_partitioner.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Belongs to one event loop, except for get_resident_bytes().
class ShuffleStore {
 public:
  ShuffleStore(SpillDirectory& directory, Executor& io_pool, uint64_t budget_bytes);

  // Returns once the store is within its budget again.
  Task<Status> add_output(LoadId load, MapOutputId id, MapBlocks blocks);
  // Numbers the chunks of output id from 1.
  void add_spilled_chunks(LoadId load, MapOutputId id, std::vector<SpilledRun> chunks);
  Task<Result<ShuffleBlocks>> read_blocks(FetchShuffleBlocks request);
  // Whether output_count outputs of the size of blocks can be added without a spill.
  bool has_room(const MapBlocks& blocks, uint64_t output_count) const;
  void remove_load(LoadId load);

  uint64_t get_resident_bytes() const { return resident_bytes_; }

 private:
  // Exactly one of the pointers is not null.
  struct Output {
    std::shared_ptr<const MapBlocks> resident_blocks;
    std::shared_ptr<const SpilledRun> run;
    uint32_t index_in_run = 0;
  };
  struct LoadOutputs {
    std::map<MapOutputId, Output> outputs;
    uint64_t resident_bytes = 0;
    uint64_t index_bytes = 0;
  };

  // Blocks unless all outputs are resident.
  static Result<ShuffleBlocks> collect_blocks(std::span<const Output> outputs, uint32_t partition);
  // Keeps the index of run in memory if the indexes stay within their share of the budget.
  std::shared_ptr<const SpilledRun> adopt_run(LoadOutputs& load_outputs, SpilledRun run);
  Task<Status> spill_largest_load();

  SpillDirectory& directory_;
  Executor& io_pool_;
  const uint64_t budget_bytes_;
  std::map<LoadId, std::shared_ptr<LoadOutputs>> loads_;
  std::atomic<uint64_t> resident_bytes_ = 0;
  uint64_t index_bytes_ = 0;  // of the spilled runs; part of resident_bytes_
  Semaphore spill_mutex_{1};
};

}  // namespace sidedb
