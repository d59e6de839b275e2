#include "sql/regex/pattern_translation.h"

#include <absl/strings/strip.h>

#include <charconv>
#include <optional>

#include "sql/parser/parse_nodes.h"
#include "sql/regex/tagged_text.h"
#include "types/text_cursor.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using Kind = PatternNode::Kind;
using Replacement = std::pair<std::string_view, std::string_view>;

constexpr size_t kMaximumPatternBytes = 100'000;
constexpr size_t kMaximumTranslatedBytes = size_t{4} << 20;
constexpr size_t kMaximumGroupDepth = 50;
constexpr int32_t kMaximumRepetitionCount = 255;
constexpr int32_t kUnbounded = std::numeric_limits<int32_t>::max();
// No greater code point has a case.
constexpr uint32_t kMaximumCasedCodePoint = 0x1ffff;
// They are valid inside RE2's brackets.
constexpr Replacement kClassEscapes[] = {{"\\d", "\\d"},        {"\\D", "\\D"}, {"\\s", "[:space:]"},
                                         {"\\S", "[:^space:]"}, {"\\w", "\\w"}, {"\\W", "\\W"}};
constexpr Replacement kCharacterEscapes[] = {{"\\n", "\n"}, {"\\r", "\r"}, {"\\t", "\t"}, {"\\f", "\f"},  {"\\v", "\v"},
                                             {"\\a", "\a"}, {"\\b", "\b"}, {"\\B", "\\"}, {"\\e", "\x1b"}};
constexpr Replacement kAssertions[] = {{"^", "^"}, {"$", "$"}, {"\\A", "\\A"}, {"\\Z", "\\z"}, {"\\y", "\\b"}};
constexpr std::string_view kClassNames[] = {"[:alnum:]", "[:alpha:]", "[:ascii:]", "[:blank:]", "[:digit:]",
                                            "[:graph:]", "[:lower:]", "[:print:]", "[:punct:]", "[:space:]",
                                            "[:upper:]", "[:word:]",  "[:xdigit:]"};

// The classes that differ under CharacterRules::kUnicode, by their text for RE2.
struct UnicodeClass {
  std::string_view text;
  CharacterClass members;
  bool is_negated = false;
  bool adds_underscore = false;  // before the negation
};

constexpr UnicodeClass kUnicodeClasses[] = {
    {"[:alnum:]", CharacterClass::kAlnum},        {"[:alpha:]", CharacterClass::kAlpha},
    {"[:graph:]", CharacterClass::kGraph},        {"[:lower:]", CharacterClass::kLower},
    {"[:print:]", CharacterClass::kPrint},        {"[:punct:]", CharacterClass::kPunct},
    {"[:space:]", CharacterClass::kSpace},        {"[:upper:]", CharacterClass::kUpper},
    {"[:^space:]", CharacterClass::kSpace, true}, {"[:word:]", CharacterClass::kAlnum, false, true},
    {"\\w", CharacterClass::kAlnum, false, true}, {"\\W", CharacterClass::kAlnum, true, true}};

std::string format_code_points(uint32_t first, uint32_t last) {
  return first == last ? fmt::format("\\x{{{:x}}}", first) : fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", first, last);
}

std::string format_unicode_class(const UnicodeClass& definition, uint32_t maximum_code_point) {
  std::vector<CodePointRange> ranges = list_class_ranges(definition.members);
  if (definition.adds_underscore)
    ranges.insert(std::ranges::upper_bound(ranges, uint32_t{'_'}, {}, &CodePointRange::first), {'_', '_'});
  std::string text;
  uint32_t gap_first = 0;
  for (const auto& [first, last] : ranges) {
    if (first > maximum_code_point) break;
    if (!definition.is_negated) text += format_code_points(first, last);
    if (definition.is_negated && gap_first < first) text += format_code_points(gap_first, first - 1);
    gap_first = last + 1;
  }
  return definition.is_negated ? text + format_code_points(gap_first, kMaximumCodePoint) : text;
}

Error make_pattern_error(std::string_view problem) {
  return make_error(ErrorCode::kInvalidRegularExpression, "invalid regular expression: {}", problem);
}

Error make_feature_error(std::string_view feature) {
  return make_unsupported_error(fmt::format("{} in a regular expression", feature));
}

bool are_opposite(MatchPreference left, MatchPreference right) {
  return left != MatchPreference::kNone && right != MatchPreference::kNone && left != right;
}

// The first preference is that of the whole.
void extend_node(PatternNode& node, const PatternNode& part) {
  node.text += part.text;
  node.has_captures |= part.has_captures;
  node.has_mixed_preferences |= part.has_mixed_preferences || are_opposite(node.preference, part.preference);
  if (node.preference == MatchPreference::kNone) node.preference = part.preference;
}

