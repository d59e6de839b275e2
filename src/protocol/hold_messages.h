// The RPC on a page server's RPC address that reports what retention holds cost.
#pragma once

#include <map>
#include <string_view>

#include "common/ids.h"

namespace sidedb {

// Estimates of the bytes that a server keeps only for holds.
struct HoldUsage {
  std::map<Lsn, uint64_t> bytes_by_hold;  // by position; bytes that several holds need count for each
  uint64_t total_bytes = 0;
  bool is_low_on_space = false;
  std::map<Lsn, uint64_t> live_bytes_by_hold;  // of the current rows of the held maps
  std::map<MapId, uint64_t> row_count_by_map;  // the current rows of the held maps
};

struct MeasureHolds {
  static constexpr std::string_view kMethod = "page_server.measure_holds";
  using Response = HoldUsage;
};

}  // namespace sidedb
