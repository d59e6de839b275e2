// Estimates the memory of a statement from its text, before any is allocated. libpg_query allocates with malloc(),
// which a Computation does not count. journal/statement-stalls.md has the measurements.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/result.h"

namespace sidedb {

struct StatementSize {
  uint64_t parsing_bytes = 0;  // the peak while the text is parsed
  uint64_t tree_bytes = 0;     // what the parse tree keeps
};

// kStatementTooComplex if sql has too many tokens, which the parser would find only after allocating them all, or
// a sequence such as +-+- on which the lexer takes quadratic time.
Result<StatementSize> estimate_statement_size(std::string_view sql);

}  // namespace sidedb
