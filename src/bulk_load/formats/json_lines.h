// JSON Lines: one object per line. A string's field is its contents, and any other value's field is its text as it is
// written, so no number passes through floating point.
#pragma once

#include "records/tokenizer.h"

namespace sidedb {

struct JsonField {
  std::string key;
  bool is_required = false;        // otherwise a missing key is NULL
  bool keeps_quotes = false;       // a string stays JSON text
  bool has_decimal_comma = false;  // a number gets the decimal comma that strings have
};

// A record has one field per element of fields, or none if the line is blank. A key selects the field of the
// same name, or else the only one with the same normalize_name().
std::unique_ptr<Tokenizer> create_json_tokenizer(const TextSyntax& syntax, std::vector<JsonField> fields);

// The distinct keys of the objects in text, in the order of their first occurrence. A malformed line is an error only
// if no key is found.
Result<std::vector<std::string>> list_json_keys(std::string_view text, char line_terminator);

}  // namespace sidedb
