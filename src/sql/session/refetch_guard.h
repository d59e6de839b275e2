// A SCROLL cursor computes each row once. PostgreSQL may compute a row again when the cursor returns to it, so such a
// fetch is refused if a parameter that the query reads has changed.
#pragma once

#include "sql/executor/execution_context.h"

namespace sidedb {

// Both outlive the cursor.
struct CursorSettings {
  const SessionSettings& session;
  const TransactionProperties& transaction;
};

class RefetchGuard {
 public:
  RefetchGuard(CursorSettings settings, ReadSettings read_settings)
      : settings_(settings), read_settings_(std::move(read_settings)), row_values_(read_values()) {}

  // Call it before the query continues, with the number of rows that it has computed.
  void record_settings(int64_t computed_row_count);
  // The remaining rows of a cursor WITH HOLD have the settings of the commit, and no later change affects it.
  void freeze_settings(int64_t computed_row_count);
  // kFeatureNotSupported unless the computed rows from row_number, which counts from 1, have the current settings.
  Status check_refetch(int64_t row_number, int64_t computed_row_count) const;

 private:
  using ValueHashes = std::map<std::string, uint64_t>;  // by the name of a defined parameter

  ValueHashes read_values() const;
  std::optional<std::string> find_changed_setting(const ValueHashes& values) const;

  CursorSettings settings_;
  ReadSettings read_settings_;
  ValueHashes row_values_;       // those of the rows after the stale ones
  int64_t stale_row_count_ = 0;  // the first rows, which had other values
  std::string changed_setting_;  // the parameter that made them stale
};

}  // namespace sidedb
