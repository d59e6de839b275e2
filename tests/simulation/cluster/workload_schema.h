// The simulated workload's tables. Each has the columns (key bigint PRIMARY KEY, value bigint, padding text,
// key_copy bigint). No update writes key_copy. The data tables have an index on value. Each transaction also inserts (a
// sequence value, its index) into the event table. DDL replaces the data tables and their indexes, so clients look up
// their ids by name.
#pragma once

#include "catalog/catalog.h"
#include "simulation/cluster/history.h"
#include "simulation/cluster/protocol_events.h"
#include "simulator/event_queue.h"
#include "sql/rows/row_builder.h"

namespace sidedb {

constexpr size_t kEventTable = kDataTableCount;
constexpr MapId kEventMap(1);
constexpr SequenceId kEventSequence(2);

// What the clients on all machines share.
struct Workload {
  EventQueue& events;
  History history;
  ProtocolEventCounts event_counts;
  bool is_running = true;             // false: the clients start nothing new
  double ddl_probability = 0;         // of a transaction
  bool replaces_first_table = false;  // every transaction that may write does only that
  double abort_probability = 0;       // of a load, just before its publish
  std::set<NodeName> lost_machines;   // never run again
  NodeName read_only_primary;         // none of its clients writes
  // As far as the observer has seen.
  CatalogPointer catalog = std::make_shared<Catalog>();
  Lsn log_start_lsn;

  uint64_t get_retained_log_bytes() const {
    return std::max(history.observed_lsn, log_start_lsn).value - log_start_lsn.value;
  }
};

inline std::string get_table_name(size_t table) { return fmt::format("table_{}", table); }

// The index takes the id after the table's.
inline Table make_table(size_t table, MapId id) {
  Table definition{.id = id,
                   .name = get_table_name(table),
                   .columns = {{ColumnId(1), "key", {TypeId::kBigint}, true},
                               {ColumnId(2), "value", {TypeId::kBigint}, true},
                               {ColumnId(3), "padding", {TypeId::kText}, true},
                               {ColumnId(4), "key_copy", {TypeId::kBigint}, true}},
                   .primary_key = {{ColumnId(1)}},
                   .primary_key_name = fmt::format("table_{}_pkey", table),
                   .last_column_id = ColumnId(4)};
  if (table != kEventTable)
    definition.indexes = {{MapId(id.value + 1), fmt::format("index_{}", table), {{ColumnId(2)}}}};
  return definition;
}

// Incompressible, so that shards grow and split.
inline std::string make_padding(int64_t value) {
  std::string padding;
  for (int64_t i = 0; i <= value % 8; ++i) padding += fmt::format("{:016x}", compute_checksum(padding, value));
  return padding;
}

// One row's encodings, which are the same in all the tables.
struct EncodedRow {
  EncodedRow(int64_t key_value, int64_t value) {
    static const RowBuilder codec(make_table(0, MapId(1)));
    const std::string padding = make_padding(value);
    const Cell cells[] = {Cell::make_integer(key_value), Cell::make_integer(value), Cell::make_bytes(padding),
                          Cell::make_integer(key_value)};
    codec.append_row(row, cells);
    SIDEDB_CHECK(codec.append_primary_key(key, cells) && codec.append_index_key(index_key, 0, cells, key));
  }

  std::string key;
  std::string row;
  std::string index_key;
};

inline std::string encode_key(int64_t key) { return EncodedRow(key, 0).key; }

// Returns the key and the value of a row, which must be intact.
inline std::pair<int64_t, int64_t> decode_row(std::string_view row) {
  RowReader reader(row);
  reader.read_next();
  const int64_t key = reader.get_cell().integer;
  reader.read_next();
  const int64_t value = reader.get_cell().integer;
  SIDEDB_CHECK(row == EncodedRow(key, value).row, "the row of key {} is damaged", key);
  return {key, value};
}

// Marks the keys [first_key, end_key) as covered by a read that has found no row yet.
inline void cover_keys(RowValues& rows, size_t table, int64_t first_key, int64_t end_key) {
  for (int64_t key = first_key; key < end_key; ++key) rows.try_emplace({table, key});
}

}  // namespace sidedb
