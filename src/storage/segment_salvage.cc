#include "storage/segment_salvage.h"

#include "storage/page.h"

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

KeyRange get_page_key_range(const Segment& segment, size_t page) {
  const SegmentMetadata& metadata = segment.get_metadata();
  const size_t stripe = segment.find_stripe_of_page(page);
  std::string end = make_next_key(metadata.pages[page].last_key);
  if (page == segment.get_first_page(stripe)) return {metadata.stripes[stripe].first_key, std::move(end)};
  // The versions of the previous page's last key may continue in this page.
  const std::string& previous_key = metadata.pages[page - 1].last_key;
  return {metadata.stripes[stripe].has_only_live_rows ? make_next_key(previous_key) : previous_key, std::move(end)};
}

KeyRanges find_corrupt_ranges(const Segment& segment, const KeyRange& range) {
  KeyRanges corrupt_ranges;
  for (size_t page = 0; page < segment.get_metadata().pages.size(); ++page) {
    KeyRange page_range = intersect_ranges(get_page_key_range(segment, page), range);
    if (page_range.is_empty() || segment.read_uncached_page(page)) continue;
    if (!corrupt_ranges.empty() && page_range.begin <= corrupt_ranges.back().end) {
      corrupt_ranges.back().end = std::move(page_range.end);
    } else {
      corrupt_ranges.push_back(std::move(page_range));
    }
  }
  return corrupt_ranges;
}

Status copy_versions(const Segment& segment, const KeyRanges& ranges, SegmentBuilder& output) {
  KeyBuffer buffer;
  for (size_t page_index = 0; page_index < segment.get_metadata().pages.size(); ++page_index) {
    if (!overlaps_any_range(get_page_key_range(segment, page_index), ranges)) continue;
    SIDEDB_ASSIGN(const std::shared_ptr<Page> page, segment.read_uncached_page(page_index));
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
