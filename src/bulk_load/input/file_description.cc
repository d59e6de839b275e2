#include "bulk_load/input/file_description.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <filesystem>

#include "bulk_load/formats/file_digest.h"
#include "bulk_load/formats/json_lines.h"
#include "bulk_load/formats/parquet/parquet_file.h"
#include "bulk_load/formats/text_split.h"
#include "bulk_load/formats/tokenizer_factory.h"
#include "bulk_load/input/input_errors.h"
#include "common/bytes.h"
#include "common/serialization.h"
#include "records/character_mask.h"
#include "records/copy_text.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr uint64_t kSignatureBytes = 4;
constexpr uint64_t kParquetHeadBytes = 256;
// Holds the longest header: 1,600 names of 63 bytes.
constexpr uint64_t kHeadBytes = uint64_t{128} << 10;
constexpr uint64_t kMaximumHeaderBytes = uint64_t{1} << 20;
constexpr uint64_t kJsonHeadBytes = uint64_t{1} << 20;
// Labels store content hashes, so these two constants are a stored format.
constexpr uint64_t kHashSampleCount = 32;
constexpr uint64_t kHashSampleBytes = 4096;
// Opening a Parquet file takes as long as decoding several thousand rows.
constexpr uint64_t kMinimumParquetRangeRows = 100'000;

Result<uint64_t> compute_content_hash(File& file, uint64_t size_bytes) {
  std::string sample;
  if (size_bytes <= kMaximumFullyHashedBytes) {
    SIDEDB_TRY(append_file_bytes(sample, file, 0, size_bytes));
  } else {
    for (uint64_t i = 0; i < kHashSampleCount; ++i) {
      const uint64_t offset = (size_bytes - kHashSampleBytes) * i / (kHashSampleCount - 1);
      SIDEDB_TRY(append_file_bytes(sample, file, offset, kHashSampleBytes));
    }
  }
  return compute_checksum(sample, size_bytes);
}

// The first size_bytes of the file's text, or all of a shorter one.
Result<std::string> read_head(File& file, const InputFile& input, uint64_t size_bytes) {
  std::string head;
  const Status status =
      decode_escaped_text(file, input.compression, input.encoding, input.escape, [&](std::string_view text) -> Status {
        if (head.append(text).size() < size_bytes) return Ok{};
        return Error{ErrorCode::kQueryCanceled};
      });
  if (head.size() < size_bytes) SIDEDB_TRY(status);
  head.resize(std::min<uint64_t>(head.size(), size_bytes));
  return head;
}

Compression identify_compression(std::string_view signature) {
  if (signature.starts_with("\x1f\x8b")) return Compression::kGzip;
  // The second one starts a skippable frame, which parallel compressors write first.
  return signature == "\x28\xb5\x2f\xfd" || signature == "\x50\x2a\x4d\x18" ? Compression::kZstd : Compression::kNone;
}

std::string choose_encoding(std::string_view signature, const ReadOptions& options) {
  if (signature.starts_with(kByteOrderMark)) return "";
  if (signature == "\xff\xfe\0\0"sv || signature == "\0\0\xfe\xff"sv) return "UTF-32";
  if (signature.starts_with("\xff\xfe") || signature.starts_with("\xfe\xff")) return "UTF-16";
  return is_utf8_encoding(options.encoding) ? "" : options.encoding;
}

QuotePlacement choose_quote_placement(const ReadOptions& options) {
  if (options.has_loose_quotes) return QuotePlacement::kAnywhere;
  return options.value_format.trims_fields ? QuotePlacement::kAroundTrimmedField : QuotePlacement::kAroundField;
}

TextSyntax choose_syntax(const std::string& path, const ReadOptions& options) {
  std::filesystem::path name = absl::AsciiStrToLower(path);
  if (name.extension() == ".gz" || name.extension() == ".zst" || name.extension() == ".zstd") name = name.stem();
  const std::string extension = name.extension();
  const bool has_json_name = extension == ".jsonl" || extension == ".ndjson" || extension == ".json";
  const FileFormat format = options.format.value_or(has_json_name ? FileFormat::kJsonLines : FileFormat::kCsv);
  const bool is_copy_text = format == FileFormat::kText;
  return {.format = format,
          .delimiter = options.delimiter.value_or(is_copy_text || extension == ".tsv" ? '\t' : ','),
          .null_text = options.null_text.value_or(std::string(is_copy_text ? kCopyTextNull : "")),
          .quote_placement = choose_quote_placement(options),
          .trims_null_text = options.value_format.trims_fields};
}

