// Keeps a large UPDATE or DELETE correct while transactions change its rows. It follows the commits after the
// statement's snapshot, applies the statement to each changed row of the load, and turns the results into mutations of
// the publish record, which override the load's versions. See journal/large-writes-beside-transactions.md.
#pragma once

#include <absl/container/node_hash_map.h>

#include "pgwire/excluded_row_count.h"
#include "primary/locks/lock_owner.h"
#include "primary/offload/row_recheck.h"
#include "primary/publish/corrected_rows.h"
#include "runtime/synchronization.h"

namespace sidedb {

struct SharedState;
struct LoopState;

// After its creation it belongs to the maintenance loop, except for the methods marked thread-safe.
class LoadCorrector {
 public:
  // The commits after snapshot_lsn have not been dropped.
  LoadCorrector(SharedState& shared, std::unique_ptr<RowRecheck> recheck, Lsn snapshot_lsn);
  ~LoadCorrector() { history_owner_->set_snapshot(Lsn()); }

  // Thread-safe.
  Lsn get_snapshot_lsn() const { return snapshot_lsn_; }
  // Thread-safe. The load's rows that the statement no longer selects.
  std::shared_ptr<ExcludedRowCount> get_excluded_row_count() const { return excluded_row_count_; }

  // Records the rows of the commits so far, and returns the position after which it still needs them.
  Lsn collect_commits();
  // Collects the commits so far, and finds out which of their keys load has.
  Task<Status> probe_changed_keys(LoopState& loop, const OpenLoad& load);
  // Brings get_excluded_row_count() up to date with the commits so far. An error is final.
  Task<Status> count_excluded_rows(LoopState& loop, std::string label);
  // Call it once no row is pending. kSerializationFailure if the client has got a command tag with another row count.
  Status check_row_count() const;

  // The mutations of all earlier calls of append_mutations() have been discarded.
  void reset_mutations();
  bool has_pending_rows() const { return !pending_rows_.empty(); }
  // Appends the mutations for the probed changes until output has maximum_bytes. A later mutation of a key replaces an
  // earlier one. kSerializationFailure if a row has got another key, which is known once its writer has no locks.
  Status append_mutations(std::string& output, size_t maximum_bytes);
  // The rows of the mutations so far.
  const std::shared_ptr<CorrectedRows>& get_corrected_rows() const { return corrected_rows_; }
  // The earliest commit whose row a mutation so far repeats, because the statement no longer selects it; or null.
  Lsn get_first_excluded_lsn() const { return first_excluded_lsn_; }

 private:
  struct ChangedRow {
    enum class Membership : uint8_t { kUnknown, kOutside, kLoaded };

    Membership membership = Membership::kUnknown;
    bool is_pending = false;
    bool was_deleted = false;  // a later row of the key is not the one that the statement selected
    bool is_excluded = false;
    Lsn commit_lsn;  // of current
    RowPointer current;
    RowPointer loaded;
    RowPointer at_snapshot;  // only unless RowRecheck::can_evaluate()
  };
  using ChangedRows = absl::node_hash_map<std::string, ChangedRow>;
  using Entry = ChangedRows::value_type;

  void record_write(const std::string& key, const RowPointer& row);
  void replace_row(RowPointer& destination, RowPointer row);
  void mark_as_pending(Entry& entry);
  // These two set the loaded rows of a prefix of entries, and return its size.
  Task<Result<size_t>> probe_in_bulk(LoopState& loop, const OpenLoad& load, std::span<Entry* const> entries);
  Task<Result<size_t>> probe_individually(LoopState& loop, const OpenLoad& load, std::span<Entry* const> entries);
  Task<Status> store_probe_results(LoopState& loop, std::span<Entry* const> entries,
                                   std::span<const std::optional<RowVersion>> versions);
  // Also counts the row if it is excluded.
  Result<RowRecheck::Outcome> recheck_row(ChangedRow& changed);
  Status append_correction(std::string& output, Entry& entry);
  Status check_no_row_has_moved() const;

  SharedState& shared_;
  const std::unique_ptr<RowRecheck> recheck_;
  const Lsn snapshot_lsn_;
  const LockOwnerPointer history_owner_;  // keeps the snapshot's rows, and the key changes since
  Lsn collected_lsn_;
  Lsn first_excluded_lsn_;
  Semaphore probe_mutex_{1};
  LoadId probed_load_;
  Status status_ = Ok{};  // an error is final
  ChangedRows rows_;
  uint64_t memory_bytes_ = 0;
  std::vector<Entry*> unknown_rows_;
  std::deque<Entry*> pending_rows_;
  std::shared_ptr<CorrectedRows> corrected_rows_ = std::make_shared<CorrectedRows>();
  const std::shared_ptr<ExcludedRowCount> excluded_row_count_ = std::make_shared<ExcludedRowCount>();
};

// For a load whose statement has ended.
Error make_missing_corrector_error(const OpenLoad& load);

}  // namespace sidedb
