// The part of Catalog::apply() that maintains retention holds.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// Starts the names of the holds that Catalog::apply() creates by itself. They do not count towards kMaximumHoldCount.
constexpr std::string_view kSystemHoldPrefix = "sidedb:";
constexpr size_t kMaximumHoldCount = 256;

Status apply_hold_change(Catalog& catalog, const CreateHold& change);
Status apply_hold_change(Catalog& catalog, const ReleaseHold& change);
// The hold exists.
void release_hold(Catalog& catalog, const ReleaseHold& change);
// After a change of definitions: windows follow their tables, and loads into replaced tables lose their holds.
void update_held_maps(Catalog& catalog);

// Such as "over_budget".
std::string_view get_release_reason_name(HoldReleaseReason reason);

}  // namespace sidedb
