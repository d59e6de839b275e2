// The data formats of COPY, and the messages that a server sends during it.
#pragma once

#include "pgwire/backend_messages.h"

namespace sidedb {

constexpr std::string_view kBinaryCopySignature{"PGCOPY\n\xff\r\n\0", 11};
constexpr int16_t kBinaryCopyTrailer = -1;  // in place of a row's field count
constexpr std::string_view kEndOfDataMarker = "\\.";

struct CopyFormat {
  enum Kind : uint8_t { kText, kCsv, kBinary };

  Kind kind = kText;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text;
  bool has_header = false;
  std::vector<bool> forces_quote;  // per column of the output
};

void append_copy_in_response(std::string& output, const CopyFormat& format, size_t column_count);
// CopyOutResponse and the header line, if the format has one.
void append_copy_out_start(std::string& output, const CopyFormat& format, std::span<const ResultColumn> columns);
// One CopyData message in encoder.copy_format.
void append_copy_row(std::string& output, const DataRowEncoder& encoder, std::span<const Value> values);
// The trailer, if the format has one, and CopyDone.
void append_copy_out_end(std::string& output, const CopyFormat& format);
// Inserts the binary format's header into the first of the CopyData messages, where drivers expect it.
std::string add_binary_copy_header(std::string_view messages);

}  // namespace sidedb
