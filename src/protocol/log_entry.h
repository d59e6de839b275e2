// Log entries: the unit of replication and storage. The primary divides the log's bytes into entries, so an entry is
// identical on every node that holds it.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"

namespace sidedb {

// An LSN and the term of the byte before it. Two logs that contain the same position are equal up to it. Of two logs,
// the one that ends at the greater position holds every record that the other has helped to commit.
struct LogPosition {
  Term term;
  Lsn lsn;

  auto operator<=>(const LogPosition&) const = default;
};

constexpr size_t kMaximumLogEntryBytes = size_t{256} << 10;

// Holds either whole records, or one fragment of a record that is larger than kMaximumLogEntryBytes. The
// record of a SkipPositions is alone in its entry, which covers more positions than it has bytes.
struct LogEntry {
  Term term;
  Term previous_term;
  Lsn start_lsn;
  Lsn boundary_lsn;  // the last record boundary at or before the entry's end
  std::string bytes;

  LogPosition get_start() const { return {previous_term, start_lsn}; }
  LogPosition get_end() const { return {term, std::max(boundary_lsn, Lsn(start_lsn.value + bytes.size()))}; }
  LogPosition get_boundary() const { return {term, boundary_lsn}; }
  bool ends_record() const { return boundary_lsn == get_end().lsn; }
};

using LogEntryPointer = std::shared_ptr<const LogEntry>;
using LogEntries = std::vector<LogEntryPointer>;

// Consecutive entries in memory.
class LogEntryBuffer {
 public:
  size_t get_entry_count() const { return entries_.size(); }
  // Includes the bookkeeping of each entry.
  size_t get_memory_bytes() const { return payload_bytes_ + entries_.size() * 2 * sizeof(LogEntry); }
  const LogEntry& get_first_entry() const { return *entries_.front(); }

  // Replaces the entries that end after the start of entry.
  void add_entry(LogEntryPointer entry) {
    while (!entries_.empty() && entries_.back()->get_end().lsn > entry->start_lsn) {
      payload_bytes_ -= entries_.back()->bytes.size();
      entries_.pop_back();
    }
    payload_bytes_ += entry->bytes.size();
    entries_.push_back(std::move(entry));
  }

  void remove_first_entry() {
    payload_bytes_ -= entries_.front()->bytes.size();
    entries_.pop_front();
  }

  // The entries that end after from_lsn, up to the first that reaches maximum_bytes in total.
  LogEntries list_entries(Lsn from_lsn, size_t maximum_bytes) const {
    auto next =
        std::ranges::upper_bound(entries_, from_lsn, {}, [](const auto& entry) { return entry->get_end().lsn; });
    LogEntries selected;
    for (size_t bytes = 0; next != entries_.end() && bytes < maximum_bytes; ++next) {
      bytes += (*next)->bytes.size();
      selected.push_back(*next);
    }
    return selected;
  }

 private:
  std::deque<LogEntryPointer> entries_;
  size_t payload_bytes_ = 0;
};

}  // namespace sidedb
