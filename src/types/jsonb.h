// jsonb, stored as the text that PostgreSQL prints: object keys unique and sorted by length, then bytewise; numbers as
// numerics; one space after each colon and comma.
#pragma once

#include <compare>

#include "types/sql_type.h"

namespace sidedb {

constexpr int kMaximumJsonDepth = 256;

// Validates untrusted text and replaces the content of canonical_text.
Status canonicalize_jsonb(std::string_view text, std::string& canonical_text);
// Validates the untrusted text of a json value, which is stored as it is.
Status validate_json(std::string_view text);

// The order of PostgreSQL's B-tree operators, on canonical texts.
std::weak_ordering compare_jsonb(std::string_view left, std::string_view right);

}  // namespace sidedb
