// The three transactions of bench/workload/*.pgbench: their statements, their random arguments and the checks of their
// results.
#pragma once

#include <absl/random/random.h>

#include <span>

#include "bench/night_state.h"
#include "bench/sql_connection.h"

namespace sidedb {

struct BookingStatement {
  const char* name;
  const char* sql;
};

// Every statement, for preparing.
std::span<const BookingStatement> list_booking_statements();

struct BookingTransaction {
  TransactionRecord record;
  uint64_t read_shipment_id = 0;           // kAmend
  int64_t refresh_count_before_start = 0;  // acknowledged when the transaction was sent
};

struct StatementCall {
  const BookingStatement* statement = nullptr;
  std::vector<uint64_t> arguments;
};

// The statements of transaction, in order.
std::vector<StatementCall> list_statement_calls(const BookingTransaction& transaction);

// Not thread-safe.
class BookingWorkload {
 public:
  explicit BookingWorkload(NightState& night) : night_(night) {}

  BookingTransaction draw_transaction();
  // The time to the next arrival of a Poisson process.
  double draw_arrival_gap(double rate) { return absl::Exponential(random_, rate); }

  // Adds a wrong answer to the night if the successful result of statement is not possible.
  void check_result(const BookingTransaction& transaction, const BookingStatement& statement, const PGresult* result);

 private:
  // In [1, count]: Zipf-distributed over groups of group_size values, and uniform within a group.
  uint64_t draw_skewed(uint64_t count, uint64_t group_size);
  uint64_t draw_shipment_id();
  bool is_shipment_possible(const BookingTransaction& transaction, uint64_t shipment_id, std::string_view status,
                            std::string_view price);
  bool is_listing_possible(const BookingTransaction& transaction, const PGresult* result);

  NightState& night_;
  absl::InsecureBitGen random_;
  Shipment shipment_;
};

// The row that a committed kCreate transaction inserted. The fields that the server chooses are left empty.
Shipment make_created_shipment(const TransactionRecord& transaction);

}  // namespace sidedb
