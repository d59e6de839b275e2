// Domains. A value of one is a value of its base type in every layer, and SqlType::domain only records its name. The
// constraints are checked by casts, by routines when they assign a variable, and by a hidden CHECK on each column,
// which loads enforce like any other. See journal/domains-and-citext.md.
#pragma once

#include "sql/binder/bind_context.h"

namespace sidedb {

// value has the base type of target. The result has target's domain, or none, and fails if it violates a constraint.
Result<ExpressionPointer> apply_domain(BindContext& context, ExpressionPointer value, SqlType target);

// Gives the columns of table the current defaults and hidden checks of their domains.
void inherit_from_domains(const Catalog& catalog, Table& table);

}  // namespace sidedb
