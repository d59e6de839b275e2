#include "loader/input/file_description.h"

#include "common/bytes.h"
#include "loader/csv/character_mask.h"
#include "loader/csv/csv_split.h"
#include "loader/csv/csv_tokenizer.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
// Holds the longest header: 1,600 names of 63 bytes.
constexpr uint64_t kHeadBytes = uint64_t{128} << 10;
// Fingerprints of published loads are kept for good, so these three constants are a stored format.
constexpr uint64_t kMaximumFullyHashedBytes = uint64_t{4} << 20;
constexpr uint64_t kHashSampleCount = 32;
constexpr uint64_t kHashSampleBytes = 4096;

Result<uint64_t> find_data_end(File& file, uint64_t size_bytes) {
  for (uint64_t end = size_bytes; end > 0;) {
    const uint64_t begin = end - std::min<uint64_t>(end, kBlockSize);
    std::string block;
    SIDEDB_TRY(append_file_bytes(block, file, begin, end - begin));
    if (const size_t last = block.find_last_not_of("\r\n"); last != std::string::npos) return begin + last + 1;
    end = begin;
  }
  return uint64_t{0};
}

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

Result<std::vector<std::string>> parse_header(std::string head) {
  if (head.starts_with(kByteOrderMark)) head.erase(0, kByteOrderMark.size());
  if (head.empty()) {
    return make_error(ErrorCode::kBadCopyFileFormat, "no header line: the file is empty or is not a regular file");
  }
  if (!validate_utf8(std::string_view(head).substr(0, head.find_first_of("\r\n")))) {
    return make_error(ErrorCode::kBadCopyFileFormat,
                      "the header is not UTF-8 text; only uncompressed CSV in UTF-8 is supported");
  }
  CsvTokenizer tokenizer(head);
  SIDEDB_ASSIGN(const auto fields, tokenizer.read_record());
  std::vector<std::string> header;
  for (const CsvField& field : fields) header.emplace_back(field.text);
  return header;
}

Status read_description(File& file, InputFile& input) {
  SIDEDB_ASSIGN(input.size_bytes, file.get_size());
  SIDEDB_ASSIGN(input.data_end, find_data_end(file, input.size_bytes));
  SIDEDB_ASSIGN(input.content_hash, compute_content_hash(file, input.size_bytes));
  std::string head;
  SIDEDB_TRY(append_file_bytes(head, file, 0, std::min(input.data_end, kHeadBytes)));
  input.estimated_record_bytes = head.size() / std::max<uint64_t>(count_occurrences<'\n'>(head), 1);
  SIDEDB_ASSIGN(input.header, parse_header(std::move(head)));
  return Ok{};
}

}  // namespace

Result<InputFile> describe_input_file(FileSystem& file_system, const std::string& path) {
  SIDEDB_ASSIGN(const auto file, file_system.open_file(path, OpenMode::kRead, Caching::kBuffered));
  InputFile input{.path = path};
  const Status status = read_description(*file, input);
  if (status.has_error(ErrorCode::kBadCopyFileFormat)) {
    return make_error(ErrorCode::kBadCopyFileFormat, "{}, line 1: {}", path, status.get_error().message);
  }
  SIDEDB_TRY(status);
  return input;
}

}  // namespace sidedb
