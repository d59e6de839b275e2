// The database in names such as freight.public.bookings.
#pragma once

#include "sql/parser/parse_tree.h"

namespace sidedb {

// Fails if the statement names a relation of another database. All other code skips these qualifiers.
Status check_database_qualifiers(const ParseTree& statement, std::string_view database_name);

}  // namespace sidedb
