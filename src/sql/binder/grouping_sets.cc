#include "sql/binder/grouping_sets.h"

#include <algorithm>

namespace sidedb {
namespace {

using SetList = std::vector<SlotSet>;

// PostgreSQL's limit.
constexpr size_t kMaximumGroupingSetCount = 4096;

Status check_set_count(size_t set_count) {
  if (set_count <= kMaximumGroupingSetCount) return Ok{};
  return make_error(ErrorCode::kStatementTooComplex, "too many grouping sets present (maximum {})",
                    kMaximumGroupingSetCount);
}

// The union of each left set with each right set.
Result<SetList> multiply_sets(const SetList& left, const SetList& right) {
  SIDEDB_TRY(check_set_count(left.size() * right.size()));
  SetList unions;
  for (const SlotSet& left_set : left) {
    for (const SlotSet& right_set : right) unions.emplace_back(left_set).insert(right_set.begin(), right_set.end());
  }
  return unions;
}

Result<SetList> expand_group_item(const ParseNode& node, GroupKeyBinder bind_key);

Result<SetList> expand_group_items(ParseNodeList nodes, GroupKeyBinder bind_key) {
  SetList sets(1);
  for (const ParseNode* node : nodes) {
    SIDEDB_ASSIGN(const SetList item_sets, expand_group_item(*node, bind_key));
    SIDEDB_ASSIGN(sets, multiply_sets(sets, item_sets));
  }
  return sets;
}

Result<SetList> expand_group_item(const ParseNode& node, GroupKeyBinder bind_key) {
  if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
      node.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
    return expand_group_items(SIDEDB_NODE_LIST(*node.row_expr, args), bind_key);
  }
  if (node.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) {
    SIDEDB_ASSIGN(const size_t slot, bind_key(node));
    return SetList{SlotSet{slot}};
  }
  const PgQuery__GroupingSetKind kind = node.grouping_set->kind;
  SetList sets(kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS ? 0 : 1);
  for (const ParseNode* item : SIDEDB_NODE_LIST(*node.grouping_set, content)) {
    SIDEDB_ASSIGN(SetList added_sets, expand_group_item(*item, bind_key));
    if (kind != PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) {
      const bool is_rollup = kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP;
      SIDEDB_ASSIGN(added_sets, multiply_sets(is_rollup ? SetList{sets.back()} : sets, added_sets));
    }
    sets.insert(sets.end(), added_sets.begin(), added_sets.end());
    SIDEDB_TRY(check_set_count(sets.size()));
  }
  return sets;
}

}  // namespace

Result<std::vector<SlotSet>> expand_group_clause(const PgQuery__SelectStmt& statement, GroupKeyBinder bind_key) {
  SIDEDB_ASSIGN(SetList sets, expand_group_items(SIDEDB_NODE_LIST(statement, group_clause), bind_key));
  if (statement.group_distinct != 0) {
    std::ranges::sort(sets);
    sets.erase(std::unique(sets.begin(), sets.end()), sets.end());
  }
  return sets;
}

}  // namespace sidedb
