// What the system catalogs show of the defaults and constraints of domains.
#pragma once

#include "sql/system/system_catalog.h"

namespace sidedb {

// The rows of pg_constraint.
void generate_domain_constraints(const SystemCatalog& catalog, SystemRowSink add_row);
// As pg_get_constraintdef(). NULL unless a constraint of a domain has oid.
Value format_domain_constraint(const SystemCatalog& catalog, int64_t oid, bool is_pretty);
// The condition of the check with oid, or the default of the domain with oid.
std::optional<std::string> format_domain_expression(const SystemCatalog& catalog, int64_t oid, bool is_pretty);

}  // namespace sidedb
