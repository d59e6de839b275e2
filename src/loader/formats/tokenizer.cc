#include "loader/formats/tokenizer.h"

#include "loader/formats/copy_text.h"
#include "loader/formats/csv_tokenizer.h"
#include "loader/formats/json_lines.h"

namespace sidedb {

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

std::unique_ptr<Tokenizer> create_tokenizer(const TextSyntax& syntax, std::span<const std::string> field_names,
                                            bool requires_all_fields) {
  if (syntax.format == FileFormat::kCsv) return std::make_unique<CsvTokenizer>(syntax);
  if (syntax.format == FileFormat::kJsonLines) return create_json_tokenizer(syntax, field_names, requires_all_fields);
  return create_copy_text_tokenizer(syntax);
}

}  // namespace sidedb
