// Half-open ranges of memcomparable keys. A key is never empty.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace sidedb {

enum class Direction : uint8_t { kForward, kBackward };

// [begin, end). An empty end means unbounded, so the default range holds every key.
struct KeyRange {
  std::string begin;
  std::string end;

  bool is_before_end(std::string_view key) const { return end.empty() || key < end; }
  bool contains(std::string_view key) const { return key >= begin && is_before_end(key); }
  bool is_empty() const { return !is_before_end(begin); }
  bool overlaps(const KeyRange& other) const { return is_before_end(other.begin) && other.is_before_end(begin); }
  bool operator==(const KeyRange&) const = default;
};

inline KeyRange intersect_ranges(const KeyRange& left, const KeyRange& right) {
  return {std::max(left.begin, right.begin),
          !right.end.empty() && left.is_before_end(right.end) ? right.end : left.end};
}

// The smallest key that is greater than key.
inline std::string make_next_key(std::string_view key) { return std::string(key) + '\0'; }

// The range of all keys that start with prefix.
inline KeyRange make_prefix_range(std::string_view prefix) {
  std::string end(prefix);
  while (!end.empty() && end.back() == '\xff') end.pop_back();
  if (!end.empty()) end.back() = static_cast<char>(end.back() + 1);
  return {std::string(prefix), std::move(end)};
}

}  // namespace sidedb
