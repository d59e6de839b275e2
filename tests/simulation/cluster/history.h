// What the clients of a simulated cluster asked and learned, and the order that the log gave their writes. It lives
// outside the machines, so it survives their faults. Times are the simulation's true time.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "catalog/catalog_change.h"
#include "runtime/environment.h"

namespace sidedb {

constexpr size_t kDataTableCount = 2;
// Transactions and most loads use the keys below kSharedKeyCount; the others are mostly free for kFail loads.
constexpr int64_t kSharedKeyCount = 200;
constexpr int64_t kKeyCount = 600;
constexpr Duration kNever = Duration::max();

struct TableKey {
  size_t table = 0;
  int64_t key = 0;

  auto operator<=>(const TableKey&) const = default;
};

// Every written value is unique. nullopt means that there is no row.
using RowValues = std::map<TableKey, std::optional<int64_t>>;

// The rows of one snapshot. It has an entry for every key that was covered.
struct SnapshotRead {
  Duration begin_time{};
  Duration end_time{};
  RowValues rows;
  std::optional<Lsn> lsn;  // scans: the pinned position
};

struct TransactionRecord {
  Duration commit_time = kNever;  // when the client asked to commit
  Duration acknowledged_time = kNever;
  RowValues locked_rows;  // what lock_row() returned
  RowValues written_rows;
  std::optional<size_t> replaced_table;
};

enum class RefusalCause { kExistingKey, kReplacedTable, kLaterUpdate };

// A permanent error of a load.
struct LoadRefusal {
  RefusalCause cause = RefusalCause::kExistingKey;
  Duration time{};
};

struct LoadRecord {
  ConflictPolicy policy = ConflictPolicy::kFail;
  LoadMode mode = LoadMode::kUpsert;
  RowValues rows;  // the records of the input, whatever the mode
  Duration begin_time{};
  Duration acknowledged_time = kNever;
  uint64_t split_bytes = 0;      // of most of its runs, which can then resume each other
  Lsn acknowledged_lsn;          // zero if only abort_load() has reported the publish
  std::set<LoadId> aborted_ids;  // of the runs whose abort_load() succeeded
  Lsn since_lsn;                 // the --since of a kKeepNewer load
  std::optional<LoadRefusal> refusal;
};

// A transaction or a publish, as a reader of the log saw it.
struct LoggedWrite {
  Lsn lsn;
  size_t index = 0;  // in transactions, or in loads if load_begin_lsn is set
  Lsn load_begin_lsn;
  Lsn load_since_lsn;
};

struct History {
  std::deque<TransactionRecord> transactions;
  std::deque<LoadRecord> loads;  // a load's label is its index
  std::deque<SnapshotRead> reads;
  std::vector<LoggedWrite> log;
  Lsn observed_lsn;  // log is complete up to here
  std::vector<std::string> violations;
  int64_t last_value = 0;
};

// Adds the history's violations of the promises to history.violations.
void check_history(History& history);

}  // namespace sidedb
