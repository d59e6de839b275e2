// The records that a set-returning function with several columns yields outside of FROM. Their type modifier
// identifies the function, so that the binder knows their fields wherever they are passed.
#pragma once

#include "catalog/name_resolution.h"
#include "sql/functions/function.h"

namespace sidedb {

// SetReturningFunction::columns, with the type of call in place of a polymorphic one. Empty for any other expression.
std::vector<ResultColumn> list_named_columns(const Expression& call);

// The value of a set-returning call whose columns are in the slots from first_slot on.
ExpressionPointer make_set_call_result(const Expression& call, size_t first_slot);
// Empty unless type is the row type of a table or view.
CatalogRelation find_row_type_relation(const Catalog& catalog, SqlType type);
// Empty unless type is the row type of a table, of a view or of a function's OUT parameters.
std::vector<ResultColumn> list_row_type_columns(const Catalog& catalog, SqlType type);
// The same, and for the records of a built-in function. It fails if they are not known.
Result<std::vector<ResultColumn>> list_record_columns(const Catalog& catalog, SqlType type);
// (record).name
Result<ExpressionPointer> select_record_field(const Catalog& catalog, ExpressionPointer record, std::string_view name);

}  // namespace sidedb
