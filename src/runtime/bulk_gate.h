// The gate that all bulk work of a node goes through. Each class of work has its own threads, which pay for their CPU
// time and disk requests from the machine's token buckets. The primary sets the rates of those. See docs/isolation.md.
#pragma once

#include <deque>

#include "common/cluster_config.h"
#include "runtime/bulk_messages.h"
#include "runtime/bulk_pacing.h"
#include "runtime/network_pacer.h"
#include "runtime/synchronization.h"

namespace sidedb {

// True if no node that serves transactions shares the host of config. Its bulk work then has no limits.
bool is_on_worker_host(const ClusterConfig& cluster, const NodeConfig& config);

// Its pools are thread-safe.
class BulkGate {
 public:
  // Starts a loop that reports to the primary. The node keeps the returned pointer as long as it uses the pools. While
  // no primary answers, nothing is paused: there is no transaction to protect, or none that can be measured.
  static std::shared_ptr<BulkGate> start_gate(const ClusterConfig& cluster, const NodeConfig& config);

  // For the node's bulk threads: kBulk, unless the setting disable_isolation is on.
  Priority get_priority() const { return is_enabled_ ? Priority::kBulk : Priority::kForeground; }
  // The pool's threads pause after a job, and inside it in pace_bulk_thread().
  Executor& create_thread_pool(std::string_view name, size_t thread_count, Priority priority, BulkClass bulk_class);
  // For pace_bulk_coroutine(); null if the setting disable_isolation is on.
  BulkClassState* get_class_state(BulkClass bulk_class) {
    return is_enabled_ ? &classes_[static_cast<size_t>(bulk_class)] : nullptr;
  }
  // For RpcServer::set_stream_wrapper().
  auto make_stream_pacer(bool is_repair) {
    return [this, is_repair](std::unique_ptr<Stream> stream) {
      return network_.pace_stream(std::move(stream), is_repair);
    };
  }

 private:
  class GatedPool final : public Executor {
   public:
    GatedPool(Executor& threads, BulkClassState& state)
        : Executor(threads.get_environment()), threads_(threads), state_(state) {}
    void post(Callback callback) override;

   private:
    Executor& threads_;
    BulkClassState& state_;
  };

  BulkGate(Environment& environment, const ClusterConfig& cluster, const NodeConfig& config);

  Task<> report_usage(const ClusterConfig& cluster, NodeConfig config);
  // is_surge: the demand has just risen, so its mean over interval understates it.
  std::vector<BulkUsage> take_usage(Duration interval, bool is_surge);
  void confine_threads(uint32_t core_count);
  void apply_limits(const BulkLimits& limits, const std::vector<BulkUsage>& usage, Duration report_interval);

  Environment& environment_;
  const bool is_enabled_;
  uint32_t core_count_ = BulkLimits().core_count;
  Notifier surge_notifier_;
  NetworkPacer network_{[this] {
    if (is_enabled_) surge_notifier_.notify();
  }};
  std::array<BulkClassState, kBulkClassCount> classes_;
  std::deque<GatedPool> pools_;
};

}  // namespace sidedb
