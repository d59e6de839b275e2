// Replicates the entries of one term to the log nodes, and renews the term's lease.
#pragma once

#include "catalog/log_record.h"
#include "log_client/append_buffer.h"
#include "log_client/election.h"
#include "runtime/busy_polling.h"

namespace sidedb {

// Belongs to the loop that creates it, except where noted. Its coroutines share its ownership.
class Proposer : public std::enable_shared_from_this<Proposer> {
 public:
  Proposer(const ClusterConfig& cluster, const NodeConfig& config, ElectionResult election);

  void start_heartbeats();
  // Ends the lease and all replication. It also happens when a log node reports a higher term.
  void stop_replication();
  bool is_stopped() const { return is_stopped_; }
  // The end of the entries that log nodes may have received. It is final once the replication has stopped.
  LogPosition get_sent_end() const { return {election_.term, retained_end_lsn_}; }
  // handler receives the later term that stops the replication.
  void set_deposition_handler(std::function<void(Term)> handler) { deposition_handler_ = std::move(handler); }

  // These are thread-safe; see LogWriter.
  Lsn append_record(std::string_view record, uint64_t skipped_count = 0);
  Lsn get_end_lsn() const { return append_buffer_.get_end_lsn(); }
  Lsn get_capacity_lsn() const { return capacity_lsn_; }
  LsnWatermark& get_commit_watermark() { return commit_watermark_; }
  bool take_commit_advances(std::vector<DurablePosition>& advances);
  bool has_lease() const { return environment_.get_monotonic_time() < lease_expiration_time_.load(); }
  Lsn get_next_round() const { return Lsn(started_round_ + 1); }
  Lsn request_confirmation(Lsn round, Lsn awaited_lsn);
  LsnWatermark& get_confirmation_watermark() { return confirmation_watermark_; }
  uint64_t get_installed_configuration_number() const { return installed_configuration_number_; }
  void set_truncation_lsn(Lsn lsn) { truncation_lsn_ = lsn; }

 private:
  struct Follower {
    // A stream ends at the first failure. The next one starts when a heartbeat shows that retained_entries_ connects
    // to the follower's log; until then the follower copies from its peers.
    bool is_streaming = true;
    Lsn next_lsn;
    Lsn sent_commit_lsn;
    Lsn capacity_lsn;  // zero unless the last heartbeat found the follower active
    uint64_t confirmed_round = 0;
    uint64_t start_token = 0;
    Duration mean_latency{};  // of appends
    size_t pending_request_count = 0;
    size_t pending_round_count = 0;
    TimePoint response_time;                        // of the last heartbeat
    TimePoint lease_start_time = TimePoint::min();  // when the last granted heartbeat was sent
  };

  const LogConfiguration& get_configuration() const { return append_channels_.get_configuration(); }
  // Moves to the latest configuration that the process has learned.
  void refresh_configuration();
  Lsn get_first_retained_lsn() const;
  void schedule_send();
  bool has_unconfirmed_round() const { return confirmation_watermark_.get_lsn().value < last_requested_round_; }
  // Starts the requested round now or after its interval, unless an append or a confirmation starts it earlier.
  void schedule_round();
  // If a round is requested, starts it with requests that log nodes answer without waiting for their disks.
  bool start_requested_round();
  Task<> send_round_request(std::shared_ptr<Proposer> self, size_t node_index);
  void record_confirmation(Follower& follower, uint64_t round, const LogNodeState& state);
  void record_latency(Follower& follower, Duration latency);
  void start_send_timer(TimePoint send_time);
  void cancel_send_timer();
  void send_to_all_followers();
  // Moves the append buffer to retained_entries_. Returns false if it was empty.
  bool take_new_entries();
  void send_retained_entries();
  void send_entries(size_t node_index);
  Task<> send_request(std::shared_ptr<Proposer> self, size_t node_index, AppendEntries request);
  Task<> send_heartbeats(std::shared_ptr<Proposer> self, size_t node_index);
  void record_capacity(Follower& follower, const Result<LogNodeState>& state);
  void resume_stream(size_t node_index, LogPosition follower_end);
  void record_state(size_t node_index, LogNodeState state);
  // The greatest value that a majority of the voters has reached in member.
  template <typename T>
  T find_majority_value(T Follower::* member) const;

  const ClusterConfig& cluster_;
  Environment& environment_;
  EventLoop& loop_;
  const NodeName name_;
  const ElectionResult election_;
  const Duration lease_duration_;
  const size_t retention_bytes_;
  LogNodeChannels append_channels_;
  LogNodeChannels heartbeat_channels_;  // separate, so that a heartbeat never waits behind entries
  std::deque<Follower> followers_;      // grows while coroutines refer to its elements
  std::atomic<uint64_t> installed_configuration_number_ = 0;
  LogNodeStates states_;
  std::vector<Lsn> flush_lsns_;  // this and flush_incarnations_: see LogAcknowledgments
  std::vector<uint64_t> flush_incarnations_;
  AppendBuffer append_buffer_;
  // All uncommitted entries, and committed ones up to retention_bytes_ in total.
  LogEntryBuffer retained_entries_;
  std::atomic<Lsn> retained_end_lsn_;             // no later byte has been sent
  TimePoint last_entry_time_ = TimePoint::min();  // when entries were last taken from append_buffer_
  Duration send_interval_;
  Duration maximum_send_interval_;  // at the current latency
  std::optional<EventLoop::TimerId> send_timer_;
  LsnWatermark commit_watermark_;
  int64_t commit_unix_microseconds_ = 0;  // of the last advance of commit_watermark_
  std::mutex commit_advances_mutex_;
  std::vector<DurablePosition> commit_advances_;  // since the last take_commit_advances()
  // Each batch of new entries starts a round, and requests belong to the latest round that has started. A round is
  // confirmed once a majority has answered one of its requests in this term, which proves that no later term had
  // committed anything when the round started.
  const bool confirms_reads_;
  std::atomic<bool> is_round_requested_ = false;
  std::atomic<uint64_t> started_round_ = 0;
  uint64_t last_requested_round_ = 0;
  TimePoint last_round_time_ = TimePoint::min();  // when a requested round last started
  std::optional<EventLoop::TimerId> round_timer_;
  FrequentEventHint round_hint_;
  LsnWatermark confirmation_watermark_;
  std::atomic<TimePoint> lease_expiration_time_ = TimePoint::min();
  std::atomic<Lsn> truncation_lsn_;
  std::atomic<Lsn> capacity_lsn_;
  bool is_stopped_ = false;
  std::function<void(Term)> deposition_handler_;
};

}  // namespace sidedb
