#include "bench/final_verifier.h"

#include <absl/strings/str_cat.h>

#include "bench/booking_transactions.h"
#include "bench/parallel.h"

namespace sidedb {
namespace {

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

class FinalVerifier {
 public:
  FinalVerifier(NightState& night, TransactionHistory history, const std::vector<PublishWindow>& publishes,
                const std::string& scan_url)
      : night_(night), history_(std::move(history)), publishes_(publishes), url_(scan_url) {}

  Result<uint64_t> verify(const ScanChecker& checker, TaskDispatcher& dispatcher) {
    SIDEDB_TRY(resolve_outcomes());
    SIDEDB_TRY(verify_voyages());
    SIDEDB_TRY(resolve_amendments());
    compute_expected_shipments(checker);
    SIDEDB_TRY(verify_queries());
    SIDEDB_TRY(verify_shipments(dispatcher));
    return expected_checksum_.row_count;
  }

 private:
  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    night_.wrong_answers.add_problem("at the end, " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Matches booking_events, and the created shipments that they refer to, with the history, one to one. Afterwards
  // history_ holds exactly the committed writes.
  Status resolve_outcomes() {
    absl::flat_hash_map<uint64_t, WriteKey> created;
    SIDEDB_TRY(execute_sql(
        url_,
        fmt::format("SELECT shipment_id, customer_id, voyage_id, container_count, price, booking_reference "
                    "FROM shipments WHERE shipment_id >= {}",
                    kFirstCreatedShipmentId),
        [&](const SqlRow& row) -> Status {
          if (row.get_text(5) != absl::StrCat("CR-", row.get_text(0)))
            report("shipment {} has reference {}", row.get_text(0), row.get_text(5));
          created[row.get_integer(0)] = WriteKey(TransactionKind::kCreate, row.get_integer(1), row.get_integer(2),
                                                 row.get_integer(3), row.get_integer(4) / 100);
          return Ok{};
        }));
    absl::flat_hash_map<WriteKey, int64_t> unmatched_counts;
    SIDEDB_TRY(execute_sql(
        url_, "SELECT shipment_id, voyage_id, container_count FROM booking_events", [&](const SqlRow& row) -> Status {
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

    std::erase_if(history_, [](const TransactionRecord& record) { return record.kind == TransactionKind::kList; });
    for (const TransactionOutcome outcome : {TransactionOutcome::kCommitted, TransactionOutcome::kUnknown}) {
      for (TransactionRecord& record : history_) {
        if (record.outcome != outcome) continue;
        int64_t& count =
            unmatched_counts[{record.kind, record.key, record.voyage_id, record.container_count, record.price}];
        if (outcome == TransactionOutcome::kUnknown) record.end_time = std::numeric_limits<double>::infinity();
        if (count > 0) {
          --count;
          continue;
        }
        if (outcome == TransactionOutcome::kCommitted)
          report("the transaction acknowledged at {:.3f} s is missing", record.end_time);
        record.outcome = TransactionOutcome::kFailed;
      }
    }
    std::erase_if(history_,
                  [](const TransactionRecord& record) { return record.outcome == TransactionOutcome::kFailed; });
    for (const auto& [write, count] : unmatched_counts) {
      if (count > 0) report("no committed transaction explains a booking event with key {}", write.key);
    }
    return Ok{};
  }

  Status verify_voyages() {
    std::vector<int64_t> booked_containers(kVoyageCount + 1);
    for (const TransactionRecord& record : history_) booked_containers[record.voyage_id] += record.container_count;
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
      possible_count += record->end_time >= publish.begin_time;
      last_sent_time = std::max(last_sent_time, record->sent_time);
    }
    return amendment.revision >= certain_count && amendment.revision <= possible_count &&
           (amendment.revision == 0 || std::ranges::any_of(amendments, [&](const TransactionRecord* record) {
              return record->end_time >= last_sent_time && record->voyage_id == amendment.voyage_id;
            }));
  }

  Status resolve_amendments() {
    absl::flat_hash_map<uint64_t, Amendment> observed;
    SIDEDB_TRY(execute_sql(url_, "SELECT shipment_id, revision, voyage_id FROM shipments WHERE revision <> 0",
                           [&](const SqlRow& row) -> Status {
                             observed[row.get_integer(0)] = Amendment(row.get_integer(1), row.get_integer(2));
                             return Ok{};
                           }));
    absl::flat_hash_map<uint64_t, std::vector<const TransactionRecord*>> amendments_by_shipment;
    for (const TransactionRecord& record : history_) {
      if (record.kind == TransactionKind::kAmend) amendments_by_shipment[record.key].push_back(&record);
    }
    // A revision of a shipment that no transaction amended is not adopted, so the checksum finds it.
    for (const auto& [shipment_id, amendments] : amendments_by_shipment) {
      const Amendment amendment = observed[shipment_id];
      if (!is_amendment_possible(shipment_id, amendments, amendment)) {
        report("shipment {} has revision {} and voyage {}, which its {} amendments cannot give", shipment_id,
               amendment.revision, amendment.voyage_id, amendments.size());
      } else if (amendment.revision > 0) {
        amendments_[shipment_id] = amendment;
      }
    }
    return Ok{};
  }

  void compute_expected_shipments(const ScanChecker& checker) {
    expected_checksum_ = checker.get_final_base_checksum();
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      expected_groups_[query] = checker.get_base_groups(night_.refresh_count, static_cast<AnalystQuery>(query), 0);
    }
    Shipment shipment;
    for (const auto& [shipment_id, amendment] : amendments_) {
      generate_shipment(shipment_id, night_.table_rows, *night_.find_refresh_id(shipment_id, night_.refresh_count),
                        shipment);
      add_expected_shipment(shipment, false, -1);
      shipment.voyage_id = amendment.voyage_id;
      shipment.revision = amendment.revision;
      shipment.fields[kVoyageId] = std::to_string(shipment.voyage_id);
      shipment.fields[kRevision] = std::to_string(shipment.revision);
      shipment.fields[kStatus] = "CONFIRMED";
      add_expected_shipment(shipment, false, 1);
    }
    for (const TransactionRecord& record : history_) {
      if (record.kind == TransactionKind::kCreate) add_expected_shipment(make_created_shipment(record), true, 1);
    }
  }

  void add_expected_shipment(const Shipment& shipment, bool is_created, int64_t sign) {
    expected_checksum_.add_shipment(shipment, is_created, sign);
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      accumulate_shipment(static_cast<AnalystQuery>(query), 0, shipment, sign, expected_groups_[query]);
    }
  }

  Status verify_queries() {
    return run_in_parallel(kAnalystQueryCount, [&](size_t index) -> Status {
      const auto query = static_cast<AnalystQuery>(index);
      SIDEDB_ASSIGN(SqlConnection connection, SqlConnection::connect(url_));
      SIDEDB_ASSIGN(const QueryAnswer answer, run_analyst_query(connection, query, 0));
      if (answer != order_groups(query, 0, expected_groups_[query])) {
        report("\"{}\" gave a wrong result", format_analyst_query(query, 0));
      }
      return Ok{};
    });
  }

  Status verify_shipments(TaskDispatcher& dispatcher) {
    SIDEDB_ASSIGN(const TableChecksum checksum, dispatcher.checksum_shipments(night_.table_rows));
    if (checksum != expected_checksum_) {
      report("shipments has {} rows with checksum {:016x}; expected {} rows with checksum {:016x}", checksum.row_count,
             checksum.hash_sum, expected_checksum_.row_count, expected_checksum_.hash_sum);
    }
    return Ok{};
  }

  NightState& night_;
  TransactionHistory history_;
  const std::vector<PublishWindow>& publishes_;
  const std::string& url_;
  absl::flat_hash_map<uint64_t, Amendment> amendments_;  // by shipment id
  std::array<GroupMap, kAnalystQueryCount> expected_groups_;
  TableChecksum expected_checksum_;
};

}  // namespace

Result<uint64_t> verify_final_state(NightState& night, const ScanChecker& checker, TaskDispatcher& dispatcher,
                                    TransactionHistory history, const std::vector<PublishWindow>& publishes,
                                    const std::string& scan_url) {
  return FinalVerifier(night, std::move(history), publishes, scan_url).verify(checker, dispatcher);
}

}  // namespace sidedb
