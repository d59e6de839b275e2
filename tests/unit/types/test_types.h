// Concise construction of types and inspection of results.
#pragma once

#include <absl/strings/str_split.h>

#include "types/sql_type.h"

namespace sidedb {

// Such as "numeric(12,2)".
inline SqlType parse_type(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar("(,)"), absl::SkipEmpty());
  std::vector<int32_t> arguments;
  for (const std::string& word : std::span(words).subspan(1)) arguments.push_back(std::stoi(word));
  return *resolve_type_name(words[0], arguments);
}

template <typename T>
std::string get_sqlstate(const Result<T>& result) {
  return format_sqlstate(result ? ErrorCode::kSuccessfulCompletion : result.get_error().code);
}

}  // namespace sidedb
