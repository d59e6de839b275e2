// Tables, indexes and sequences. These types are stored in the log: see common/serialization.h before changing them.
#pragma once

#include <string>
#include <vector>

#include "common/ids.h"
#include "types/sql_type.h"

namespace sidedb {

// Classifies a default for loaders, which have no expression evaluator.
enum class DefaultKind : uint8_t { kNone, kConstant, kSequence, kCurrentTimestamp, kExpression };

struct ColumnDefault {
  DefaultKind kind = DefaultKind::kNone;
  std::string expression;     // SQL text
  std::string constant_text;  // kConstant: the value in the column type's text form
  SequenceId sequence;        // kSequence
};

struct Column {
  ColumnId id;
  std::string name;
  SqlType type;
  bool is_not_null = false;
  ColumnDefault default_value;
};

struct KeyColumn {
  ColumnId column;
  bool is_nullable = false;  // fixed when the key is created: it decides whether the encoding has a NULL marker
  bool is_descending = false;
};

// An entry's key is the index columns followed by the row's primary key; its row is empty. Entries may be stale, so
// readers verify each against its row.
struct Index {
  MapId id;
  std::string name;
  std::vector<KeyColumn> columns;
  bool is_unique = false;
};

// A row stores all columns, those of the primary key too.
struct Table {
  MapId id;
  std::string name;
  std::vector<Column> columns;         // in ascending id order, which is also the SQL order
  std::vector<KeyColumn> primary_key;  // empty: the key is a hidden 8-byte value that no column holds
  std::string primary_key_name;
  std::vector<Index> indexes;
  ColumnId last_column_id;
  Lsn schema_lsn;  // set by the catalog: the record that last changed this definition

  const Column* find_column(std::string_view column_name) const;
  // The position in columns of a column that exists.
  size_t get_column_index(ColumnId column) const;
  // The table's map, then those of its indexes.
  std::vector<MapId> list_maps() const;
};

struct Sequence {
  SequenceId id;
  std::string name;
  int64_t start = 1;
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = std::numeric_limits<int64_t>::max();
  MapId owner_table;  // serial columns: the sequence is dropped with this table
  // The values start + i * increment for i below reserved_count may have been handed out.
  uint64_t reserved_count = 0;
};

}  // namespace sidedb
