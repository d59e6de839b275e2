#include "bench/booking_transactions.h"

namespace sidedb {
namespace {

constexpr double kZipfExponent = 1.001;
constexpr int kListingLimit = 10;

enum StatementIndex : uint8_t {
  kBegin,
  kCommit,
  kReadShipment,
  kAmendShipment,
  kInsertAmendEvent,
  kInsertShipment,
  kInsertCreateEvent,
  kBookVoyage,
  kListShipments,
};

constexpr std::array<BookingStatement, 9> kStatements{{
    {"begin", "BEGIN"},
    {"commit", "COMMIT"},
    {"read", "SELECT status, price, currency, estimated_arrival FROM shipments WHERE shipment_id = $1"},
    {"amend",
     "UPDATE shipments SET status = 'CONFIRMED', voyage_id = $1, revision = revision + 1 WHERE shipment_id = $2"},
    {"amend_event", "INSERT INTO booking_events (shipment_id, voyage_id, container_count) VALUES ($1, $2, $3)"},
    {"create",
     "INSERT INTO shipments VALUES (nextval('shipment_id_sequence'), $1, $2, 'REQUESTED', 'CNSHA', 'NLRTM', 'ARCU', "
     "'45G1', $3, 18250.50, $4, 'USD', 'FOB', false, now(), current_date + 14, NULL, "
     "'CR-' || currval('shipment_id_sequence'), gen_random_uuid(), 'Corlin Trading Co. Ltd.', "
     "'88 Marven Industrial Park, 20013 Shanghai, China', 'Holdal Logistics B.V.', "
     "'12 Norkel Harbour Drive, 30112 Rotterdam, Netherlands', "
     "'240 cartons said to contain cotton garments HS 610910', "
     "'Notify the consignee before arrival. Freight prepaid.', 0, 0)"},
    {"create_event",
     "INSERT INTO booking_events (shipment_id, voyage_id, container_count) "
     "VALUES (currval('shipment_id_sequence'), $1, $2)"},
    {"book", "UPDATE voyages SET booked_containers = booked_containers + $1 WHERE voyage_id = $2"},
    {"list",
     "SELECT shipment_id, status, booked_at, price FROM shipments WHERE customer_id = $1 "
     "ORDER BY booked_at DESC LIMIT 10"},
}};

}  // namespace

std::span<const BookingStatement> list_booking_statements() { return kStatements; }

std::vector<StatementCall> list_statement_calls(const BookingTransaction& transaction) {
  const TransactionRecord& record = transaction.record;
  if (record.kind == TransactionKind::kList) return {{&kStatements[kListShipments], {record.key}}};
  std::vector<StatementCall> calls{{&kStatements[kBegin]}};
  if (record.kind == TransactionKind::kAmend) {
    calls.push_back({&kStatements[kReadShipment], {transaction.read_shipment_id}});
    calls.push_back({&kStatements[kAmendShipment], {record.voyage_id, record.key}});
    calls.push_back({&kStatements[kInsertAmendEvent], {record.key, record.voyage_id, record.container_count}});
  } else {
    calls.push_back(
        {&kStatements[kInsertShipment], {record.key, record.voyage_id, record.container_count, record.price}});
    calls.push_back({&kStatements[kInsertCreateEvent], {record.voyage_id, record.container_count}});
  }
  calls.push_back({&kStatements[kBookVoyage], {record.container_count, record.voyage_id}});
  calls.push_back({&kStatements[kCommit]});
  return calls;
}

Shipment make_created_shipment(const TransactionRecord& transaction) {
  return {.fields = {"",
                     std::to_string(transaction.key),
                     std::to_string(transaction.voyage_id),
                     "REQUESTED",
                     "CNSHA",
                     "NLRTM",
                     "ARCU",
                     "45G1",
                     std::to_string(transaction.container_count),
                     "18250.50",
                     fmt::format("{}.00", transaction.price),
                     "USD",
                     "FOB",
                     "f",
                     "",
                     "",
                     "",
                     "",
                     "",
                     "Corlin Trading Co. Ltd.",
                     "88 Marven Industrial Park, 20013 Shanghai, China",
                     "Holdal Logistics B.V.",
                     "12 Norkel Harbour Drive, 30112 Rotterdam, Netherlands",
                     "240 cartons said to contain cotton garments HS 610910",
                     "Notify the consignee before arrival. Freight prepaid.",
                     "0",
                     "0"},
          .customer_id = transaction.key,
          .voyage_id = transaction.voyage_id,
          .container_count = transaction.container_count,
          .gross_weight_hundredths = 1'825'050,
          .price_hundredths = int64_t{transaction.price} * 100};
}

uint64_t BookingWorkload::draw_skewed(uint64_t count, uint64_t group_size) {
  return 1 + absl::Zipf(random_, count / group_size - 1, kZipfExponent) * group_size +
         absl::Uniform(random_, 0U, group_size);
}

uint64_t BookingWorkload::draw_shipment_id() {
  return 1 + permute_index(draw_skewed(night_.table_rows, 16) - 1, night_.table_rows, 1);
}

BookingTransaction BookingWorkload::draw_transaction() {
  BookingTransaction transaction;
  TransactionRecord& record = transaction.record;
  const int percentile = absl::Uniform(random_, 0, 100);
  if (percentile < 70) {
    record.kind = TransactionKind::kAmend;
    record.key = draw_shipment_id();
    transaction.read_shipment_id = draw_shipment_id();
  } else {
    record.kind = percentile < 90 ? TransactionKind::kCreate : TransactionKind::kList;
    record.key = draw_skewed(night_.table_rows / kShipmentsPerCustomer, 1);
    record.price = absl::Uniform(absl::IntervalClosed, random_, 400, 30'000);
  }
  record.voyage_id = draw_skewed(kVoyageCount, 32);
  record.container_count = absl::Uniform(absl::IntervalClosed, random_, 1, 8);
  return transaction;
}

// Leaves the matching version in shipment_.
bool BookingWorkload::is_shipment_possible(const BookingTransaction& transaction, uint64_t shipment_id,
                                           std::string_view status, std::string_view price) {
  for (int64_t refresh_count = transaction.refresh_count_before_start;; ++refresh_count) {
    if (const std::optional<uint64_t> refresh_id = night_.find_refresh_id(shipment_id, refresh_count)) {
      generate_shipment(shipment_id, night_.table_rows, *refresh_id, shipment_);
      if (shipment_.fields[kPrice] == price && (shipment_.fields[kStatus] == status || status == "CONFIRMED"))
        return true;
    }
    if (refresh_count >= night_.sent_writes.get_totals().refresh_count) return false;
  }
}

bool BookingWorkload::is_listing_possible(const BookingTransaction& transaction, const PGresult* result) {
  for (int i = 0; i < PQntuples(result); ++i) {
    const SqlRow row{result, i};
    if (i >= kListingLimit || (i > 0 && SqlRow{result, i - 1}.get_text(2) < row.get_text(2))) return false;
    const uint64_t shipment_id = row.get_integer(0);
    if (shipment_id >= kFirstCreatedShipmentId) continue;
    if (!is_shipment_possible(transaction, shipment_id, row.get_text(1), row.get_text(3)) ||
        shipment_.customer_id != transaction.record.key || shipment_.fields[kBookedAt] != row.get_text(2)) {
      return false;
    }
  }
  return true;
}

void BookingWorkload::check_result(const BookingTransaction& transaction, const BookingStatement& statement,
                                   const PGresult* result) {
  bool is_possible = true;
  uint64_t key = transaction.record.key;
  if (&statement == &kStatements[kReadShipment]) {
    const SqlRow row{result, 0};
    key = transaction.read_shipment_id;
    is_possible = PQntuples(result) == 1 && is_shipment_possible(transaction, key, row.get_text(0), row.get_text(1)) &&
                  shipment_.fields[kCurrency] == row.get_text(2) &&
                  shipment_.fields[kEstimatedArrival] == row.get_text(3);
  } else if (&statement == &kStatements[kListShipments]) {
    is_possible = is_listing_possible(transaction, result);
  } else if (&statement == &kStatements[kCommit]) {
    is_possible = std::string_view(PQcmdStatus(const_cast<PGresult*>(result))) == "COMMIT";
  } else if (&statement != &kStatements[kBegin]) {
    is_possible = std::string_view(PQcmdTuples(const_cast<PGresult*>(result))) == "1";
  }
  if (is_possible) return;
  night_.wrong_answers.add_problem(
      fmt::format("at {:.3f} s, for key {}, \"{}\" gave an impossible result", night_.get_time(), key, statement.sql));
}

}  // namespace sidedb
