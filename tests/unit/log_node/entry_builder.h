#pragma once

#include "protocol/log_entry.h"

namespace sidedb {

inline LogPosition make_position(uint64_t term, uint64_t lsn) { return {Term(term), Lsn(lsn)}; }

// An entry of whole records from start to end.
inline LogEntryPointer make_entry(LogPosition start, LogPosition end) {
  const char fill_byte = static_cast<char>('a' + (end.term.value + start.lsn.value) % 26);
  return std::make_shared<LogEntry>(
      LogEntry{end.term, start.term, start.lsn, end.lsn, std::string(end.lsn.value - start.lsn.value, fill_byte)});
}

}  // namespace sidedb
