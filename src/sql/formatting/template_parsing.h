// The parts of parsing that are common to the templates of to_char and its inverses.
#pragma once

#include <absl/strings/strip.h>

#include <absl/strings/ascii.h>
#include <algorithm>
#include <map>
#include "types/utf8.h"

namespace sidedb {

// Consumes a string in double quotes or one character, and returns the text that it denotes.
inline std::string consume_template_literal(std::string_view& format) {
  if (absl::ConsumePrefix(&format, "\\\"")) return "\"";
  if (!absl::ConsumePrefix(&format, "\"")) return std::string(consume_first_character(format));
  std::string text;
  while (!format.empty() && !absl::ConsumePrefix(&format, "\"")) {
    if (format.size() > 1) absl::ConsumePrefix(&format, "\\");
    text += consume_first_character(format);
  }
  return text;
}

// Consumes keyword, which is in upper case, or its lower-case form.
inline bool consume_template_keyword(std::string_view& format, std::string_view keyword) {
  const std::string_view prefix = format.substr(0, keyword.size());
  if (prefix != keyword && !std::ranges::equal(prefix, keyword, {}, {}, absl::ascii_tolower)) return false;
  format.remove_prefix(keyword.size());
  return true;
}

// kParse(format), from a cache of the calling thread. The result is valid until that thread's next call.
template <auto kParse, typename Template = typename decltype(kParse(""))::ValueType>
Result<const Template*> parse_cached_template(std::string_view format) {
  constexpr size_t kMaximumTemplateBytes = 10'000;
  constexpr size_t kMaximumCachedTemplates = 16;
  if (format.size() > kMaximumTemplateBytes)
    return make_error(ErrorCode::kProgramLimitExceeded, "template exceeds the limit of {} bytes",
                      kMaximumTemplateBytes);
  thread_local std::map<std::string, Template, std::less<>> cache;
  if (const auto found = cache.find(format); found != cache.end()) return &found->second;
  SIDEDB_ASSIGN(Template parsed, kParse(format));
  if (cache.size() == kMaximumCachedTemplates) cache.clear();
  return &cache.emplace(format, std::move(parsed)).first->second;
}

}  // namespace sidedb
