// A cache in front of extract_literals(). PostgreSQL's lexer costs as much as executing a short statement, and a client
// of the simple protocol repeats a few texts that differ only in their literals.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/parser/literal_extraction.h"

namespace sidedb {

// Not thread-safe. It is emptied when it reaches its limit.
class QueryTemplates {
 public:
  // The result of extract_literals(query).
  std::optional<ParameterizedQuery> parameterize_query(std::string_view query);
  size_t get_template_count() const { return templates_.size(); }

 private:
  // A text that the lexer has seen. Another one has the same tokens if it differs only within these literals, and has
  // an unsigned decimal number for each number and a string without quotes inside for each string.
  struct Template {
    std::string query;
    ParameterizedQuery parameterized;

    std::optional<ParameterizedQuery> match_query(std::string_view other_query) const;
  };

  absl::flat_hash_map<uint64_t, Template> templates_;  // by a hash that ignores numbers and strings
};

}  // namespace sidedb
