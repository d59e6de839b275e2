// Binds the columns of a row type for a function in FROM or a field selection. Inside a view, a row type has the
// columns and the names that it had when the view was created, as a relation has in view_expansion.h.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

// columns are the current result columns of call, a function in FROM. Returns those that the query can name, and
// appends the names of all current ones to use.
std::vector<Target> expose_function_columns(BindContext& context, const NameScope& scope, const Expression& call,
                                            const std::vector<Target>& columns, RowTypeUse& use);

// The fields of record that (record).name or (record).* selects.
Result<std::vector<Target>> bind_record_fields(BindContext& context, const NameScope& scope,
                                               const ExpressionPointer& record, const ParseNode& indirection);

}  // namespace sidedb
