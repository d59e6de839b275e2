#include "sql/parser/nesting_limit.h"

#include <algorithm>
#include <vector>

namespace sidedb {
namespace {

// The tokens between a pair of brackets or between CASE and END. Separators whose operands the grammar collects in a
// flat list divide it into segments, and every token of a segment may add one level.
struct TokenGroup {
  bool is_case_expression = false;
  bool is_inside_between = false;
  size_t chained_clause_count = 0;  // set operations and joins nest across separators
  size_t segment_token_count = 0;
  size_t segment_child_depth = 0;
  size_t maximum_segment_depth = 0;

  void end_segment() {
    maximum_segment_depth = std::max(maximum_segment_depth, segment_token_count + segment_child_depth);
    segment_token_count = segment_child_depth = 0;
  }
};

class DepthEstimator {
 public:
  void add_token(PgQuery__Token token) {
    const bool is_name = previous_token_ == PG_QUERY__TOKEN__ASCII_46 || previous_token_ == PG_QUERY__TOKEN__AS;
    previous_token_ = token;
    TokenGroup& group = groups_.back();
    ++group.segment_token_count;
    if (is_name && token != PG_QUERY__TOKEN__ASCII_40) return;
    switch (token) {
      case PG_QUERY__TOKEN__ASCII_40:
      case PG_QUERY__TOKEN__ASCII_91:
      case PG_QUERY__TOKEN__CASE:
        groups_.push_back({.is_case_expression = token == PG_QUERY__TOKEN__CASE});
        break;
      case PG_QUERY__TOKEN__ASCII_41:
      case PG_QUERY__TOKEN__ASCII_93:
        if (groups_.size() > 1) close_group();
        break;
      case PG_QUERY__TOKEN__END_P:
        if (group.is_case_expression) close_group();
        break;
      case PG_QUERY__TOKEN__UNION:
      case PG_QUERY__TOKEN__INTERSECT:
      case PG_QUERY__TOKEN__EXCEPT:
      case PG_QUERY__TOKEN__JOIN:
        ++group.chained_clause_count;
        break;
      case PG_QUERY__TOKEN__BETWEEN:
        group.is_inside_between = true;
        break;
      case PG_QUERY__TOKEN__AND:
        if (!std::exchange(group.is_inside_between, false)) group.end_segment();
        break;
      case PG_QUERY__TOKEN__ASCII_44:
      case PG_QUERY__TOKEN__ASCII_59:
      case PG_QUERY__TOKEN__OR:
      case PG_QUERY__TOKEN__WHEN:
        group.end_segment();
        break;
      default:
        break;
    }
  }

  size_t finish_estimate() {
    while (groups_.size() > 1) close_group();
    return pop_group_depth();
  }

 private:
  size_t pop_group_depth() {
    TokenGroup group = groups_.back();
    groups_.pop_back();
    group.end_segment();
    return group.chained_clause_count + group.maximum_segment_depth;
  }

  void close_group() {
    const size_t depth = pop_group_depth();
    groups_.back().segment_child_depth = std::max(groups_.back().segment_child_depth, depth);
  }

  std::vector<TokenGroup> groups_{1};
  PgQuery__Token previous_token_ = PG_QUERY__TOKEN__NUL;
};

}  // namespace

Status check_nesting_limit(std::span<const Token> tokens) {
  DepthEstimator estimator;
  for (const Token& token : tokens) estimator.add_token(token.kind);
  if (estimator.finish_estimate() > kMaximumNestingDepth) {
    return make_error(ErrorCode::kStatementTooComplex, "statement exceeds the nesting limit of {} levels",
                      kMaximumNestingDepth);
  }
  return Ok{};
}

}  // namespace sidedb
