// The part of Catalog::apply() that maintains retention holds.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

constexpr size_t kMaximumHoldCount = 256;

Status apply_hold_change(Catalog& catalog, const CreateHold& change);
Status apply_hold_change(Catalog& catalog, const ReleaseHold& change);

// Such as "over_budget".
std::string_view get_release_reason_name(HoldReleaseReason reason);

}  // namespace sidedb
