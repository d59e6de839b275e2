// The constraints that a load could violate together with existing rows. See journal/load-constraints.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/catalog.h"
#include "sql/rows/row_builder.h"

namespace sidedb {

// For a load in mode kUpdate: by table, the columns that its rows have. A table without an entry has all.
using UpdatedColumns = std::map<MapId, std::vector<ColumnId>>;

// Finds the rows of a table by a prefix of its primary key or of an index.
struct SearchKey {
  MapId table;
  MapId map;
  IndexCodec prefix_codec;
  KeyCodec codec;  // of all columns of the key
};

struct CheckedUniqueIndex {
  const Index* definition = nullptr;
  SearchKey key;

  // The prefix of a row's entry, or nullopt if it has none or NULLs exempt it.
  Result<std::optional<std::string>> encode_value(std::span<const Cell> cells) const;
};

struct CheckedTable {
  std::shared_ptr<const Table> definition;
  TableCodec codec;
  bool is_loaded = false;
  std::vector<ColumnId> columns;  // those that the checks read
  std::vector<CheckedUniqueIndex> unique_indexes;
  std::vector<CheckConstraint> checks;  // each reads both updated and other columns
};

struct CheckedForeignKey {
  const ForeignKey* definition = nullptr;
  MapId child;
  SearchKey parent_key;
  std::optional<SearchKey> child_key;  // nullopt if no key of the child table starts with the columns
  bool adds_references = false;        // the load may write its columns in the child table
  bool removes_values = false;         // the load may remove referenced values from the parent table
};

// What is known about the key of a written row.
enum class KeyScope : uint8_t { kNotLoaded, kAny };

// Immutable.
class LoadConstraints {
 public:
  // catalog has the tables of load.
  LoadConstraints(const Catalog& catalog, const BeginLoad& load, const UpdatedColumns& updated_columns);

  bool is_empty() const { return tables_.empty(); }
  LoadMode get_mode() const { return mode_; }
  // As BeginLoad::time_zone.
  const std::string& get_time_zone_name() const { return time_zone_name_; }
  const std::optional<LoadStatement>& get_statement() const { return statement_; }
  // The tables that the checks read, loaded or not.
  const std::map<MapId, CheckedTable>& get_tables() const { return tables_; }
  const CheckedTable& get_table(MapId id) const { return tables_.at(id); }
  std::span<const CheckedForeignKey> get_foreign_keys() const { return foreign_keys_; }
  // Null unless map is a unique index that is checked.
  const CheckedUniqueIndex* find_unique_index(MapId map) const;

  // Whether the rows that the load writes into table, or those that it replaces there, need a check.
  bool checks_loaded_rows(MapId table) const;
  bool checks_replaced_rows(MapId table) const;
  // Whether a transaction's write of a row of table, or its deletion, can conflict with the load.
  bool checks_write(MapId table, bool is_deletion) const;
  // False if a written row of table can conflict with the load only through one of its own unique values.
  // may_change_index(index) is false if the write has kept the row's entry in index.
  bool needs_preview(MapId table, KeyScope scope, absl::FunctionRef<bool(MapId)> may_change_index) const;

 private:
  class Builder;

  LoadMode mode_;
  ConflictPolicy policy_;
  std::string time_zone_name_;
  std::optional<LoadStatement> statement_;
  std::map<MapId, CheckedTable> tables_;
  std::vector<CheckedForeignKey> foreign_keys_;
};

// kLoadNotSealed if catalog shows DDL that the checks at seal_lsn have not seen.
Status check_definitions_are_current(const Catalog& catalog, const BeginLoad& load, Lsn seal_lsn);

}  // namespace sidedb
