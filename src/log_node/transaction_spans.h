// The extents of the transactions in the retained log that have several records (catalog/transaction_part.h). A reader
// that reaches a final record needs all the parts before it, which limits where the log may start and where a reader
// may.
#pragma once

#include <map>

#include "catalog/transaction_part.h"

namespace sidedb {

// Not thread-safe. It has no durable state: a log node rebuilds it from the records after its checkpoint.
class TransactionSpans {
 public:
  // For each committed part and final record, in order. lsn is the end of its record.
  void add_part(const TransactionPart& part, Lsn lsn);
  // A new term starts, or records are skipped: no earlier part will get a final record.
  void discard_open_transactions();

  // How far the log may be truncated, if all readers have passed read_lsn.
  Lsn limit_truncation(Lsn read_lsn) const;
  // The first position from which every record can be read, if the log starts at start_lsn.
  Lsn find_first_readable_lsn(Lsn start_lsn) const;
  // Forgets the transactions that ended by lsn.
  void remove_spans_until(Lsn lsn);

 private:
  static constexpr Lsn kOpen = Lsn::get_maximum();

  std::map<Lsn, Lsn> commit_lsns_;  // by TransactionPart::start_lsn
};

}  // namespace sidedb
