// The plan node that reads a virtual table of pg_catalog.
#pragma once

#include "sql/executor/plan_node.h"
#include "sql/system/system_relation.h"

namespace sidedb {

struct SystemRelationScan {
  const SystemRelation* relation = nullptr;
  std::vector<size_t> slots;  // one for each column
  std::vector<size_t> referenced_slots;
  ExpressionPointer
      relation_oid;  // if set, only the rows with this value in SystemRelation::relation_column are needed
};

PlanNodePointer make_system_relation_node(SystemRelationScan scan);

}  // namespace sidedb
