// Extracts the query that supplies the rows of a statement.
#pragma once

#include "sql/parser/parse_tree.h"

namespace sidedb {

// Returns a tree with one SELECT, whose text and locations are meaningless.
//
//   SELECT            The statement itself, without INTO
//   CREATE TABLE AS   Its query
//   INSERT            select_list over its query, whose columns are named c0, c1, ... and are as many. DEFAULT is none
//   UPDATE, DELETE    select_list over the target and the other relations, with the statement's WHERE
//   MERGE             select_list over the matching rows of the target and the source
//
// If the select_list of an UPDATE begins with casts, the values of SET replace their operands.
Result<std::shared_ptr<const ParseTree>> parse_source_query(std::string_view statement_text,
                                                            std::span<const std::string> select_list);

}  // namespace sidedb
