// Binds queries for both endpoints. select_binder.cc binds the clauses of a SELECT, set_operation_binder.cc its VALUES
// or set operation, with_binder.cc its WITH clause, and locking_binder.cc its FOR UPDATE.
#pragma once

#include "sql/binder/from_binder.h"

namespace sidedb {

struct QueryOptions {
  bool keeps_unknown_types = false;  // untyped targets are left for the caller to coerce; otherwise they become text
  WithQuery* recursive_query = nullptr;  // the item of WITH RECURSIVE that the query defines
};

Result<QueryBlockPointer> bind_query(BindContext& context, const NameScope& scope, const PgQuery__SelectStmt& statement,
                                     QueryOptions options = {});

// A set operation or VALUES, without ORDER BY and LIMIT.
Result<FromItem> bind_row_combination(BindContext& context, const NameScope& scope,
                                      const PgQuery__SelectStmt& statement, WithQuery* recursive_query);

// Adds the items of clause, which may be null, to scope.
Status bind_with_clause(BindContext& context, NameScope& scope, const PgQuery__WithClause* clause);
// Applies the column aliases of definition.
Status set_with_query_columns(WithQuery& definition, std::vector<ResultColumn> columns);
// kInvalidRecursion, naming construct, if outer_slots are those of a query that reads a working table of scope.
Status check_no_recursion(const NameScope& scope, const SlotSet& outer_slots, std::string_view construct);

// names are those of the query's FROM clause.
Status bind_locking_clause(BindContext& context, QueryBlock& query, const RelationNames& names,
                           const PgQuery__LockingClause& clause);

}  // namespace sidedb
