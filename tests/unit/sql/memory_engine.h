// An EngineSession for one session at a time, without locks or versions. It records how it is used.
#pragma once

#include "sql/engine.h"

namespace sidedb {

struct MemoryDatabase {
  struct RangeRead {
    MapId map;
    Direction direction;
    size_t row_limit;
    bool operator==(const RangeRead&) const = default;
  };

  CatalogPointer catalog = std::make_shared<Catalog>();
  std::map<MapId, std::map<std::string, RowPointer>> maps;
  std::map<SequenceId, int64_t> next_sequence_values;
  uint64_t hidden_key_count = 0;

  std::vector<RangeRead> range_reads;
  std::vector<std::string> read_keys;
  std::vector<std::string> prefetched_keys;
  std::map<MapId, size_t> write_counts;
};

std::unique_ptr<EngineSession> create_memory_engine(MemoryDatabase& database);

}  // namespace sidedb
