// The part of Catalog::apply() that maintains AccessControl.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// A scan at an earlier position needs the last grants of a dropped object, if any has been revoked since.
constexpr size_t kMaximumDroppedAccessCount = 1000;

// The result of an edit that its author may no longer make. It fails the transaction, and never reaches the log.
inline ChangeAccess make_denied_change() { return {.roles = {{kPublicRole, std::nullopt}}}; }
inline bool is_denied_change(const ChangeAccess& change) { return change.roles.contains(kPublicRole); }

// Writes the entries of change into access.
void replace_access_entries(AccessControl& access, const ChangeAccess& change);

// catalog.access after change. The entries of objects that catalog no longer has are removed, except for the
// maximum_dropped_count ones with the latest revocations.
AccessPointer apply_access_change(const Catalog& catalog, const ChangeAccess& change, size_t maximum_dropped_count = 0);

// For roles and grants from before kClusterVersion2, also restored ones. It gives every view and function its entry and
// every function its owner, and sets has_definer_entries. Each created database gets a copy of the privileges, defaults
// and connection limit that all databases have shared until then.
void upgrade_access_control(Catalog& catalog);

// newest, plus the entries that it has removed and that earlier had at earlier_lsn, without the roles that have been
// revoked since. It adds none if one of them might contain another privilege that has been revoked since.
AccessPointer restore_dropped_access(const AccessPointer& newest, const AccessControl& earlier, Lsn earlier_lsn);

}  // namespace sidedb
