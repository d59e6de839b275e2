// The holds that make published loads revertible. See docs/revert.md.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// Null if the load cannot be reverted. The hold keeps the position before the publish, and that of the publish.
const RetentionHold* find_load_hold(const Catalog& catalog, std::string_view label);
// kSnapshotTooOld, with the reason if it is known, instead of null.
Result<const RetentionHold*> get_load_hold(const Catalog& catalog, std::string_view label);

// For load, which is being published. It also aborts the open reverts that would overwrite load's rows.
void add_load_hold(Catalog& catalog, const OpenLoad& load);

// The precedence of a load that begins with begin, which has a reverted_label.
Result<Lsn> get_revert_precedence(const Catalog& catalog, const BeginLoad& begin);

std::string format_revert_label(std::string_view label);

// Whether a load of table can still be reverted. A delete load must then leave a version for each of its keys, also for
// one without a row, so that the revert keeps that key deleted.
bool needs_tombstones_of_absent_keys(const Catalog& catalog, MapId table);

}  // namespace sidedb
