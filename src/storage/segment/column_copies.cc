#include "storage/segment/column_copies.h"

#include "storage/segment/frame.h"
#include "storage/segment/page.h"

namespace sidedb {
namespace {

constexpr uint64_t kNarrowStringBytesPerRow = 2;
// Of one column in one stripe. It exceeds what the default policy copies, and keeps large values from being buffered.
constexpr uint64_t kMaximumCopyBytes = 4 << 20;

}  // namespace

void ColumnCopyWriter::add_page(std::span<const ChunkLocation> chunks, std::string_view chunk_bytes) {
  for (const auto& [column, offset, size] : chunks) {
    if (column == kKeyColumn || size <= kMaximumCopyBytes)
      open_columns_[column].bytes += chunk_bytes.substr(offset, size);
  }
  for (auto& [id, column] : open_columns_) {
    column.end_offsets.resize(open_page_count_);  // a new column is absent from the earlier pages
    column.end_offsets.push_back(column.bytes.size());
  }
  ++open_page_count_;
}

std::vector<ColumnId> ColumnCopyWriter::choose_columns(const StripeMetadata& stripe, uint64_t row_count,
                                                       uint64_t block_bytes) const {
  std::vector<ColumnId> columns{kKeyColumn};
  uint64_t total_bytes = block_bytes + open_columns_.at(kKeyColumn).bytes.size();
  std::vector<const ColumnStatistics*> wide_columns;
  for (const ColumnStatistics& statistics : stripe.columns) {
    if (find_constant(stripe, statistics.column) || statistics.size_bytes > kMaximumCopyBytes) continue;
    const bool is_narrow = (statistics.kind_mask & get_kind_bit(CellKind::kBytes)) == 0 ||
                           statistics.size_bytes <= row_count * kNarrowStringBytesPerRow;
    if (is_narrow && policy_.copies_narrow_columns) {
      columns.push_back(statistics.column);
      total_bytes += statistics.size_bytes;
    } else {
      wide_columns.push_back(&statistics);
    }
  }
  // Whole bytes per row, so that columns of similar size have the same order in most stripes.
  std::ranges::stable_sort(wide_columns, {}, [&](const auto* column) { return column->size_bytes / row_count; });
  for (const ColumnStatistics* statistics : wide_columns) {
    total_bytes += statistics->size_bytes;
    if (total_bytes <= row_count * policy_.maximum_bytes_per_row) columns.push_back(statistics->column);
  }
  return columns;
}

void ColumnCopyWriter::end_stripe(SegmentMetadata& metadata) {
  const std::span pages = std::span(metadata.pages).last(open_page_count_);
  const PageMetadata origin;
  const PageMetadata& previous = pages.size() == metadata.pages.size() ? origin : *(pages.data() - 1);
  for (const ColumnId id : choose_columns(metadata.stripes.back(), pages.back().end_row - previous.end_row,
                                          pages.back().end_offset - previous.end_offset)) {
    const StripeColumn& column = open_columns_.at(id);
    std::string& frame = pending_copies_[id].emplace_back(metadata.stripes.size() - 1).frame;
    frame.reserve(kFrameOverheadBytes + column.bytes.size() + pages.size() * sizeof(uint32_t));
    frame.append(kFrameHeaderBytes, 0).append(column.bytes);
    for (size_t i = 0; i < pages.size(); ++i) {
      append_fixed(frame, column.end_offsets[i]);
      pages[i].end_offset += column.end_offsets[i];
    }
    frame.append(sizeof(uint64_t), 0);
    pages.back().end_offset += frame.size() - column.bytes.size();
    pending_bytes_ += frame.size();
  }
  for (auto& [id, column] : open_columns_) {
    column.bytes.clear();
    column.end_offsets.clear();
  }
  open_page_count_ = 0;
}

Status ColumnCopyWriter::write_frames(uint64_t file_offset, SegmentMetadata& metadata, FrameWriter write_frame) {
  for (auto& [column, copies] : std::exchange(pending_copies_, {})) {
    for (auto& [stripe, frame] : copies) {
      seal_frame(frame.data(), frame.size(), file_offset);
      SIDEDB_TRY(write_frame(frame));
      metadata.stripes[stripe].copies.push_back(
          {column, static_cast<uint32_t>(frame.size()), file_offset, get_frame_checksum(frame)});
      file_offset += frame.size();
    }
  }
  pending_bytes_ = 0;
  return Ok{};
}

StripeColumnPointer parse_column_copy(std::string_view payload, size_t page_count) {
  if (payload.size() < page_count * sizeof(uint32_t)) return nullptr;
  const size_t chunk_bytes = payload.size() - page_count * sizeof(uint32_t);
  auto column =
      std::make_shared<StripeColumn>(std::string(payload.substr(0, chunk_bytes)), std::vector<uint32_t>(page_count));
  std::memcpy(column->end_offsets.data(), &payload[chunk_bytes], page_count * sizeof(uint32_t));
  if (!std::ranges::is_sorted(column->end_offsets) || column->end_offsets.back() != chunk_bytes) return nullptr;
  return column;
}

}  // namespace sidedb
