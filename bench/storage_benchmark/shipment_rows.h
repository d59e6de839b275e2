// The shipments table of the booking workload, as storage sees it.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"

namespace sidedb {

struct ShipmentRow {
  std::string key;
  std::string row;
};

// Reads the output of generate_csv, which must be in key order. Aborts on any other input.
std::vector<ShipmentRow> read_shipment_rows(const std::string& csv_path);
// The sorted entries of the index on (customer_id, booked_at).
std::vector<ShipmentRow> make_index_entries(const std::vector<ShipmentRow>& rows);

std::vector<ColumnId> find_shipment_columns(const std::vector<std::string_view>& names);
std::string_view get_shipment_column_name(ColumnId column);

}  // namespace sidedb
