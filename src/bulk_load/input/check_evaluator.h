// Evaluates CHECK constraints on the rows of a load, without a session.
#pragma once

#include "bulk_load/input/sessionless_expression.h"
#include "catalog/schema.h"
#include "types/cell.h"

namespace sidedb {

// For one thread at a time.
class CheckEvaluator {
 public:
  virtual ~CheckEvaluator() = default;
  // kFeatureNotSupported, naming the constraint, if one of checks is volatile or needs a session.
  static Result<std::unique_ptr<CheckEvaluator>> create(std::shared_ptr<const Table> table,
                                                        std::span<const CheckConstraint> checks,
                                                        const SessionlessSettings& settings);

  // cells has one cell per column of the table.
  virtual Status check_row(std::span<const Cell> cells) = 0;
};

}  // namespace sidedb
