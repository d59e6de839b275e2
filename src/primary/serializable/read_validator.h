// Commits a SERIALIZABLE transaction only if everything that it read from its snapshot is the same at its commit LSN.
// It then behaves as if it had run entirely at that position. journal/serializable.md has the reasons.
#pragma once

#include "primary/engine_state.h"
#include "primary/serializable/read_set.h"

namespace sidedb {

// For one commit, on its session's event loop. All arguments outlive it.
class ReadValidator {
 public:
  ReadValidator(SharedState& shared, LoopState& loop, const LockOwnerPointer& owner, const ReadSet& reads, Lsn snapshot)
      : shared_(shared), loop_(loop), reader_{owner}, reads_(reads), snapshot_(snapshot) {}

  // Appends request, or fails with kSerializationFailure if a read is out of date.
  Task<Result<Lsn>> validate_and_append(const AppendRequest& request);

 private:
  // Compares the reads at the snapshot and at the newest position. It reads page servers only for what memory cannot
  // decide: keys that are not cached, and ranges of a map that was loaded or whose recent versions were dropped.
  Task<Status> compare_reads();
  // After compare_reads(): checks the commits since then, the last ones atomically with the append. It never suspends.
  // kPreconditionFailed means that a publish or a dropped commit intervened, and compare_reads() must be repeated.
  Result<Lsn> append_record(AppendRequest request);
  Task<Status> compare_map_reads(const ReadSet::MapReads& reads);
  // These return whether the rows at snapshot_ and at validated_lsn_ are equal.
  Task<Result<bool>> compare_key(MapState& map, std::string_view key);
  Task<Result<bool>> compare_range(MapState& map, KeyRange range);
  Task<Result<bool>> compare_stored_range(MapState& map, KeyRange range);
  // For an entry that exists at both positions; false if it may have become current between them. If it was stale at
  // snapshot_, the transaction may have read a replica that had swept it, and then has not recorded row_key.
  Task<Result<bool>> compare_indexed_row(MapState& index, std::string_view entry_key, MapState& table,
                                         std::string_view row_key);
  // Advances validated_lsn_ over commits, which are those right after it unless some were dropped.
  Status check_commits(std::span<const WriteSetPointer> commits);
  Status check_final_commits(std::span<const WriteSetPointer> commits);
  Error make_conflict_error(const MapState& map, std::string_view cause) const;

  SharedState& shared_;
  LoopState& loop_;
  TransactionState reader_;  // without the transaction's writes
  const ReadSet& reads_;
  const Lsn snapshot_;
  Lsn validated_lsn_;
  Sequencer::CommitPin commit_pin_;
};

}  // namespace sidedb
