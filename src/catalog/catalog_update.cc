#include "catalog/catalog_update.h"

#include "catalog/log_record.h"

namespace sidedb {

Result<CatalogPointer> CatalogUpdate::apply_to(const CatalogPointer& known_catalog) const {
  CatalogPointer updated = catalog.value_or(known_catalog);
  for (const auto& [record_lsn, serialized_changes] : changes) {
    SIDEDB_ASSIGN(const std::vector<CatalogChange> parsed_changes, parse_catalog_changes(serialized_changes));
    SIDEDB_ASSIGN(updated, updated->apply(parsed_changes, record_lsn));
  }
  return updated;
}

}  // namespace sidedb
