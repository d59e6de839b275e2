// Finds the boundaries of COPY's records in data that arrives in arbitrary pieces. It examines each byte once.
#pragma once

#include "pgwire/copy_messages.h"

namespace sidedb {

// format outlives it.
class RecordFramer {
 public:
  RecordFramer(const CopyFormat& format, size_t column_count) : format_(format), column_count_(column_count) {}

  // Invalidates the records taken so far. Data after the end-of-data marker is ignored.
  void append_data(std::string_view data);
  // The next complete line without its terminator, or binary row; else nullopt. The caller may modify it.
  // is_complete: no more data follows.
  Result<std::optional<std::span<char>>> take_record(bool is_complete);
  // The number of records so far, plus that of the line terminators within their quotes.
  uint64_t get_line_number() const { return line_number_; }
  // Whether the data so far ends with a line terminator or an end-of-data marker. Requires that all records are taken.
  bool is_terminated() const { return has_reached_end_marker_ || is_record_terminated_; }
  size_t get_buffer_bytes() const { return buffer_.capacity(); }

 private:
  std::string_view get_unread_data() const { return std::string_view(buffer_).substr(record_offset_); }
  std::span<char> consume_record(size_t size, size_t terminator_size = 0);

  Result<std::optional<std::span<char>>> take_line(bool is_complete);
  // These advance scanned_size_, and return true if it stops at a line terminator.
  Result<bool> scan_text_line(std::string_view data, bool is_complete);
  bool scan_csv_line(std::string_view data);

  Result<std::optional<std::span<char>>> take_binary_row();
  // Returns false if the header is incomplete.
  Result<bool> skip_binary_header();

  const CopyFormat& format_;
  const size_t column_count_;
  std::string buffer_;
  size_t record_offset_ = 0;
  size_t scanned_size_ = 0;         // of the record at record_offset_
  size_t scanned_field_count_ = 0;  // of a binary row
  uint64_t line_number_ = 0;
  std::string line_terminator_;  // of the first line, and therefore of all
  bool is_record_terminated_ = true;
  bool is_in_quotes_ = false;
  bool has_skipped_binary_header_ = false;
  bool has_reached_end_marker_ = false;
};

}  // namespace sidedb
