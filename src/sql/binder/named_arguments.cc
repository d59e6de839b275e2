#include "sql/binder/named_arguments.h"

#include <algorithm>

namespace sidedb {

Result<std::vector<const ParseNode*>> order_arguments(std::string_view function_name, ParseNodeList arguments) {
  constexpr std::string_view kIntervalParameters[] = {"years", "months", "weeks", "days", "hours", "mins", "secs"};
  const auto first_named = std::ranges::find(arguments, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR, &ParseNode::node_case);
  std::vector<const ParseNode*> ordered(arguments.begin(), first_named);
  for (const ParseNode* node : std::span(first_named, arguments.end())) {
    if (node->node_case != PG_QUERY__NODE__NODE_NAMED_ARG_EXPR)
      return Error{ErrorCode::kSyntaxError, "positional argument cannot follow named argument"};
    if (function_name != "make_interval")
      return make_unsupported_error(fmt::format("a named argument of {}", function_name));
    const std::string_view name = node->named_arg_expr->name;
    const size_t index = std::ranges::find(kIntervalParameters, name) - std::begin(kIntervalParameters);
    ordered.resize(std::max(ordered.size(), index + 1));
    if (index == std::size(kIntervalParameters) || std::cmp_less(index, first_named - arguments.begin()))
      return make_error(ErrorCode::kUndefinedFunction, "make_interval has no unassigned parameter \"{}\"", name);
    if (std::exchange(ordered[index], node->named_arg_expr->arg) != nullptr)
      return make_error(ErrorCode::kSyntaxError, "argument name \"{}\" used more than once", name);
  }
  return ordered;
}

}  // namespace sidedb
