// The regclass, regtype and regnamespace literals of defaults and CHECK constraints, and arrays of them. As in
// PostgreSQL, they are stored as OIDs, so they follow renames and keep their objects from being dropped.
// In all functions, text is a stored expression of table.
#pragma once

#include <set>

#include "sql/system/system_catalog.h"

namespace sidedb {

// Fails if a name denotes no object.
Result<std::string> replace_names_by_oids(const SessionState& session, const Table& table, std::string_view text);
// The inverse, for printing. The result is text if that cannot be bound.
std::string replace_oids_by_names(const SystemCatalog& catalog, const Table& table, std::string_view text);
// Adds those of all literals of table, and possibly other numbers. It binds nothing, so it is fast.
void add_possible_oids(const Table& table, std::set<uint32_t>& oids);
// Whether a literal of text has the OID. As in PostgreSQL, the elements of an array literal do not count.
bool has_object_literal(const Catalog& catalog, const Table& table, std::string_view text, uint32_t oid);

}  // namespace sidedb
