// Converts the names of users' types and functions in SQL text to and from the form of types/oid_qualifier.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "catalog/user_object_lookup.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

struct BindOptions;

using PrivilegeRequirements = std::vector<PrivilegeRequirement>;

// Every definition that the catalog stores as text passes through this function. Later statements find its objects by
// their OIDs, so this is the only check of USAGE on their schemas. bind_text binds text, which starts at text_offset of
// what it has parsed, and returns what the current user needs.
Result<std::string> qualify_names_with_oids(
    const SessionState& session, std::string text, size_t text_offset,
    absl::FunctionRef<Result<PrivilegeRequirements>(const BindOptions&)> bind_text);
// text is an expression over the columns of table, and is bound with the session's search path.
Result<std::string> qualify_names_with_oids(const SessionState& session, const Table& table, std::string_view text);
// The same for the definition of view, whose relations are known.
Result<std::string> qualify_names_with_oids(const SessionState& session, const View& view);
// The inverse, for printing.
std::string print_user_object_names(const Catalog& catalog, const SearchPath& search_path, std::string text);
// The same for the types that format_type_name() has written into the texts of error.
Error print_user_type_names(const Catalog& catalog, const SearchPath& search_path, Error error);

// Quoted where necessary, and qualified unless object is visible.
std::string format_user_object_name(const Catalog& catalog, const SearchPath& search_path, const UserObject& object);
// The OIDs of the qualifiers in text.
std::set<uint32_t> list_named_oids(const std::string& text);

}  // namespace sidedb
