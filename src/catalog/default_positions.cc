#include "catalog/default_positions.h"

namespace sidedb {

void add_default_position(Catalog& catalog, const RecordDefaultPosition& change) {
  if (!change.since_lsn) {
    catalog.default_positions.erase(change.label);
    return;
  }
  Lsn& lsn = catalog.default_positions[change.label];
  if (!lsn || change.since_lsn < lsn) lsn = change.since_lsn;
}

void add_default_positions_of_open_loads(Catalog& catalog) {
  for (const auto& [id, load] : catalog.open_loads) {
    const auto is_staging = [&](MapId table) { return catalog.tables.at(table)->is_staging; };
    if (load.begin.since_unix_microseconds && !load.begin.has_explicit_time &&
        std::ranges::none_of(load.begin.tables, is_staging)) {
      add_default_position(catalog, {load.begin.label, load.extract_lsn});
    }
  }
}

void expire_default_positions(Catalog& catalog, const std::string& first_kept_label) {
  const auto positions = catalog.default_positions;
  for (auto entry = positions.lower_bound(format_generated_label(0, 0));
       entry != positions.end() && entry->first < first_kept_label; ++entry) {
    if (!is_generated_label(entry->first)) continue;
    catalog.last_expired_label = std::max(catalog.last_expired_label, entry->first);
    catalog.default_positions.erase(entry->first);
  }
}

}  // namespace sidedb
