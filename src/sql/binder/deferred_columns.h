// PostgreSQL merges a simple subquery in FROM into the enclosing query, so it computes a column of the subquery only
// where that query uses it. Queries rely on that: an outer CASE, FILTER or join can guard a division in a view.
#pragma once

#include "sql/binder/from_binder.h"

namespace sidedb {

// Whether an outer join can replace the item's row with NULLs.
enum class Nullability : uint8_t { kNotNullable, kNullable };

// If item is such a subquery, view or WITH query, replaces each of its columns that has a fallible operation with that
// expression, over further columns which the subquery now produces. Call it before any column of item is referenced.
void defer_partial_columns(BindContext& context, FromItem& item, Nullability nullability);

}  // namespace sidedb
