// Binds the values that statements assign to columns.
#pragma once

#include "sql/binder/expression_binder.h"
#include "sql/executor/table_writer.h"

namespace sidedb {

// For a value given to a column that is GENERATED ALWAYS.
Error make_identity_error(const Column& column, std::string message);

Result<ExpressionPointer> coerce_to_column(BindContext& context, ExpressionPointer value, const Column& column);

// The expression of a DEFAULT clause, coerced to the column's type.
Result<ExpressionPointer> bind_default_expression(BindContext& context, const ParseNode& node, const Column& column);

// The column's stored default, or NULL.
Result<ExpressionPointer> bind_column_default(BindContext& context, const Column& column);

struct NameScope;

// The SET list of an UPDATE or of ON CONFLICT DO UPDATE.
Result<RowAssignments> bind_assignments(BindContext& context, const NameScope& scope, TableReference& reference,
                                        ParseNodeList nodes);

}  // namespace sidedb
