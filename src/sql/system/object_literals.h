// The regclass, regtype and regnamespace literals of defaults, CHECK constraints, triggers and views, and arrays of
// them. As in PostgreSQL, they are stored as OIDs, so they follow renames and keep their objects from being dropped. In
// all functions, text is a stored expression of table. The overloads for a view use its definition.
#pragma once

#include <set>

#include "sql/system/system_catalog.h"

namespace sidedb {

// Fails if a name denotes no object.
Result<std::string> replace_names_by_oids(const SessionState& session, const Table& table, std::string_view text);
Result<std::string> replace_names_by_oids(const SessionState& session, const View& view);
// The inverse, for printing. The result is text if that cannot be bound.
std::string replace_oids_by_names(const SystemCatalog& catalog, const Table& table, std::string_view text);
std::string replace_oids_by_names(const SystemCatalog& catalog, const View& view);
// Replaces the text of each literal of element_type, or of an array of it.
using LiteralMapper = absl::FunctionRef<Result<std::string>(TypeId type, std::string_view text)>;
Result<std::string> map_typed_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                       TypeId element_type, LiteralMapper map_literal);
Result<std::string> map_typed_literals(const Catalog& catalog, const View& view, TypeId element_type,
                                       LiteralMapper map_literal);
// Replaces the literals whose meaning depends on catalog: the OIDs in those of this file, and the labels of enums.
Result<std::string> map_catalog_literals(const Catalog& catalog, const Table& table, std::string_view text,
                                         absl::FunctionRef<uint32_t(uint32_t)> map_oid, LiteralMapper map_enum_literal);
// The OIDs of all literals in catalog, and possibly other numbers. It binds nothing, so it is fast.
std::set<uint32_t> list_possible_oids(const Catalog& catalog);
// The OIDs of users' objects in the literals of text. As in PostgreSQL, the elements of an array literal do not count.
std::set<uint32_t> list_literal_oids(const Catalog& catalog, const Table& table, std::string_view text);
std::set<uint32_t> list_literal_oids(const Catalog& catalog, const View& view);
bool has_object_literal(const Catalog& catalog, const View& view, uint32_t oid);

}  // namespace sidedb
