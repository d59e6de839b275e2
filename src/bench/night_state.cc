#include "bench/night_state.h"

#include <bit>

#include "bench/parallel.h"

namespace sidedb {

NightState::NightState(uint64_t initial_row_count, uint64_t planned_refresh_count)
    : table_rows(initial_row_count),
      refresh_count(planned_refresh_count),
      refresh_masks_(ShipmentSet{table_rows}.get_key_count() + 1) {
  SIDEDB_CHECK(refresh_count <= kMaximumRefreshCount);
  const size_t part_count = count_cores();
  for (uint64_t refresh_id = 1; refresh_id <= refresh_count; ++refresh_id) {
    const ShipmentSet refresh{table_rows, refresh_id};
    // The keys of one refresh are distinct, so its parts write different elements.
    SIDEDB_CHECK(run_in_parallel(part_count, [&](size_t part) -> Status {
      for (uint64_t row_index = part; row_index < refresh.get_row_count(); row_index += part_count) {
        refresh_masks_[refresh.get_shipment_id(row_index)] |= 1 << (refresh_id - 1);
      }
      return Ok{};
    }));
  }
}

std::optional<uint64_t> NightState::find_refresh_id(uint64_t shipment_id, uint64_t published_count) const {
  if (shipment_id == 0 || shipment_id > get_key_count()) return std::nullopt;
  const uint64_t refresh_id = std::bit_width(refresh_masks_[shipment_id] & ((1U << published_count) - 1));
  return refresh_id > 0 || shipment_id <= table_rows ? std::optional(refresh_id) : std::nullopt;
}

}  // namespace sidedb
