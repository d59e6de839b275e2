// Checks the rows that transactions write after the seal of a kFail load against that load. It follows the commits in
// log order, off the path of transactions.
#pragma once

#include "primary/engine_state.h"

namespace sidedb {

// Belongs to the maintenance loop.
class ConflictChecker {
 public:
  ConflictChecker(SharedState& shared, LoopState& loop, OpenLoad load)
      : shared_(shared), loop_(loop), load_(std::move(load)), checked_lsn_(load_.seal_lsn) {}

  // Checks all commits so far. kUniqueViolation if one of them wrote a row with a key of the load; kLoadNotSealed if
  // their versions were dropped first. Both are final; the errors of page servers are not.
  Task<Status> check_commits();
  bool is_checking() const { return active_check_count_ > 0; }
  // The commits after it are still needed.
  Lsn get_checked_lsn() const { return final_status_ ? checked_lsn_ : Lsn::get_maximum(); }

 private:
  struct WrittenRow {
    MapId table;
    std::string_view key;
    std::string_view row;
  };

  Task<Status> check_commits_until(Lsn lsn);
  std::vector<WrittenRow> list_candidate_rows(const std::vector<WriteSetPointer>& commits) const;
  Task<Status> check_rows(std::span<const WrittenRow> rows);
  Error make_conflict_error(const WrittenRow& written) const;

  SharedState& shared_;
  LoopState& loop_;
  const OpenLoad load_;
  Lsn checked_lsn_;
  Status final_status_ = Ok{};
  size_t active_check_count_ = 0;
  Semaphore check_mutex_{1};
};

// The checkers of all sealed kFail loads. Belongs to the maintenance loop.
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
