#include "sql/regex/regular_expression.h"

#include <re2/re2.h>

#include <list>

#include "sql/parser/parse_nodes.h"
#include "sql/regex/tagged_text.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using Kind = PatternNode::Kind;

constexpr size_t kMaximumCachedPatterns = 32;
constexpr size_t kMaximumPartPrograms = 128;
constexpr int64_t kProgramMemoryBytes = 4 << 20;
constexpr int64_t kPartProgramMemoryBytes = 256 << 10;
// One search cannot be interrupted. At worst it runs each instruction of the program for each byte of the text.
constexpr size_t kMaximumSearchSteps = size_t{1} << 29;
// RE2 does not report how far it read, so a call counts as its whole range and this overhead.
constexpr size_t kBytesPerCall = 32;

std::unique_ptr<RE2> compile_program(const std::string& text, bool finds_longest_match, int64_t memory_bytes) {
  RE2::Options options(RE2::Quiet);
  options.set_longest_match(finds_longest_match);
  options.set_max_mem(memory_bytes);
  return std::make_unique<RE2>(text, options);
}

Error make_complexity_error() { return make_unsupported_error("a regular expression of this complexity"); }

Status check_search_size(const RE2& program, size_t text_bytes) {
  const size_t maximum_bytes = kMaximumSearchSteps / std::max(program.ProgramSize(), 1);
  if (text_bytes <= maximum_bytes) return Ok{};
  return make_error(ErrorCode::kProgramLimitExceeded,
                    "a regular expression of this complexity can search at most {} bytes, and the text has {}",
                    maximum_bytes, text_bytes);
}

}  // namespace

Result<RegularExpression*> RegularExpression::compile_pattern(std::string_view pattern, std::string_view flags,
                                                              Alphabet alphabet) {
  struct CacheEntry {
    std::string pattern;
    std::string flags;
    Alphabet alphabet;
    std::unique_ptr<RegularExpression> expression;
  };
  thread_local std::list<CacheEntry> cache;  // most recently used first
  const auto found = std::ranges::find_if(cache, [&](const CacheEntry& entry) {
    return entry.pattern == pattern && entry.flags == flags && entry.alphabet.rules == alphabet.rules &&
           (entry.alphabet == alphabet || !entry.expression->pattern_.depends_on_alphabet);
  });
  if (found != cache.end()) {
    cache.splice(cache.begin(), cache, found);
  } else {
    SIDEDB_ASSIGN(TranslatedPattern translated, translate_pattern(pattern, flags, alphabet));
    auto expression = std::make_unique<RegularExpression>(std::move(translated));
    if (!expression->program_->ok()) return make_complexity_error();
    if (cache.size() == kMaximumCachedPatterns) cache.pop_back();
    cache.push_front({std::string(pattern), std::string(flags), alphabet, std::move(expression)});
  }
  return cache.front().expression.get();
}

RegularExpression::RegularExpression(TranslatedPattern pattern)
    : pattern_(std::move(pattern)),
      program_(compile_program(pattern_.root.text, !pattern_.has_same_matches, kProgramMemoryBytes)) {}

RegularExpression::~RegularExpression() = default;

Result<bool> RegularExpression::has_match(std::string_view text) {
  if (pattern_.needs_tagged_text) {
    bool is_found = false;
    SIDEDB_TRY(visit_matches(text, 0, false, [&](const MatchGroups& /*groups*/) {
      is_found = true;
      return false;
    }));
    return is_found;
  }
  SIDEDB_TRY(check_search_size(*program_, text.size()));
  return program_->Match(text, 0, text.size(), RE2::UNANCHORED, nullptr, 0);
}

