// Writes names and strings in SQL's syntax, as PostgreSQL's quote_ident and quote_literal do.
#pragma once

#include <string>
#include <string_view>

namespace sidedb {

// Adds quotes only if name needs them.
std::string quote_identifier(std::string_view name);
std::string quote_literal(std::string_view text);

}  // namespace sidedb
