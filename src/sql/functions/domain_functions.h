// The function behind a cast to a domain. See sql/binder/domains.h.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

// (value, condition, schema name, domain name, constraint name): value, unless condition is false. The constraint name
// of NOT NULL is empty.
constexpr std::string_view kCheckDomainFunction = "CHECK DOMAIN";

void register_domain_functions(FunctionRegistry& registry);

}  // namespace sidedb
