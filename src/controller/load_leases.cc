#include "controller/load_leases.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr size_t kMaximumTotalCheckpointBytes = size_t{64} << 20;

bool is_closed(const Catalog& catalog, LoadId load) {
  return load.value <= catalog.lsn.value && catalog.find_open_load(load) == nullptr;
}

}  // namespace

Status LoadLeases::renew_lease(const Catalog& catalog, LoadId load) {
  if (is_closed(catalog, load)) return make_error(ErrorCode::kLoadAborted, "load {} is not open", load);
  leases_[load].renewal_time = get_monotonic_time();
  return Ok{};
}

Status LoadLeases::save_checkpoint(const Catalog& catalog, SaveLoadCheckpoint request) {
  SIDEDB_TRY(renew_lease(catalog, request.load));
  size_t total_bytes = request.checkpoint.size();
  for (const auto& [load, lease] : leases_) total_bytes += load == request.load ? 0 : lease.checkpoint.size();
  if (total_bytes > kMaximumTotalCheckpointBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the checkpoints of loads would exceed {} bytes",
                      kMaximumTotalCheckpointBytes);
  }
  leases_[request.load].checkpoint = std::move(request.checkpoint);
  return Ok{};
}

GetLapsedLoad::Response LoadLeases::find_lapsed_load(LoadId load) const {
  const auto lease = leases_.find(load);
  if (lease == leases_.end() || get_monotonic_time() - lease->second.renewal_time <= lease_duration_)
    return std::nullopt;
  return lease->second.checkpoint;
}

void LoadLeases::renew_all_leases() {
  for (auto& [load, lease] : leases_) lease.renewal_time = get_monotonic_time();
}

std::vector<CatalogChange> LoadLeases::plan_aborts(const Catalog& catalog) {
  std::erase_if(leases_, [&](const auto& entry) { return is_closed(catalog, entry.first); });
  std::vector<CatalogChange> changes;
  for (const auto& [id, load] : catalog.open_loads) {
    const Lease& lease = leases_[id];
    const Duration overdue = get_monotonic_time() - lease.renewal_time - lease_duration_;
    if (overdue <= Duration::zero()) continue;
    if (!lease.checkpoint.empty() && std::cmp_less(overdue / 1ms, load.begin.resume_window_ms)) continue;
    spdlog::warn("aborting load \"{}\": its lease expired", load.begin.label);
    changes.emplace_back(AbortLoad{id});
  }
  return changes;
}

}  // namespace sidedb
