#include "primary/failover/succession_policy.h"

namespace sidedb {
namespace {

constexpr uint32_t kMinimumPrimaryStalledPercent = 50;
constexpr uint32_t kMaximumStandbyStalledPercent = 10;
// A single pause is over when the primary notices it, and a long one ends the lease.
constexpr uint32_t kMinimumStallCount = 3;
// Load can cause stalls too, through a CPU quota or swapping. Each further transfer then waits twice as long.
constexpr Duration kInitialStallTransferDelay = 60s;
constexpr uint32_t kMaximumDelayDoublings = 6;
constexpr Duration kMaximumReportAge = 1500ms;

enum class ShardAccess : uint8_t { kWorse, kEqual, kBetter };

// kWorse if the primary reaches a shard that the standby does not, whatever else the standby reaches.
ShardAccess compare_shard_access(const CandidateHealth& standby, const CandidateHealth& primary,
                                 const Catalog& catalog) {
  const auto standby_reaches = [&](const NodeName& server) {
    return standby.page_server_round_trips_us.contains(server);
  };
  const auto primary_reaches = [&](const NodeName& server) {
    return !primary.unreachable_page_servers.contains(server);
  };
  ShardAccess access = ShardAccess::kEqual;
  if (primary.page_server_round_trips_us.empty() && !standby.page_server_round_trips_us.empty())
    access = ShardAccess::kBetter;
  for (const auto& [id, map] : catalog.maps) {
    for (const Shard& shard : map->shards) {
      const bool is_reached_by_standby = std::ranges::any_of(shard.replicas, standby_reaches);
      if (is_reached_by_standby == std::ranges::any_of(shard.replicas, primary_reaches)) continue;
      if (!is_reached_by_standby) return ShardAccess::kWorse;
      access = ShardAccess::kBetter;
    }
  }
  return access;
}

// Empty if the standby could serve.
std::string_view describe_defect(const CandidateHealth& standby) {
  if (!standby.reaches_log_majority) return "reaches no majority of the log nodes";
  if (standby.stalled_percent > kMaximumStandbyStalledPercent) return "is stalled";
  return {};
}

}  // namespace

std::optional<RoleTransfer> SuccessionPolicy::add_report(ReportStandbyHealth report, const CandidateHealth& primary,
                                                         const Catalog& catalog, TimePoint now) {
  Standby& standby = standbys_[report.standby];
  standby.health = std::move(report.health);
  const bool is_consecutive = now - std::exchange(standby.report_time, now) < kMaximumReportAge;
  const std::optional<TimePoint> reaches_more_since = std::exchange(standby.reaches_more_since, std::nullopt);
  if (!describe_defect(standby.health).empty()) return std::nullopt;

  const Duration delay =
      kInitialStallTransferDelay * (1 << std::min(stall_transfer_count_, kMaximumDelayDoublings)) / 2;
  const bool is_stalled = primary.stalled_percent >= kMinimumPrimaryStalledPercent &&
                          primary.stall_count >= kMinimumStallCount &&
                          (stall_transfer_count_ == 0 || now - start_time_ >= delay);
  if (!is_stalled && primary.unreachable_page_servers == standby.health.unreachable_page_servers) return std::nullopt;
  const ShardAccess access = compare_shard_access(standby.health, primary, catalog);
  if (is_stalled && access != ShardAccess::kWorse) {
    return RoleTransfer{report.standby, fmt::format("this process is stalled {}% of the time", primary.stalled_percent),
                        now - start_time_ < 2 * delay ? stall_transfer_count_ + 1 : 1};
  }
  if (access != ShardAccess::kBetter) return std::nullopt;
  standby.reaches_more_since = is_consecutive ? reaches_more_since.value_or(now) : now;
  if (now - *standby.reaches_more_since < observation_period_) return std::nullopt;
  return RoleTransfer{
      .successor = report.standby, .reason = "it reaches shards that this node does not", .requires_contact = false};
}

Result<NodeName> SuccessionPolicy::choose_successor(const NodeName& requested_successor, const CandidateHealth& primary,
                                                    const Catalog& catalog, TimePoint now) const {
  std::string cause = requested_successor.empty() ? "no standby has contacted the primary"
                                                  : requested_successor + " has not contacted the primary";
  for (const auto& [name, standby] : standbys_) {
    if (!requested_successor.empty() && name != requested_successor) continue;
    std::string_view defect = describe_defect(standby.health);
    if (compare_shard_access(standby.health, primary, catalog) == ShardAccess::kWorse) {
      defect = "does not reach all shards that the primary reaches";
    }
    if (now - standby.report_time >= kMaximumReportAge) defect = "has stopped contacting the primary";
    if (defect.empty()) return name;
    cause = fmt::format("{} {}", name, defect);
  }
  return make_error(ErrorCode::kObjectNotInPrerequisiteState, "cannot switch over: {}", cause);
}

}  // namespace sidedb
