// Segment::verify_contents().
#include "storage/encoding/chunk_checksum.h"
#include "storage/segment/page.h"

namespace sidedb {
namespace {

constexpr uint64_t kCopyReadBytes = 1 << 20;

// Whether block has the keys and headers of page's rows from first_row on.
bool has_same_versions(const KeyChunk& block, const KeyChunk& page, size_t first_row) {
  KeyBuffer block_buffer;
  KeyBuffer page_buffer;
  for (size_t row = 0; row < block.get_row_count(); ++row) {
    if (block.get_key(row, block_buffer) != page.get_key(first_row + row, page_buffer) ||
        block.get_header(row, std::nullopt) != page.get_header(first_row + row, std::nullopt)) {
      return false;
    }
  }
  return true;
}

}  // namespace

Status Segment::verify_stripe(size_t stripe, std::string& previous_key) const {
  const auto [begin, end] = locate_stripe(stripe);
  SIDEDB_ASSIGN(const FileBytes bytes, read_bytes(begin, end));
  SIDEDB_ASSIGN(const auto pages, parse_stripe_pages(bytes, stripe));
  KeyBuffer buffer;
  bool is_valid = pages[0]->get_keys().get_key(0, buffer) == metadata_.stripes[stripe].first_key;
  for (size_t page = get_first_page(stripe); page < get_first_page(stripe + 1); ++page) {
    const KeyChunk& keys = pages[page - get_first_page(stripe)]->get_keys();
    for (size_t block = get_first_block(page); block < get_first_block(page + 1); ++block) {
      const BlockLocation location = locate_block(page, block);
      for (size_t row = location.first_row; row < location.end_row; ++row) {
        const std::string_view key = keys.get_key(row, buffer);
        is_valid &= previous_key <= key;
        previous_key = key;
      }
      is_valid &= previous_key == get_block_key(metadata_, block);
      if (metadata_.pages[page].layout.empty()) continue;
      SIDEDB_ASSIGN(const PagePointer contents, parse_block(bytes, location));
      is_valid &= has_same_versions(contents->get_keys(), keys, location.first_row);
    }
    if (!is_valid) return make_corruption_error(fmt::format("the keys of page {} do not match the page index", page));
  }
  return Ok{};
}

// In file order, so that small copies share a read.
Status Segment::verify_copies(const ProgressCallback& on_progress) const {
  std::vector<std::pair<const ColumnCopy*, size_t>> copies;  // with their stripes
  for (size_t stripe = 0; stripe < metadata_.stripes.size(); ++stripe) {
    for (const ColumnCopy& copy : metadata_.stripes[stripe].copies) copies.emplace_back(&copy, stripe);
  }
  std::ranges::sort(copies, {}, [](const auto& entry) { return entry.first->file_offset; });
  FileBytes bytes;
  for (const auto& [copy, stripe] : copies) {
    const uint64_t end = copy->file_offset + copy->size_bytes;
    if (!bytes.contains_range(copy->file_offset, end)) {
      if (on_progress) SIDEDB_TRY(on_progress());
      const uint64_t readahead_end = std::min(copy->file_offset + kCopyReadBytes, metadata_.pages.back().end_offset);
      SIDEDB_ASSIGN(bytes, read_bytes(copy->file_offset, std::max(end, readahead_end)));
    }
    SIDEDB_ASSIGN(const StripeColumnPointer chunks, parse_copy(bytes, stripe, *copy));
    for (size_t i = 0; i < chunks->end_offsets.size(); ++i) {
      const size_t page = get_first_page(stripe) + i;
      if (!chunks->get_chunk(i).empty() && !is_chunk_intact(chunks->get_chunk(i), page, copy->column)) {
        return make_chunk_error(page, copy->column);
      }
    }
  }
  return Ok{};
}

Status Segment::verify_contents(const ProgressCallback& on_progress) const {
  SIDEDB_ASSIGN(const FileBytes footer, read_bytes(metadata_.pages.back().end_offset, summary_.size_bytes));
  if (compute_checksum(footer.get_range(metadata_.pages.back().end_offset, summary_.size_bytes)) !=
      summary_.footer_hash) {
    return make_corruption_error("the footer changed after the file was opened");
  }
  std::string previous_key;
  for (size_t stripe = 0; stripe < metadata_.stripes.size(); ++stripe) {
    if (on_progress) SIDEDB_TRY(on_progress());
    SIDEDB_TRY(verify_stripe(stripe, previous_key));
  }
  return verify_copies(on_progress);
}

}  // namespace sidedb
