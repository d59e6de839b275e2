// Enforces the constraints of one definition of a table, other than NOT NULL and the primary key, and maintains its
// pending indexes. See journal/constraints.md for the locking protocol.
#pragma once

#include "sql/constraints/stored_expressions.h"

namespace sidedb {

// False if writes to table need no TableConstraints.
bool has_constraints(const Table& table);

class TableTriggers;

// Immutable. The sessions of one event loop share it.
class TableConstraints {
 public:
  // From the session's cache, unless the definition is new.
  static Result<std::shared_ptr<const TableConstraints>> get_instance(SessionState& session,
                                                                      const std::shared_ptr<const Table>& table);
  explicit TableConstraints(const std::shared_ptr<const Table>& table);

  const TableReference& get_reference() const { return expressions_.get_reference(); }
  const Table& get_table() const { return *get_reference().table; }
  // Null unless a trigger is enabled.
  const TableTriggers* get_triggers() const { return triggers_.get(); }

  // Evaluates the CHECK constraints.
  Task<Status> check_row(ExecutionContext& context, const RowPointer& row) const;
  // Checks the unique indexes and queues the work of foreign keys, before old_row is replaced by new_row. Either row
  // may be null; their keys are locked. verified_indexes are the positions in Table::indexes that the caller checks.
  Task<Status> prepare_write(ExecutionContext& context, const KeyedRow& old_row, const KeyedRow& new_row,
                             std::span<const size_t> verified_indexes = {}) const;
  // For ON CONFLICT: the row that has the values of row in a unique index, locked if locks_row is set. If there is
  // none, the result's row is null.
  Task<Result<KeyedRow>> find_conflicting_row(ExecutionContext& context, size_t index_position, const RowPointer& row,
                                              bool locks_row) const;

  // The steps of the check of one unique index. The first returns row's encoded value, unless NULLs exempt it.
  Task<Result<std::optional<std::string>>> lock_unique_value(ExecutionContext& context, size_t index_position,
                                                             const RowPointer& row) const;
  // Fails if a row with another key has the value.
  Task<Status> check_value_is_unique(ExecutionContext& context, size_t index_position, const std::string& prefix,
                                     const KeyedRow& row) const;
  Error make_duplicate_error(const SessionState& session, size_t index_position, const RowPointer& row) const;

 private:
  struct MaintainedIndex {
    const Index* definition = nullptr;
    IndexCodec codec;
    bool is_pending = false;
  };
  // The index columns of a row, encoded.
  struct IndexValue {
    std::string prefix;  // empty if the row has no entry
    bool must_be_unique = false;
  };

  static Result<std::shared_ptr<const TableConstraints>> create_instance(const Catalog& catalog,
                                                                         const std::shared_ptr<const Table>& table);
  Result<IndexValue> compute_index_value(const MaintainedIndex& index, const RowPointer& row) const;
  Task<Result<KeyedRow>> find_row_with_value(ExecutionContext& context, const MaintainedIndex& index,
                                             const std::string& prefix, std::string_view ignored_key = {}) const;
  Task<Status> prepare_index_write(ExecutionContext& context, size_t index_position, const KeyedRow& old_row,
                                   const KeyedRow& new_row) const;

  RowExpressions expressions_;
  std::shared_ptr<const TableTriggers> triggers_;
  ExpressionList checks_;                 // parallel to Table::checks
  std::vector<MaintainedIndex> indexes_;  // parallel to Table::indexes, then the pending ones
};

// As EngineSession::lock_row(), waiting for at most the session's lock_timeout.
Task<Result<RowPointer>> lock_row_with_timeout(SessionState& session, MapId map, std::string_view key, RowLockMode mode,
                                               bool ignore_snapshot);

}  // namespace sidedb
