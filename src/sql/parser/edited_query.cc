#include "sql/parser/edited_query.h"

#include <algorithm>
#include <ranges>

namespace sidedb {

void EditedQuery::insert_texts(std::span<const Insertion> insertions) {
  if (insertions.empty()) return;
  std::vector<InsertedRange>& ranges = edits_.emplace_back();
  std::string new_text;
  size_t copied_size = 0;
  for (const Insertion& insertion : insertions) {
    new_text.append(text_, copied_size, insertion.offset - copied_size);
    copied_size = insertion.offset;
    ranges.push_back({insertion.offset, new_text.size(), new_text.size() + insertion.text.size()});
    new_text += insertion.text;
  }
  new_text.append(text_, copied_size);
  text_ = std::move(new_text);
}

size_t EditedQuery::get_original_offset(size_t offset) const {
  for (const std::vector<InsertedRange>& ranges : edits_ | std::views::reverse) {
    const auto next = std::ranges::upper_bound(ranges, offset, {}, &InsertedRange::new_begin);
    if (next != ranges.begin()) offset = next[-1].old_offset + offset - std::min(offset, next[-1].new_end);
  }
  return offset;
}

}  // namespace sidedb