// The terminator of the first record, which is that of all records, as in PostgreSQL. Empty if text has none.
std::string_view find_line_terminator(std::string_view text, FileFormat format) {
  bool is_in_quotes = false;
  for (size_t i = 0; i < text.size(); ++i) {
    is_in_quotes ^= format == FileFormat::kCsv && text[i] == '"';
    if (is_in_quotes) continue;
    if (text[i] == '\n') return "\n";
    if (text[i] == '\r') return text.substr(i).starts_with("\r\n") ? "\r\n" : "\r";
    if (format == FileFormat::kText && text[i] == '\\') ++i;
  }
  return "";
}

// Moves input's data_begin past the next line of head.
void skip_line(std::string_view head, InputFile& input) {
  input.data_begin = std::min(head.find(input.syntax.line_terminator, input.data_begin), head.size() - 1) + 1;
  ++input.first_line;
}

// Skips line_count lines. One that contains another terminator may be several lines, among them records.
Status skip_title_lines(std::string_view head, InputFile& input, uint64_t line_count) {
  for (uint64_t i = 0; i < line_count && input.data_begin < head.size(); ++i) {
    std::string_view line = head.substr(input.data_begin);
    line = absl::StripSuffix(line.substr(0, line.find(input.syntax.line_terminator)), "\r");
    if (line.find_first_of("\r\n") != std::string_view::npos) {
      input.header_line = input.first_line;
      return make_error(ErrorCode::kBadCopyFileFormat,
                        "--skip-lines is ambiguous, because the skipped lines have different line terminators");
    }
    skip_line(head, input);
  }
  return Ok{};
}

bool starts_with_space(const TextField& field) { return field.text.starts_with(' '); }

Error make_header_size_error() {
  return make_error(ErrorCode::kProgramLimitExceeded, "the header has more than {} bytes, which is the limit",
                    kMaximumHeaderBytes);
}

// Sets input's header, and moves its data_begin past it.
Status read_header(std::string& head, InputFile& input, const ReadOptions& options) {
  const size_t content_begin =
      head.find_first_not_of(std::string(" \t\r\n") + input.syntax.delimiter, input.data_begin);
  // COPY writes only line terminators for a table without columns. The header is then one unnamed field.
  const bool has_only_terminators =
      options.columns.empty() && head.find_first_not_of("\r\n", input.data_begin) == std::string::npos;
  while (!has_only_terminators && options.empty_record_policy != EmptyRecordPolicy::kSkipNone &&
         head.find(input.syntax.line_terminator, input.data_begin) < content_begin) {
    const std::string_view rest = std::string_view(head).substr(input.data_begin);
    const std::string_view line = rest.substr(0, rest.find(input.syntax.line_terminator));
    // No name would reveal that the first record has been taken for the header.
    if (content_begin != std::string::npos &&
        count_occurrences(line, input.syntax.delimiter) + 1 == options.columns.size()) {
      input.header_line = input.first_line;
      return Error{ErrorCode::kBadCopyFileFormat, "this line may be a header without names, or precede the header", "",
                   fmt::format("Pass --skip-lines {}, and --no-header too if a record follows it.", input.first_line)};
    }
    skip_line(head, input);
  }
  input.header_line = input.first_line;
  if (input.data_begin == head.size()) {
    if (!options.columns.empty()) return Ok{};
    input.lacks_header = head.empty() && options.allows_missing_header;
    if (input.lacks_header) return Ok{};
    return make_error(ErrorCode::kBadCopyFileFormat, "no header line: the input is empty");
  }
  const std::string_view rest = std::string_view(head).substr(input.data_begin);
  if (!validate_utf8(rest.substr(0, rest.find_first_of("\r\n")))) {
    return Error{ErrorCode::kBadCopyFileFormat, "the header is not UTF-8 text", "",
                 fmt::format("{} Of binary formats, only Parquet, gzip and zstd are read.", kEncodingHint)};
  }
  // In a wrong byte order or width, a whole file is one line. With --columns, no unknown name would reveal that.
  if (!input.encoding.empty() && !options.columns.empty() && head.find_first_of("\r\n") == std::string::npos &&
      !std::ranges::all_of(rest, absl::ascii_isascii)) {
    return Error{ErrorCode::kBadCopyFileFormat, fmt::format("as {}, the input has no line terminator", input.encoding),
                 "", "Check --encoding. Without a byte order mark, name the order, as in utf-16le."};
  }
  if (rest.starts_with('{') && !options.format) {
    return Error{ErrorCode::kBadCopyFileFormat, "the header starts with \"{\"", "",
                 "For JSON Lines, pass --format jsonl."};
  }
  std::string header_text(rest.substr(0, kMaximumHeaderBytes + 1));
  const std::unique_ptr<Tokenizer> tokenizer = create_tokenizer(input.syntax);
  tokenizer->start_text(header_text);
  SIDEDB_ASSIGN(const auto fields, tokenizer->read_record());
  if (tokenizer->get_record_offset() > kMaximumHeaderBytes) return make_header_size_error();
  for (const TextField& field : fields) input.header.emplace_back(field.text);
  for (uint64_t i = 0; i < tokenizer->get_line_offset(); ++i) skip_line(head, input);
  if (tokenizer->is_at_end()) {
    input.data_begin = head.size();
  } else if (!options.value_format.trims_fields && options.columns.empty() && fields.size() > 1 &&
             std::ranges::all_of(fields.subspan(1), starts_with_space)) {
    // Some writers leave out the space before a quote.
    if (const auto record = tokenizer->read_record(); record && std::ranges::any_of(*record, starts_with_space)) {
      return Error{ErrorCode::kBadCopyFileFormat, "spaces follow the delimiters, in the header and in the first record",
                   "", "Pass --trim to remove such spaces, or --columns to load them as data."};
    }
  }
  return Ok{};
}

