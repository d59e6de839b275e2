// Chooses the tokenizer of a format.
#pragma once

#include <memory>

#include "records/tokenizer.h"

namespace sidedb {

// For the formats whose fields are identified by position: kCsv and kText.
std::unique_ptr<Tokenizer> create_tokenizer(const TextSyntax& syntax);

}  // namespace sidedb
