// Undoes a published load with another one. See docs/revert.md and journal/load-revert.md.
#pragma once

#include "bulk_load/load_driver.h"

namespace sidedb {

// key is as "(id)=(7)", or empty for a table without a primary key.
using KeptKeyVisitor = std::function<void(const Table& table, std::string_view key)>;

// Completes options, whose callbacks and is_dry_run stay. If report_kept_key is set, it gets each key of the load that
// was written between its publish and the start of the revert.
void configure_revert(LoadOptions& options, std::string label, KeptKeyVisitor report_kept_key);

}  // namespace sidedb
