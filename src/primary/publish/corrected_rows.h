// The mutations of a publish record, for the row cache.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/engine.h"

namespace sidedb {

// By key; a null row is a tombstone. Immutable from the publish on.
struct CorrectedRows {
  const RowPointer* find_row(std::string_view key) const {
    const auto entry = rows.find(key);
    return entry == rows.end() ? nullptr : &entry->second;
  }

  absl::flat_hash_map<std::string, RowPointer> rows;
};

}  // namespace sidedb
