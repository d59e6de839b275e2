#include "storage/page_stream_verifier.h"

#include "storage/chunk_checksum.h"
#include "storage/page.h"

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

void PageStreamVerifier::append_bytes(std::string_view bytes) {
  if (has_stopped_) return;
  std::string_view remaining = pending_bytes_.append(bytes);
  while (const size_t size = measure_intact_page(page_end_offsets_.size(), remaining)) {
    page_end_offsets_.push_back((page_end_offsets_.empty() ? 0 : page_end_offsets_.back()) + size);
    remaining.remove_prefix(size);
  }
  has_stopped_ = remaining.size() > kMaximumPendingBytes;
  std::string(has_stopped_ ? std::string_view() : remaining).swap(pending_bytes_);
}

bool PageStreamVerifier::has_verified_pages(const SegmentMetadata& metadata) const {
  return std::ranges::equal(page_end_offsets_, metadata.pages, {}, {}, &PageMetadata::end_offset);
}

}  // namespace sidedb
