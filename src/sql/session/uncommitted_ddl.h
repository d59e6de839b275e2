// A statement is bound before it locks its tables, so binding can fail for lack of DDL that PostgreSQL would wait for.
#pragma once

#include "sql/executor/execution_context.h"
#include "sql/parser/parse_tree.h"

namespace sidedb {

bool may_result_from_ddl(const Error& error);
// These lock the tables and views that a statement names, as a query does.
Task<Status> lock_named_relations(SessionState& session, const ParseTree& tree);
Task<Status> lock_named_relations(SessionState& session, std::string_view sql);

}  // namespace sidedb
