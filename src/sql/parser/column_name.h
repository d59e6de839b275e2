// The names of result columns.
#pragma once

#include <map>

#include "sql/parser/parse_tree.h"

namespace sidedb {

// True for * and table.*.
bool is_star(const ParseNode& node);

// kFeatureNotSupported if one of nodes is table.*, which PostgreSQL expands in construct.
Status check_no_star(ParseNodeList nodes, std::string_view construct);

// The name of the column of each scalar subquery that has been bound, which its text does not reveal after a *.
using SubqueryColumnNames = std::map<const PgQuery__SubLink*, std::string>;

// The name that PostgreSQL gives to a result column without an alias.
std::string choose_column_name(const ParseNode& node, const SubqueryColumnNames& subquery_names = {});

}  // namespace sidedb
