// What the definitions of views and of materialized views share.
#pragma once

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// Completes a view that has its id and name. query is the part of statement_text after its first AS.
Status define_view(const DdlContext& context, std::string_view statement_text, const ParseNode& query,
                   ParseNodeList column_names, View& view);

// The names in the regclass literals that have been bound into plan.
std::vector<QualifiedName> list_regclass_names(const Plan& plan);

}  // namespace sidedb
