// Reads the data of COPY FROM STDIN from the client, in any of the three formats.
#pragma once

#include "pgwire/session_handler.h"
#include "records/tokenizer.h"
#include "sql/copy/copy_options.h"
#include "sql/copy/record_framer.h"

namespace sidedb {

// For one statement, on its connection's event loop. The constructor's arguments outlive it. It buffers one message
// and one incomplete record. Its errors have the context of their line.
class CopyReader {
 public:
  CopyReader(const CopyOptions& options, SessionContext& connection, ResultWriter& writer);

  // Waits for more data; the first call asks the client for it. Call it when no record is left. Returns false at the
  // end of the data.
  Task<Result<bool>> receive_data();

  // The next line, without its terminator, or binary row; nullopt if receive_data() is needed. It is valid until the
  // next call. The header is skipped, and the text is not validated.
  Result<std::optional<std::span<char>>> take_record();
  // Parses the next record into one value per column. Returns false if receive_data() is needed.
  Result<bool> take_row(std::span<Value> values);

  // Of the last record, counted as PostgreSQL does.
  uint64_t get_line_number() const { return framer_.get_line_number(); }
  bool is_terminated() const { return framer_.is_terminated(); }
  Error add_line_context(Error error, uint64_t line_number, std::string_view suffix = "") const;

 private:
  Result<std::span<const TextField>> split_line(std::span<char> line);
  Status check_header(std::span<char> line);
  Status parse_line(std::span<char> line, std::span<Value> values);
  Status parse_binary_row(std::string_view row, std::span<Value> values);
  Result<Value> parse_field(size_t column_index, const RawParameter& field);
  Status count_expansion(size_t field_bytes, size_t value_bytes);

  const CopyOptions& options_;
  SessionContext& connection_;
  ResultWriter& writer_;
  const TimeZone time_zone_;
  RecordFramer framer_;
  uint64_t expansion_bytes_ = 0;  // by which the values of the current row exceed their fields
  MemoryCharge memory_;           // of framer_ and expansion_bytes_
  std::unique_ptr<Tokenizer> tokenizer_;
  bool has_requested_data_ = false;
  bool has_received_all_data_ = false;
  bool expects_header_;
};

}  // namespace sidedb
