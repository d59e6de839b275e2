// From the parse tree of a SELECT, INSERT, UPDATE or DELETE to its plan.
#pragma once

#include "sql/binder/bind_context.h"
#include "sql/executor/plan_description.h"

namespace sidedb {

Result<ExplainOptions> bind_explain_options(ParseNodeList nodes);
bool is_plannable_statement(const ParseNode& statement);

// The plan does not refer to statement or catalog.
Result<std::shared_ptr<const Plan>> plan_statement(const ParseNode& statement, const Catalog& catalog,
                                                   const BindOptions& options);

}  // namespace sidedb
