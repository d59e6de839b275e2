#include "log_node/log_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr uint16_t kFileFormatVersion = 1;
constexpr size_t kScanWindowBytes = size_t{4} << 20;

struct EntryHeader {
  uint64_t checksum;  // of the rest of the header and the payload
  uint32_t payload_bytes;
  uint16_t format_version;
  uint16_t starts_write;
  uint64_t term;
  uint64_t previous_term;
  uint64_t start_lsn;
  uint64_t boundary_lsn;
};
static_assert(sizeof(EntryHeader) == 48);

uint64_t compute_entry_checksum(std::string_view stored_entry, uint64_t salt, uint64_t offset) {
  return compute_checksum(stored_entry.substr(sizeof(EntryHeader::checksum)), salt + offset);
}

// The header of the entry at the start of bytes, if that entry is intact.
std::optional<EntryHeader> parse_entry_header(std::string_view bytes, uint64_t salt, uint64_t offset) {
  if (bytes.size() < sizeof(EntryHeader)) return std::nullopt;
  const auto header = load_fixed<EntryHeader>(bytes.data());
  const size_t stored_size = sizeof(EntryHeader) + header.payload_bytes;
  if (header.payload_bytes == 0 || header.payload_bytes > kMaximumLogEntryBytes || stored_size > bytes.size() ||
      header.checksum != compute_entry_checksum(bytes.substr(0, stored_size), salt, offset)) {
    return std::nullopt;
  }
  return header;
}

}  // namespace

std::string format_log_file_name(LogFileName name) {
  return fmt::format("log-{:016x}-{:016x}", name.sequence, name.salt);
}

std::optional<LogFileName> parse_log_file_name(std::string_view text) {
  const std::vector<std::string_view> parts = absl::StrSplit(text, '-');
  LogFileName name;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[1], &name.sequence) ||
      !absl::SimpleHexAtoi(parts[2], &name.salt) || format_log_file_name(name) != text) {
    return std::nullopt;
  }
  return name;
}

size_t get_stored_size(const LogEntry& entry) { return sizeof(EntryHeader) + entry.bytes.size(); }

std::string_view encode_log_write(const LogEntries& entries, uint64_t salt, uint64_t offset, AlignedBuffer& buffer) {
  size_t total_bytes = 0;
  for (const LogEntryPointer& entry : entries) total_bytes += get_stored_size(*entry);
  if (buffer.get_span().size() < total_bytes) buffer = AlignedBuffer(2 * total_bytes);

  char* const output = buffer.get_span().data();
  size_t size = 0;
  for (const LogEntryPointer& entry : entries) {
    store_fixed(output + size, EntryHeader{0, static_cast<uint32_t>(entry->bytes.size()), kFileFormatVersion, size == 0,
                                           entry->term.value, entry->previous_term.value, entry->start_lsn.value,
                                           entry->boundary_lsn.value});
    std::ranges::copy(entry->bytes, output + size + sizeof(EntryHeader));
    store_fixed(output + size, compute_entry_checksum({output + size, get_stored_size(*entry)}, salt, offset + size));
    size += get_stored_size(*entry);
  }
  std::fill(output + size, output + round_up_to_block(size), '\0');
  return {output, round_up_to_block(size)};
}

Status scan_log_file(const LogFile& file, uint64_t begin_offset, uint64_t end_offset,
                     absl::FunctionRef<void(ScannedEntry)> visit_entry) {
  // The buffer extends past the window by the largest entry that can start inside it.
  const AlignedBuffer buffer(std::min(end_offset - round_down_to_block(begin_offset),
                                      kScanWindowBytes + sizeof(EntryHeader) + kMaximumLogEntryBytes));
  bool expects_write_start = false;
  for (uint64_t offset = begin_offset; offset < end_offset;) {
    const uint64_t window_offset = round_down_to_block(offset);
    SIDEDB_ASSIGN(const size_t read_bytes, file.file->read(window_offset, buffer.get_span()));
    const std::string_view window = buffer.get_view().substr(0, read_bytes);
    while (offset < std::min(end_offset, window_offset + kScanWindowBytes)) {
      const std::string_view bytes = window.substr(std::min(offset - window_offset, window.size()));
      const std::optional<EntryHeader> header = parse_entry_header(bytes, file.name.salt, offset);
      // An entry in the middle of a write does not prove that the earlier part of that write was ever durable.
      expects_write_start = !header || (expects_write_start && header->starts_write == 0);
      if (expects_write_start) {
        offset = round_up_to_block(offset + 1);
        continue;
      }
      if (header->format_version != kFileFormatVersion) {
        return make_error(ErrorCode::kFeatureNotSupported, "{} has format version {}; this release reads {}",
                          format_log_file_name(file.name), header->format_version, kFileFormatVersion);
      }
      LogEntry entry{Term(header->term), Term(header->previous_term), Lsn(header->start_lsn), Lsn(header->boundary_lsn),
                     std::string(bytes.substr(sizeof(EntryHeader), header->payload_bytes))};
      visit_entry({std::move(entry), offset, header->starts_write != 0});
      offset += sizeof(EntryHeader) + header->payload_bytes;
    }
  }
  return Ok{};
}

}  // namespace sidedb