Status describe_text(File& file, InputFile& input, const ReadOptions& options) {
  SIDEDB_ASSIGN(const std::string signature, read_head(file, input, kSignatureBytes));
  input.encoding = choose_encoding(signature, options);
  input.syntax = choose_syntax(input.path, options);
  if (options.escape != '"') {
    if (input.syntax.format != FileFormat::kCsv)
      return make_error(ErrorCode::kInvalidParameterValue, "--escape applies only to CSV");
    input.escape = CsvEscape{options.escape, options.skipped_line_count};
  }
  const bool is_json = input.syntax.format == FileFormat::kJsonLines;
  uint64_t head_bytes = is_json ? kJsonHeadBytes : kHeadBytes;
  SIDEDB_ASSIGN(std::string head, read_head(file, input, head_bytes));
  // A title has neither quotes nor escapes.
  const FileFormat first_line_format = options.skipped_line_count == 0 ? input.syntax.format : FileFormat::kJsonLines;
  if (head.size() == head_bytes &&
      find_line_terminator(std::string_view(head).substr(0, head.size() - 1), first_line_format).empty()) {
    head_bytes = kMaximumRecordBytes;
    SIDEDB_ASSIGN(head, read_head(file, input, head_bytes));
  }
  const std::string_view terminator = find_line_terminator(head, first_line_format);
  input.syntax.line_terminator = terminator == "\r" ? '\r' : '\n';
  input.syntax.has_crlf_terminator = terminator == "\r\n";
  if (head.starts_with(kByteOrderMark)) input.data_begin = kByteOrderMark.size();
  SIDEDB_TRY(skip_title_lines(head, input, options.skipped_line_count));
  // Another program may have written the title.
  const std::string_view record_terminator =
      find_line_terminator(std::string_view(head).substr(input.data_begin), input.syntax.format);
  if (terminator.ends_with('\n') && record_terminator.ends_with('\n'))
    input.syntax.has_crlf_terminator = record_terminator == "\r\n";

  if (is_json) {
    if (head.size() == kMaximumRecordBytes && head.find(input.syntax.line_terminator) == std::string::npos) {
      input.header_line = input.first_line;
      return make_record_size_error();
    }
    const auto keys = list_json_keys(std::string_view(head).substr(input.data_begin), input.syntax.line_terminator);
    if (!keys) input.header_line = input.first_line;
    SIDEDB_ASSIGN(input.header, keys);
    if (serialize(input.header).size() > kMaximumHeaderBytes) return make_header_size_error();
  } else if (options.has_header) {
    SIDEDB_TRY(read_header(head, input, options));
  }
  if (input.data_begin == head_bytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the header and the lines before it exceed {} bytes",
                      head_bytes);
  }
  if (input.needs_decoding()) return Ok{};
  SIDEDB_TRY(measure_text(file, input));
  SIDEDB_ASSIGN(input.digest, read_range_digest(file, 0, input.data_begin, input.data_end));
  return Ok{};
}

