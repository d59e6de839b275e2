#include "sql/binder/window_definition.h"

#include <algorithm>

#include "sql/stack_limit.h"

namespace sidedb {
namespace {

// Only the earlier definitions are visible to a named one.
Result<PgQuery__WindowDef> inherit_clauses(PgQuery__WindowDef window, ParseNodeList definitions, bool is_definition) {
  const bool is_reference = !is_definition && *window.name != '\0';
  const std::string_view name = is_reference ? window.name : window.refname;
  if (name.empty()) return window;
  const auto has_name = [&](const ParseNode* node) { return node->window_def->name == name; };
  const auto found = std::ranges::find_if(definitions, has_name);
  if (found == definitions.end()) return make_error(ErrorCode::kUndefinedObject, "window \"{}\" does not exist", name);
  if (std::ranges::count_if(definitions, has_name) > 1) {
    return make_error(ErrorCode::kWindowingError, "window \"{}\" is already defined", name);
  }
  SIDEDB_TRY(check_stack_depth());
  SIDEDB_ASSIGN(const PgQuery__WindowDef base,
                inherit_clauses(*(*found)->window_def, {definitions.begin(), found}, true));
  if (is_reference) return base;
  if (window.n_partition_clause != 0 || (window.n_order_clause != 0 && base.n_order_clause != 0) ||
      (base.frame_options & kExplicitFrame) != 0) {
    return make_error(ErrorCode::kWindowingError,
                      "cannot override the PARTITION BY, ORDER BY or frame of window \"{}\"", name);
  }
  window.partition_clause = base.partition_clause;
  window.n_partition_clause = base.n_partition_clause;
  if (window.n_order_clause == 0) {
    window.order_clause = base.order_clause;
    window.n_order_clause = base.n_order_clause;
  }
  return window;
}

}  // namespace

Result<PgQuery__WindowDef> resolve_window(const PgQuery__WindowDef& reference, ParseNodeList definitions) {
  SIDEDB_ASSIGN(const PgQuery__WindowDef window, inherit_clauses(reference, definitions, false));
  if (window.n_order_clause == 0 && (window.frame_options & (kRangeMode | kRowsMode)) == 0) {
    return Error{ErrorCode::kWindowingError, "GROUPS mode requires an ORDER BY clause"};
  }
  const bool has_offset = window.start_offset != nullptr || window.end_offset != nullptr;
  if (has_offset && (window.frame_options & kRangeMode) != 0 && window.n_order_clause != 1) {
    return Error{ErrorCode::kWindowingError,
                 "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"};
  }
  return window;
}

}  // namespace sidedb
