// The footer of a segment file. Stored: see common/serialization.h before changing it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/key_range.h"
#include "common/lsn_set.h"
#include "common/row.h"
#include "common/version.h"
#include "storage/segment/key_filter.h"

namespace sidedb {

constexpr uint32_t kSegmentFormatVersion = 3;
constexpr uint32_t kOldestSegmentFormatVersion = 1;
constexpr uint32_t kSegmentMagic = 0x47455353;  // "SSEG"
constexpr size_t kSampledByteCount = 128;
constexpr uint32_t kMaximumPageRows = 1024;
// The chunk of a page that holds its keys, version kinds and stamps.
constexpr ColumnId kKeyColumn{0};

// The last bytes of the file. The serialized SegmentMetadata starts at metadata_offset, and zeros fill the gap.
struct SegmentTrailer {
  uint64_t metadata_offset;
  uint64_t metadata_bytes;
  uint64_t checksum;
  uint32_t format_version;
  uint32_t magic;
};

// footer is the bytes from metadata_offset to the end of the file. The checksum covers all but the checksum field.
inline uint64_t compute_footer_checksum(std::string_view footer) {
  const size_t checksum_offset = footer.size() - sizeof(SegmentTrailer) + offsetof(SegmentTrailer, checksum);
  return compute_checksum(footer.substr(0, checksum_offset),
                          load_fixed<uint64_t>(&footer[checksum_offset + sizeof(uint64_t)]));
}

constexpr uint8_t get_kind_bit(CellKind kind) { return 1 << static_cast<int>(kind); }

// Maps a cell to an integer of the same order. Byte strings are truncated to 8 bytes, so they may compare as equal.
constexpr uint64_t get_sort_prefix(int64_t value) {
  return static_cast<uint64_t>(value) ^ uint64_t { 1 } << 63;
}
inline uint64_t get_sort_prefix(std::string_view value) {
  if (value.size() >= 8) return __builtin_bswap64(load_fixed<uint64_t>(value.data()));
  uint64_t prefix = 0;
  for (size_t i = 0; i < value.size(); ++i) prefix |= uint64_t{static_cast<uint8_t>(value[i])} << (56 - 8 * i);
  return prefix;
}

// One column of one stripe.
struct ColumnStatistics {
  ColumnId column;
  uint8_t kind_mask = 0;  // get_kind_bit() of every cell of an existing row
  uint64_t size_bytes = 0;
  uint64_t minimum = UINT64_MAX;  // get_sort_prefix() of the integer and byte string cells
  uint64_t maximum = 0;
};

// A page is either cut into row blocks, or plain. A plain page is stored whole, and counts as its own only block.
struct PageMetadata {
  uint64_t end_offset = 0;  // the stored bytes up to and including this page, with their column copies
  uint64_t end_row = 0;     // the number of rows up to and including this page
  std::string last_key;
  // Format 1 does not store the other fields. Segment derives them.
  uint64_t file_offset = 0;  // of its first block; the blocks of a stripe are adjacent
  uint32_t end_block = 0;
  std::string layout;  // see row_blocks.h; empty if the page is plain
};

// The footer has this checksum of each block and column copy. Their own checksums would also accept the bytes that
// another segment had at the same offset, as a lost write leaves them. A frame ends with a checksum of its contents.
inline uint32_t get_frame_checksum(std::string_view frame) {
  return load_fixed<uint32_t>(&frame[frame.size() - sizeof(uint32_t)]);
}
inline uint32_t compute_plain_page_checksum(std::string_view page) {
  return static_cast<uint32_t>(compute_checksum(page));
}

// The unit of row and range reads.
struct BlockMetadata {
  uint32_t end_offset = 0;      // from the page's file_offset
  uint32_t end_row = 0;         // from the page's first row
  uint32_t key_end_offset = 0;  // of its last key in SegmentMetadata::block_keys
  uint32_t checksum = 0;        // from format 3 on
};

// The frame that holds the chunks of one column of one stripe.
struct ColumnCopy {
  ColumnId column;
  uint32_t size_bytes = 0;
  uint64_t file_offset = 0;
  uint32_t checksum = 0;  // from format 3 on
};

// Consecutive pages: the unit of a scan's caching and skipping.
struct StripeMetadata {
  uint32_t end_page = 0;
  std::string first_key;
  bool has_only_live_rows = true;  // no tombstone, and no version that follows another of its key
  Lsn maximum_visibility;
  std::vector<ColumnStatistics> columns;  // ascending; without the columns that are absent from all rows
  std::vector<ColumnCopy> copies;         // ascending, starting with kKeyColumn; empty if its pages are plain
  bool has_only_tombstones = false;       // releases up to 0.3.0 do not store it
};

struct StoredDictionary {
  ColumnId column;
  std::string bytes;  // see Dictionary
};

struct SegmentMetadata {
  std::vector<PageMetadata> pages;
  std::vector<StripeMetadata> stripes;
  std::vector<StoredDictionary> dictionaries;  // ascending
  KeyFilter key_filter;
  uint64_t key_count = 0;
  uint64_t tombstone_count = 0;
  VersionStamp minimum_stamp;
  VersionStamp maximum_stamp;
  Lsn minimum_visibility;
  Lsn maximum_visibility;
  // Format 1 does not store the other fields.
  std::vector<BlockMetadata> blocks;
  std::string block_keys;
  uint64_t data_checksum = 0;  // depends on every byte before the footer
  // Format 2 does not store the other fields.
  std::vector<std::string> sampled_keys;  // each of a random stored byte; none in a small segment or an index
  uint64_t superseded_bytes = 0;          // about the size of the versions that follow another of their key
  // For those of kSampledByteCount random bytes that belong to such a version: the positions at which it may win.
  std::vector<LsnRange> superseded_lifetimes;
};

inline KeyRange get_key_range(const SegmentMetadata& metadata) {
  return {metadata.stripes.front().first_key, make_next_key(metadata.pages.back().last_key)};
}

// Null if no element of the ascending `entries` has the column.
template <typename Entries, typename Entry = std::ranges::range_value_t<Entries>>
const Entry* find_column_entry(const Entries& entries, ColumnId column) {
  const auto found = std::ranges::lower_bound(entries, column, {}, &Entry::column);
  return found != entries.end() && found->column == column ? &*found : nullptr;
}

// Null if the column is absent from all rows. Most tables have consecutive column ids, which saves the search.
inline const ColumnStatistics* find_statistics(const StripeMetadata& stripe, ColumnId column) {
  const size_t index = column.value - 1;
  if (index < stripe.columns.size() && stripe.columns[index].column == column) return &stripe.columns[index];
  return find_column_entry(stripe.columns, column);
}

// If there is a result, it is the cell of every row of the stripe.
inline std::optional<int64_t> find_constant(const StripeMetadata& stripe, ColumnId column) {
  const ColumnStatistics* statistics = find_statistics(stripe, column);
  if (statistics == nullptr || statistics->kind_mask != get_kind_bit(CellKind::kInteger) ||
      statistics->minimum != statistics->maximum) {
    return std::nullopt;
  }
  return static_cast<int64_t>(statistics->minimum ^ get_sort_prefix(int64_t{0}));
}

// The last key of a block.
inline std::string_view get_block_key(const SegmentMetadata& metadata, size_t block) {
  const char* const keys = metadata.block_keys.data();
  return {keys + (block == 0 ? 0 : metadata.blocks[block - 1].key_end_offset),
          keys + metadata.blocks[block].key_end_offset};
}

// end_offset and end_row are relative to the block's page.
inline void append_block(SegmentMetadata& metadata, uint32_t end_offset, uint32_t end_row, std::string_view last_key) {
  metadata.block_keys += last_key;
  metadata.blocks.push_back({end_offset, end_row, static_cast<uint32_t>(metadata.block_keys.size())});
}

// Fills the fields that format 1 does not store.
void derive_plain_blocks(SegmentMetadata& metadata);
// Checks what the readers rely on to stay within bounds.
bool is_metadata_valid(const SegmentMetadata& metadata, uint64_t metadata_offset);

}  // namespace sidedb
