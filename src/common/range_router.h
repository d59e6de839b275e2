// Finds the destinations of a key among key ranges that may overlap, with one binary search.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/key_range.h"

namespace sidedb {

// Immutable.
class RangeRouter {
 public:
  struct Route {
    KeyRange range;
    uint32_t destination = 0;
  };

  // The ranges of one destination are disjoint.
  explicit RangeRouter(std::span<const Route> routes) : begin_keys_(1) {
    for (const Route& route : routes) begin_keys_.insert(begin_keys_.end(), {route.range.begin, route.range.end});
    std::ranges::sort(begin_keys_);
    begin_keys_.erase(std::ranges::unique(begin_keys_).begin(), begin_keys_.end());
    destinations_.resize(begin_keys_.size());
    for (const auto& [range, destination] : routes) {
      for (size_t i = find_interval(range.begin); i < begin_keys_.size() && range.is_before_end(begin_keys_[i]); ++i)
        destinations_[i].push_back(destination);
    }
  }

  std::span<const uint32_t> find_destinations(std::string_view key) const { return destinations_[find_interval(key)]; }

 private:
  size_t find_interval(std::string_view key) const {
    return std::ranges::upper_bound(begin_keys_, key) - begin_keys_.begin() - 1;
  }

  std::vector<std::string> begin_keys_;  // of the intervals between all bounds; the first is empty
  std::vector<std::vector<uint32_t>> destinations_;
};

}  // namespace sidedb
