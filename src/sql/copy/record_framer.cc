#include "sql/copy/record_framer.h"

#include "pgwire/message_io.h"
#include "records/character_mask.h"
#include "records/text_syntax.h"

namespace sidedb {
namespace {

Error make_format_error(std::string message) { return {ErrorCode::kBadCopyFileFormat, std::move(message)}; }

bool is_line_terminator(char character) { return character == '\n' || character == '\r'; }

}  // namespace

void RecordFramer::append_data(std::string_view data) {
  buffer_.erase(0, std::exchange(record_offset_, 0));
  if (!has_reached_end_marker_ || format_.kind == CopyFormat::kBinary) buffer_ += data;
}

Result<std::optional<std::span<char>>> RecordFramer::take_record(bool is_complete) {
  Result<std::optional<std::span<char>>> record =
      format_.kind == CopyFormat::kBinary ? take_binary_row() : take_line(is_complete);
  if (!record || *record || has_reached_end_marker_) return record;
  if (get_unread_data().size() > kMaximumRecordBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a COPY record exceeds the limit of {} bytes",
                      kMaximumRecordBytes);
  }
  if (is_complete && format_.kind == CopyFormat::kBinary &&
      (!has_skipped_binary_header_ || !get_unread_data().empty())) {
    return make_format_error("unexpected EOF in COPY data");
  }
  return record;
}

std::span<char> RecordFramer::consume_record(size_t size, size_t terminator_size) {
  scanned_size_ = scanned_field_count_ = 0;
  ++line_number_;
  is_record_terminated_ = terminator_size > 0;
  return std::span(buffer_).subspan(std::exchange(record_offset_, record_offset_ + size + terminator_size), size);
}

Result<std::optional<std::span<char>>> RecordFramer::take_line(bool is_complete) {
  const std::string_view data = get_unread_data();
  if (has_reached_end_marker_ || data.empty()) return std::nullopt;
  SIDEDB_ASSIGN(const bool has_terminator, format_.kind == CopyFormat::kCsv ? Result<bool>(scan_csv_line(data))
                                                                            : scan_text_line(data, is_complete));
  const size_t size = has_terminator ? scanned_size_ : data.size();
  const std::string_view rest = data.substr(size);
  if (!is_complete && (!has_terminator || (rest == "\r" && line_terminator_ != "\r"))) return std::nullopt;
  const std::string_view terminator = rest.substr(0, rest.starts_with("\r\n") && line_terminator_ != "\r" ? 2 : 1);
  if (line_terminator_.empty()) line_terminator_ = terminator;
  if (has_terminator && terminator != line_terminator_) {
    return make_format_error(fmt::format("{} {} found in data",
                                         format_.kind == CopyFormat::kCsv ? "unquoted" : "literal",
                                         terminator == "\n" ? "newline" : "carriage return"));
  }
  has_reached_end_marker_ = has_terminator && data.substr(0, size) == kEndOfDataMarker;
  if (has_reached_end_marker_) return std::nullopt;
  return consume_record(size, terminator.size());
}

Result<bool> RecordFramer::scan_text_line(std::string_view data, bool is_complete) {
  for (; (scanned_size_ = find_character(data, scanned_size_, '\\', '\n', '\r')) < data.size(); scanned_size_ += 2) {
    const std::string_view rest = data.substr(scanned_size_);
    if (rest[0] != '\\') return true;
    if (rest.size() == 1 || (rest == kEndOfDataMarker && !is_complete)) break;
    if (rest.starts_with(kEndOfDataMarker) && (scanned_size_ > 0 || rest.size() == 2 || !is_line_terminator(rest[2]))) {
      return make_format_error("end-of-copy marker is not alone on its line");
    }
  }
  return false;
}

bool RecordFramer::scan_csv_line(std::string_view data) {
  const char quote = format_.quote;
  const char escape = format_.escape;
  for (; (scanned_size_ = find_character(data, scanned_size_, quote, escape, '\n', '\r')) < data.size();
       ++scanned_size_) {
    const std::string_view rest = data.substr(scanned_size_);
    if (rest[0] == quote) {
      is_in_quotes_ = !is_in_quotes_;
    } else if (is_line_terminator(rest[0])) {
      if (!is_in_quotes_) return true;
      line_number_ += line_terminator_.starts_with(rest[0]);
    } else if (is_in_quotes_) {
      if (rest.size() == 1) break;
      scanned_size_ += rest[1] == quote || rest[1] == escape;
    }
  }
  return false;
}

Result<bool> RecordFramer::skip_binary_header() {
  ByteReader reader(get_unread_data());
  const std::string_view signature = reader.read_bytes(kBinaryCopySignature.size());
  const auto flags = read_big_endian<uint32_t>(reader);
  const auto extension_size = read_big_endian<uint32_t>(reader);
  if (reader.has_failed()) return false;
  if (signature != kBinaryCopySignature) return make_format_error("COPY file signature not recognized");
  if (flags >> 16 != 0) return make_format_error("unrecognized critical flags in COPY file header");
  reader.read_bytes(extension_size);
  if (reader.has_failed()) return false;
  record_offset_ = buffer_.size() - reader.get_remaining().size();
  return true;
}

Result<std::optional<std::span<char>>> RecordFramer::take_binary_row() {
  if (!has_skipped_binary_header_) {
    SIDEDB_ASSIGN(has_skipped_binary_header_, skip_binary_header());
  }
  const std::string_view data = get_unread_data();
  if (!has_skipped_binary_header_ || data.size() < sizeof(int16_t)) return std::nullopt;
  const auto field_count = load_big_endian<int16_t>(data.data());
  has_reached_end_marker_ = field_count == kBinaryCopyTrailer;
  if (has_reached_end_marker_) {
    if (data.size() > sizeof field_count) return make_format_error("received copy data after EOF marker");
    return std::nullopt;
  }
  if (std::cmp_not_equal(field_count, column_count_)) {
    return make_format_error(fmt::format("row field count is {}, expected {}", field_count, column_count_));
  }
  scanned_size_ = std::max(scanned_size_, sizeof field_count);
  for (; scanned_field_count_ < column_count_; ++scanned_field_count_) {
    if (data.size() < scanned_size_ + sizeof(int32_t)) return std::nullopt;
    const auto size = load_big_endian<int32_t>(&data[scanned_size_]);
    if (size < kNullLength) return make_format_error("invalid field size");
    scanned_size_ += sizeof size + std::max(size, 0);
  }
  if (data.size() < scanned_size_) return std::nullopt;
  return consume_record(scanned_size_);
}

}  // namespace sidedb
