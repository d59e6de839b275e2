// The RPCs by which the primary's role is found, compared and transferred. They go to the RPC address of a primary or
// standby, except where noted.
#pragma once

#include <map>
#include <set>

#include "common/ids.h"
#include "common/result.h"

namespace sidedb {

// The term in which the node serves SQL, or kNotPrimary.
struct GetServedTerm {
  static constexpr std::string_view kMethod = "primary.get_served_term";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Term;
};

// What a primary or standby observes about itself. A page server that it has not probed yet is in neither container.
struct CandidateHealth {
  uint32_t stalled_percent = 0;  // of the last few seconds, in which the process did not run
  uint32_t stall_count = 0;
  bool reaches_log_majority = false;
  std::map<NodeName, uint64_t> page_server_round_trips_us;
  std::set<NodeName> unreachable_page_servers;
  std::map<NodeName, uint64_t> log_node_round_trips_us;  // without the recovering ones
};

struct GetCandidateHealth {
  static constexpr std::string_view kMethod = "primary.get_candidate_health";
  using Response = CandidateHealth;
};

// Each standby sends it to the primary several times a second, and to the log nodes while no primary answers.
struct ReportStandbyHealth {
  static constexpr std::string_view kMethod = "primary.report_standby_health";
  using Response = Ok;
  NodeName standby;
  CandidateHealth health;
};

// To a log node: the latest report of each standby that has just sent it one.
struct ListStandbyReports {
  static constexpr std::string_view kMethod = "log.list_standby_reports";
  using Response = std::vector<ReportStandbyHealth>;
};

struct SwitchoverResult {
  NodeName previous_primary;
  NodeName successor;
  uint64_t interrupted_transaction_count = 0;
};

// Makes the primary of term give up its role. Transactions that are still open after grace_period_ms are interrupted.
// kObjectNotInPrerequisiteState if no suitable standby is healthy.
struct SwitchOver {
  static constexpr std::string_view kMethod = "primary.switch_over";
  using Response = SwitchoverResult;
  Term term;
  NodeName successor;  // empty: any standby
  uint32_t grace_period_ms = 0;
};

// Makes a standby ask for votes at once. The primary sends it before and after it releases its lease.
struct TakeOver {
  static constexpr std::string_view kMethod = "primary.take_over";
  using Response = Ok;
  uint32_t stall_transfer_count = 0;  // consecutive transfers because of stalls, with this one
};

}  // namespace sidedb
