// Maps LSNs to locations in log files. Files are append-only: an entry supersedes all earlier written entries that end
// after its start, which is how the log's tail is truncated.
#pragma once

#include "log_node/log_file.h"

namespace sidedb {

// Consecutive entries in one file. Superseded entries may follow end_lsn before end_offset.
struct LogExtent {
  LogPosition start;
  Lsn end_lsn;
  std::optional<LogPosition> boundary;  // the first record boundary among the ends of its entries
  std::shared_ptr<const LogFile> file;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
};

// The entries of extent that end after from_lsn. kDataCorrupted unless all are intact. It blocks.
Result<LogEntries> read_extent(const LogExtent& extent, Lsn from_lsn);

class ExtentIndex {
 public:
  // Entries are added in the order in which they were written.
  void add_entry(const LogEntry& entry, const std::shared_ptr<const LogFile>& file, uint64_t offset);
  // Removes the extents that end at or before lsn.
  void remove_extents_before(Lsn lsn);

  // The extent that holds the byte at lsn, or null.
  const LogExtent* find_extent(Lsn lsn) const;
  // The sequence number of the oldest file that an extent refers to.
  std::optional<uint64_t> find_first_file_sequence() const;
  // The last known record boundary at or before limit_lsn, unless it is in the oldest file.
  std::optional<LogPosition> find_checkpoint_position(Lsn limit_lsn) const;

 private:
  std::deque<LogExtent> extents_;
};

}  // namespace sidedb
