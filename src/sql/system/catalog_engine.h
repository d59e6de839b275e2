// Lets a node without a transaction engine run plans that only read.
#pragma once

#include "sql/engine.h"

namespace sidedb {

// The rows of all maps at one position.
class RangeReader {
 public:
  virtual ~RangeReader() = default;

  // As EngineSession::read_range(). row_limit is positive.
  virtual Task<Result<RowBatch>> read_range(MapId map, KeyRange range, Direction direction, size_t row_limit) = 0;
  // As EngineSession::read_map_sizes().
  virtual Task<Result<MapSizes>> read_map_sizes() { co_return MapSizes(); }
};

// An engine that has only catalog, and the rows of row_reader if that is not null; it must then outlive the engine.
// Whatever needs a write, a sequence, a lock or the log is kFeatureNotSupported.
std::unique_ptr<EngineSession> create_catalog_engine(CatalogPointer catalog, Lsn current_lsn,
                                                     RangeReader* row_reader = nullptr);

}  // namespace sidedb
