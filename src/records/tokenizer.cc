#include "records/tokenizer.h"

namespace sidedb {

Error make_field_count_error() {
  return make_error(ErrorCode::kBadCopyFileFormat, "the record has more than {} fields, which is the limit",
                    kMaximumFieldCount);
}

void Tokenizer::start_text(std::span<char> text) {
  text_ = text;
  record_begin_ = 0;
  line_offset_ = 0;
}

std::span<char> Tokenizer::read_line() {
  std::span<char> line = text_.subspan(record_begin_);
  const size_t size = std::string_view(line.data(), line.size()).find(syntax_.line_terminator);
  if (size == std::string_view::npos) {
    record_begin_ = text_.size();
    return line;
  }
  record_begin_ += size + 1;
  ++line_offset_;
  return line.first(size > 0 && line[size - 1] == '\r' ? size - 1 : size);
}

}  // namespace sidedb
