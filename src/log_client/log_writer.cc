#include "log_client/log_writer.h"

#include <spdlog/spdlog.h>

#include "catalog/log_record.h"
#include "catalog/skipped_positions.h"
#include "log_client/configuration_change.h"
#include "log_client/log_reader.h"
#include "log_client/proposer.h"
#include "log_client/truncation_delay.h"
#include "runtime/version_marker.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// In lease durations. A term whose first record does not commit in this time is abandoned: the only voter that had the
// end of the log may be gone.
constexpr int kStartTimeoutLeases = 3;
constexpr Duration kStartPollInterval = 1ms;

class ElectedLogWriter : public LogWriter {
 public:
  ElectedLogWriter(const ClusterConfig& cluster, const NodeConfig& config, Notifier* election_request)
      : cluster_(cluster),
        config_(config),
        candidate_(cluster, config, election_request),
        reader_(LogReader::create(cluster)) {}

  Task<> establish_term() {
    for (;;) {
      const ElectionResult election = co_await candidate_.win_votes();
      proposer_ = std::make_shared<Proposer>(cluster_, config_, election);
      proposer_->start_heartbeats();
      initial_truncation_lsn_ = election.truncation_lsn;
      const Status status = co_await start_term(election);
      if (status) break;
      spdlog::warn("abandoning term {}: {}", election.term, status.get_error());
      proposer_->stop_replication();
      candidate_.record_term_end(proposer_->get_sent_end());
    }
    proposer_->set_deposition_handler([this](Term term) {
      restart_as_standby(fmt::format("term {} supersedes this primary's term {}", term, catalog_->term));
    });
    spdlog::info("{} is the primary of term {} from LSN {}", config_.name, catalog_->term, catalog_->lsn);
  }

  CatalogPointer get_initial_catalog() const override { return catalog_; }
  Lsn get_initial_truncation_lsn() const override { return initial_truncation_lsn_; }
  Lsn append(std::string_view record) override { return proposer_->append_record(record); }
  Lsn append_with_skip(std::string_view record, uint64_t skipped_count) override {
    if (skipped_count > 0) {
      skipped_count_ = skipped_count;
      skip_end_lsn_ = Lsn(get_end_lsn().value + skipped_count);
    }
    return proposer_->append_record(record, skipped_count);
  }
  Lsn get_end_lsn() const override { return proposer_->get_end_lsn(); }
  Lsn get_capacity_lsn() const override {
    // Log nodes report their capacity from their own end, which may still be before the last skip.
    const Lsn lsn = proposer_->get_capacity_lsn();
    return lsn < skip_end_lsn_.load() ? Lsn(lsn.value + skipped_count_) : lsn;
  }
  LsnWatermark& get_commit_watermark() override { return proposer_->get_commit_watermark(); }
  bool take_commit_advances(std::vector<DurablePosition>& advances) override {
    return proposer_->take_commit_advances(advances);
  }
  bool has_lease() const override { return proposer_->has_lease(); }
  Lsn get_next_round() const override { return proposer_->get_next_round(); }
  Lsn request_confirmation(Lsn round, Lsn awaited_lsn) override {
    return proposer_->request_confirmation(round, awaited_lsn);
  }
  LsnWatermark& get_confirmation_watermark() override { return proposer_->get_confirmation_watermark(); }
  uint64_t get_installed_configuration_number() const override {
    return proposer_->get_installed_configuration_number();
  }
  void set_truncation_lsn(Lsn lsn) override { proposer_->set_truncation_lsn(lsn); }
  void set_truncation_lsn_with_delay(Lsn lsn) override {
    const Lsn end_lsn = get_end_lsn();
    const uint64_t free_bytes = std::max(get_capacity_lsn(), end_lsn).value - end_lsn.value;
    set_truncation_lsn(truncation_delay_.delay_truncation(lsn, free_bytes, get_monotonic_time()));
  }

  Task<> release_lease(NodeName successor) override {
    co_await run_on_loop(loop_, [&]() -> Task<Ok> {
      proposer_->stop_replication();
      ReleaseLease request{catalog_->term, successor};
      co_await candidate_.release_lease(std::move(request));
      co_return Ok{};
    });
  }

  void restart_as_standby(std::string reason) override {
    spawn_on(loop_, [this, reason = std::move(reason)] { return report_and_restart(reason); });
  }

