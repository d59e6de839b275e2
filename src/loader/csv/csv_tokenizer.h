// Divides CSV text into records and fields as PostgreSQL's COPY (FORMAT csv) does: a quote anywhere in a field starts
// or ends a quoted section, two quotes inside one stand for a quote, and an empty field without quotes is NULL. A
// record ends with LF, CRLF or the end of the text.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"

namespace sidedb {

struct CsvField {
  std::string_view text;
  bool is_null = false;
};

class CsvTokenizer {
 public:
  // text starts at a record. Quotes are removed in place, and the fields view text.
  explicit CsvTokenizer(std::span<char> text);

  bool is_at_end() const { return record_begin_ == text_.size(); }
  // The number of LF characters before the next record.
  uint64_t get_line_offset() const { return line_offset_; }

  // Requires !is_at_end(). The fields stay valid until the next call. Malformed text is kBadCopyFileFormat, after which
  // the tokenizer must not be used.
  Result<std::span<const CsvField>> read_record();

 private:
  std::span<char> text_;
  std::vector<CsvField> fields_;  // only grows
  size_t record_begin_ = 0;
  uint64_t line_offset_ = 0;
  // The delimiters, quotes and line terminators of the block at block_offset_ that have not been processed.
  uint64_t pending_mask_ = 0;
  size_t block_offset_ = 0;
};

}  // namespace sidedb
