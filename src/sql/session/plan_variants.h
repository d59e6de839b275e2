// Chooses the join order of a statement for the current table sizes and parameters. The statement's own plan is built
// without statistics. Its variants are built with them, and each is reused while its estimates hold. If
// an index matches only constants, each execution gets a plan in which its parameters are constants.
#pragma once

#include "sql/session/sql_statement.h"

namespace sidedb {

// A variant of plan, or plan itself. plan is the current one of statement, its tables are locked, and context has the
// parameters. It may wait, so check afterwards that plan is still valid.
Task<Result<std::shared_ptr<const Plan>>> choose_plan_variant(const SqlStatement& statement,
                                                              std::shared_ptr<const Plan> plan,
                                                              ExecutionContext& context);

}  // namespace sidedb
