#include "records/csv_tokenizer.h"

#include <absl/strings/ascii.h>

#include "records/character_mask.h"

namespace sidedb {
namespace {

// Positions are written in groups of this size, so that the loop's length does not depend on each block's field count.
constexpr size_t kPositionGroupSize = 8;

// Bit i of the result is the parity of bits 0 to i.
uint64_t compute_prefix_parity(uint64_t mask) {
#pragma GCC unroll 6
  for (int shift = 1; shift < 64; shift *= 2) mask ^= mask << shift;
  return mask;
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

// quotes has the quotes of the block at offset. Returns those that no escape precedes.
uint64_t remove_escaped_quotes(uint64_t quotes, std::string_view text, size_t offset, bool is_in_quotes, char escape) {
  for (uint64_t mask = quotes; mask != 0; mask &= mask - 1) {
    if (is_in_quotes && ends_with_escape(text.substr(0, offset + std::countr_zero(mask)), escape)) {
      quotes ^= mask & -mask;
    } else {
      is_in_quotes = !is_in_quotes;
    }
  }
  return quotes;
}

size_t count_unescaped_quotes(std::string_view field, char quote, char escape) {
  size_t count = 0;
  for (size_t i = field.find(quote); i != std::string_view::npos; i = field.find(quote, i + 1))
    count += escape == quote || count % 2 == 0 || !ends_with_escape(field.substr(0, i), escape);
  return count;
}

}  // namespace

inline CsvTokenizer::RecordExtent CsvTokenizer::find_field_ends() {
  const std::string_view text(text_.data(), text_.size());
  RecordExtent record;
  uint64_t quoted = 0;
  for (size_t offset = record_begin_;; offset += kCharacterMaskBytes) {
    uint64_t quotes = match_characters(text, offset, syntax_.quote);
    const uint64_t line_ends = match_characters(text, offset, '\n', '\r');
    uint64_t delimiters = match_characters(text, offset, syntax_.delimiter);
    // Most blocks of a long field need no more work.
    if ((quotes | line_ends | delimiters) == 0 && offset + kCharacterMaskBytes < text.size()) {
      const size_t next =
          find_character(text, offset + kCharacterMaskBytes, syntax_.quote, syntax_.delimiter, '\n', '\r');
      offset = next - kCharacterMaskBytes;
      continue;
    }
    if (syntax_.escape != syntax_.quote) [[unlikely]]
      quotes = remove_escaped_quotes(quotes, text, offset, quoted >> 63, syntax_.escape);
    quoted = compute_prefix_parity(quotes) ^ -(quoted >> 63);
    const uint64_t record_ends = line_ends & ~quoted;
    const uint64_t record_mask = ~record_ends & (record_ends - 1);
    record.quote_count += std::popcount(quotes & record_mask);
    if ((line_ends & record_mask) != 0) [[unlikely]]
      line_offset_ += std::popcount(match_characters(text, offset, syntax_.line_terminator) & record_mask);

    if (field_ends_.size() <= record.delimiter_count + kCharacterMaskBytes) [[unlikely]]
      field_ends_.resize(record.delimiter_count + 2 * kCharacterMaskBytes);
    size_t* output = &field_ends_[record.delimiter_count];
    delimiters &= ~quoted & record_mask;
    record.delimiter_count += std::popcount(delimiters);
    do {
#pragma GCC unroll 8
      for (size_t i = 0; i < kPositionGroupSize; ++i, delimiters &= delimiters - 1)
        *output++ = offset + std::countr_zero(delimiters | uint64_t{1} << 63);
    } while (delimiters != 0);

    if (record_ends != 0 || offset + kCharacterMaskBytes >= text.size() ||
        record.delimiter_count > kMaximumFieldCount) {
      record.end = std::min(offset + std::countr_zero(record_ends), text.size());
      return record;
    }
  }
}

Status CsvTokenizer::check_record_end(const RecordExtent& record) const {
  const auto is_newline_at = [&](size_t position) { return position < text_.size() && text_[position] == '\n'; };
  if (record.delimiter_count > kMaximumFieldCount) return make_field_count_error();
  if (record.end == text_.size()) {
    if (record.quote_count % 2 == 1) return make_error(ErrorCode::kBadCopyFileFormat, "unterminated CSV quoted field");
  } else if (const char character = text_[record.end]; syntax_.has_crlf_terminator
                                                           ? character != '\r' || !is_newline_at(record.end + 1)
                                                           : character != syntax_.line_terminator) {
    return make_unquoted_terminator_error(character);
  }
  return record.delimiter_count < kMaximumFieldCount ? Status(Ok{}) : make_field_count_error();
}

Status CsvTokenizer::remove_field_quotes(size_t field_count) {
  for (size_t i = 0, begin = record_begin_; i < field_count; begin = field_ends_[i++] + 1) {
    const std::span<char> field = text_.subspan(begin, field_ends_[i] - begin);
    const std::string_view text(field.data(), field.size());
    const size_t quote_count = count_unescaped_quotes(text, syntax_.quote, syntax_.escape);
    const bool is_enclosed = quote_count == 2 && text.front() == syntax_.quote && text.back() == syntax_.quote;
    if (quote_count == 0 || (is_enclosed && syntax_.escape == syntax_.quote)) continue;
    if (!is_enclosed) SIDEDB_TRY(check_quote_placement(text, syntax_));
    fields_[i] = {.text = remove_quotes(field, syntax_.quote, syntax_.escape), .is_quoted = true};
  }
  return Ok{};
}

Result<std::span<const TextField>> CsvTokenizer::read_record() {
  const RecordExtent record = find_field_ends();
  field_ends_[record.delimiter_count] = record.end;
  const Status end_status = check_record_end(record);
  // The error of a preceding field comes first.
  const size_t field_count = std::min<size_t>(record.delimiter_count + end_status.is_ok(), kMaximumFieldCount);
  if (fields_.size() < field_count) fields_.resize(field_count);

  // Local copies stay in registers across the stores to fields_.
  const char* const text = text_.data();
  const char quote = syntax_.quote;
  const std::string_view null_text = syntax_.null_text;
  const size_t* const ends = field_ends_.data();
  TextField* const fields = fields_.data();
  size_t enclosed_count = 0;
  for (size_t i = 0, begin = record_begin_; i < field_count; begin = ends[i++] + 1) {
    const std::string_view value(text + begin, ends[i] - begin);
    const bool is_enclosed = value.size() >= 2 && value.front() == quote && value.back() == quote;
    // GCC would build a whole TextField on the stack, and then wait to load its flags from two separate stores.
    fields[i].text = {value.data() + is_enclosed, value.size() - 2 * size_t{is_enclosed}};
    fields[i].is_null = value == null_text && !is_enclosed;
    fields[i].is_quoted = is_enclosed;
    enclosed_count += is_enclosed;
  }
  if (record.quote_count != 2 * enclosed_count || (syntax_.escape != quote && record.quote_count != 0))
    SIDEDB_TRY(remove_field_quotes(field_count));
  SIDEDB_TRY(end_status);
  line_offset_ += record.end < text_.size();
  record_begin_ = std::min(record.end + 1 + syntax_.has_crlf_terminator, text_.size());
  return std::span<const TextField>(fields, field_count);
}

}  // namespace sidedb