void add_child(PatternNode& node, PatternNode child) {
  extend_node(node, child);
  node.children.push_back(std::move(child));
}

bool is_indivisible(const PatternNode& node) { return !node.has_captures && !node.has_mixed_preferences; }

struct Quantifier {
  int32_t minimum = 0;
  int32_t maximum = kUnbounded;
  MatchPreference preference = MatchPreference::kLongest;
};

PatternNode make_repetition_leaf(const PatternNode& atom, const Quantifier& quantifier) {
  PatternNode node{.preference = quantifier.preference};
  extend_node(node, atom);
  if (quantifier.maximum == 0) node = {.text = atom.text};
  node.text += fmt::format("{{{},{}}}{}", quantifier.minimum,
                           quantifier.maximum > kMaximumRepetitionCount ? "" : std::to_string(quantifier.maximum),
                           quantifier.preference == MatchPreference::kShortest ? "?" : "");
  return node;
}

// Only the last repetition captures.
PatternNode apply_quantifier(PatternNode atom, const Quantifier& quantifier) {
  PatternNode node = make_repetition_leaf(atom, quantifier);
  if (!node.has_captures) return node;
  node.kind = quantifier.minimum > 0 ? Kind::kSequence : quantifier.maximum == 1 ? Kind::kOptional : Kind::kRepetition;
  if (node.kind == Kind::kSequence) {
    node.children.push_back(
        make_repetition_leaf(atom, {quantifier.minimum - 1, quantifier.maximum - 1, quantifier.preference}));
  }
  node.children.push_back(std::move(atom));
  return node;
}

