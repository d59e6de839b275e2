// Splits key ranges in the direction of a read, and traverses ordered containers within them.
#pragma once

#include "common/key_range.h"

namespace sidedb {

// Removes key, and everything that a read in direction reaches after it, from range.
inline void truncate_range(KeyRange& range, Direction direction, std::string_view key) {
  if (direction == Direction::kForward) {
    range.end = key;
  } else {
    range.begin = make_next_key(key);
  }
}

// Calls visit(key, value) for the elements of a string-keyed map in range, in direction. If there are more than limit,
// range is truncated to those visited.
template <typename OrderedMap, typename Visitor>
void visit_range(const OrderedMap& map, KeyRange& range, Direction direction, size_t limit, Visitor visit) {
  const auto visit_from = [&](auto element, auto end) {
    for (size_t count = 0; element != end && range.contains(element->first); ++element, ++count) {
      if (count == limit) return truncate_range(range, direction, element->first);
      visit(element->first, element->second);
    }
  };
  if (direction == Direction::kForward) {
    visit_from(map.lower_bound(range.begin), map.end());
  } else {
    visit_from(std::make_reverse_iterator(range.end.empty() ? map.end() : map.lower_bound(range.end)), map.rend());
  }
}

}  // namespace sidedb
