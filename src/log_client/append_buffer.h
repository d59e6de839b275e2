// Assigns LSNs to the records of one term and groups them into entries. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>

#include "log_node/log_entry.h"

namespace sidedb {

class AppendBuffer {
 public:
  struct Appended {
    Lsn lsn;
    bool was_empty = false;  // nothing else awaited take_entries()
  };

  AppendBuffer(Term term, LogPosition start) : term_(term), previous_term_(start.term), end_lsn_(start.lsn) {}

  Appended append_record(std::string_view record);
  Lsn get_end_lsn() const { return end_lsn_.load(std::memory_order_acquire); }
  // Removes and returns everything that was appended.
  std::vector<LogEntry> take_entries();

 private:
  LogEntry& add_entry(Lsn start_lsn);

  const Term term_;
  std::mutex mutex_;
  Term previous_term_;
  std::atomic<Lsn> end_lsn_;
  std::vector<LogEntry> entries_;
  bool is_last_entry_open_ = false;  // it holds whole records, so more can join it
};

}  // namespace sidedb
