// A prepared statement. The connections of one event loop may share it.
#pragma once

#include "sql/executor/plan.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

struct SqlStatement : WireStatement {
  std::shared_ptr<const ParseTree> tree;  // of one statement, unless is_empty
  TimeZone time_zone;                     // in which its literals are read, also when it is planned again
  // Null for a utility statement. After a schema change it is replaced by one with the same parameters and columns.
  std::shared_ptr<const Plan> plan;

  const ParseNode& get_node() const { return tree->get_statement(0); }
};

}  // namespace sidedb
