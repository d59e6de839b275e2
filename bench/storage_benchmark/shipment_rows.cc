#include "shipment_rows.h"

#include <algorithm>
#include <fstream>

#include "types/key_encoding.h"

namespace sidedb {
namespace {

struct ShipmentColumn {
  std::string_view name;
  SqlType type = {TypeId::kText};
};

constexpr ShipmentColumn kColumns[] = {{"shipment_id", {TypeId::kBigint}},
                                       {"customer_id", {TypeId::kBigint}},
                                       {"voyage_id", {TypeId::kInteger}},
                                       {"status"},
                                       {"origin_port"},
                                       {"destination_port"},
                                       {"carrier_code"},
                                       {"container_type"},
                                       {"container_count", {TypeId::kSmallint}},
                                       {"gross_weight_kg", make_numeric_type(12, 2)},
                                       {"price", make_numeric_type(12, 2)},
                                       {"currency"},
                                       {"incoterm"},
                                       {"hazardous", {TypeId::kBoolean}},
                                       {"booked_at", {TypeId::kTimestampTz}},
                                       {"departure_date", {TypeId::kDate}},
                                       {"estimated_arrival", {TypeId::kTimestampTz}},
                                       {"booking_reference"},
                                       {"tracking_id", {TypeId::kUuid}},
                                       {"shipper_name"},
                                       {"shipper_address"},
                                       {"consignee_name"},
                                       {"consignee_address"},
                                       {"commodity"},
                                       {"notes"},
                                       {"revision", {TypeId::kInteger}},
                                       {"refresh_id", {TypeId::kInteger}}};

constexpr KeyPartFormat kIntegerKeyPart{{TypeId::kBigint}};

// Returns false at the end of the input.
bool read_csv_field(std::streambuf& input, std::string& field) {
  field.clear();
  bool is_quoted = false;
  for (int character = input.sbumpc(); character != EOF; character = input.sbumpc()) {
    if (!is_quoted && (character == ',' || character == '\n')) return true;
    if (character == '"' && !(is_quoted && input.sgetc() == '"')) {
      is_quoted = !is_quoted;
    } else {
      field.push_back(static_cast<char>(character == '"' ? input.sbumpc() : character));
    }
  }
  return false;
}

}  // namespace

std::vector<ShipmentRow> read_shipment_rows(const std::string& csv_path) {
  std::ifstream input(csv_path);
  std::string field;
  SIDEDB_CHECK(std::getline(input, field).good(), "cannot read {}", csv_path);
  std::vector<ShipmentRow> rows;
  std::string row;
  CellArena arena;
  for (std::string key;; key.clear(), row.clear(), arena.clear()) {
    RowWriter writer(row);
    for (uint32_t i = 0; i < std::size(kColumns); ++i) {
      if (!read_csv_field(*input.rdbuf(), field)) return rows;
      const Cell cell = field.empty() ? Cell::make_null() : *parse_cell(kColumns[i].type, field, {}, arena);
      writer.append_cell(ColumnId(i + 1), cell);
      if (i == 0) append_key_part(key, kIntegerKeyPart, cell);
    }
    rows.push_back({key, row});
  }
}

std::vector<ShipmentRow> make_index_entries(const std::vector<ShipmentRow>& rows) {
  const std::vector<ColumnId> columns = find_shipment_columns({"customer_id", "booked_at"});
  std::vector<ShipmentRow> entries;
  for (const auto& [key, row] : rows) {
    std::string& entry = entries.emplace_back().key;
    for (RowReader reader(row); reader.read_next();) {
      if (std::ranges::count(columns, reader.get_column()) > 0)
        append_key_part(entry, kIntegerKeyPart, reader.get_cell());
    }
    entry += key;
  }
  std::ranges::sort(entries, {}, &ShipmentRow::key);
  return entries;
}

std::vector<ColumnId> find_shipment_columns(const std::vector<std::string_view>& names) {
  std::vector<ColumnId> columns;
  columns.reserve(names.size());
  for (const std::string_view name : names) {
    columns.emplace_back(std::ranges::find(kColumns, name, &ShipmentColumn::name) - kColumns + 1);
    SIDEDB_CHECK(columns.back().value <= std::size(kColumns), "unknown column {}", name);
  }
  return columns;
}

std::string_view get_shipment_column_name(ColumnId column) { return kColumns[column.value - 1].name; }

}  // namespace sidedb
