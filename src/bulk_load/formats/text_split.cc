#include "bulk_load/formats/text_split.h"

#include <absl/strings/resize_and_overwrite.h>

#include "bulk_load/formats/file_digest.h"
#include "common/bytes.h"
#include "records/character_mask.h"

namespace sidedb {
namespace {

constexpr uint64_t kInitialLookaheadBytes = 4096;
static_assert(kInitialLookaheadBytes >= kDigestBlockBytes, "the digest of a range includes all of its last block");

// CSV writers put quotes only around whole fields, so content next to a quote is inside quotes.
bool guess_starts_in_quotes(std::string_view text, char delimiter) {
  const auto is_field_content = [delimiter](char character) {
    return character != '"' && character != delimiter && character != '\n' && character != '\r';
  };
  bool has_odd_quote_count = false;
  for (size_t quote = text.find('"'); quote != std::string_view::npos; quote = text.find('"', quote + 1)) {
    if (quote > 0 && is_field_content(text[quote - 1])) return !has_odd_quote_count;
    has_odd_quote_count = !has_odd_quote_count;
    if (quote + 1 < text.size() && is_field_content(text[quote + 1])) return !has_odd_quote_count;
  }
  return false;
}

size_t count_final_backslashes(std::string_view text) { return text.size() - (text.find_last_not_of('\\') + 1); }

// For kText: whether an odd number of backslashes precedes offset. More than maximum_bytes are not counted.
Result<bool> read_is_escaped(File& file, uint64_t offset, uint64_t maximum_bytes) {
  uint64_t backslash_count = 0;
  for (std::string block; backslash_count < std::min(offset, maximum_bytes); block.clear()) {
    const uint64_t size = std::min(kInitialLookaheadBytes, offset - backslash_count);
    SIDEDB_TRY(append_file_bytes(block, file, offset - backslash_count - size, size));
    const size_t block_count = count_final_backslashes(block);
    backslash_count += block_count;
    if (block_count < size) break;
  }
  return backslash_count % 2 == 1;
}

// The position after the first line terminator from offset that is neither quoted nor escaped. Advances is_in_quotes to
// that position or to the end of text.
std::optional<size_t> find_next_record(std::string_view text, const TextSyntax& syntax, size_t offset,
                                       bool starts_escaped, bool& is_in_quotes) {
  for (; offset < text.size(); ++offset) {
    if (text[offset] == '"' && syntax.format == FileFormat::kCsv) is_in_quotes = !is_in_quotes;
    if (text[offset] != syntax.line_terminator || is_in_quotes) continue;
    if (syntax.format != FileFormat::kText) return offset + 1;
    const size_t backslash_count = count_final_backslashes(text.substr(0, offset));
    if ((backslash_count + (starts_escaped && backslash_count == offset)) % 2 == 0) return offset + 1;
  }
  return std::nullopt;
}

// Reads on, or cuts text.bytes, to the end of the record that is open at the end of range.
Status complete_last_record(SplitText& text, File& file, const TextSyntax& syntax, const SplitRange& range,
                            bool starts_escaped, uint64_t maximum_record_bytes) {
  const uint64_t range_bytes = range.end - range.begin;
  bool is_in_quotes = text.summary.starts_in_quotes != text.summary.has_odd_quote_count;
  for (size_t offset = range_bytes;;) {
    if (const auto record_end = find_next_record(text.bytes, syntax, offset, starts_escaped, is_in_quotes)) {
      text.bytes.resize(*record_end);
      return Ok{};
    }
    offset = text.bytes.size();
    const uint64_t remaining_bytes = range.data_end - range.begin - offset;
    const uint64_t lookahead_bytes = offset - range_bytes;
    text.is_truncated = remaining_bytes > 0 && lookahead_bytes >= maximum_record_bytes;
    if (remaining_bytes == 0 || text.is_truncated) return Ok{};
    SIDEDB_TRY(append_file_bytes(text.bytes, file, range.begin + offset, std::min(remaining_bytes, lookahead_bytes)));
  }
}

}  // namespace

Status append_file_bytes(std::string& output, File& file, uint64_t offset, uint64_t size) {
  const size_t old_size = output.size();
  Result<size_t> read_size = size_t{0};
  absl::StringResizeAndOverwrite(output, old_size + size, [&](char* data, size_t) {
    read_size = file.read(offset, {data + old_size, size});
    return old_size + (read_size ? *read_size : 0);
  });
  SIDEDB_TRY(read_size);
  if (*read_size != size) return make_error(ErrorCode::kIoError, "the file ends before offset {}", offset + size);
  return Ok{};
}

Result<SplitText> read_split(File& file, const TextSyntax& syntax, const SplitRange& range,
                             uint64_t maximum_record_bytes) {
  if (range.begin > range.end || range.end > range.data_end) {
    return make_error(ErrorCode::kInvalidParameterValue, "range [{}, {}) is not inside {} bytes", range.begin,
                      range.end, range.data_end);
  }
  SplitText text;
  const uint64_t read_end = std::min(range.end + kInitialLookaheadBytes, range.data_end);
  SIDEDB_TRY(append_file_bytes(text.bytes, file, range.begin, read_end - range.begin));

  const std::string_view range_text = std::string_view(text.bytes).substr(0, range.end - range.begin);
  text.summary.digest = compute_range_digest(text.bytes, range.begin, range.end);
  text.head_checksum = compute_checksum(range_text.substr(0, kDigestBlockBytes));
  text.summary.line_count = count_occurrences(range_text, syntax.line_terminator);
  if (syntax.format == FileFormat::kCsv) {
    text.summary.starts_in_quotes =
        range.starts_in_quotes ? *range.starts_in_quotes
                               : !range.starts_at_record && guess_starts_in_quotes(text.bytes, syntax.delimiter);
    text.summary.has_odd_quote_count = count_occurrences(range_text, '"') % 2 == 1;
  }

  bool starts_escaped = false;
  if (syntax.format == FileFormat::kText &&
      (text.bytes.starts_with('\\') || text.bytes.starts_with(syntax.line_terminator))) {
    SIDEDB_ASSIGN(starts_escaped, read_is_escaped(file, range.begin, maximum_record_bytes));
  }
  bool is_in_quotes = text.summary.starts_in_quotes;
  if (const auto first_record =
          range.starts_at_record ? 0 : find_next_record(range_text, syntax, 0, starts_escaped, is_in_quotes)) {
    text.records_offset = *first_record;
    SIDEDB_TRY(complete_last_record(text, file, syntax, range, starts_escaped, maximum_record_bytes));
  } else {
    text.bytes.clear();
  }
  return text;
}

}  // namespace sidedb
