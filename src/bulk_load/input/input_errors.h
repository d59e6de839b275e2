// Parts of the messages about invalid input.
#pragma once

#include "bulk_load/input/input_file.h"

namespace sidedb {

struct RecordError {
  uint64_t line_offset = 0;  // from the line in which the split's range begins
  Error error;
};

constexpr std::string_view kEncodingHint =
    "If the input has another encoding, name it, as in --encoding windows-1252 or --encoding utf-16le.";

inline Error make_record_size_error() {
  return make_error(ErrorCode::kProgramLimitExceeded, "the record is longer than {} bytes", kMaximumRecordBytes);
}

inline Error add_location(Error error, std::string_view location) {
  if (!location.empty()) error.message = fmt::format("{}: {}", location, error.message);
  return error;
}

// "file, line N", or "file, row N".
inline std::string format_record_location(const InputFile& file, uint64_t line) {
  return fmt::format("{}, {} {}", file.path, file.parquet_rows ? "row" : "line", line);
}

inline std::string format_header_location(const InputFile& file) {
  return file.header_line == 0 ? file.path : format_record_location(file, file.header_line);
}

}  // namespace sidedb