Status RegularExpression::visit_matches(std::string_view text, size_t offset, bool needs_groups,
                                        absl::FunctionRef<bool(const MatchGroups&)> visit) {
  SIDEDB_TRY(
      check_search_size(*program_, pattern_.needs_tagged_text ? TaggedText::compute_tagged_size(text) : text.size()));
  std::optional<TaggedText> tagged;
  if (pattern_.needs_tagged_text) {
    offset = TaggedText::compute_tagged_size(text.substr(0, offset));
    text = tagged.emplace(text).get_text();
  }
  text_ = text;
  budget_ = {};
  status_ = Ok{};
  while (budget_.count_bytes(kBytesPerCall + text.size() - offset)) {
    MatchGroups groups(needs_groups ? pattern_.group_count + 1 : 1);
    const auto native_count = static_cast<int>(pattern_.has_same_matches ? groups.size() : 1);
    if (!program_->Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(), native_count)) return Ok{};
    const size_t begin = groups[0].data() - text.data();
    if (tagged && !tagged->is_character_boundary(begin)) {
      offset = tagged->find_boundary_from(begin);
      continue;
    }
    offset = begin + groups[0].size();
    if (!pattern_.has_same_matches) {
      if (pattern_.root.preference == MatchPreference::kShortest) offset = find_shortest_end(begin, offset);
      groups[0] = text.substr(begin, offset - begin);
      if (needs_groups) assign_groups(pattern_.root, begin, offset, groups);
      SIDEDB_TRY(status_);
    }
    for (std::string_view& group : groups) {
      if (tagged && group.data() != nullptr) group = tagged->get_original_part(group);
    }
    if (!visit(groups) || begin == text.size()) return Ok{};
    if (begin < offset) continue;
    offset =
        tagged ? tagged->find_boundary_from(offset + 1) : offset + get_character_prefix(text.substr(offset), 1).size();
  }
  return budget_.get_status();
}

std::optional<size_t> RegularExpression::find_longest_end(NodeSequence nodes, size_t begin, size_t limit) {
  if (!budget_.count_bytes(kBytesPerCall + limit - begin)) status_ = budget_.get_status();
  if (!status_) return std::nullopt;
  auto program = part_programs_.find({nodes.data(), nodes.size()});
  if (program == part_programs_.end() && part_programs_.size() < kMaximumPartPrograms) {
    std::string text;
    for (const PatternNode& node : nodes) text += node.text;
    program = part_programs_.try_emplace({nodes.data(), nodes.size()}).first;
    program->second = compile_program(text, true, kPartProgramMemoryBytes);
  }
  if (program == part_programs_.end() || !program->second->ok()) {
    status_ = make_complexity_error();
    return std::nullopt;
  }
  std::string_view match;
  const bool is_match = program->second->Match(text_, begin, limit, RE2::ANCHOR_START, &match, 1);
  return is_match ? std::optional(begin + match.size()) : std::nullopt;
}

size_t RegularExpression::find_shortest_end(size_t begin, size_t longest_end) {
  size_t end = longest_end;
  for (size_t minimum = begin; minimum < end;) {
    const size_t limit = minimum + (end - minimum) / 2;
    const std::optional<size_t> shorter_end = find_longest_end({&pattern_.root, 1}, begin, limit);
    end = shorter_end.value_or(end);
    if (!shorter_end) minimum = limit + 1;
  }
  return end;
}

size_t RegularExpression::find_boundary(const PatternNode& head, NodeSequence tail, size_t begin, size_t minimum,
                                        size_t end) {
  if (head.preference == MatchPreference::kShortest) {
    for (size_t boundary = minimum; boundary < end && status_; ++boundary) {
      if (find_longest_end(tail, boundary, end) == end && find_longest_end({&head, 1}, begin, boundary) == boundary)
        return boundary;
    }
    return end;
  }
  for (size_t limit = end;;) {
    const std::optional<size_t> boundary = find_longest_end({&head, 1}, begin, limit);
    if (!boundary || *boundary < minimum) return end;
    if (*boundary == minimum || find_longest_end(tail, *boundary, end) == end) return *boundary;
    limit = *boundary - 1;
  }
}

// Earlier parts of the pattern get their preferred lengths first.
void RegularExpression::assign_groups(const PatternNode& node, size_t begin, size_t end, MatchGroups& groups) {
  if (!node.has_captures || node.kind == Kind::kLeaf) return;
  if (node.kind == Kind::kCapture) groups[node.group_number] = text_.substr(begin, end - begin);
  if (node.kind == Kind::kCapture || node.kind == Kind::kSequence) {
    for (NodeSequence parts = node.children; !parts.empty(); parts = parts.subspan(1)) {
      const size_t boundary = parts.size() == 1 ? end : find_boundary(parts[0], parts.subspan(1), begin, begin, end);
      assign_groups(parts[0], std::exchange(begin, boundary), boundary, groups);
    }
    return;
  }
  const PatternNode& first_child = node.children.front();
  if (node.kind != Kind::kAlternatives && begin == end && first_child.preference == MatchPreference::kShortest) return;
  for (size_t next = begin; node.kind == Kind::kRepetition && next < end;) {
    begin = next;
    next = find_boundary(first_child, {&node, 1}, begin, begin + 1, end);
  }
  for (const PatternNode& child : node.children) {
    if (find_longest_end({&child, 1}, begin, end) == end) return assign_groups(child, begin, end, groups);
  }
}

}  // namespace sidedb
