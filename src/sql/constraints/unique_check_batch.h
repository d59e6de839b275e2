// Checks the unique indexes of many inserted rows with concurrent reads.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/constraints/table_constraints.h"

namespace sidedb {

// For one execution of an INSERT without ON CONFLICT. A value is locked when its row is added, and looked up later.
class UniqueCheckBatch {
 public:
  // constraints and context must outlive it.
  UniqueCheckBatch(const TableConstraints& constraints, ExecutionContext& context);

  // The positions in Table::indexes that it checks.
  std::span<const size_t> get_index_positions() const { return index_positions_; }
  // Called before row is written. It may check the rows added so far.
  Task<Status> add_row(const KeyedRow& row, size_t row_number);
  // Checks the rows added so far, and reports the violation of the first. Call it at the end of the statement, and
  // before any later error is reported.
  Task<Status> check_rows();

 private:
  struct AddedValue {
    size_t index_position = 0;
    std::string prefix;
    KeyedRow row;
    size_t row_number = 0;  // in the statement
  };

  const TableConstraints& constraints_;
  ExecutionContext& context_;
  std::vector<size_t> index_positions_;
  std::vector<AddedValue> values_;
  absl::flat_hash_set<std::pair<size_t, std::string>> added_prefixes_;
};

}  // namespace sidedb
