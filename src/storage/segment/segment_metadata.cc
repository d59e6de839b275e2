#include "storage/segment/segment_metadata.h"

#include <algorithm>
#include <span>
#include <utility>

namespace sidedb {
namespace {

bool is_inside_data(uint64_t offset, uint64_t size_bytes, uint64_t metadata_offset) {
  return offset <= metadata_offset && size_bytes <= metadata_offset - offset;
}

bool are_block_keys_valid(const SegmentMetadata& metadata) {
  uint32_t key_offset = 0;
  for (size_t block = 0; block < metadata.blocks.size(); ++block) {
    const uint32_t end_offset = metadata.blocks[block].key_end_offset;
    if (end_offset <= std::exchange(key_offset, end_offset) || end_offset > metadata.block_keys.size() ||
        (block > 0 && get_block_key(metadata, block) < get_block_key(metadata, block - 1))) {
      return false;
    }
  }
  return true;
}

bool is_page_valid(const SegmentMetadata& metadata, const PageMetadata& previous, const PageMetadata& page,
                   uint64_t metadata_offset) {
  if (page.end_offset <= previous.end_offset || page.end_row <= previous.end_row ||
      page.end_row - previous.end_row > kMaximumPageRows || page.end_block <= previous.end_block ||
      page.end_block > metadata.blocks.size() || (page.layout.empty() && page.end_block > previous.end_block + 1)) {
    return false;
  }
  BlockMetadata last;
  for (const BlockMetadata& block : std::span(metadata.blocks).first(page.end_block).subspan(previous.end_block)) {
    if (block.end_offset <= last.end_offset || block.end_row <= last.end_row) return false;
    last = block;
  }
  return last.end_row == page.end_row - previous.end_row &&
         get_block_key(metadata, page.end_block - 1) == page.last_key &&
         is_inside_data(page.file_offset, last.end_offset, metadata_offset);
}

// The pages must be valid.
bool is_stripe_valid(const SegmentMetadata& metadata, const StripeMetadata& stripe, size_t first_page,
                     uint64_t metadata_offset) {
  if (stripe.end_page <= first_page || stripe.end_page > metadata.pages.size() || stripe.first_key.empty())
    return false;
  uint64_t offset = metadata.pages[first_page].file_offset;
  for (const PageMetadata& page : std::span(metadata.pages).first(stripe.end_page).subspan(first_page)) {
    if (page.file_offset != offset || page.layout.empty() != stripe.copies.empty()) return false;
    offset += metadata.blocks[page.end_block - 1].end_offset;
  }
  for (size_t i = 0; i < stripe.copies.size(); ++i) {
    const auto [column, size_bytes, file_offset, checksum] = stripe.copies[i];
    if (i == 0 ? column != kKeyColumn : column <= stripe.copies[i - 1].column) return false;
    if (size_bytes == 0 || !is_inside_data(file_offset, size_bytes, metadata_offset)) return false;
  }
  return std::ranges::all_of(stripe.columns, [&](const auto& column) { return column.size_bytes <= metadata_offset; });
}

}  // namespace

void derive_plain_blocks(SegmentMetadata& metadata) {
  metadata.blocks.clear();
  metadata.block_keys.clear();
  uint64_t offset = 0;
  uint64_t row_count = 0;
  for (PageMetadata& page : metadata.pages) {
    append_block(metadata, page.end_offset - offset, page.end_row - row_count, page.last_key);
    page.file_offset = std::exchange(offset, page.end_offset);
    page.end_block = metadata.blocks.size();
    row_count = page.end_row;
  }
}

bool is_metadata_valid(const SegmentMetadata& metadata, uint64_t metadata_offset) {
  if (!are_block_keys_valid(metadata)) return false;
  const PageMetadata origin;
  const PageMetadata* previous = &origin;
  for (const PageMetadata& page : metadata.pages) {
    if (!is_page_valid(metadata, *std::exchange(previous, &page), page, metadata_offset)) return false;
  }
  size_t end_page = 0;
  for (const StripeMetadata& stripe : metadata.stripes) {
    if (!is_stripe_valid(metadata, stripe, std::exchange(end_page, stripe.end_page), metadata_offset)) return false;
  }
  return end_page > 0 && end_page == metadata.pages.size() && previous->end_offset == metadata_offset &&
         previous->end_block == metadata.blocks.size();
}

}  // namespace sidedb
