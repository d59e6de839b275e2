#include "storage/segment/page_stream_verifier.h"

#include <ranges>

#include "storage/encoding/chunk_checksum.h"
#include "storage/segment/frame.h"
#include "storage/segment/page.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumPendingBytes = size_t{1} << 20;

// Zero unless bytes starts with the complete and intact page.
size_t measure_intact_page(size_t page, std::string_view bytes) {
  const std::vector<ChunkLocation> chunks = read_page_directory(page, bytes);
  const bool is_intact = !chunks.empty() && std::ranges::all_of(chunks, [&](const ChunkLocation& chunk) {
    return is_chunk_intact(bytes.substr(chunk.offset, chunk.size), page, chunk.column);
  });
  return is_intact ? chunks.back().offset + chunks.back().size : 0;
}

}  // namespace

std::string_view PageStreamVerifier::verify_prefix(std::string_view bytes) {
  for (;;) {
    size_t size = read_frame_size(bytes);
    if (size == 0) {
      size = measure_intact_page(page_end_offsets_.size(), bytes);
      if (size == 0) return bytes;
      page_end_offsets_.push_back(verified_bytes_ + size);
    } else if (!verify_frame(bytes.substr(0, size), verified_bytes_)) {
      return bytes;
    }
    verified_bytes_ += size;
    bytes.remove_prefix(size);
  }
}

void PageStreamVerifier::append_bytes(std::string_view bytes) {
  if (has_stopped_) return;
  // Completing a pending frame first saves copying the bytes after it.
  if (const size_t frame_bytes = read_frame_size(pending_bytes_); frame_bytes > pending_bytes_.size()) {
    const std::string_view frame_end = bytes.substr(0, frame_bytes - pending_bytes_.size());
    bytes.remove_prefix(frame_end.size());
    if (verify_prefix(pending_bytes_.append(frame_end)).empty()) pending_bytes_.clear();
  }
  const std::string_view remaining = verify_prefix(pending_bytes_.empty() ? bytes : pending_bytes_.append(bytes));
  has_stopped_ = remaining.size() > kMaximumPendingBytes;
  std::string(has_stopped_ ? std::string_view() : remaining).swap(pending_bytes_);
}

bool PageStreamVerifier::has_verified_pages(const SegmentMetadata& metadata) const {
  const auto is_plain = [](const PageMetadata& page) { return page.layout.empty(); };
  return verified_bytes_ == metadata.pages.back().end_offset &&
         std::ranges::equal(page_end_offsets_, metadata.pages | std::views::filter(is_plain), {}, {},
                            &PageMetadata::end_offset);
}

}  // namespace sidedb
