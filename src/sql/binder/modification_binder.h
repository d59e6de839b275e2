// Binds and plans an INSERT, UPDATE or DELETE, at the top level or in a WITH clause.
#pragma once

#include "sql/binder/query_binder.h"

namespace sidedb {

// The result's rows are the affected ones, and its targets those of RETURNING.
Result<BoundQuery> bind_modification(BindContext& context, const NameScope& scope, const ParseNode& statement);

}  // namespace sidedb
