// Transfers a catalog to a node that has an earlier one, at a cost that follows the changes and not the catalog's size.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace sidedb {

struct CatalogUpdate {
  std::optional<CatalogPointer> catalog;             // set if the sender lacks the changes since the receiver's catalog
  std::vector<std::pair<Lsn, std::string>> changes;  // otherwise those changes, serialized, by record

  // known_catalog is the one whose LSN the request named.
  Result<CatalogPointer> apply_to(const CatalogPointer& known_catalog) const;
};

}  // namespace sidedb
