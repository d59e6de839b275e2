// Which term wrote each part of a log.
#pragma once

#include <optional>
#include <span>

#include "protocol/log_entry.h"

namespace sidedb {

class TermHistory {
 public:
  // An empty log that starts at start.
  explicit TermHistory(LogPosition start = {}) : start_(start), term_ends_{start} {}

  LogPosition get_start() const { return start_; }
  LogPosition get_end() const { return term_ends_.back(); }
  // The last position of each term, ascending.
  const std::vector<LogPosition>& get_term_ends() const { return term_ends_; }

  // False for positions before the start.
  bool contains(LogPosition position) const;
  // The term of the byte before lsn, which is between the start and the end.
  Term find_term(Lsn lsn) const { return find_term_end(lsn)->term; }
  // The last position that this log shares with the log whose get_term_ends() is other_term_ends, unless it is before
  // this log's start.
  std::optional<Lsn> find_common_lsn(std::span<const LogPosition> other_term_ends) const;

  // Truncates the log to the start of entry, which it must contain, and appends entry.
  void add_entry(const LogEntry& entry);
  // Drops the log before start, or all of it if it does not contain start.
  void advance_start(LogPosition start);

 private:
  std::vector<LogPosition>::const_iterator find_term_end(Lsn lsn) const;

  LogPosition start_;
  std::vector<LogPosition> term_ends_;
};

}  // namespace sidedb