// Each method consumes a prefix of the pattern.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, Alphabet alphabet, bool writes_tags)
      : pattern_(pattern), alphabet_(alphabet), writes_tags_(writes_tags) {}

  Result<TranslatedPattern> translate_all(std::string_view flags) {
    if (!apply_flags(flags))
      return make_error(ErrorCode::kInvalidParameterValue, "invalid regular expression options: \"{}\"", flags);
    if (!is_literal_) SIDEDB_TRY(read_embedded_options());
    while (is_literal_ && !pattern_.empty()) {
      const uint32_t code_point = get_first_code_point(consume_first_character(pattern_));
      result_.root.text += fmt::format("[{}]", write_character(code_point));
    }
    if (is_literal_) return std::move(result_);
    SIDEDB_ASSIGN(result_.root, read_alternatives(0));
    if (!pattern_.empty()) return make_pattern_error("parentheses () not balanced");
    result_.has_same_matches &= !result_.root.has_mixed_preferences;
    return std::move(result_);
  }

 private:
  bool consume_prefix(std::string_view prefix) { return absl::ConsumePrefix(&pattern_, prefix); }
  char peek_character(size_t offset = 0) const { return offset < pattern_.size() ? pattern_[offset] : '\0'; }

  std::optional<std::string_view> consume_replacement(std::span<const Replacement> replacements) {
    for (const auto& [source, target] : replacements) {
      if (consume_prefix(source)) return target;
    }
    return std::nullopt;
  }

  // nullopt unless the pattern continues with a number that fits.
  std::optional<uint32_t> consume_number(int base, size_t maximum_digit_count) {
    const std::string_view digits = pattern_.substr(0, maximum_digit_count);
    uint32_t number = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number, base);
    pattern_.remove_prefix(end - digits.begin());
    return error == std::errc() ? std::optional(number) : std::nullopt;
  }

  // False if a letter is not an option.
  bool apply_flags(std::string_view flags) {
    for (const char flag : flags) {
      if (flag == 'i' || flag == 'c') ignores_case_ = flag == 'i';
      if (flag == 'x' || flag == 't') is_expanded_ = flag == 'x';
      is_literal_ |= flag == 'q';
      is_posix_syntax_ |= flag == 'b' || flag == 'e';
      if (!absl::StrContains("mnpsw", flag)) continue;
      excludes_newline_ = flag != 's' && flag != 'w';
      anchors_lines_ = flag != 's' && flag != 'p';
    }
    return flags.find_first_not_of("bceimnpqstwx") == std::string_view::npos;
  }

  Status read_embedded_options() {
    is_literal_ = consume_prefix("***=");
    if (is_literal_) return Ok{};
    consume_prefix("***:");
    if (absl::ascii_isalpha(peek_character(2)) && consume_prefix("(?")) {
      const std::string_view flags = TextCursor(pattern_).read_letters();
      pattern_.remove_prefix(flags.size());
      if (!apply_flags(flags) || !consume_prefix(")")) return make_pattern_error("invalid embedded option");
    }
    if (is_expanded_ || is_posix_syntax_) return make_feature_error("option b, e or x");
    return Ok{};
  }

  Result<PatternNode> read_alternatives(size_t depth) {
    SIDEDB_ASSIGN(PatternNode branch, read_sequence(depth));
    if (!pattern_.starts_with('|')) return branch;
    result_.has_same_matches = false;
    PatternNode node{.kind = Kind::kAlternatives, .preference = MatchPreference::kLongest};
    add_child(node, std::move(branch));
    while (consume_prefix("|")) {
      SIDEDB_ASSIGN(PatternNode next_branch, read_sequence(depth));
      node.text += '|';
      add_child(node, std::move(next_branch));
    }
    return node;
  }

  // Adjacent atoms without captures that agree in their preferences become one child, whose total length counts.
  Result<PatternNode> read_sequence(size_t depth) {
    PatternNode node{.kind = Kind::kSequence};
    while (!pattern_.empty() && !pattern_.starts_with(')') && !pattern_.starts_with('|')) {
      SIDEDB_ASSIGN(PatternNode atom, read_quantified_atom(depth));
      if (node.children.empty() || !is_indivisible(atom) || !is_indivisible(node.children.back()) ||
          are_opposite(node.children.back().preference, atom.preference)) {
        add_child(node, std::move(atom));
      } else {
        extend_node(node, atom);
        extend_node(node.children.back(), atom);
      }
    }
    return node;
  }

  bool is_at_quantifier() const {
    return absl::StrContains("*+?", peek_character()) ||
           (peek_character() == '{' && is_decimal_digit(peek_character(1)));
  }

  Result<PatternNode> read_quantified_atom(size_t depth) {
    if (alphabet_.rules == CharacterRules::kUnicode && pattern_.starts_with("\\y")) {
      result_.depends_on_alphabet = true;
      result_.needs_tagged_text = alphabet_.maximum_code_point > kMaximumAsciiCodePoint;
    }
    if (const auto assertion = consume_replacement(kAssertions))
      return PatternNode{.text = anchors_lines_ ? fmt::format("(?m:{})", *assertion) : std::string(*assertion)};
    if (is_at_quantifier()) return make_pattern_error("quantifier operand invalid");
    const bool is_group = consume_prefix("(");
    SIDEDB_ASSIGN(PatternNode atom, is_group ? read_group(depth) : read_character_set());
    if (writes_tags_ && !is_group) atom.text = TaggedText::format_character_pattern(atom.text);
    if (!is_at_quantifier()) return atom;
    SIDEDB_ASSIGN(const Quantifier quantifier, read_quantifier());
    result_.has_same_matches &= !is_group;
    if (atom.has_captures && quantifier.minimum == 0 && quantifier.maximum > 1 && quantifier.maximum != kUnbounded)
      return make_feature_error("a capturing group with the quantifier {0,n}");
    return apply_quantifier(std::move(atom), quantifier);
  }

  Result<Quantifier> read_quantifier() {
    const char symbol = consume_first_character(pattern_)[0];
    Quantifier quantifier{symbol == '+' ? 1 : 0, symbol == '?' ? 1 : kUnbounded};
    if (symbol == '{') {
      bool is_valid = true;
      const auto read_bound = [&] {
        const uint32_t bound = consume_number(10, pattern_.size()).value_or(kUnbounded);
        is_valid &= bound <= kMaximumRepetitionCount;
        return static_cast<int32_t>(bound);
      };
      quantifier.minimum = read_bound();
      if (!consume_prefix(",")) quantifier = {quantifier.minimum, quantifier.minimum, MatchPreference::kNone};
      if (is_decimal_digit(peek_character())) quantifier.maximum = read_bound();
      if (!is_valid || quantifier.maximum < quantifier.minimum || !consume_prefix("}"))
        return make_pattern_error("invalid repetition count(s)");
    }
    if (consume_prefix("?") && quantifier.preference != MatchPreference::kNone)
      quantifier.preference = MatchPreference::kShortest;
    return quantifier;
  }

  Result<PatternNode> read_group(size_t depth) {
    for (const std::string_view prefix : {"?=", "?!", "?<=", "?<!", "?#"}) {
      if (pattern_.starts_with(prefix)) return make_feature_error("lookahead, lookbehind or a comment");
    }
    if (depth == kMaximumGroupDepth) return make_feature_error(fmt::format("nesting beyond {} groups", depth));
    const bool is_capturing = !consume_prefix("?:");
    PatternNode node{.kind = is_capturing ? Kind::kCapture : Kind::kSequence,
                     .text = is_capturing ? "(" : "(?:",
                     .has_captures = is_capturing,
                     .group_number = is_capturing ? ++result_.group_count : 0};
    SIDEDB_ASSIGN(PatternNode content, read_alternatives(depth + 1));
    if (!consume_prefix(")")) return make_pattern_error("parentheses () not balanced");
    add_child(node, std::move(content));
    node.text += ')';
    return node;
  }

  Result<PatternNode> read_character_set() {
    if (consume_prefix(".")) return PatternNode{.text = excludes_newline_ ? "." : "(?s:.)"};
    std::string text = "[";
    const bool is_list = consume_prefix("[");
    if (is_list && consume_prefix("^")) text += excludes_newline_ ? "^\\n" : "^";
    do {
      SIDEDB_ASSIGN(const std::string member, read_set_member(is_list));
      text += member;
      written_bytes_ += member.size();
      if (written_bytes_ > kMaximumTranslatedBytes) return make_feature_error("this number of character classes");
    } while (is_list && !consume_prefix("]"));
    // RE2 treats [Kk] and [Ss] as a letter without case, which in an alternation also matches the Kelvin sign or the
    // long s. No text has the character that is added here.
    if (absl::StrContains(text, format_code_points('K', 'K')) || absl::StrContains(text, format_code_points('S', 'S')))
      text += format_code_points(0, 0);
    return PatternNode{.text = text + ']'};
  }

  std::optional<std::string_view> consume_class(bool is_list) {
    if (is_list && consume_prefix("[:cntrl:]")) return R"([:cntrl:]\x80-\x9f)";
    for (const std::string_view name : kClassNames) {
      if (is_list && consume_prefix(name))
        return ignores_case_ && (name == "[:lower:]" || name == "[:upper:]") ? "[:alpha:]" : name;
    }
    return consume_replacement(kClassEscapes);
  }

  Result<std::string> read_set_member(bool is_list) {
    const auto consume_range_symbol = [&] { return is_list && !pattern_.starts_with("-]") && consume_prefix("-"); };
    std::string member(consume_class(is_list).value_or(""));
    if (member.empty()) {
      SIDEDB_ASSIGN(const uint32_t first, read_code_point());
      const bool is_range = consume_range_symbol();
      SIDEDB_ASSIGN(const uint32_t last, is_range ? read_code_point() : first);
      if (first <= last) member = is_list ? write_range(first, last) : write_character(first);
    } else if (const auto* definition = std::ranges::find(kUnicodeClasses, member, &UnicodeClass::text);
               definition != std::end(kUnicodeClasses) && alphabet_.rules == CharacterRules::kUnicode) {
      result_.depends_on_alphabet = true;
      if (alphabet_.maximum_code_point > kMaximumAsciiCodePoint)
        member = format_unicode_class(*definition, alphabet_.maximum_code_point);
    }
    if (member.empty() || consume_range_symbol()) return make_pattern_error("invalid character range");
    return member;
  }

  Result<uint32_t> read_code_point() {
    for (const std::string_view prefix : {"[.", "[=", "[:<:]", "[:>:]", "\\m", "\\M", "\\Y", "\\c"}) {
      if (pattern_.starts_with(prefix)) return make_feature_error(prefix);
    }
    if (pattern_.empty() || pattern_.starts_with("[:")) return make_pattern_error("invalid bracket expression");
    if (const auto character = consume_replacement(kCharacterEscapes)) return get_first_code_point(*character);
    if (!consume_prefix("\\") || (!pattern_.empty() && !absl::ascii_isalnum(pattern_[0])))
      return get_first_code_point(consume_first_character(pattern_));
    if (is_decimal_digit(peek_character())) return make_feature_error("a back reference or an octal escape");
    for (const auto& [letter, digit_count] : {std::pair<std::string_view, size_t>{"x", 255}, {"u", 4}, {"U", 8}}) {
      if (!consume_prefix(letter)) continue;
      const size_t size = pattern_.size();
      const std::optional<uint32_t> code_point = consume_number(16, digit_count);
      if (code_point && (letter == "x" || size - pattern_.size() == digit_count)) return *code_point;
      break;
    }
    return make_pattern_error("invalid escape \\ sequence");
  }

  // As in PostgreSQL, a title-case letter that ignores case matches only its two other cases.
  std::string write_character(uint32_t code_point) const {
    const uint32_t lower = ignores_case_ ? map_to_lower_case(code_point, alphabet_.rules) : code_point;
    const uint32_t upper = ignores_case_ ? map_to_upper_case(code_point, alphabet_.rules) : code_point;
    return format_code_points(lower, lower) + (upper == lower ? "" : format_code_points(upper, upper));
  }

  std::string write_range(uint32_t first, uint32_t last) {
    std::string text = format_code_points(first, last);
    const uint32_t last_letter =
        std::min(last, alphabet_.rules == CharacterRules::kAscii ? kMaximumAsciiCodePoint : kMaximumCasedCodePoint);
    for (uint32_t letter = first; ignores_case_ && letter <= last_letter; ++letter) {
      ++written_bytes_;  // bounds the work for wide ranges
      for (const uint32_t other :
           {map_to_lower_case(letter, alphabet_.rules), map_to_upper_case(letter, alphabet_.rules)}) {
        if (other < first || other > last) text += format_code_points(other, other);
      }
    }
    return text;
  }

  std::string_view pattern_;
  const Alphabet alphabet_;
  const bool writes_tags_;
  size_t written_bytes_ = 0;
  bool ignores_case_ = false;
  bool is_literal_ = false;
  bool is_expanded_ = false;
  bool is_posix_syntax_ = false;
  bool excludes_newline_ = false;  // from . and from negated sets
  bool anchors_lines_ = false;
  TranslatedPattern result_;
};

