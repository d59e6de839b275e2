// Checks a query in PostgreSQL's parse tree, and edits the text that DuckDB's parser would read differently: output
// column names, type names, number literals and some operators. query_rewriter.h continues on DuckDB's parse tree.
#pragma once

#include <optional>

#include "sql/parser/parse_tree.h"
#include "types/sql_type.h"

namespace sidedb {

// The function that CURRENT_USER and its synonyms become.
constexpr const char* kCurrentUserFunction = "sidedb_current_user";

struct TranslatedQuery {
  std::string sql;
  size_t table_reference_count = 0;
};

// tree holds exactly one statement, and was parsed from sql. Anything but SELECT and EXPLAIN SELECT is
// kReadOnlySqlTransaction if it writes, and kFeatureNotSupported otherwise.
Result<TranslatedQuery> translate_query(const std::string& sql, const ParseTree& tree);

// The type that a type name in a translated query stands for, or nullopt for any other name.
std::optional<SqlType> parse_translated_type_name(std::string_view name);

}  // namespace sidedb
