// Checks the rows that transactions and small loads write after the seal of a load against that load: its keys if its
// policy is kFail or it has a snapshot, and its constraints. It follows them in log order, off the path of
// transactions.
#pragma once

#include "bulk_load/constraints/preview_reader.h"
#include "primary/engine_state.h"
#include "primary/publish/published_rows.h"
#include "primary/publish/write_batch.h"

namespace sidedb {

// Belongs to the maintenance loop.
class ConflictChecker {
 public:
  ConflictChecker(SharedState& shared, LoopState& loop, OpenLoad load)
      : shared_(shared),
        loop_(loop),
        load_(std::move(load)),
        checked_lsn_(load_.begin.is_corrected ? load_.begin.snapshot_lsn : load_.seal_lsn) {}

  // The result lives as long as the checker.
  Task<Result<const LoadConstraints*>> read_constraints();
  // Checks all commits and publishes so far. These errors are final, unlike those of page servers: a violation;
  // kLoadNotSealed if what it needs was dropped first, or only the driver can check a publish or DDL;
  // kSerializationFailure if only a scan, after another seal, could check a write, and for the violation of a
  // statement.
  Task<Status> check_commits();
  // The keys of the load's entries in index that start with one of prefixes.
  Task<Result<SortedKeys>> list_staged_entries(MapId index, std::vector<std::string> prefixes);
  // Called right after the append of another load's publish record.
  void add_publish(const PublishedRows& publish);
  // Of the reads that follow. Transactions wait for those in a hold.
  void set_priority(PreviewPriority priority) { priority_ = priority; }

  bool needs_commits() const {
    return final_status_ && (load_.begin.policy == ConflictPolicy::kFail || load_.begin.snapshot_lsn || !constraints_ ||
                             !constraints_->is_empty());
  }
  bool is_checking() const { return active_check_count_ > 0; }
  // The commits after it, and the history from it on, are still needed.
  Lsn get_checked_lsn() const { return needs_commits() ? checked_lsn_ : Lsn::get_maximum(); }

 private:
  Task<Status> check_commits_until(Lsn lsn);
  Task<Status> probe_corrected_rows(Lsn lsn);
  // Checks the next batch of the writes up to lsn.
  Task<Status> check_next_writes(const LoadConstraints& constraints, Lsn lsn);
  Status add_published_rows(WriteBatch& batch, const PublishedRows& publish);
  Task<Status> check_keys_are_not_loaded(std::span<const WrittenRow> rows);
  // batch has the writes after checked_lsn_ and up to lsn.
  Task<Status> check_constraints(const LoadConstraints& constraints, WriteBatch& batch, Lsn lsn);
  Error make_conflict_error(const WrittenRow& written) const;

  SharedState& shared_;
  LoopState& loop_;
  const OpenLoad load_;
  std::optional<LoadConstraints> constraints_;
  Lsn checked_lsn_;
  std::deque<PublishedRows> publishes_;  // those after checked_lsn_
  PreviewPriority priority_ = PreviewPriority::kCached;
  Status final_status_ = Ok{};
  size_t active_check_count_ = 0;
  Semaphore check_mutex_{1};
};

// The checkers of all sealed loads. Belongs to the maintenance loop.
class ConflictCheckers {
 public:
  ConflictCheckers(SharedState& shared, LoopState& loop) : shared_(shared), loop_(loop) {}

  std::shared_ptr<ConflictChecker> get_checker(const OpenLoad& load);
  // Passes publish to the checkers of the loads that are still sealed.
  void add_publish(const PublishedRows& publish);
  // Lets each checker catch up and each LoadCorrector catch up. The commits after the result are still needed.
  Lsn advance_checkers();
  // The lowest ConflictChecker::get_checked_lsn().
  Lsn get_checked_lsn() const;

 private:
  SharedState& shared_;
  LoopState& loop_;
  std::map<Lsn, std::shared_ptr<ConflictChecker>> checkers_;  // by seal
};

}  // namespace sidedb
