#include "loader/csv/csv_tokenizer.h"

#include "loader/csv/character_mask.h"

namespace sidedb {
namespace {

uint64_t match_special_characters(std::span<const char> text, size_t offset) {
  return match_characters<',', '"', '\n', '\r'>({text.data(), text.size()}, offset);
}

std::string_view remove_quotes(std::span<char> field) {
  size_t size = 0;
  bool is_in_quotes = false;
  for (size_t i = 0; i < field.size(); ++i) {
    if (field[i] != '"') {
      field[size++] = field[i];
    } else if (is_in_quotes && i + 1 < field.size() && field[i + 1] == '"') {
      field[size++] = field[++i];
    } else {
      is_in_quotes = !is_in_quotes;
    }
  }
  return {field.data(), size};
}

CsvField make_field(std::span<char> field, size_t quote_count) {
  if (quote_count == 0) return {{field.data(), field.size()}, field.empty()};
  if (quote_count == 2 && field.front() == '"' && field.back() == '"') return {{field.data() + 1, field.size() - 2}};
  return {remove_quotes(field)};
}

}  // namespace

CsvTokenizer::CsvTokenizer(std::span<char> text)
    : text_(text), pending_mask_(text.empty() ? 0 : match_special_characters(text, 0)) {}

Result<std::span<const CsvField>> CsvTokenizer::read_record() {
  // Local copies stay in registers across the stores to fields_.
  const std::span<char> text = text_;
  uint64_t mask = pending_mask_;
  size_t block_offset = block_offset_;
  size_t field_begin = record_begin_;
  size_t field_count = 0;
  size_t quote_count = 0;
  bool has_carriage_return = false;

  while (true) {
    while (mask == 0 && block_offset + kCharacterMaskBytes < text.size()) {
      block_offset += kCharacterMaskBytes;
      mask = match_special_characters(text, block_offset);
    }
    const bool is_end_of_text = mask == 0;
    const size_t position = is_end_of_text ? text.size() : block_offset + std::countr_zero(mask);
    const char character = is_end_of_text ? '\n' : text[position];
    mask &= mask - 1;

    if (character == '"') {
      ++quote_count;
    } else if (quote_count % 2 == 1) {
      if (is_end_of_text) return make_error(ErrorCode::kBadCopyFileFormat, "unterminated CSV quoted field");
      line_offset_ += character == '\n';
    } else if (character == '\r') [[unlikely]] {
      if (position + 1 == text.size() || text[position + 1] != '\n') {
        return make_error(ErrorCode::kBadCopyFileFormat,
                          "unquoted carriage return found in data; lines must end with LF or CRLF");
      }
      has_carriage_return = true;
    } else {
      if (field_count == fields_.size()) [[unlikely]]
        fields_.emplace_back();
      fields_[field_count++] =
          make_field(text.subspan(field_begin, position - field_begin - has_carriage_return), quote_count);
      field_begin = position + 1;
      quote_count = 0;
      if (character == '\n') break;
    }
  }
  line_offset_ += field_begin <= text.size();
  record_begin_ = std::min(field_begin, text.size());
  pending_mask_ = mask;
  block_offset_ = block_offset;
  return std::span<const CsvField>(fields_.data(), field_count);
}

}  // namespace sidedb
