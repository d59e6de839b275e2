// Sorts the writes after the seal of a load by the check that each needs. Most need none, or only a lookup in the load.
#pragma once

#include "bulk_load/constraints/load_constraints.h"
#include "primary/publish/published_rows.h"
#include "primary/rows/write_set.h"

namespace sidedb {

struct WrittenRow {
  MapId table;
  std::string_view key;
  std::string_view row;
  bool is_published = false;  // another load has it, and its policy may have kept an older row instead
};

// It views the writes that are added to it.
class WriteBatch {
 public:
  // A row that conflicts only if the load has an entry with value for another key.
  struct UniqueValue {
    MapId table;
    std::string_view key;
    std::string value;
  };

  WriteBatch(const OpenLoad& load, const LoadConstraints& constraints) : load_(load), constraints_(constraints) {}

  Status add_commit(WriteSet& commit);
  // publish has rows.
  Status add_publish(const PublishedRows& publish);

  std::vector<WrittenRow> rows_with_forbidden_keys;          // they conflict if the load has their keys
  std::map<MapId, std::vector<UniqueValue>> unique_values;   // by index
  std::map<MapId, std::vector<std::string>> previewed_keys;  // by table: for ConstraintChecker::check_written_keys()

 private:
  // may_change_index(index) is false if the write has kept the row's entry in index.
  Status add_row(const WrittenRow& row, absl::FunctionRef<bool(MapId)> may_change_index);
  void add_deletion(MapId table, std::string_view key);

  const OpenLoad& load_;
  const LoadConstraints& constraints_;
  std::vector<Cell> cells_;
};

}  // namespace sidedb