 private:
  Task<> report_and_restart(std::string reason) {
    candidate_.record_term_end(proposer_->get_sent_end());
    co_await candidate_.report_until_majority_is_active();
    get_environment().restart_node(reason);
  }

  Task<Status> start_term(ElectionResult election) {
    SIDEDB_CO_TRY(co_await candidate_.check_page_servers(election.start));
    const ClusterVersion minimum_version = election.start.lsn ? kOldestWrittenClusterVersion : kNewestClusterVersion;
    const CatalogChange change = StartTerm{election.term, config_.name, minimum_version, election.start.lsn,
                                           election.start.lsn ? std::nullopt : std::optional(CharacterRules::kUnicode)};
    SIDEDB_CO_TRY(co_await commit_changes(election, std::span(&change, 1)));
    if (election.skipped_term > catalog_->last_loss_term) {
      const CatalogChange skip =
          SkipPositions{choose_skipped_count(get_environment().draw_random()), election.skipped_term};
      SIDEDB_CO_TRY(co_await commit_changes(election, std::span(&skip, 1)));
    }
    const std::vector<CatalogChange> changes = plan_renumbering(cluster_, *catalog_, election.skipped_term);
    if (changes.empty()) co_return Ok{};
    co_return co_await commit_changes(election, changes);
  }

  // Sets catalog_ to the state after changes.
  Task<Status> commit_changes(const ElectionResult& election, std::span<const CatalogChange> changes) {
    std::string record;
    begin_log_record(record, changes);
    // If this clock is behind that of the previous primary, log nodes learn which times occur twice.
    finish_log_record(record, std::max(get_unix_microseconds(), election.previous_end_unix_microseconds));
    const Lsn lsn = append_with_skip(record, count_skipped_positions(changes));

    const Duration timeout = kStartTimeoutLeases * config_.settings.primary_lease_ms * 1ms;
    const TimePoint deadline = get_monotonic_time() + timeout;
    while (!proposer_->is_stopped() && (get_commit_watermark().get_lsn() < lsn || !has_lease())) {
      if (get_monotonic_time() >= deadline) {
        co_return make_error(ErrorCode::kTimeout, "no majority of log nodes has stored LSN {}", lsn);
      }
      co_await sleep_for(kStartPollInterval);
    }
    // The log nodes may have to replay their whole retained log first, so this waits as long as the lease holds.
    while (has_lease()) {
      const auto catalog = co_await reader_->read_catalog(lsn, timeout);
      if (catalog && has_lease() && (*catalog)->term == election.term) {
        if (const Status status = check_cluster_version((*catalog)->cluster_version); !status) {
          get_environment().terminate_node(status.get_error().message);
        }
        const auto own_catalog = std::make_shared<Catalog>(**catalog);
        own_catalog->omits_labels = false;  // the primary keeps the labels of its term
        catalog_ = own_catalog;
        get_environment().log_identity.record_commit(election.term, lsn);
        co_return Ok{};
      }
    }
    co_return make_error(ErrorCode::kNotPrimary, "the lease has ended");
  }

  EventLoop& loop_ = get_current_loop();
  const ClusterConfig& cluster_;
  const NodeConfig& config_;
  Candidate candidate_;
  std::unique_ptr<LogReader> reader_;
  std::shared_ptr<Proposer> proposer_;
  CatalogPointer catalog_;
  Lsn initial_truncation_lsn_;
  // Of the last skip.
  std::atomic<uint64_t> skipped_count_ = 0;
  std::atomic<Lsn> skip_end_lsn_;
  TruncationDelay truncation_delay_{config_.settings.log_file_bytes};
};

Task<std::unique_ptr<LogWriter>> create_writer(const ClusterConfig& cluster, const NodeConfig& config,
                                               Notifier* election_request) {
  auto writer = std::make_unique<ElectedLogWriter>(cluster, config, election_request);
  co_await writer->establish_term();
  co_return std::move(writer);
}

}  // namespace

Task<std::unique_ptr<LogWriter>> LogWriter::win_election(const ClusterConfig& cluster, const NodeConfig& config,
                                                         Notifier* election_request) {
  EventLoop& loop = get_environment().create_event_loop("log-writer", Priority::kInteractive);
  co_return co_await run_on_loop(loop, [&] { return create_writer(cluster, config, election_request); });
}

}  // namespace sidedb
