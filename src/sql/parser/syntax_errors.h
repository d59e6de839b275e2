// The grammar of libpg_query is that of PostgreSQL 15, so it also rejects valid statements of later versions.
#pragma once

#include <pg_query.h>

#include <string>

#include "common/result.h"

namespace sidedb {

// Both return kFeatureNotSupported if query fails at syntax that PostgreSQL 16 or 17 added, and else kSyntaxError.
Error convert_lexer_error(const std::string& query, const PgQueryError& error);
Error convert_parser_error(const std::string& query, const PgQueryError& error);

}  // namespace sidedb
