#include "bench/final_verifier.h"

#include <absl/strings/str_cat.h>

#include <future>

#include "bench/booking_transactions.h"
#include "bench/parallel.h"

namespace sidedb {
namespace {

// The history is matched with the tables in parts, each of which takes about 150 bytes for each of its transactions.
constexpr uint64_t kTransactionsPerPart = 1'000'000;
constexpr uint64_t kMinimumPartCount = 2;
constexpr size_t kConcurrentPartCount = 4;

// A transaction's writes, as far as the tables show them.
struct WriteKey {
  TransactionKind kind;
  uint64_t key;
  uint64_t voyage_id;
  uint64_t container_count;
  uint64_t price;

  bool operator==(const WriteKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const WriteKey& write) {
    return Hash::combine(std::move(hash), write.kind, write.key, write.voyage_id, write.container_count, write.price);
  }
};

struct Amendment {
  int64_t revision = 0;
  uint64_t voyage_id = 0;
};

// The checksum of shipments, and the groups of each query's first variant; or a change of them.
struct ExpectedTotals {
  TableChecksum checksum;
  std::array<GroupMap, kAnalystQueryCount> groups;

  void add_shipment(const Shipment& shipment, bool is_created, int64_t sign) {
    checksum.add_shipment(shipment, is_created, sign);
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      accumulate_shipment(static_cast<AnalystQuery>(query), 0, shipment, sign, groups[query]);
    }
  }
};

// A transaction whose reply was lost may have committed at any later time.
double get_latest_commit_time(const TransactionRecord& record) {
  return record.outcome == TransactionOutcome::kUnknown ? std::numeric_limits<double>::infinity() : record.end_time;
}

class FinalVerifier {
 public:
  FinalVerifier(NightState& night, const TransactionHistory& history, const std::vector<PublishWindow>& publishes,
                const std::string& scan_url)
      : night_(night), history_(history), publishes_(publishes), url_(scan_url), has_written_(history.size()) {}

  Result<uint64_t> verify(const ScanChecker& checker, TaskDispatcher& dispatcher) {
    auto observed_checksum =
        std::async(std::launch::async, [&] { return dispatcher.checksum_shipments(night_.table_rows); });
    expected_.checksum = checker.get_final_base_checksum();
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      expected_.groups[query] = checker.get_base_groups(night_.refresh_count, static_cast<AnalystQuery>(query), 0);
    }
    SIDEDB_TRY(run_on_each_part(&FinalVerifier::resolve_outcomes));
    SIDEDB_TRY(verify_event_count());
    SIDEDB_TRY(verify_voyages());
    SIDEDB_TRY(run_on_each_part(&FinalVerifier::resolve_amendments));
    SIDEDB_TRY(verify_queries());
    SIDEDB_ASSIGN(const TableChecksum checksum, observed_checksum.get());
    if (checksum != expected_.checksum) {
      report("shipments has {} rows with checksum {:016x}; expected {} rows with checksum {:016x}", checksum.row_count,
             checksum.hash_sum, expected_.checksum.row_count, expected_.checksum.hash_sum);
    }
    return expected_.checksum.row_count;
  }

