// The outputs of fragments that one scan worker holds, and its access to those of the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "duckdb_adapter/query_engine.h"
#include "scan/fragments/fragment_metrics.h"
#include "scan/fragments/messages.h"
#include "scan/fragments/worker_link.h"

namespace sidedb {

// Belongs to the event loop that created it and lives as long as its node.
class OutputStore {
 public:
  // disk_pool reads and writes spill files.
  OutputStore(const ClusterConfig& cluster, NodeName own_name, QueryEngine& engine, Executor& disk_pool,
              FragmentMetrics& metrics)
      : cluster_(cluster), own_name_(std::move(own_name)), engine_(engine), disk_pool_(disk_pool), metrics_(metrics) {}

  const NodeName& get_own_name() const { return own_name_; }
  WorkerLink& get_link(const NodeConfig& worker);

  // Replaces any output with the same id by an empty one. The result may be destroyed on any thread.
  std::shared_ptr<ExchangeBuffer> create_output(FragmentId id);
  void drop_output(FragmentId id) { outputs_.erase(id); }
  // Null if it is not here.
  const ExchangeBuffer* find_output(FragmentId id) const;

  Task<Result<ExchangeSegments>> read_local_output(ReadFragmentOutput request);
  // Creates the output id from the result of worker's fragment id, reading what result lacks. It stops early if the new
  // output is dropped. The outcome is kInputLost if worker fails, and kFailed if the local disk does.
  Task<FragmentResult> copy_output(WorkerLink& worker, FragmentId id, FragmentResult result, Duration grace_period);
  // Adds the rows of input to its queue without finishing that. The outcome is kFinished or kInputLost.
  Task<FragmentResult> feed_input(std::shared_ptr<ExchangeInputs> queues, FragmentInput input);

 private:
  Task<Result<ExchangeSegments>> read_output(const NodeName& worker, ReadFragmentOutput request, Duration grace_period);
  // Takes references from input.outputs until there are none.
  Task<FragmentResult> feed_outputs(ExchangeInputs& queues, FragmentInput& input);

  const ClusterConfig& cluster_;
  const NodeName own_name_;
  QueryEngine& engine_;
  Executor& disk_pool_;
  FragmentMetrics& metrics_;
  std::map<NodeName, WorkerLink> links_;
  absl::flat_hash_map<FragmentId, std::shared_ptr<ExchangeBuffer>> outputs_;
};

}  // namespace sidedb
