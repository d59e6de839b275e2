// Checks the rows that transactions write after the seal of a load against that load: its keys if its policy is kFail,
// and its constraints. It follows the commits in log order, off the path of transactions.
#pragma once

#include "loader/constraints/load_constraints.h"
#include "primary/engine_state.h"

namespace sidedb {

// Belongs to the maintenance loop.
class ConflictChecker {
 public:
  ConflictChecker(SharedState& shared, LoopState& loop, OpenLoad load)
      : shared_(shared), loop_(loop), load_(std::move(load)), checked_lsn_(load_.seal_lsn) {}

  // The result lives as long as the checker.
  Task<Result<const LoadConstraints*>> read_constraints();
  // Checks all commits so far. These errors are final, unlike those of page servers: a violation; kLoadNotSealed if the
  // versions of the commits were dropped first, or the seal is outdated; kSerializationFailure if only a scan, after
  // another seal, could check a commit.
  Task<Status> check_commits();
  bool needs_commits() const {
    return final_status_ && (load_.begin.policy == ConflictPolicy::kFail || !constraints_ || !constraints_->is_empty());
  }
  bool is_checking() const { return active_check_count_ > 0; }
  // The commits after it are still needed.
  Lsn get_checked_lsn() const { return needs_commits() ? checked_lsn_ : Lsn::get_maximum(); }

 private:
  struct WrittenRow {
    MapId table;
    std::string_view key;
    std::string_view row;
  };

  Task<Status> check_commits_until(Lsn lsn);
  // commits are those after checked_lsn_.
  Task<Status> check_constraints(const LoadConstraints& constraints, const std::vector<WriteSetPointer>& commits);
  std::vector<WrittenRow> list_candidate_rows(const std::vector<WriteSetPointer>& commits) const;
  Task<Status> check_rows(std::span<const WrittenRow> rows);
  Error make_conflict_error(const WrittenRow& written) const;

  SharedState& shared_;
  LoopState& loop_;
  const OpenLoad load_;
  std::optional<LoadConstraints> constraints_;
  Lsn checked_lsn_;
  Status final_status_ = Ok{};
  size_t active_check_count_ = 0;
  Semaphore check_mutex_{1};
};

// The checkers of all sealed loads. Belongs to the maintenance loop.
class ConflictCheckers {
 public:
  ConflictCheckers(SharedState& shared, LoopState& loop) : shared_(shared), loop_(loop) {}

  std::shared_ptr<ConflictChecker> get_checker(const OpenLoad& load);
  // Lets each checker catch up in the background, and returns the position after which they still need commits.
  Lsn advance_checkers();

 private:
  SharedState& shared_;
  LoopState& loop_;
  std::map<Lsn, std::shared_ptr<ConflictChecker>> checkers_;  // by seal
};

}  // namespace sidedb
