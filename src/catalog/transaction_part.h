// The log records of a transaction whose mutations are too large for one. See journal/large-commits.md.
//
// The encoded mutations are cut into parts at arbitrary offsets. Each part is a record, and other transactions' records
// may lie between them. A final record commits the transaction: all mutations take effect at its LSN, after its catalog
// changes. Without one they never do. Log nodes join the parts, so a LogReader sees one ordinary record.
//
// Such a record has a single mutation, of map 0, which no table has:
//   key: varint start_lsn, varint offset | kind: kRow for a part, kTombstone for a final record | row: the part's bytes
#pragma once

#include <optional>

#include "catalog/log_record.h"

namespace sidedb {

// A view.
struct TransactionPart {
  // Where the record of the transaction's first part starts. That record itself stores zero.
  Lsn start_lsn;
  // The size of the earlier parts. A final record with zero discards them.
  uint64_t offset = 0;
  bool is_final = false;
  std::string_view bytes;  // empty if is_final
};

// In place of append_mutation().
void append_transaction_part(std::string& record, const TransactionPart& part);

// nullopt if record, which ends at lsn, has ordinary mutations.
std::optional<TransactionPart> parse_transaction_part(const LogRecord& record, Lsn lsn);

}  // namespace sidedb
