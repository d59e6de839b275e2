#include "log_client/append_buffer.h"

namespace sidedb {

LogEntry& AppendBuffer::add_entry(Lsn start_lsn) {
  return entries_.emplace_back(LogEntry{term_, std::exchange(previous_term_, term_), start_lsn});
}

AppendBuffer::Appended AppendBuffer::append_record(std::string_view record, uint64_t skipped_count) {
  // A large record is copied before the lock is taken.
  std::vector<std::string> fragments;
  if (record.size() > kMaximumLogEntryBytes) {
    for (size_t offset = 0; offset < record.size(); offset += kMaximumLogEntryBytes) {
      fragments.emplace_back(record.substr(offset, kMaximumLogEntryBytes));
    }
  }

  const std::scoped_lock lock(mutex_);
  const Lsn start_lsn = get_end_lsn();
  const Appended appended{Lsn(start_lsn.value + record.size() + skipped_count),
                          std::exchange(is_consumer_idle_, false)};
  if (fragments.empty()) {
    if (!is_last_entry_open_ || skipped_count > 0 ||
        entries_.back().bytes.size() + record.size() > kMaximumLogEntryBytes) {
      add_entry(start_lsn);
    }
    entries_.back().bytes += record;
  }
  for (size_t index = 0; index < fragments.size(); ++index) {
    LogEntry& entry = add_entry(Lsn(start_lsn.value + index * kMaximumLogEntryBytes));
    entry.boundary_lsn = start_lsn;
    entry.bytes = std::move(fragments[index]);
  }
  entries_.back().boundary_lsn = appended.lsn;
  is_last_entry_open_ = fragments.empty() && skipped_count == 0;
  ++record_count_;
  end_lsn_.store(appended.lsn, std::memory_order_release);
  return appended;
}

AppendBuffer::Batch AppendBuffer::take_entries() {
  const std::scoped_lock lock(mutex_);
  is_last_entry_open_ = false;
  is_consumer_idle_ = entries_.empty();
  return {std::exchange(entries_, {}), std::exchange(record_count_, 0)};
}

}  // namespace sidedb
