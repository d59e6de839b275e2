// Chooses how to read one table: by its primary key or by an index, and in which direction.
#pragma once

#include "sql/executor/alternative_searches.h"

namespace sidedb {

class SearchEstimator;

struct AccessRequest {
  ExpressionList conjuncts;    // the slots of other relations in them are constant during the scan
  std::vector<SortKey> order;  // the order that would save a sort
  bool has_limit = false;      // probably only the first rows in that order are read
  MapId newest_usable_index = MapId::get_maximum();
  SearchEstimator* estimator = nullptr;  // null: every table is assumed to be large, and every index selective
};

struct AccessPath {
  KeySearch search;
  ExpressionPointer residual_predicate;  // what search does not guarantee; may be null
  bool provides_order = false;
  bool is_unique = false;                    // the equalities cover a unique key
  bool depends_on_parameter_values = false;  // as constants, they might match a further index
  std::vector<SearchUnion> alternatives;
  double searched_row_count = 0;  // an estimate, for the most selective of search and alternatives
  bool is_full_scan = false;      // neither has a condition
  double row_count = 0;           // an estimate of those that satisfy all conjuncts
};

// The assumed size of a table without statistics.
constexpr double kTableRows = 10'000;

// It prefers a lookup by the whole primary key or another unique key, then the requested order if there is a limit,
// then fewer rows by the statistics, more equalities, a join condition, a bound, the requested order and the primary
// key. The other searches that have a condition become alternatives.
AccessPath choose_access_path(const TableReference& reference, const AccessRequest& request);

}  // namespace sidedb