// Consumes the rest of a bracket expression, and appends it with backslashes in place of escape.
void copy_bracket_expression(std::string& output, std::string_view& pattern, std::string_view escape) {
  for (const std::string_view prefix : {"^", "]"}) {
    if (absl::ConsumePrefix(&pattern, prefix)) output += prefix;
  }
  for (int depth = 1; depth > 0 && !pattern.empty();) {
    const std::string_view character = consume_first_character(pattern);
    if (character == escape || character == "\\") output += '\\';
    output += character == escape ? consume_first_character(pattern) : character;
    depth += character == "[" ? 1 : character == "]" ? -1 : 0;
  }
}

}  // namespace

Alphabet choose_alphabet(std::string_view text, CharacterRules rules) {
  if (rules == CharacterRules::kAscii) return {};
  unsigned char greatest_byte = 0;
  for (const unsigned char byte : text) greatest_byte = std::max(greatest_byte, byte);
  // The first bytes 0xc2 to 0xd4 encode the Latin, Greek and Cyrillic letters up to U+053F.
  return {rules, greatest_byte < 0x80 ? kMaximumAsciiCodePoint : greatest_byte <= 0xd4 ? 0x53f : kMaximumCodePoint};
}

Result<TranslatedPattern> translate_pattern(std::string_view pattern, std::string_view flags, Alphabet alphabet) {
  if (pattern.size() > kMaximumPatternBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "regular expression exceeds the limit of {} bytes",
                      kMaximumPatternBytes);
  }
  Result<TranslatedPattern> translated = PatternTranslator(pattern, alphabet, false).translate_all(flags);
  if (!translated || !translated->needs_tagged_text) return translated;
  return PatternTranslator(pattern, alphabet, true).translate_all(flags);
}

