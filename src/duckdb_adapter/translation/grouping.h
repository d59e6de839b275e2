// The GROUP BY of one query. It becomes a subquery that computes the keys and the aggregates, and the expressions
// above it refer to that subquery's columns.
#pragma once

#include <algorithm>
#include <set>

#include "duckdb_adapter/translation/translation_context.h"

namespace sidedb {

class Grouping {
 public:
  // Columns with slots before first_slot belong to outer queries.
  Grouping(TranslationContext& context, size_t first_slot) : context_(context), first_slot_(first_slot) {}

  // values are the translations of query's group keys.
  void add_keys(const QueryBlock& query, const ExpressionList& values);
  // Replaces keys and aggregates with columns of the subquery.
  ExpressionPointer substitute_keys(const ExpressionPointer& expression);
  // The FROM item that groups input, with the columns that substitute_keys() has introduced.
  std::string write_relation(std::string_view input);

 private:
  using KeySet = std::set<size_t>;  // indexes in keys_
  struct Key {
    ExpressionPointer expression;
    Fragment value;
    ExpressionPointer column;
  };

  size_t add_key(ExpressionPointer expression);
  std::optional<size_t> find_key(const Expression& expression) const;
  bool is_in_every_set(size_t key) const;
  ExpressionPointer substitute_slot(const ExpressionPointer& reference);
  void add_dependent_column(size_t slot);
  Fragment write_grouping_function(const ExpressionList& arguments) const;
  // Whether the sets are so many that write_joined_sets() computes them.
  bool has_many_sets() const;
  // These two return a query with the keys, and then the aggregates.
  std::string write_native_sets(std::string_view input) const;
  std::string write_joined_sets(std::string_view input) const;

  TranslationContext& context_;
  size_t first_slot_;
  std::vector<Key> keys_;
  std::vector<KeySet> sets_;
  std::map<size_t, size_t> substituted_slots_;
  std::vector<Target> aggregate_columns_;
  std::vector<Fragment> aggregates_;
};

}  // namespace sidedb
