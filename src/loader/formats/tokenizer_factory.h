// Chooses the tokenizer of a format.
#pragma once

#include <memory>

#include "records/tokenizer.h"

namespace sidedb {

// A JSON record has one field per element of field_names, or none if the line is blank. A missing key is NULL, or an
// error if requires_all_fields.
std::unique_ptr<Tokenizer> create_tokenizer(const TextSyntax& syntax, std::span<const std::string> field_names = {},
                                            bool requires_all_fields = false);

}  // namespace sidedb
