// The proposer: the primary's side of the log protocol, for one term.
#pragma once

#include "catalog/catalog.h"
#include "catalog/log_record.h"
#include "common/cluster_config.h"
#include "runtime/synchronization.h"

namespace sidedb {

// Runs on an event loop of its own and lives as long as its node. All methods are thread-safe. When it learns of a
// higher term it calls Environment::restart_node(), so the node comes back as a standby with no state.
class LogWriter {
 public:
  virtual ~LogWriter() = default;

  // Waits, as a standby, until no primary holds a lease, wins a term and commits its StartTerm record. A
  // notification of election_request, which outlives the writer, makes it ask for votes at once.
  static Task<std::unique_ptr<LogWriter>> win_election(const ClusterConfig& cluster, const NodeConfig& config,
                                                       Notifier* election_request = nullptr);

  // The catalog after this term's StartTerm record, whose LSN is Catalog::lsn.
  virtual CatalogPointer get_initial_catalog() const = 0;
  // Up to where the log had been truncated when this term began.
  virtual Lsn get_initial_truncation_lsn() const = 0;

  // Buffers one finished record and returns its LSN: the previous end of the log plus record.size(). It never blocks.
  virtual Lsn append(std::string_view record) = 0;
  // The same for a record whose changes skip skipped_count positions, by which its LSN is greater.
  virtual Lsn append_with_skip(std::string_view record, uint64_t /*skipped_count*/) { return append(record); }
  // Callers bound the buffer by waiting for the commit watermark while it is far behind this.
  virtual Lsn get_end_lsn() const = 0;
  // A majority of log nodes has disk space for the log up to here, and a reserve beyond it. Only the records that a
  // truncation may depend on, such as an election's or an eviction's, may use that reserve.
  virtual Lsn get_capacity_lsn() const = 0;
  // A majority of log nodes durably holds every record up to it.
  virtual LsnWatermark& get_commit_watermark() = 0;
  // Appends the advances of the commit watermark since the last call to advances. Returns false if there were none.
  // The time of any further advance is read after this call.
  virtual bool take_commit_advances(std::vector<DurablePosition>& /*advances*/) { return false; }

  // True if no other primary can have committed anything yet. Check it after reading and before replying.
  virtual bool has_lease() const = 0;

  // These prove the same without a clock, which a frozen virtual machine may stop. Call get_next_round() when a read
  // begins, and request_confirmation() with its result after reading. Reply once the commit watermark has reached
  // awaited_lsn and the confirmation watermark the round number that request_confirmation() returns.
  virtual Lsn get_next_round() const = 0;
  virtual Lsn request_confirmation(Lsn round, Lsn awaited_lsn) = 0;
  virtual LsnWatermark& get_confirmation_watermark() = 0;

  // The last LogConfiguration that this primary uses and that a majority of its voters has stored, in this term.
  virtual uint64_t get_installed_configuration_number() const { return 0; }

  // Allows log nodes to drop records up to lsn.
  virtual void set_truncation_lsn(Lsn lsn) = 0;
  // The same after a delay; see TruncationDelay. Call it periodically, on one loop.
  virtual void set_truncation_lsn_with_delay(Lsn lsn) { set_truncation_lsn(lsn); }

  // Ends the term, so that successor can be elected at once. Records that are not committed yet may be lost.
  virtual Task<> release_lease(NodeName /*successor*/) { co_return; }
  // After release_lease().
  virtual void restart_as_standby(std::string /*reason*/) {}
};

}  // namespace sidedb
