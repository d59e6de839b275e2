// Prints stored expressions in PostgreSQL's normal form, with its casts and parentheses, because schema tools compare
// that text. An expression with a construct that has no rule here is printed as it is stored, which is equivalent.
#pragma once

#include "sql/system/system_catalog.h"

namespace sidedb {

std::string print_stored_expression(const SystemCatalog& catalog, const Table& table, const std::string& stored_text,
                                    SqlType type, bool is_pretty);
std::string print_check(const SystemCatalog& catalog, const Table& table, const CheckConstraint& check, bool is_pretty);
// The normal form, in which every literal and conversion has its type; kFeatureNotSupported if there is no rule for it.
Result<std::string> normalize_check(const SystemCatalog& catalog, const Table& table, const CheckConstraint& check);
std::string print_default(const SystemCatalog& catalog, const Table& table, const Column& column, bool is_pretty);

}  // namespace sidedb