 private:
  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    night_.wrong_answers.add_problem("at the end, " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Adds the results of resolve_part to expected_.
  Status run_on_each_part(Result<ExpectedTotals> (FinalVerifier::*resolve_part)(Part)) {
    const uint64_t part_count = kMinimumPartCount + history_.size() / kTransactionsPerPart;
    std::mutex mutex;
    const auto run_part = [&](size_t index) -> Status {
      SIDEDB_ASSIGN(const ExpectedTotals change, (this->*resolve_part)({index, part_count}));
      const std::scoped_lock lock(mutex);
      expected_.checksum.add_checksum(change.checksum);
      for (size_t query = 0; query < kAnalystQueryCount; ++query) {
        merge_groups(change.groups[query], expected_.groups[query]);
      }
      return Ok{};
    };
    return run_in_parallel(part_count, run_part, kConcurrentPartCount);
  }

  // For one part of the voyages, matches booking_events, and the created shipments that they refer to, with the
  // history, one to one. Sets has_written_, and returns the created shipments' totals.
  Result<ExpectedTotals> resolve_outcomes(Part part) {
    const std::string condition = fmt::format("abs(voyage_id % {}) = {}", part.count, part.index);
    absl::flat_hash_map<uint64_t, WriteKey> created;
    SIDEDB_TRY(execute_sql(
        url_,
        fmt::format("SELECT shipment_id, customer_id, voyage_id, container_count, price, booking_reference "
                    "FROM shipments WHERE shipment_id >= {} AND {}",
                    kFirstCreatedShipmentId, condition),
        [&](const SqlRow& row) -> Status {
          if (row.get_text(5) != absl::StrCat("CR-", row.get_text(0)))
            report("shipment {} has reference {}", row.get_text(0), row.get_text(5));
          created[row.get_integer(0)] = WriteKey(TransactionKind::kCreate, row.get_integer(1), row.get_integer(2),
                                                 row.get_integer(3), row.get_integer(4) / 100);
          return Ok{};
        }));
    absl::flat_hash_map<WriteKey, int64_t> unmatched_counts;
    SIDEDB_TRY(execute_sql(
        url_, "SELECT shipment_id, voyage_id, container_count FROM booking_events WHERE " + condition,
        [&](const SqlRow& row) -> Status {
          WriteKey write(TransactionKind::kAmend, row.get_integer(0), row.get_integer(1), row.get_integer(2), 0);
          if (const auto shipment = created.extract(write.key);
              shipment && shipment.mapped().voyage_id == write.voyage_id &&
              shipment.mapped().container_count == write.container_count) {
            write = shipment.mapped();
          }
          ++unmatched_counts[write];
          return Ok{};
        }));
    if (!created.empty()) report("{} created shipments have no booking event", created.size());

    ExpectedTotals totals;
    for (const TransactionOutcome outcome : {TransactionOutcome::kCommitted, TransactionOutcome::kUnknown}) {
      for (size_t index = 0; index < history_.size(); ++index) {
        const TransactionRecord& record = history_[index];
        if (record.outcome != outcome || record.kind == TransactionKind::kList) continue;
        if (record.voyage_id % part.count != part.index) continue;
        int64_t& count =
            unmatched_counts[{record.kind, record.key, record.voyage_id, record.container_count, record.price}];
        if (count > 0) {
          --count;
          has_written_[index] = 1;
          if (record.kind == TransactionKind::kCreate) totals.add_shipment(make_created_shipment(record), true, 1);
        } else if (outcome == TransactionOutcome::kCommitted) {
          report("the transaction acknowledged at {:.3f} s is missing", record.end_time);
        }
      }
    }
    for (const auto& [write, count] : unmatched_counts) {
      if (count > 0) report("no committed transaction explains a booking event with key {}", write.key);
    }
    return totals;
  }

  // Finds an event that the conditions of all parts have missed.
  Status verify_event_count() {
    const int64_t expected_count = std::ranges::count(has_written_, 1);
    return execute_sql(url_, "SELECT count(*) FROM booking_events", [&](const SqlRow& row) -> Status {
      if (row.get_integer(0) != expected_count)
        report("booking_events has {} rows; expected {}", row.get_integer(0), expected_count);
      return Ok{};
    });
  }

  Status verify_voyages() {
    std::vector<int64_t> booked_containers(kVoyageCount + 1);
    for (size_t index = 0; index < history_.size(); ++index) {
      const TransactionRecord& record = history_[index];
      if (has_written_[index]) booked_containers[record.voyage_id] += record.container_count;
    }
    uint64_t voyage_id = 0;
    SIDEDB_TRY(execute_sql(url_, "SELECT * FROM voyages ORDER BY voyage_id", [&](const SqlRow& row) -> Status {
      const Voyage voyage = generate_voyage(++voyage_id);
      if (voyage_id > kVoyageCount || row.get_text(0) != std::to_string(voyage_id) ||
          row.get_text(1) != voyage.vessel_name || row.get_text(2) != voyage.trade_lane ||
          row.get_integer(3) != booked_containers[voyage_id]) {
        report("voyage {} is wrong", row.get_text(0));
      }
      return Ok{};
    }));
    if (voyage_id != kVoyageCount) report("voyages has {} rows instead of {}", voyage_id, kVoyageCount);
    return Ok{};
  }

  // True if some order of the shipment's amendments and its last refresh, consistent with real time, ends in amendment.
  bool is_amendment_possible(uint64_t shipment_id, const std::vector<const TransactionRecord*>& amendments,
                             const Amendment& amendment) const {
    const uint64_t refresh_id = *night_.find_refresh_id(shipment_id, night_.refresh_count);
    const PublishWindow publish = refresh_id == 0 ? PublishWindow{-1, -1} : publishes_[refresh_id - 1];
    int64_t certain_count = 0;
    int64_t possible_count = 0;
    double last_sent_time = publish.begin_time;
    for (const TransactionRecord* record : amendments) {
      certain_count += record->sent_time > publish.end_time;
      possible_count += get_latest_commit_time(*record) >= publish.begin_time;
      last_sent_time = std::max(last_sent_time, record->sent_time);
    }
    return amendment.revision >= certain_count && amendment.revision <= possible_count &&
           (amendment.revision == 0 || std::ranges::any_of(amendments, [&](const TransactionRecord* record) {
              return get_latest_commit_time(*record) >= last_sent_time && record->voyage_id == amendment.voyage_id;
            }));
  }

  // For one part of the initial keys, checks the amended shipments, and returns what the amendments have changed.
  Result<ExpectedTotals> resolve_amendments(Part part) {
    const uint64_t first_key = 1 + part.get_begin(night_.table_rows);
    const uint64_t last_key = part.get_end(night_.table_rows);
    absl::flat_hash_map<uint64_t, Amendment> observed;
    SIDEDB_TRY(execute_sql(url_,
                           fmt::format("SELECT shipment_id, revision, voyage_id FROM shipments "
                                       "WHERE revision <> 0 AND shipment_id BETWEEN {} AND {}",
                                       first_key, last_key),
                           [&](const SqlRow& row) -> Status {
                             observed[row.get_integer(0)] = Amendment(row.get_integer(1), row.get_integer(2));
                             return Ok{};
                           }));
    absl::flat_hash_map<uint64_t, std::vector<const TransactionRecord*>> amendments_by_shipment;
    for (size_t index = 0; index < history_.size(); ++index) {
      const TransactionRecord& record = history_[index];
      if (has_written_[index] && record.kind == TransactionKind::kAmend && record.key >= first_key &&
          record.key <= last_key) {
        amendments_by_shipment[record.key].push_back(&record);
      }
    }
    ExpectedTotals change;
    // A revision of a shipment that no transaction amended is not adopted, so the checksum finds it.
    for (const auto& [shipment_id, amendments] : amendments_by_shipment) {
      const Amendment amendment = observed[shipment_id];
      if (!is_amendment_possible(shipment_id, amendments, amendment)) {
        report("shipment {} has revision {} and voyage {}, which its {} amendments cannot give", shipment_id,
               amendment.revision, amendment.voyage_id, amendments.size());
      } else if (amendment.revision > 0) {
        add_amendment(shipment_id, amendment, change);
      }
    }
    return change;
  }

  void add_amendment(uint64_t shipment_id, const Amendment& amendment, ExpectedTotals& change) const {
    Shipment shipment;
    generate_shipment(shipment_id, night_.table_rows, *night_.find_refresh_id(shipment_id, night_.refresh_count),
                      shipment);
    change.add_shipment(shipment, false, -1);
    shipment.voyage_id = amendment.voyage_id;
    shipment.revision = amendment.revision;
    shipment.fields[kVoyageId] = std::to_string(shipment.voyage_id);
    shipment.fields[kRevision] = std::to_string(shipment.revision);
    shipment.fields[kStatus] = "CONFIRMED";
    change.add_shipment(shipment, false, 1);
  }

  Status verify_queries() {
    return run_in_parallel(kAnalystQueryCount, [&](size_t index) -> Status {
      const auto query = static_cast<AnalystQuery>(index);
      SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url_));
      SIDEDB_ASSIGN(const QueryAnswer answer, run_analyst_query(connection, query, 0));
      if (answer != order_groups(query, 0, expected_.groups[query])) {
        report("\"{}\" gave a wrong result", format_analyst_query(query, 0));
      }
      return Ok{};
    });
  }

  NightState& night_;
  const TransactionHistory& history_;
  const std::vector<PublishWindow>& publishes_;
  const std::string& url_;
  std::vector<uint8_t> has_written_;  // by index in history_; not bits, because parts set them concurrently
  ExpectedTotals expected_;
};

}  // namespace

Result<uint64_t> verify_final_state(NightState& night, const ScanChecker& checker, TaskDispatcher& dispatcher,
                                    const TransactionHistory& history, const std::vector<PublishWindow>& publishes,
                                    const std::string& scan_url) {
  return FinalVerifier(night, history, publishes, scan_url).verify(checker, dispatcher);
}

}  // namespace sidedb
