// Writes the mutations of a large transaction to the log in parts (catalog/transaction_part.h). Only one part at
// a time awaits its durability, so another transaction's commit waits for at most one part.
#pragma once

#include "primary/engine_state.h"

namespace sidedb {

// For one commit, on its session's event loop. The constructor's arguments outlive it.
class CommitPartWriter {
 public:
  // A transaction whose keys and rows are larger is written in parts.
  static size_t compute_part_bytes(const Settings& settings);

  CommitPartWriter(SharedState& shared, LoopState& loop, LockOwner& owner)
      : shared_(shared), loop_(loop), owner_(owner) {}

  // Returns once all parts are durable. They have no effect yet.
  Task<Status> write_parts(const WriteSet& writes);
  // For mutations that are not in a WriteSet. bytes is not empty, and has at most compute_part_bytes().
  Task<Status> write_part(std::string_view bytes);
  // The same without any wait.
  Result<Lsn> append_part(std::string_view bytes);
  bool has_parts() const { return bool(start_lsn_); }
  // Adds what commits the parts to record, in place of its mutations.
  void append_final_part(std::string& record) const;
  // If the commit fails. It lets the log nodes truncate the parts.
  void discard_parts();

 private:
  SharedState& shared_;
  LoopState& loop_;
  LockOwner& owner_;
  Lsn start_lsn_;  // zero before the first part
  uint64_t size_bytes_ = 0;
};

}  // namespace sidedb
