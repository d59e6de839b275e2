// The reverted loads that precede a load. Their reverts have kept its keys, so its own revert must skip their rows.
#pragma once

#include "backup/later_loads.h"

namespace sidedb {

// For the revert of the load with label and publish_lsn, in table.
std::vector<UndoneLoad> find_undone_loads(const Catalog& catalog, LoadsByLabel loads, const std::string& label,
                                          Lsn publish_lsn, MapId table);

// Fails if the revert of split would restore a row of an undone load that has no hold.
Task<Status> check_earlier_rows_are_held(PageClient& pages, const TableSplit& split, const LoadsByLabel& loads);

}  // namespace sidedb
