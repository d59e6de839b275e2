#include "sql/parser/query_templates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "common/bytes.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumTemplateCount = 256;

size_t find_end_of_digits(std::string_view text, size_t begin) {
  return std::find_if_not(text.begin() + begin, text.end(), absl::ascii_isdigit) - text.begin();
}

// The size of the string or unsigned decimal number at the start of text, or zero if there is none.
size_t measure_plain_literal(std::string_view text) {
  if (text.starts_with('\'')) return text.find('\'', 1) + 1;
  const size_t integer_size = find_end_of_digits(text, 0);
  if (integer_size == 0 || !text.substr(integer_size).starts_with('.')) return integer_size;
  const size_t size = find_end_of_digits(text, integer_size + 1);
  return size > integer_size + 1 ? size : 0;
}

uint64_t hash_without_literals(std::string_view query) {
  uint64_t hash = 0;
  while (!query.empty()) {
    const auto starts_literal = [](char character) { return character == '\'' || absl::ascii_isdigit(character); };
    const size_t size = std::ranges::find_if(query, starts_literal) - query.begin();
    hash = compute_checksum(query.substr(0, size), hash);
    query.remove_prefix(size);
    if (!query.empty()) query.remove_prefix(std::max<size_t>(measure_plain_literal(query), 1));
  }
  return hash;
}

}  // namespace

std::optional<ParameterizedQuery> QueryTemplates::Template::match_query(std::string_view other_query) const {
  ParameterizedQuery result{parameterized.text};
  result.literals.reserve(parameterized.literals.size());
  std::string_view remaining = other_query;
  size_t previous_end = 0;
  for (const Literal& literal : parameterized.literals) {
    const std::string_view fixed_text = std::string_view(query).substr(previous_end, literal.begin - previous_end);
    previous_end = literal.end;
    if (!absl::ConsumePrefix(&remaining, fixed_text)) return std::nullopt;
    const std::string_view text = remaining.substr(0, measure_plain_literal(remaining));
    const bool is_string = literal.type == TypeId::kUnknown;
    if (text.empty() || text.starts_with('\'') != is_string) return std::nullopt;
    const size_t begin = other_query.size() - remaining.size();
    result.literals.push_back({is_string ? TypeId::kUnknown : get_number_literal_type(text),
                               std::string(is_string ? text.substr(1, text.size() - 2) : text), begin,
                               begin + text.size()});
    remaining.remove_prefix(text.size());
  }
  if (remaining != std::string_view(query).substr(previous_end)) return std::nullopt;
  return result;
}

std::optional<ParameterizedQuery> QueryTemplates::parameterize_query(std::string_view query) {
  if (query.size() > kMaximumParameterizedQueryBytes) return std::nullopt;
  const uint64_t hash = hash_without_literals(query);
  if (const auto found = templates_.find(hash); found != templates_.end()) {
    if (std::optional<ParameterizedQuery> result = found->second.match_query(query)) return result;
  }
  std::optional<ParameterizedQuery> result = extract_literals(query);
  if (!result) return result;
  // A text with a literal of another form, such as -1 or 1e5, does not match itself.
  if (Template added{std::string(query), *result}; added.match_query(query) == result) {
    if (templates_.size() == kMaximumTemplateCount) templates_.clear();
    templates_.insert_or_assign(hash, std::move(added));
  }
  return result;
}

}  // namespace sidedb