Result<std::string> convert_similar_pattern(std::string_view pattern, std::string_view escape) {
  // Escaped double quotes delimit the part that substring() returns. The part before it is as short as possible.
  constexpr std::string_view kSeparators[] = {"){1,1}?(", "){1,1}(?:"};
  constexpr Replacement kReplacements[] = {{"%", ".*"},  {"_", "."},   {"(", "(?:"}, {"\\", "\\\\"},
                                           {".", "\\."}, {"^", "\\^"}, {"$", "\\$"}};
  if (count_characters(escape) > 1) return Error{ErrorCode::kInvalidEscapeSequence, "invalid escape string"};
  std::string result = "^(?:";
  for (size_t separator_count = 0; !pattern.empty();) {
    const std::string_view character = consume_first_character(pattern);
    if (character != escape) {
      const auto* replacement = std::ranges::find(kReplacements, character, &Replacement::first);
      result += replacement == std::end(kReplacements) ? character : replacement->second;
      if (character == "[") copy_bracket_expression(result, pattern, escape);
    } else if (absl::ConsumePrefix(&pattern, "\"")) {
      if (separator_count == std::size(kSeparators)) {
        return Error{ErrorCode::kInvalidUseOfEscapeCharacter,
                     "SQL regular expression may not contain more than two escape-double-quote separators"};
      }
      result += kSeparators[separator_count++];
    } else if (!pattern.empty()) {
      result.append("\\").append(consume_first_character(pattern));
    }
  }
  return result + ")$";
}

}  // namespace sidedb
