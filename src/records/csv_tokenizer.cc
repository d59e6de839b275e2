#include "records/csv_tokenizer.h"

#include <absl/strings/ascii.h>

#include "records/character_mask.h"

namespace sidedb {
namespace {

[[gnu::always_inline]] inline uint64_t match_special_characters(std::span<const char> text, size_t offset,
                                                                char delimiter, char quote) {
  return match_characters({text.data(), text.size()}, offset, delimiter, quote, '\n', '\r');
}

// prefix is the text before a quote that is inside a quoted section.
bool ends_with_escape(std::string_view prefix, char escape) {
  return (prefix.size() - prefix.find_last_not_of(escape)) % 2 == 0;
}

std::string_view remove_quotes(std::span<char> field, char quote, char escape) {
  size_t size = 0;
  bool is_in_quotes = false;
  for (size_t i = 0; i < field.size(); ++i) {
    if (is_in_quotes && field[i] == escape && i + 1 < field.size() &&
        (field[i + 1] == quote || field[i + 1] == escape)) {
      field[size++] = field[++i];
    } else if (field[i] != quote) {
      field[size++] = field[i];
    } else {
      is_in_quotes = !is_in_quotes;
    }
  }
  return {field.data(), size};
}

// True if a quote starts and ends field, and those between are doubled.
bool is_enclosed_in_quotes(std::string_view field, char quote) {
  if (!field.starts_with(quote)) return false;
  for (size_t offset = field.find(quote, 1); offset != std::string_view::npos; offset = field.find(quote, offset + 2)) {
    if (offset + 1 == field.size()) return true;
    if (field[offset + 1] != quote) break;
  }
  return false;
}

Status check_quote_placement(std::string_view field, const TextSyntax& syntax) {
  constexpr size_t kMaximumReportedBytes = 100;
  if (syntax.quote_placement == QuotePlacement::kAnywhere || is_enclosed_in_quotes(field, syntax.quote)) return Ok{};
  const bool has_only_extra_spaces = is_enclosed_in_quotes(absl::StripAsciiWhitespace(field), syntax.quote);
  if (has_only_extra_spaces && syntax.quote_placement == QuotePlacement::kAroundTrimmedField) return Ok{};
  Error error = make_error(ErrorCode::kBadCopyFileFormat, "stray quote in the field that starts with {:?}",
                           field.substr(0, std::min(field.find_first_of("\r\n"), kMaximumReportedBytes)));
  error.hint = has_only_extra_spaces ? "Pass --trim to remove the spaces around the quotes."
                                     : "Enclose the whole field in quotes, and write each quote inside it twice. "
                                       "If a backslash precedes such quotes, pass --escape '\\'. "
                                       "--loose-quotes reads quotes as PostgreSQL's COPY does, which drops them.";
  return error;
}

Error make_unquoted_terminator_error(char character) {
  Error error =
      make_error(ErrorCode::kBadCopyFileFormat, "unquoted {} found in data; all lines must end as the first one does",
                 character == '\n' ? "newline" : "carriage return");
  error.hint = "Quote the field if the character is part of its value. Otherwise convert the file, as with dos2unix.";
  return error;
}

TextField make_field(std::span<char> field, size_t quote_count, std::string_view null_text, char quote, char escape) {
  const std::string_view text(field.data(), field.size());
  if (quote_count == 0) return {text, text == null_text};
  if (quote_count == 2 && escape == quote && field.front() == quote && field.back() == quote) {
    return {.text = {field.data() + 1, field.size() - 2}, .is_quoted = true};
  }
  return {.text = remove_quotes(field, quote, escape), .is_quoted = true};
}

}  // namespace

void CsvTokenizer::start_text(std::span<char> text) {
  Tokenizer::start_text(text);
  pending_mask_ = text.empty() ? 0 : match_special_characters(text, 0, syntax_.delimiter, syntax_.quote);
  block_offset_ = 0;
}

Result<std::span<const TextField>> CsvTokenizer::read_record() {
  // Local copies stay in registers across the stores to fields_.
  const std::span<char> text = text_;
  const char delimiter = syntax_.delimiter;
  const char quote = syntax_.quote;
  const char escape = syntax_.escape;
  const char terminator = syntax_.line_terminator;
  const std::string_view null_text = syntax_.null_text;
  uint64_t mask = pending_mask_;
  size_t block_offset = block_offset_;
  size_t field_begin = record_begin_;
  size_t field_count = 0;
  size_t quote_count = 0;
  bool has_carriage_return = false;

  while (true) {
    // Most fields have no quote, and end with a delimiter.
    if (quote_count == 0) {
      TextField* field = fields_.data() + field_count;
      for (const TextField* const end = fields_.data() + fields_.size(); mask != 0 && field != end; mask &= mask - 1) {
        const size_t position = block_offset + std::countr_zero(mask);
        if (text[position] != delimiter) break;
        const std::string_view value(&text[field_begin], position - field_begin);
        *field++ = {value, value == null_text};
        field_begin = position + 1;
      }
      field_count = field - fields_.data();
    }
    if (mask == 0 && block_offset + kCharacterMaskBytes < text.size()) {
      block_offset += kCharacterMaskBytes;
      mask = match_special_characters(text, block_offset, delimiter, quote);
      continue;
    }
    const bool is_end_of_text = mask == 0;
    const size_t position = is_end_of_text ? text.size() : block_offset + std::countr_zero(mask);
    const char character = is_end_of_text ? terminator : text[position];
    mask &= mask - 1;

    if (character == quote) {
      if (escape == quote || quote_count % 2 == 0 || !ends_with_escape({text.data(), position}, escape)) ++quote_count;
    } else if (quote_count % 2 == 1) {
      if (is_end_of_text) return make_error(ErrorCode::kBadCopyFileFormat, "unterminated CSV quoted field");
      line_offset_ += character == terminator;
    } else if (character != delimiter && character != terminator) [[unlikely]] {
      if (!syntax_.has_crlf_terminator || position + 1 == text.size() || text[position + 1] != '\n') {
        return make_unquoted_terminator_error(character);
      }
      has_carriage_return = true;
    } else if (character == terminator && syntax_.has_crlf_terminator && !has_carriage_return && !is_end_of_text) {
      return make_unquoted_terminator_error(character);
    } else {
      if (field_count == fields_.size()) [[unlikely]] {
        if (field_count == kMaximumFieldCount) return make_field_count_error();
        fields_.emplace_back();
      }
      const std::span<char> field = text.subspan(field_begin, position - field_begin - has_carriage_return);
      if (quote_count != 0 && (quote_count != 2 || field.front() != quote || field.back() != quote)) [[unlikely]]
        SIDEDB_TRY(check_quote_placement({field.data(), field.size()}, syntax_));
      fields_[field_count++] = make_field(field, quote_count, null_text, quote, escape);
      field_begin = position + 1;
      quote_count = 0;
      if (character == terminator) break;
    }
  }
  line_offset_ += field_begin <= text.size();
  record_begin_ = std::min(field_begin, text.size());
  pending_mask_ = mask;
  block_offset_ = block_offset;
  return std::span<const TextField>(fields_.data(), field_count);
}

}  // namespace sidedb
