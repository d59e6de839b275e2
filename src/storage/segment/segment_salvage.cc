#include "storage/segment/segment_salvage.h"

#include "storage/segment/page.h"
#include "storage/shard/readahead_page_loader.h"

namespace sidedb {

bool overlaps_any_range(const KeyRange& range, const KeyRanges& ranges) {
  return std::ranges::any_of(ranges, [&](const KeyRange& other) { return range.overlaps(other); });
}

KeyRanges subtract_ranges(const KeyRange& range, KeyRanges excluded_ranges) {
  std::ranges::sort(excluded_ranges, {}, &KeyRange::begin);
  KeyRanges parts;
  KeyRange remaining = range;
  for (const KeyRange& excluded : excluded_ranges) {
    if (remaining.is_empty() || !remaining.overlaps(excluded)) continue;
    if (remaining.begin < excluded.begin) parts.push_back({remaining.begin, excluded.begin});
    if (excluded.end.empty()) return parts;
    remaining.begin = excluded.end;
  }
  if (!remaining.is_empty()) parts.push_back(std::move(remaining));
  return parts;
}

KeyRange get_block_key_range(const Segment& segment, size_t block) {
  const SegmentMetadata& metadata = segment.get_metadata();
  const size_t stripe = segment.find_stripe_of_page(segment.locate_block(block).page);
  std::string end = make_next_key(get_block_key(metadata, block));
  if (block == segment.get_first_block(segment.get_first_page(stripe))) {
    return {metadata.stripes[stripe].first_key, std::move(end)};
  }
  // The versions of the previous block's last key may continue in this block.
  const std::string previous_key(get_block_key(metadata, block - 1));
  return {metadata.stripes[stripe].has_only_live_rows ? make_next_key(previous_key) : previous_key, std::move(end)};
}

KeyRanges find_corrupt_ranges(const Segment& segment, const KeyRange& range) {
  KeyRanges corrupt_ranges;
  const ReadaheadPageLoader load_block;
  for (size_t block = 0; block < segment.get_metadata().blocks.size(); ++block) {
    KeyRange block_range = intersect_ranges(get_block_key_range(segment, block), range);
    if (block_range.is_empty() || load_block(segment, block)) continue;
    if (!corrupt_ranges.empty() && block_range.begin <= corrupt_ranges.back().end) {
      corrupt_ranges.back().end = std::move(block_range.end);
    } else {
      corrupt_ranges.push_back(std::move(block_range));
    }
  }
  return corrupt_ranges;
}

Status copy_versions(const Segment& segment, const KeyRanges& ranges, SegmentBuilder& output) {
  KeyBuffer buffer;
  const ReadaheadPageLoader load_block;
  for (size_t block = 0; block < segment.get_metadata().blocks.size(); ++block) {
    if (!overlaps_any_range(get_block_key_range(segment, block), ranges)) continue;
    SIDEDB_ASSIGN(const PagePointer contents, load_block(segment, block));
    const auto page = std::make_shared<Page>(*contents);
    SIDEDB_TRY(page->decode_columns({}));
    const KeyChunk& keys = page->get_keys();
    for (size_t row = 0; row < keys.get_row_count(); ++row) {
      const std::string_view key = keys.get_key(row, buffer);
      if (std::ranges::none_of(ranges, [&](const KeyRange& range) { return range.contains(key); })) continue;
      const auto [kind, stamp] = keys.get_header(row, std::nullopt);
      SIDEDB_TRY(kind == VersionKind::kTombstone ? output.append_row(key, kind, stamp, {})
                                                 : output.append_page_row(key, stamp, page->get_decoded_page(), row));
    }
  }
  return Ok{};
}

}  // namespace sidedb
