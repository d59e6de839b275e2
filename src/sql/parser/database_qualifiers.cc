#include "sql/parser/database_qualifiers.h"

#include "sql/parser/message_traversal.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

// part_count is the size of the name if it has a qualifier. The result is empty otherwise.
std::string_view find_qualifier(ParseNodeList name_parts, size_t part_count) {
  const bool is_qualified = name_parts.size() == part_count && name_parts[0]->node_case == PG_QUERY__NODE__NODE_STRING;
  return is_qualified ? get_string(*name_parts[0]) : "";
}

}  // namespace

Status check_database_qualifiers(const ParseTree& statement, std::string_view database_name) {
  if (std::ranges::count(statement.get_statement_text(0), '.') < 2) return Ok{};
  const ParseNode& root = statement.get_statement(0);
  const bool is_comment = root.node_case == PG_QUERY__NODE__NODE_COMMENT_STMT;
  const bool has_name_lists = is_comment || root.node_case == PG_QUERY__NODE__NODE_DROP_STMT;
  const bool names_member = is_comment && (root.comment_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN ||
                                           root.comment_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT);
  return edit_messages(const_cast<ProtobufCMessage&>(root.base), [&](ProtobufCMessage& message) -> Status {
    std::string_view qualifier;
    if (message.descriptor == &pg_query__range_var__descriptor) {
      qualifier = reinterpret_cast<PgQuery__RangeVar&>(message).catalogname;
    } else if (message.descriptor == &pg_query__column_ref__descriptor) {
      qualifier = find_qualifier(SIDEDB_NODE_LIST(reinterpret_cast<PgQuery__ColumnRef&>(message), fields), 4);
    } else if (message.descriptor == &pg_query__list__descriptor && has_name_lists) {
      qualifier =
          find_qualifier(SIDEDB_NODE_LIST(reinterpret_cast<PgQuery__List&>(message), items), names_member ? 4 : 3);
    }
    if (qualifier.empty() || qualifier == database_name) return Ok{};
    return make_unsupported_error(fmt::format("a cross-database reference to \"{}\"", qualifier));
  });
}

}  // namespace sidedb
