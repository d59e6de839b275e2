#include "bench/base_totals.h"

namespace sidedb {
namespace {

uint64_t hash_shipment(bool is_created, const auto& get_field) {
  uint64_t hash = 0;
  for (int column = 0; column < kShipmentColumnCount; ++column) {
    const bool is_server_chosen = column == kShipmentId || column == kBookedAt || column == kDepartureDate ||
                                  column == kBookingReference || column == kTrackingId;
    hash = compute_checksum(is_created && is_server_chosen ? "" : get_field(column), hash);
  }
  return hash;
}

}  // namespace

void TableChecksum::add_shipment(const Shipment& shipment, bool is_created, int64_t sign) {
  row_count += sign;
  hash_sum += sign * hash_shipment(is_created, [&](int column) { return std::string_view(shipment.fields[column]); });
}

void TableChecksum::add_result_row(const SqlRow& row, bool is_created) {
  ++row_count;
  // No expected field is the empty string, which must therefore not pass for NULL.
  hash_sum += hash_shipment(is_created, [&](int column) {
    return !row.is_null(column) && row.get_text(column).empty() ? "''" : row.get_text(column);
  });
}

void BaseTotals::add_totals(const BaseTotals& other) {
  group_changes.resize(std::max(group_changes.size(), other.group_changes.size()));
  for (size_t i = 0; i < other.group_changes.size(); ++i) merge_groups(other.group_changes[i], group_changes[i]);
  final_checksum.add_checksum(other.final_checksum);
}

BaseTotals compute_base_totals(uint64_t table_rows, uint64_t refresh_count, Part part) {
  BaseTotals totals{std::vector<GroupMap>(BaseTotals::get_group_index(refresh_count + 1, 0, 0))};
  Shipment shipment;
  const auto accumulate = [&](uint64_t refresh_id, int64_t sign) {
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      for (size_t variant = 0; variant < kQueryVariantCount; ++variant) {
        accumulate_shipment(static_cast<AnalystQuery>(query), variant, shipment, sign,
                            totals.group_changes[BaseTotals::get_group_index(refresh_id, query, variant)]);
      }
    }
  };
  const uint64_t key_count = ShipmentSet{table_rows}.get_key_count();
  for (uint64_t shipment_id = 1 + part.get_begin(key_count); shipment_id <= part.get_end(key_count); ++shipment_id) {
    bool has_version = false;
    for (uint64_t refresh_id = 0; refresh_id <= refresh_count; ++refresh_id) {
      if (!ShipmentSet{table_rows, refresh_id}.has_shipment(shipment_id)) continue;
      if (std::exchange(has_version, true)) accumulate(refresh_id, -1);
      generate_shipment(shipment_id, table_rows, refresh_id, shipment);
      accumulate(refresh_id, 1);
    }
    if (has_version) totals.final_checksum.add_shipment(shipment, false);
  }
  return totals;
}

}  // namespace sidedb
