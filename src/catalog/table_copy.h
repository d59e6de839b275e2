// What loaders build for DDL from the rows of a table. Sent between nodes: see common/serialization.h.
#pragma once

#include <memory>
#include <optional>

#include "catalog/schema.h"

namespace sidedb {

struct TableCopy {
  std::shared_ptr<const Table> source;
  // A staging table. Without index it has the columns of source, whose values are cast to its types.
  std::shared_ptr<const Table> target;
  // If set, the map of target receives the entries of this index of source.
  std::optional<Index> index;
  bool is_explicit_cast = false;       // otherwise values are cast as in an assignment
  std::string time_zone_name = "UTC";  // of the casts
  bool keeps_hidden_keys = false;      // otherwise the rows of a target without a primary key get new ones
};

}  // namespace sidedb
