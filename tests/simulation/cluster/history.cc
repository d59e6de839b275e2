#include "simulation/cluster/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace sidedb {
namespace {

// Replays the log on a plain map, with no code of the product.
class HistoryChecker {
 public:
  explicit HistoryChecker(History& history) : history_(history) {}

  void check() {
    for (const LoggedWrite& write : history_.log) {
      if (write.load_begin_lsn) {
        replay_load(write);
      } else {
        replay_transaction(write);
      }
    }
    for (size_t i = 0; i < history_.transactions.size(); ++i) {
      if (history_.transactions[i].acknowledged_time != kNever && !logged_transactions_.contains(i)) {
        report("transaction {} was acknowledged but is not in the log", i);
      }
    }
    for (size_t i = 0; i < history_.loads.size(); ++i) {
      const LoadRecord& load = history_.loads[i];
      if (load.acknowledged_time != kNever && !logged_loads_.contains(i)) {
        report("load {} was acknowledged but is not in the log", i);
      }
      if (load.refusal && !is_refusal_justified(load)) {
        report("load {} was refused with cause {}, which the log does not show", i,
               fmt::underlying(load.refusal->cause));
      }
    }
    for (const SnapshotRead& read : history_.reads) check_read(read);
  }

 private:
  struct KeyHistory {
    std::map<Lsn, std::optional<int64_t>> values{{Lsn(), std::nullopt}};
    Lsn precedence;
    bool has_had_row = false;
  };

  struct WriteTimes {
    Duration request_time;
    Duration acknowledged_time;  // or the end of the first read that saw the write
  };

  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    history_.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  std::optional<int64_t> get_value(const TableKey& key, Lsn lsn) {
    return std::prev(keys_[key].values.upper_bound(lsn))->second;
  }

  // Describes the first of rows that differs from the state at lsn.
  std::optional<std::string> find_difference(const RowValues& rows, Lsn lsn) {
    for (const auto& [key, value] : rows) {
      if (value == get_value(key, lsn)) continue;
      return fmt::format("table {} key {} had value {} instead of {} at LSN {}", key.table, key.key, value.value_or(-1),
                         get_value(key, lsn).value_or(-1), lsn);
    }
    return std::nullopt;
  }

  void write_rows(const RowValues& rows, Lsn lsn, Lsn precedence) {
    for (const auto& [key, value] : rows) {
      if (keys_[key].precedence > precedence) continue;
      keys_[key].precedence = precedence;
      keys_[key].values[lsn] = value;
      keys_[key].has_had_row |= value.has_value();
    }
  }

  void replay_transaction(const LoggedWrite& write) {
    const TransactionRecord& transaction = history_.transactions.at(write.index);
    if (!logged_transactions_.insert(write.index).second || transaction.commit_time == kNever) {
      report("transaction {} is in the log twice, or without a commit", write.index);
    }
    if (const auto difference = find_difference(transaction.locked_rows, write.lsn)) {
      report("transaction {} lost an update: {}", write.index, *difference);
    }
    write_rows(transaction.written_rows, write.lsn, write.lsn);
    write_times_[write.lsn] = {transaction.commit_time, transaction.acknowledged_time};
  }

  RowValues list_load_writes(const LoadRecord& load, Lsn lsn) {
    RowValues writes;
    std::set<size_t> tables;
    for (const auto& [key, value] : load.rows) {
      tables.insert(key.table);
      const bool ignores_absent_keys = load.mode == LoadMode::kUpdate ||
                                       (load.mode == LoadMode::kDelete && load.policy != ConflictPolicy::kKeepNewer);
      if (ignores_absent_keys && !get_value(key, lsn)) continue;
      writes[key] = load.mode == LoadMode::kDelete ? std::nullopt : value;
    }
    for (const auto& [key, history] : keys_) {
      if (load.mode == LoadMode::kReplaceTable && tables.contains(key.table) && get_value(key, lsn))
        writes.try_emplace(key);
    }
    return writes;
  }

  // True if no write is between the load's --since and precedence.
  bool may_be_extract_position(Lsn precedence, const LoadRecord& load) const {
    const auto next_write = write_times_.upper_bound(load.since_lsn);
    return precedence >= load.since_lsn && (next_write == write_times_.end() || next_write->first > precedence);
  }

