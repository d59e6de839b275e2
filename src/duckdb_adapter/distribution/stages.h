// What a distributed query consists of, and how its engine reaches the other scan workers. Free of DuckDB's headers.
// See docs/distributed-queries.md.
//
// A plan is cut into stages and a root, which runs on the worker that has the connection. A fragment is one execution
// of a stage, over some key ranges of its tables or some hash buckets of its inputs.
#pragma once

#include <map>
#include <memory>

#include "common/key_range.h"
#include "duckdb_adapter/distribution/exchange_inputs.h"

namespace sidedb {

enum class DistributionMode : uint8_t {
  kOff,
  kAutomatic,  // only scans of many rows are divided
  kAlways      // for tests
};

struct ScannedTable {
  MapId table;
  std::vector<KeyRange> ranges;  // they hold every row that the stage needs, and may overlap
};

// The index of the stage whose output each exchange reader of a plan returns.
using StageInputs = std::map<ReaderId, size_t>;

struct Stage {
  std::shared_ptr<const std::string> plan;
  // If there are any, the fragments divide their keys. Element i corresponds to FragmentRequest::scan_ranges[i].
  std::vector<ScannedTable> divided_tables;
  // The fragments divide the buckets of the inputs that have some, and each reads all rows of the other inputs. A stage
  // that divides nothing has one fragment.
  StageInputs inputs;
  uint32_t bucket_count = 0;  // of its output; 0 if that is not partitioned
  bool reads_tables = false;
  // Two executions of a fragment put equivalent rows into each bucket, so a consumer may read either.
  bool is_deterministic = false;
  // Only the root reads it, and its output may be as large as its tables. It runs as far as the root reads.
  bool is_streamed = false;
  uint64_t row_limit = UINT64_MAX;  // any rows will do once there are this many
};

struct StageStatistics {
  uint64_t fragment_count = 0;  // whose output was accepted
  uint64_t worker_count = 0;
  uint64_t abandoned_fragment_count = 0;  // on a worker that failed or was slow
  uint64_t moved_row_count = 0;           // an estimate of those that slow fragments gave up
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
  Duration duration{};
};

// Thread-safe. Destroying it cancels all fragments.
class StageExecution {
 public:
  virtual ~StageExecution() = default;
  virtual std::vector<StageStatistics> get_statistics() const = 0;
};

// Runs stages at the log position of one query. Thread-safe.
class StageDispatcher {
 public:
  virtual ~StageDispatcher() = default;

  virtual DistributionMode get_mode() const = 0;
  // Without those that are known to be down.
  virtual size_t get_worker_count() const = 0;
  virtual bool has_started_stages() const = 0;
  // Does not block. A stage's inputs precede it. The rows, or the error, of each of root_inputs arrive in destination.
  virtual std::unique_ptr<StageExecution> start_stages(std::vector<Stage> stages, StageInputs root_inputs,
                                                       std::shared_ptr<ExchangeInputs> destination) const = 0;
};

}  // namespace sidedb
