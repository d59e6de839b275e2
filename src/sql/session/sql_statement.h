// A prepared statement. The connections of one event loop may share it.
#pragma once

#include "sql/executor/plan.h"
#include "sql/session/base_session.h"

namespace sidedb {

struct SqlStatement : ParsedStatement {
  TimeZone time_zone;  // in which its literals are read, also when it is planned again
  // Null for a utility statement. After a schema change it is replaced by one with the same parameters and columns.
  std::shared_ptr<const Plan> plan;
  // If the plan has parameters in place of literals, their values. The client then sees no parameters.
  std::vector<Value> literal_values;

  SqlStatement() = default;
  SqlStatement(const SqlStatement&) = default;
  // A statement of this size is in no StatementCache, whose update must not be detached.
  ~SqlStatement() override {
    const DetachableSection section(tree && !is_empty ? tree->get_statement_text(0).size() : 0);
    plan.reset();
    tree.reset();
  }
};

}  // namespace sidedb
