// Matches PostgreSQL's regular expressions with RE2, whose time is linear in the size of the text.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <span>

#include "sql/functions/call_budget.h"
#include "sql/regex/pattern_translation.h"

namespace re2 {
class RE2;
}

namespace sidedb {

// Views of the whole match and of each group. The data of a group that did not match is null.
using MatchGroups = absl::InlinedVector<std::string_view, 4>;

// Not thread-safe: it compiles its programs on first use.
class RegularExpression {
 public:
  // From a cache of the calling thread. The result is valid until that thread's next call.
  static Result<RegularExpression*> compile_pattern(std::string_view pattern, std::string_view flags,
                                                    Alphabet alphabet);

  explicit RegularExpression(TranslatedPattern pattern);
  ~RegularExpression();

  // kProgramLimitExceeded if the product of the sizes of text and of the pattern is too large.
  Result<bool> has_match(std::string_view text);
  // Passes the successive matches from a byte offset on to visit, until it returns false. kProgramLimitExceeded as
  // for has_match(), or beyond a CallBudget.
  Status visit_matches(std::string_view text, size_t offset, bool needs_groups,
                       absl::FunctionRef<bool(const MatchGroups&)> visit);

 private:
  using NodeSequence = std::span<const PatternNode>;

  // Offsets are in text_. After an error, which sets status_, nothing matches.
  std::optional<size_t> find_longest_end(NodeSequence nodes, size_t begin, size_t limit);
  size_t find_shortest_end(size_t begin, size_t longest_end);
  // The preferred offset, from minimum on, such that head matches up to it and tail from there.
  size_t find_boundary(const PatternNode& head, NodeSequence tail, size_t begin, size_t minimum, size_t end);
  // node matches from begin to end.
  void assign_groups(const PatternNode& node, size_t begin, size_t end, MatchGroups& groups);

  const TranslatedPattern pattern_;
  const std::unique_ptr<re2::RE2> program_;
  std::map<std::pair<const PatternNode*, size_t>, std::unique_ptr<re2::RE2>> part_programs_;
  // Of the current call of visit_matches().
  std::string_view text_;
  CallBudget budget_;
  Status status_ = Ok{};
};

}  // namespace sidedb
