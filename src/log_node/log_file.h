// The format of log files. A file is a sequence of writes. Each write starts at a block boundary, holds one or more
// entries and is padded with zeros, so no block with acknowledged bytes is ever written again. The padding ends with a
// trailer that repeats the write's last position, and so reveals a write whose entries are damaged. Writes of release
// 0.1.0 have no trailer.
//
// An entry's checksum is seeded with its offset and with a random salt that is part of the file's name. A file gets a
// new name before it is reused, so its previous contents never parse as entries.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "protocol/log_entry.h"
#include "runtime/file_system.h"

namespace sidedb {

struct LogFileName {
  uint64_t sequence = 0;  // files are written in this order
  uint64_t salt = 0;
};

std::string format_log_file_name(LogFileName name);
std::optional<LogFileName> parse_log_file_name(std::string_view text);

// A file that is open for direct I/O.
struct LogFile {
  LogFileName name;
  std::unique_ptr<File> file;
  uint64_t inode_number = 0;
};

struct ScannedEntry {
  LogEntry entry;
  uint64_t offset = 0;
  bool starts_write = false;
};

// What a scan has found apart from entries.
struct ScanSummary {
  std::optional<LogPosition> last_write_end;  // the record boundary in the last intact trailer
  bool has_unreadable_tail = false;           // a block after that trailer returns an I/O error

  // Adds the summary of the bytes that follow.
  void append_summary(const ScanSummary& next) {
    if (next.last_write_end) *this = next;
    has_unreadable_tail = has_unreadable_tail || next.has_unreadable_tail;
  }
};

// The bytes that entry occupies in a file.
size_t get_stored_size(const LogEntry& entry);

// The bytes that a write of entries occupies: a multiple of kBlockSize.
size_t compute_write_size(const LogEntries& entries);

// The offset at which a write ends whose last entry is scanned.
uint64_t compute_write_end(const ScannedEntry& scanned);

// Encodes entries as one write at offset, which is a block boundary. Returns a part of buffer, which grows if needed.
std::string_view encode_log_write(const LogEntries& entries, uint64_t salt, uint64_t offset, AlignedBuffer& buffer);

// Calls visit_entry for the intact entries in [begin_offset, end_offset). begin_offset is zero or the
// offset of an entry. After damaged or unreadable bytes it continues at the next write. It blocks.
Result<ScanSummary> scan_log_file(const LogFile& file, uint64_t begin_offset, uint64_t end_offset,
                                  absl::FunctionRef<void(ScannedEntry)> visit_entry);

}  // namespace sidedb
