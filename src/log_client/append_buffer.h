// Assigns LSNs to the records of one term and groups them into entries. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>

#include "protocol/log_entry.h"

namespace sidedb {

class AppendBuffer {
 public:
  struct Appended {
    Lsn lsn;
    bool needs_wakeup = false;  // the first append after a take_entries() that returned nothing
  };

  struct Batch {
    std::vector<LogEntry> entries;
    int64_t record_count = 0;
  };

  AppendBuffer(Term term, LogPosition start) : term_(term), previous_term_(start.term), end_lsn_(start.lsn) {}

  // A record with skipped positions fits in one entry.
  Appended append_record(std::string_view record, uint64_t skipped_count = 0);
  Lsn get_end_lsn() const { return end_lsn_.load(std::memory_order_acquire); }
  // Removes and returns everything that was appended. Unless that is nothing, the caller must call it again without
  // being woken, so appends to a busy log make no system call.
  Batch take_entries();

 private:
  LogEntry& add_entry(Lsn start_lsn);

  const Term term_;
  std::mutex mutex_;
  Term previous_term_;
  std::atomic<Lsn> end_lsn_;
  std::vector<LogEntry> entries_;
  int64_t record_count_ = 0;         // in entries_
  bool is_last_entry_open_ = false;  // it holds whole records, so more can join it
  bool is_consumer_idle_ = true;
};

}  // namespace sidedb
