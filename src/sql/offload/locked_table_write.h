// A large UPDATE or DELETE of a table that the transaction's DDL has locked, as in a migration that fills a column. A
// load becomes visible only at the commit, which the following DDL cannot wait for. So loaders copy the table to a
// staging table and apply the write to that, and the transaction takes it over as after any other rewrite.
#pragma once

#include "sql/offload/query_offloader.h"

namespace sidedb {

struct LockedTableWrite {
  PrepareQueryLoad request;   // without its query
  size_t assigned_count = 0;  // the first so many of its columns are those of SET
  // The arguments of QueryOffloader::describe_query().
  std::vector<std::string> select_list;
  std::vector<TypeId> types;
};

// Returns the number of written rows.
Task<Result<uint64_t>> write_locked_table(SessionState& session, QueryOffloader& offloader, const Table& table,
                                          LockedTableWrite write);

}  // namespace sidedb
