// A prepared statement. The connections of one event loop may share it.
#pragma once

#include "sql/executor/plan.h"
#include "sql/session/base_session.h"

namespace sidedb {

struct SqlStatement : ParsedStatement {
  TimeZone time_zone;  // in which its literals are read, also when it is planned again
  // Null for a utility statement. After a schema change it is replaced by one with the same parameters and columns.
  // That of a restored statement may have no root, and is then replaced at its first use.
  std::shared_ptr<const Plan> plan;
  // Once plan is replaced, a new preparation of the text could give other parameter types and columns.
  bool has_replaced_plan = false;
  // Sessions and caches count only the first plan, so a much larger one serves one execution and does not replace it.
  uint64_t maximum_plan_bytes = std::numeric_limits<uint64_t>::max();
  // If tree and the first plan have parameters in place of literals, their values, and the text with the literals, from
  // which later plans are made. The client sees no parameters.
  std::vector<Value> literal_values;
  std::string text_with_literals;

  std::string_view get_text() const {
    return is_empty || !text_with_literals.empty() ? text_with_literals : tree->get_statement_text(0);
  }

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
