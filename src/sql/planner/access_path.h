// Chooses how to read one table: by its primary key or by an index, and in which direction.
#pragma once

#include "sql/executor/plan_node.h"

namespace sidedb {

struct AccessRequest {
  ExpressionList conjuncts;    // the slots of other relations in them are constant during the scan
  std::vector<SortKey> order;  // the order that would save a sort
  bool has_limit = false;      // probably only the first rows in that order are read
  MapId newest_usable_index = MapId::get_maximum();
};

struct AccessPath {
  KeySearch search;
  ExpressionPointer residual_predicate;  // what search does not guarantee; may be null
  bool provides_order = false;
  bool is_unique = false;  // the equalities cover a unique key
};

// There are no statistics. It prefers a lookup by the whole primary key or another unique key, then more equalities,
// then a join condition, then a bound, then the requested order, then the primary key.
AccessPath choose_access_path(const TableReference& reference, const AccessRequest& request);

}  // namespace sidedb
