#include "storage/page_filter.h"

#include "storage/column_chunk.h"

namespace sidedb {
namespace {

// After this many pages with a match and none without, the bounds are taken to be unselective in the stripe.
constexpr size_t kUnselectivePageCount = 2;

template <typename Bound, typename Value>
bool is_within_bounds(Value value, const ColumnBounds& bounds) {
  const Bound* minimum = bounds.minimum ? std::get_if<Bound>(&*bounds.minimum) : nullptr;
  const Bound* maximum = bounds.maximum ? std::get_if<Bound>(&*bounds.maximum) : nullptr;
  return (minimum == nullptr || value >= *minimum) && (maximum == nullptr || value <= *maximum);
}

// An absent cell stands for a default value that storage does not know.
bool may_match_bounds(const DecodedColumn& cells, size_t row_count, const ColumnBounds& bounds) {
  if (cells.has_kind(CellKind::kAbsent)) return true;
  if (cells.has_only_kind(CellKind::kInteger)) {
    return std::ranges::any_of(std::span(cells.integers).first(row_count),
                               [&](int64_t value) { return is_within_bounds<int64_t>(value, bounds); });
  }
  for (size_t row = 0; row < row_count; ++row) {
    const Cell cell = cells.get_cell(row);
    if (cell.kind == CellKind::kInteger && is_within_bounds<int64_t>(cell.integer, bounds)) return true;
    if (cell.kind == CellKind::kBytes && is_within_bounds<std::string>(cell.bytes, bounds)) return true;
  }
  return false;
}

}  // namespace

Result<std::vector<bool>> find_excluded_pages(const Segment& segment, size_t stripe,
                                              std::span<const ColumnBounds> bounds) {
  const size_t first_page = segment.get_first_page(stripe);
  std::vector<bool> excluded_pages(segment.get_first_page(stripe + 1) - first_page);
  DecodedColumn cells;
  for (const ColumnBounds& column_bounds : bounds) {
    const ColumnId id = column_bounds.column;
    const StripeColumnPointer column = id == kKeyColumn ? nullptr : segment.find_cached_column(stripe, id);
    bool is_selective = false;
    for (size_t i = 0; column != nullptr && i < excluded_pages.size() && (is_selective || i < kUnselectivePageCount);
         ++i) {
      const size_t row_count = segment.get_page_row_count(first_page + i);
      const auto chunk = ColumnChunk::parse_bytes(column->get_chunk(i), row_count, segment.find_dictionary(id));
      const ColumnChunk::Slice slice{chunk ? &*chunk : nullptr, {nullptr, row_count}};
      if (!chunk || !ColumnChunk::decode_slices({&slice, 1}, cells))
        return segment.make_chunk_error(first_page + i, id);
      if (!may_match_bounds(cells, row_count, column_bounds)) excluded_pages[i] = is_selective = true;
    }
  }
  return excluded_pages;
}

}  // namespace sidedb
