#include "log_node/log_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>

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

struct WriteTrailer {
  uint64_t checksum;  // as that of an entry
  uint64_t term;
  uint64_t boundary_lsn;
};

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

// The position in the trailer at the end of bytes, which end at end_offset, if that trailer is intact.
std::optional<LogPosition> parse_trailer(std::string_view bytes, uint64_t salt, uint64_t end_offset) {
  if (bytes.size() < sizeof(WriteTrailer)) return std::nullopt;
  bytes.remove_prefix(bytes.size() - sizeof(WriteTrailer));
  const auto trailer = load_fixed<WriteTrailer>(bytes.data());
  if (trailer.checksum != compute_entry_checksum(bytes, salt, end_offset - sizeof trailer)) return std::nullopt;
  return LogPosition{Term(trailer.term), Lsn(trailer.boundary_lsn)};
}

// As File::read(), but an unreadable block is filled with zeros, and its offset is added to unreadable_offsets.
Result<size_t> read_readable_blocks(File& file, uint64_t offset, std::span<char> buffer,
                                    std::set<uint64_t>& unreadable_offsets) {
  Result<size_t> read_bytes = file.read(offset, buffer);
  if (!read_bytes.has_error(ErrorCode::kDataCorrupted)) return read_bytes;
  if (buffer.size() == kBlockSize) {
    std::ranges::fill(buffer, '\0');
    unreadable_offsets.insert(offset);
    return kBlockSize;
  }
  const size_t half_size = round_up_to_block(buffer.size() / 2);
  SIDEDB_ASSIGN(const size_t first_bytes,
                read_readable_blocks(file, offset, buffer.first(half_size), unreadable_offsets));
  if (first_bytes < half_size) return first_bytes;
  SIDEDB_ASSIGN(const size_t second_bytes,
                read_readable_blocks(file, offset + half_size, buffer.subspan(half_size), unreadable_offsets));
  return first_bytes + second_bytes;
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

size_t compute_write_size(const LogEntries& entries) {
  size_t size = sizeof(WriteTrailer);
  for (const LogEntryPointer& entry : entries) size += get_stored_size(*entry);
  return round_up_to_block(size);
}

uint64_t compute_write_end(const ScannedEntry& scanned) {
  return round_up_to_block(scanned.offset + get_stored_size(scanned.entry) + sizeof(WriteTrailer));
}

std::string_view encode_log_write(const LogEntries& entries, uint64_t salt, uint64_t offset, AlignedBuffer& buffer) {
  const size_t total_bytes = compute_write_size(entries);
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
  const size_t trailer_offset = total_bytes - sizeof(WriteTrailer);
  char* const trailer = output + trailer_offset;
  std::fill(output + size, trailer, '\0');
  store_fixed(trailer, WriteTrailer{0, entries.back()->term.value, entries.back()->boundary_lsn.value});
  store_fixed(trailer, compute_entry_checksum({trailer, sizeof(WriteTrailer)}, salt, offset + trailer_offset));
  return {output, total_bytes};
}

Result<ScanSummary> scan_log_file(const LogFile& file, uint64_t begin_offset, uint64_t end_offset,
                                  absl::FunctionRef<void(ScannedEntry)> visit_entry) {
  // The buffer extends past the window by the largest entry that can start inside it.
  const AlignedBuffer buffer(std::min(end_offset - round_down_to_block(begin_offset),
                                      kScanWindowBytes + sizeof(EntryHeader) + kMaximumLogEntryBytes));
  ScanSummary summary;
  std::set<uint64_t> unreadable_offsets;
  bool expects_write_start = false;
  for (uint64_t offset = begin_offset; offset < end_offset;) {
    const uint64_t window_offset = round_down_to_block(offset);
    SIDEDB_ASSIGN(const size_t read_bytes,
                  read_readable_blocks(*file.file, window_offset, buffer.get_span(), unreadable_offsets));
    const std::string_view window = buffer.get_view().substr(0, read_bytes);
    while (offset < std::min(end_offset, window_offset + kScanWindowBytes)) {
      const std::string_view bytes = window.substr(std::min(offset - window_offset, window.size()));
      const std::optional<EntryHeader> header = parse_entry_header(bytes, file.name.salt, offset);
      // An entry in the middle of a write does not prove that the earlier part of that write was ever durable.
      expects_write_start = !header || (expects_write_start && header->starts_write == 0);
      if (expects_write_start) {
        const uint64_t block_end = round_up_to_block(offset + 1);
        summary.append_summary({parse_trailer(bytes.substr(0, block_end - offset), file.name.salt, block_end),
                                unreadable_offsets.contains(block_end - kBlockSize)});
        offset = block_end;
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
  return summary;
}

}  // namespace sidedb