Result<std::vector<InputFile>> describe_parquet_ranges(File& file, InputFile input) {
  SIDEDB_ASSIGN(const ParquetDescription description, describe_parquet_file(file));
  input.syntax = {FileFormat::kText, kCopyTextDelimiter, '\n', std::string(kCopyTextNull)};
  input.header = description.column_names;
  if (serialize(input.header).size() > kMaximumHeaderBytes) return make_header_size_error();
  input.parquet_rows.emplace().string_columns = description.string_columns;
  std::vector<InputFile> ranges = {input};
  for (const uint64_t row_count : description.group_row_counts) {
    if (ranges.back().parquet_rows->row_count >= kMinimumParquetRangeRows) ranges.push_back(input);
    ranges.back().parquet_rows->row_count += row_count;
    input.parquet_rows->first_row += row_count;
    input.first_line += row_count;
  }
  for (size_t i = 0; i < ranges.size(); ++i) {
    ranges[i].parquet_rows->digest_begin = input.size_bytes * i / ranges.size();
    ranges[i].parquet_rows->digest_end = input.size_bytes * (i + 1) / ranges.size();
  }
  return ranges;
}

// A text may start with the same letters, as in PARENT_ID. In Parquet, a Thrift struct or a binary length follows them.
bool has_parquet_signature(std::string_view head) {
  return (head.starts_with("PAR1") || head.starts_with("PARE")) &&
         head.find_first_of("\0\x15"sv) != std::string_view::npos;
}

Result<std::vector<InputFile>> read_description(File& file, InputFile& input, const ReadOptions& options) {
  SIDEDB_ASSIGN(input.size_bytes, file.get_size());
  SIDEDB_ASSIGN(input.modification_time, file.get_modification_time());
  SIDEDB_ASSIGN(input.content_hash, compute_content_hash(file, input.size_bytes));
  if (options.has_only_records) {
    input.syntax = choose_syntax("", options);
    input.data_begin = options.skipped_line_count;
    input.first_line += options.skipped_line_count;
    SIDEDB_TRY(measure_text(file, input));
    input.data_end = input.size_bytes;
    SIDEDB_ASSIGN(input.digest, read_range_digest(file, 0, input.data_begin, input.data_end));
    return std::vector{input};
  }
  std::string head;
  SIDEDB_TRY(append_file_bytes(head, file, 0, std::min(input.size_bytes, kParquetHeadBytes)));
  if (options.format ? options.format == FileFormat::kParquet : has_parquet_signature(head)) {
    return describe_parquet_ranges(file, input);
  }
  input.compression = identify_compression(std::string_view(head).substr(0, kSignatureBytes));
  SIDEDB_TRY(describe_text(file, input, options));
  return std::vector{input};
}

}  // namespace

Result<std::vector<InputFile>> describe_input_file(File& file, const std::string& path, const ReadOptions& options) {
  InputFile input{.path = path};
  Result<std::vector<InputFile>> description = read_description(file, input, options);
  if (!description) return add_location(description.get_error(), format_header_location(input));
  return description;
}

Status measure_text(File& text, InputFile& input) {
  SIDEDB_ASSIGN(input.data_end, text.get_size());
  if (input.data_end < input.data_begin) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "the file changed during the load");
  }
  const uint64_t data_bytes = input.data_end - input.data_begin;
  const char terminator = input.syntax.line_terminator;
  std::string head;
  SIDEDB_TRY(append_file_bytes(head, text, input.data_begin, std::min(data_bytes, kHeadBytes)));
  input.estimated_record_bytes = head.size() / std::max<uint64_t>(count_occurrences(head, terminator), 1);

  // The last line may be the end-of-data marker of COPY, or the end-of-file character of DOS.
  std::string tail(1, terminator);
  const uint64_t tail_bytes = std::min<uint64_t>(data_bytes, kBlockSize);
  SIDEDB_TRY(append_file_bytes(tail, text, input.data_end - tail_bytes, tail_bytes));
  for (const std::string marker : {"\\.", "\\.\n", "\\.\r\n", "\\.\r", "\x1a"}) {
    if (tail.ends_with(terminator + marker)) input.data_end -= marker.size();
  }
  input.ends_inside_line = input.data_end == input.data_begin + data_bytes && tail.back() != terminator;
  return Ok{};
}

}  // namespace sidedb
