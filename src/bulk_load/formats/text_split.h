// Reads the records of one byte range of a text, so that the ranges of a file can be parsed in parallel.
//
// A split owns the records that follow an unquoted line terminator inside its range. Whether a range of CSV starts
// inside quotes depends only on the parity of the quotes before it. A reader that does not know it guesses, and its
// summary lets the caller verify the guess once the preceding splits have been read.
#pragma once

#include <optional>

#include "records/text_syntax.h"
#include "runtime/file_system.h"

namespace sidedb {

struct SplitRange {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t data_end = 0;                 // of the text's last record
  std::optional<bool> starts_in_quotes;  // nullopt: guess
  bool starts_at_record = false;         // the split also owns the record at begin, which is the text's first
};

struct SplitSummary {
  bool starts_in_quotes = false;  // what the reader assumed
  // These describe the range itself, so they are right even after a wrong guess.
  bool has_odd_quote_count = false;
  uint64_t line_count = 0;
  uint64_t digest = 0;  // see file_digest.h
};

struct SplitText {
  SplitSummary summary;
  std::string bytes;            // from the range's begin to the end of its last record
  uint64_t records_offset = 0;  // of the first record in bytes
  bool is_truncated = false;    // the last record exceeds maximum_record_bytes and is incomplete
  uint64_t head_checksum = 0;   // of the range's first bytes, which its digest may omit

  static constexpr auto kBulkField = &SplitText::bytes;
};

// Blocks. kIoError if the file ends before range.data_end.
Result<SplitText> read_split(File& file, const TextSyntax& syntax, const SplitRange& range,
                             uint64_t maximum_record_bytes = kMaximumRecordBytes);

// Appends exactly size bytes from offset, or returns kIoError. Blocks.
Status append_file_bytes(std::string& output, File& file, uint64_t offset, uint64_t size);

}  // namespace sidedb
