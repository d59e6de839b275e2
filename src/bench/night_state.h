// What the benchmark's threads share: the data's definition, the progress that answers are checked against, and the
// record of each transaction. Times are seconds since the night began.
#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "bench/data_generator.h"

namespace sidedb {

enum class TransactionKind : uint8_t { kAmend, kCreate, kList };
enum class TransactionOutcome : uint8_t { kCommitted, kFailed, kUnknown /* the connection broke */ };

struct TransactionRecord {
  double scheduled_time = 0;
  double sent_time = 0;
  double end_time = 0;
  uint64_t key = 0;  // kAmend: the updated shipment; otherwise the customer
  uint32_t voyage_id = 0;
  uint16_t price = 0;
  uint8_t container_count = 0;
  TransactionKind kind = TransactionKind::kAmend;
  TransactionOutcome outcome = TransactionOutcome::kFailed;
};

using TransactionHistory = std::deque<TransactionRecord>;

// A publish took effect between begin_time and end_time.
struct PublishWindow {
  double begin_time = 0;
  double end_time = 0;
};

// Totals of the writes that have reached some stage.
struct WriteTotals {
  int64_t amend_count = 0;
  int64_t create_count = 0;
  int64_t created_containers = 0;
  int64_t created_price_hundredths = 0;
  int64_t refresh_count = 0;
};

// Thread-safe. A read includes at least what was acknowledged before it began, and at most what was sent before it
// ended.
class WriteCounter {
 public:
  void add_transaction(const TransactionRecord& transaction) {
    const std::scoped_lock lock(mutex_);
    totals_.amend_count += transaction.kind == TransactionKind::kAmend;
    if (transaction.kind != TransactionKind::kCreate) return;
    totals_.create_count += 1;
    totals_.created_containers += transaction.container_count;
    totals_.created_price_hundredths += int64_t{transaction.price} * 100;
  }
  void set_refresh_count(int64_t refresh_count) {
    const std::scoped_lock lock(mutex_);
    totals_.refresh_count = refresh_count;
  }
  WriteTotals get_totals() const {
    const std::scoped_lock lock(mutex_);
    return totals_;
  }

 private:
  mutable std::mutex mutex_;
  WriteTotals totals_;
};

// Counts events and keeps the first message. Thread-safe.
class ProblemLog {
 public:
  void add_problem(std::string message) {
    const std::scoped_lock lock(mutex_);
    if (count_++ == 0) first_message_ = std::move(message);
  }
  uint64_t get_count() const { return count_; }
  std::string get_first_message() const {
    const std::scoped_lock lock(mutex_);
    return first_message_;
  }

 private:
  mutable std::mutex mutex_;
  std::atomic<uint64_t> count_ = 0;
  std::string first_message_;
};

class NightClock {
 public:
  double get_time() const { return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_).count(); }

 private:
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

struct NightState {
  double get_time() const { return clock.get_time(); }

  // The greatest shipment id that the initial table or a refresh can have.
  uint64_t get_key_count() const { return ShipmentSet{table_rows}.get_key_count(); }
  // The refresh_id of the shipment after published_count refreshes, or nullopt if it does not exist then.
  std::optional<uint64_t> find_refresh_id(uint64_t shipment_id, uint64_t published_count) const {
    for (uint64_t refresh_id = published_count + 1; refresh_id-- > 0;) {
      if (ShipmentSet{table_rows, refresh_id}.has_shipment(shipment_id)) return refresh_id;
    }
    return std::nullopt;
  }

  const uint64_t table_rows;
  const uint64_t refresh_count;
  const NightClock clock{};
  WriteCounter sent_writes;
  WriteCounter acknowledged_writes;
  ProblemLog wrong_answers;
};

}  // namespace sidedb
