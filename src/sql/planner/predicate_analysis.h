// What the planner derives from the conjuncts of WHERE and ON clauses.
#pragma once

#include "sql/planner/query_block.h"

namespace sidedb {

// The sides of an equality that a hash table can evaluate.
struct HashEquality {
  ExpressionPointer key;    // reads the hashed rows only
  ExpressionPointer probe;  // does not read them
  const Function* function = nullptr;
};

// hashed_slots are those of the hashed rows.
std::optional<HashEquality> match_hash_equality(const Expression& conjunct, const SlotSet& hashed_slots);

// True only if conjunct cannot be true while all of slots are NULL.
bool rejects_nulls(const Expression& conjunct, const SlotSet& slots);

// The correlated subqueries in expressions whose arguments can be evaluated ahead of time.
ExpressionList list_correlated_subqueries(std::span<const ExpressionPointer> expressions);

// Puts first the conjuncts that queries need not guard, and then, as PostgreSQL does, those with fewer operations.
void sort_conjuncts(ExpressionList& conjuncts);

// The assumed share of rows that satisfy conjuncts.
double estimate_selectivity(std::span<const ExpressionPointer> conjuncts);

// Turns a condition on the result of query, which outputs compute, into one on the rows of its source. Null if that
// could change the result.
ExpressionPointer push_into_query(const ExpressionPointer& conjunct, const QueryBlock& query,
                                  std::span<const Projection> outputs);

// Null unless conjunct is NOT of a subquery.
const SubqueryFunction* find_negated_subquery(const Expression& conjunct);

}  // namespace sidedb
