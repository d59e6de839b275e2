// The names of result columns.
#pragma once

#include "sql/parser/parse_tree.h"

namespace sidedb {

// True for * and table.*.
bool is_star(const ParseNode& node);

// The name that PostgreSQL gives to a result column without an alias.
std::string choose_column_name(const ParseNode& node);

}  // namespace sidedb
