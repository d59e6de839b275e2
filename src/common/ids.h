// Distinct integer types for log positions and identifiers. Zero means "none" for all of them.
#pragma once

#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <utility>

namespace sidedb {

template <typename Tag, typename Integer>
struct StrongInteger {
  using StrongValue = Integer;
  Integer value = 0;

  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(Integer initial_value) : value(initial_value) {}
  static constexpr StrongInteger get_maximum() { return StrongInteger(std::numeric_limits<Integer>::max()); }
  constexpr explicit operator bool() const { return value != 0; }
  constexpr auto operator<=>(const StrongInteger&) const = default;

  friend Integer format_as(StrongInteger id) { return id.value; }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, StrongInteger id) {
    return Hash::combine(std::move(hash), id.value);
  }
};

// A byte offset in the log. The LSN of a record is the offset of its end, so the state at S includes exactly the
// records whose LSN is at most S. Any value is a valid read position.
using Lsn = StrongInteger<struct LsnTag, uint64_t>;
using Term = StrongInteger<struct TermTag, uint64_t>;
// An ordered key-value map: the rows of a table, or the entries of an index.
using MapId = StrongInteger<struct MapIdTag, uint32_t>;
using SequenceId = StrongInteger<struct SequenceIdTag, uint32_t>;
// A schema, relation or constraint. Maps and sequences take their ids from the same counter.
using ObjectId = StrongInteger<struct ObjectIdTag, uint32_t>;
using ShardId = StrongInteger<struct ShardIdTag, uint64_t>;
// Stable within a table, starting at 1, and never reused.
using ColumnId = StrongInteger<struct ColumnIdTag, uint32_t>;
// The LSN of the load's BeginLoad record.
using LoadId = StrongInteger<struct LoadIdTag, uint64_t>;

// The name of a node in the cluster file.
using NodeName = std::string;

}  // namespace sidedb
