// The cluster version decides which records, fields and stored formats nodes may write, and by which rules
// Catalog::apply() treats a record. It lets two releases run in one cluster: the newer one behaves like the older one
// until `sidedb cluster finalize-upgrade` raises Catalog::cluster_version.
//
// A release that adds a format or changes a rule of apply() adds a constant here. Its writers compare
// Catalog::cluster_version with that constant, and leave a new field at its default below it. A new catalog change
// declares the constant as its kRequiredVersion, which apply() enforces.
#pragma once

#include "common/ids.h"

namespace sidedb {

// Zero in the records of releases up to 0.3.0, which are only replayed.
using ClusterVersion = StrongInteger<struct ClusterVersionTag, uint32_t>;

// Commit 405b6710, between releases 0.3.0 and 0.4.0. Its records are only replayed.
constexpr ClusterVersion kClusterVersion1{1};
// Release 0.4.0.
constexpr ClusterVersion kClusterVersion2{2};

// Each term raises the cluster version to at least this one, so writers need no code for a lower version.
constexpr ClusterVersion kOldestWrittenClusterVersion = kClusterVersion2;
// The version of a new cluster.
constexpr ClusterVersion kNewestClusterVersion = kClusterVersion2;

// The version up to which this process can be upgraded: kNewestClusterVersion. For tests of mixed releases, it is the
// next one if the environment variable SIDEDB_SIMULATE_NEXT_RELEASE is set.
ClusterVersion get_supported_cluster_version();

}  // namespace sidedb