  void replay_load(const LoggedWrite& write) {
    const LoadRecord& load = history_.loads.at(write.index);
    if (!logged_loads_.insert(write.index).second || load.refusal ||
        load.aborted_ids.contains(LoadId(write.load_begin_lsn.value)) ||
        (load.acknowledged_lsn && load.acknowledged_lsn != write.lsn)) {
      report("load {} was published at LSN {} again, or contrary to its result", write.index, write.lsn);
    }
    for (const auto& [key, value] : load.rows) {
      if (load.policy == ConflictPolicy::kFail && get_value(key, write.lsn)) {
        report("load {} overwrote table {} key {} although its policy is fail", write.index, key.table, key.key);
      }
    }
    if (write.load_since_lsn > write.load_begin_lsn ||
        (load.policy == ConflictPolicy::kKeepNewer && !may_be_extract_position(write.load_since_lsn, load))) {
      report("extract position {} of load {} differs from its --since", write.load_since_lsn, write.index);
    }
    write_rows(list_load_writes(load, write.lsn), write.lsn,
               load.policy == ConflictPolicy::kKeepNewer ? write.load_since_lsn : write.lsn);
    write_times_[write.lsn] = {load.begin_time, load.acknowledged_time};
  }

  // Returns the LSN of the last write that was acknowledged before time.
  Lsn find_acknowledged_lsn(Duration time) const {
    Lsn acknowledged_lsn;
    for (const auto& [lsn, times] : write_times_) {
      if (times.acknowledged_time < time) acknowledged_lsn = lsn;
    }
    return acknowledged_lsn;
  }

  bool is_refusal_justified(const LoadRecord& load) {
    if (load.refusal->cause == RefusalCause::kExistingKey) {
      return load.policy == ConflictPolicy::kFail &&
             std::ranges::any_of(load.rows, [&](const auto& row) { return keys_[row.first].has_had_row; });
    }
    if (load.policy != ConflictPolicy::kKeepNewer) return false;
    const Lsn earliest_position = load.since_lsn;
    return std::ranges::any_of(history_.log, [&](const LoggedWrite& write) {
      if (write.lsn <= earliest_position || write_times_.at(write.lsn).request_time > load.refusal->time) return false;
      return load.refusal->cause == RefusalCause::kLaterUpdate
                 ? write.load_since_lsn >= earliest_position && is_conflicting_update(write, load)
                 : replaces_loaded_table(write, load);
    });
  }

  // Updates lack the column key_copy, which the other modes write.
  bool is_conflicting_update(const LoggedWrite& write, const LoadRecord& load) const {
    if (!write.load_begin_lsn || load.mode == LoadMode::kUpdate) return false;
    const LoadRecord& update = history_.loads.at(write.index);
    return update.policy == ConflictPolicy::kKeepNewer && update.mode == LoadMode::kUpdate &&
           std::ranges::any_of(update.rows, [&](const auto& row) { return load.rows.contains(row.first); });
  }

  bool replaces_loaded_table(const LoggedWrite& write, const LoadRecord& load) const {
    return !write.load_begin_lsn && std::ranges::any_of(load.rows, [&](const auto& row) {
      return history_.transactions.at(write.index).replaced_table == row.first.table;
    });
  }

  void check_read(const SnapshotRead& read) {
    const Lsn acknowledged_lsn = find_acknowledged_lsn(read.begin_time);
    const double seconds = std::chrono::duration<double>(read.begin_time).count();
    if (read.lsn && *read.lsn < acknowledged_lsn) {
      report("the scan at {:.6f} s pinned LSN {}, before the acknowledged {}", seconds, *read.lsn, acknowledged_lsn);
    }
    const auto difference = find_difference(read.rows, read.lsn.value_or(acknowledged_lsn));
    if (!difference) return record_observation(read.lsn.value_or(acknowledged_lsn), read.end_time);
    for (auto write = write_times_.upper_bound(acknowledged_lsn);
         !read.lsn && write != write_times_.end() && write->second.request_time <= read.end_time; ++write) {
      if (!find_difference(read.rows, write->first)) return record_observation(write->first, read.end_time);
    }
    report("the {} at {:.6f} s saw no possible state: {}", read.lsn ? "scan" : "read", seconds, *difference);
  }

  // No read that begins after time may see a state before lsn.
  void record_observation(Lsn lsn, Duration time) {
    const auto next_write = write_times_.upper_bound(lsn);
    if (next_write == write_times_.begin()) return;
    Duration& acknowledged_time = std::prev(next_write)->second.acknowledged_time;
    acknowledged_time = std::min(acknowledged_time, time);
  }

  History& history_;
  std::map<TableKey, KeyHistory> keys_;
  std::map<Lsn, WriteTimes> write_times_;
  std::set<size_t> logged_transactions_;
  std::set<size_t> logged_loads_;
};

}  // namespace

void check_history(History& history) { HistoryChecker(history).check(); }

}  // namespace sidedb
