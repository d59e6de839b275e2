// Which log nodes form the quorums of the log. See journal/log-membership.md.
#pragma once

#include <algorithm>
#include <optional>

#include "common/cluster_config.h"

namespace sidedb {

// Each committed change of a log node, primary or standby creates a configuration with a greater number. A quorum of
// one configuration is valid only if none of its nodes has stored a later one.
struct LogConfiguration {
  uint64_t number = 0;  // zero: the log nodes of the cluster file, sorted by name
  // Both are indexed by log node. A removed node keeps its index.
  std::vector<const NodeConfig*> nodes;
  std::vector<MemberState> states;

  size_t get_index_count() const { return states.size(); }
  bool is_voter(size_t index) const { return states[index] == MemberState::kActive; }
  bool is_removed(size_t index) const { return states[index] == MemberState::kRemoved; }
  size_t count_voters() const { return std::ranges::count(states, MemberState::kActive); }
  size_t get_majority() const { return count_voters() / 2 + 1; }
  // The indexes of the nodes that are not removed.
  std::vector<size_t> list_member_indexes() const;
  std::optional<size_t> find_index(std::string_view name) const;
  // True if each index of earlier stands for the same node here.
  bool has_indexes_of(const LogConfiguration& earlier) const;
};

// The latest one that the process has learned.
LogConfiguration get_log_configuration(const ClusterConfig& cluster);

}  // namespace sidedb
