// Arguments in the notation name => value.
#pragma once

#include "sql/parser/parse_nodes.h"

namespace sidedb {

// The arguments of a call in the order of the parameters, with null for each skipped parameter, whose default is 0.
Result<std::vector<const ParseNode*>> order_arguments(std::string_view function_name, ParseNodeList arguments);

}  // namespace sidedb
