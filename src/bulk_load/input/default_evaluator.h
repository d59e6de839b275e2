// Evaluates a column's default expression for the records of one split, without a session.
#pragma once

#include "bulk_load/input/row_layout.h"
#include "catalog/catalog.h"
#include "types/cell.h"

namespace sidedb {

// The clock functions return the times of seed, and random values are a function of seed and the record's index.
class DefaultEvaluator {
 public:
  virtual ~DefaultEvaluator() = default;
  // Fails if the expression needs a session or the catalog, as current_user and nextval() do.
  static Result<std::unique_ptr<DefaultEvaluator>> create(const Table& table, const Column& column,
                                                          const GenerationSeed& seed, TimeZone time_zone);

  // The cell views arena.
  virtual Result<Cell> evaluate_default(uint64_t record_index, CellArena& arena) = 0;
};

// The sequence whose next value is the whole default of column, or nullopt.
std::optional<SequenceId> find_default_sequence(const Catalog& catalog, const Column& column);

}  // namespace sidedb
