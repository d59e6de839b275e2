// Finds and locks the rows on both sides of a foreign key.
#pragma once

#include "sql/constraints/table_constraints.h"

namespace sidedb {

// The values of a foreign key's columns, in their declared order, from either table.
using KeyValues = absl::InlinedVector<Value, 1>;

// cells has one cell per column of table.
KeyValues extract_key_values(const Table& table, std::span<const ColumnId> columns, std::span<const Cell> cells);
// False if NULLs exempt a row of the child table from the constraint.
bool needs_parent(const ForeignKey& foreign_key, const KeyValues& values);
// Encodes the leading parts of codec that are among columns. nullopt if no row can have these values.
std::optional<std::string> encode_prefix(const Table& table, std::span<const ColumnId> columns, const KeyCodec& codec,
                                         const KeyValues& values);

// It is valid while the transaction holds its locks on both tables and does not change their definitions.
class ForeignKeyAccess {
 public:
  // The primary key or an index.
  struct SearchKey {
    MapId map;
    const KeyCodec* codec = nullptr;
  };

  // Locks both tables, the child for writing only if writes_children is set. nullopt if the constraint no longer
  // exists.
  static Task<Result<std::optional<ForeignKeyAccess>>> lock_tables(SessionState& session, ObjectId child_table,
                                                                   ObjectId constraint, bool writes_children = false);

  bool can_write_children() const { return can_write_children_; }
  const ForeignKey& get_definition() const { return *definition_; }
  const TableReference& get_child() const { return child_->get_reference(); }
  const TableReference& get_parent() const { return parent_->get_reference(); }
  const SearchKey& get_child_key() const { return child_key_; }

  // Locks the parent row with values against deletion and key changes. Returns false if there is none; with a
  // transaction snapshot and unless ignore_snapshot is set, also if the snapshot does not have it.
  Task<Result<bool>> lock_parent(ExecutionContext& context, const KeyValues& values, bool ignore_snapshot) const;
  // Whether a parent row has values now, or had them at lsn unless that is zero. It takes no lock.
  Task<Result<bool>> has_parent(ExecutionContext& context, const KeyValues& values, Lsn lsn = {}) const;
  void prefetch_parent(ExecutionContext& context, const KeyValues& values) const;
  // Reads the children of several parents concurrently, each for one call of lock_children(). The transaction has
  // deleted the parents or changed their keys, so no other can give them a child. It must not do so itself, or change
  // a child's primary key, before forget_prefetched_children().
  Task<Status> prefetch_children(ExecutionContext& context, std::span<const KeyValues* const> parents) const;
  void forget_prefetched_children() const { prefetched_children_.clear(); }
  // Locks and returns up to row_limit of the newest child rows with values.
  Task<Result<std::vector<KeyedRow>>> lock_children(ExecutionContext& context, const KeyValues& values,
                                                    RowLockMode mode, size_t row_limit) const;
  // row may be null.
  Result<bool> is_child_with_values(const RowPointer& row, const KeyValues& values) const;

 private:
  ForeignKeyAccess(std::shared_ptr<const TableConstraints> child, std::shared_ptr<const TableConstraints> parent,
                   const ForeignKey& definition, bool can_write_children);

  Result<bool> is_parent_with_values(const RowPointer& row, const KeyValues& values) const;
  // The keys of the rows that have, or once had, the values that prefix encodes.
  Task<Result<std::vector<std::string>>> list_parent_keys(ExecutionContext& context, std::string prefix,
                                                          bool reads_snapshot, Lsn lsn = {}) const;
  Task<Result<bool>> lock_matching_parent(ExecutionContext& context, std::span<const std::string> keys,
                                          const KeyValues& values, bool reads_snapshot) const;

  std::shared_ptr<const TableConstraints> child_;
  std::shared_ptr<const TableConstraints> parent_;
  const ForeignKey* definition_;
  bool can_write_children_;
  SearchKey parent_key_;
  SearchKey child_key_;  // the one with the most leading columns of the foreign key, possibly none
  mutable std::map<std::string, std::vector<KeyedRow>> prefetched_children_;  // all of child_key_, by prefix
};

}  // namespace sidedb
