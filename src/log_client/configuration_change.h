// The rules by which the primary changes the log nodes and standbys. tests/models/log_membership.pml models them.
#pragma once

#include "catalog/catalog.h"
#include "common/cluster_config.h"

namespace sidedb {

// With fewer, a node whose disk was rolled back could recover without any peer that knows the current configuration.
constexpr size_t kMinimumVoterCount = 3;
constexpr size_t kMaximumVoterCount = 7;

// The changes of one record that gives member its state; empty if nothing is to change. catalog includes uncommitted
// records, and installed_number is LogWriter::get_installed_configuration_number().
// kPreconditionFailed while the previous change is in progress.
Result<std::vector<CatalogChange>> plan_configuration_change(const ClusterConfig& cluster, const Catalog& catalog,
                                                             uint64_t installed_number, Member member);

// The changes that give the current members a number above that of any configuration before the accepted loss of
// skipped_term, which an absent log node may still have. Empty if they have such a number.
std::vector<CatalogChange> plan_renumbering(const ClusterConfig& cluster, const Catalog& catalog, Term skipped_term);

}  // namespace sidedb
