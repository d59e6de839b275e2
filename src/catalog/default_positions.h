// Maintains Catalog::default_positions, by which a repeated keep-newer load keeps the position of its first run.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

void add_default_position(Catalog& catalog, const RecordDefaultPosition& change);

// For the loads that release 0.3.0 has left open, which logged their position only in their begin records.
void add_default_positions_of_open_loads(Catalog& catalog);

// Erases the positions of the generated labels that are less than first_kept_label.
void expire_default_positions(Catalog& catalog, const std::string& first_kept_label);

}  // namespace sidedb
