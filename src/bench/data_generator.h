// The rows of the booking night. They are pure functions of their arguments, and part of the workload's definition.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>

#include "common/result.h"

namespace sidedb {

constexpr uint64_t kVoyageCount = 100'000;
constexpr uint64_t kShipmentsPerCustomer = 200;
constexpr uint64_t kFirstCreatedShipmentId = 1'000'000'000'000;
constexpr uint64_t kMaximumTableRows = 100'000'000'000;
constexpr uint64_t kMaximumRefreshId = 17;

// The columns of shipments, in order.
enum ShipmentColumn : uint8_t {
  kShipmentId,
  kCustomerId,
  kVoyageId,
  kStatus,
  kOriginPort,
  kDestinationPort,
  kCarrierCode,
  kContainerType,
  kContainerCount,
  kGrossWeight,
  kPrice,
  kCurrency,
  kIncoterm,
  kHazardous,
  kBookedAt,
  kDepartureDate,
  kEstimatedArrival,
  kBookingReference,
  kTrackingId,
  kShipperName,
  kShipperAddress,
  kConsigneeName,
  kConsigneeAddress,
  kCommodity,
  kNotes,
  kRevision,
  kRefreshId,
  kShipmentColumnCount,
};

struct Shipment {
  // As PostgreSQL prints them in time zone UTC. Empty means NULL.
  std::array<std::string, kShipmentColumnCount> fields;
  // The fields that queries compute with.
  uint64_t customer_id = 0;
  uint64_t voyage_id = 0;
  int64_t container_count = 0;
  int64_t gross_weight_hundredths = 0;
  int64_t price_hundredths = 0;
  int64_t transit_seconds = 0;  // from the start of departure_date to estimated_arrival; zero if that is NULL
  int64_t revision = 0;
};

struct Voyage {
  std::string vessel_name;
  std::string trade_lane;
};

// Overwrites shipment, reusing its memory. refresh_id 0 is the initial table.
void generate_shipment(uint64_t shipment_id, uint64_t table_rows, uint64_t refresh_id, Shipment& shipment);
uint64_t generate_customer_id(uint64_t shipment_id, uint64_t table_rows);
Voyage generate_voyage(uint64_t voyage_id);

// A bijection on [0, size).
uint64_t permute_index(uint64_t index, uint64_t size, uint64_t seed);

// The initial table, in key order, or one refresh: a fifth of the keys in random order, about 1% of them new.
struct ShipmentSet {
  uint64_t table_rows = 0;
  uint64_t refresh_id = 0;

  uint64_t get_row_count() const { return refresh_id == 0 ? table_rows : table_rows / 5; }
  // The greatest key that any refresh can have.
  uint64_t get_key_count() const { return table_rows + table_rows / 100; }
  uint64_t get_shipment_id(uint64_t row_index) const {
    return 1 + (refresh_id == 0 ? row_index : permute_index(row_index, get_key_count(), refresh_id));
  }
  bool has_shipment(uint64_t shipment_id) const;
};

// Receives consecutive pieces of a CSV file, the first of which starts with the header.
using CsvSink = std::function<Status(std::string_view)>;

Status write_shipments_csv(const ShipmentSet& set, uint64_t part_index, uint64_t part_count, const CsvSink& sink);
Status write_voyages_csv(const CsvSink& sink);

}  // namespace sidedb
