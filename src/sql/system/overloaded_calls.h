// Makes printed SQL text call the same functions when it is bound again, as in the restore of a dump.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// text has OID qualifiers. In each call of a user's function whose name another one has too, every argument gets a cast
// to the type of its parameter.
std::string add_argument_casts(const Catalog& catalog, std::string text);

}  // namespace sidedb
