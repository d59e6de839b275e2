#include "holds/hold_client.h"

#include "protocol/primary_messages.h"

namespace sidedb {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kTotalTimeout = 10s;

}  // namespace

uint64_t sum_held_bytes(const HoldUsageByServer& usages, Lsn hold_lsn) {
  uint64_t held_bytes = 0;
  for (const auto& [server, usage] : usages) {
    if (usage.bytes_by_hold.contains(hold_lsn)) held_bytes += usage.bytes_by_hold.at(hold_lsn);
  }
  return held_bytes;
}

HoldClient::HoldClient(const ClusterConfig& cluster)
    : cluster_(cluster), log_reader_(LogReader::create(cluster)), primary_(cluster, Role::kPrimary) {}

Task<Result<CatalogPointer>> HoldClient::read_latest_catalog() {
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await log_reader_->read_latest_lsn(kTotalTimeout));
  co_return co_await log_reader_->read_catalog(lsn, kTotalTimeout);
}

Task<Result<Lsn>> HoldClient::create_hold(CreateHold change) {
  change.request_token = get_environment().draw_random();
  const Result<ProposalResult> result = co_await primary_.call(ProposeChange{change}, kAttemptTimeout, kTotalTimeout);
  if (result) co_return result->lsn;
  if (!result.has_error(ErrorCode::kDuplicateObject)) co_return result.get_error();
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await read_latest_catalog());
  for (const auto& [name, hold] : catalog->holds) {
    if (hold->definition.request_token == change.request_token) co_return hold->lsn;
  }
  co_return result.get_error();
}

Task<Status> HoldClient::release_hold(ReleaseHold change, Lsn controller_epoch) {
  const ProposeChange request{std::move(change), controller_epoch};
  const Result<ProposalResult> result = co_await primary_.call(request, kAttemptTimeout, kTotalTimeout);
  if (result || result.has_error(ErrorCode::kUndefinedObject)) co_return Ok{};
  co_return result.get_error();
}

Task<Result<LsnBounds>> HoldClient::find_lsn_at_time(int64_t unix_microseconds) {
  return log_reader_->find_lsn_at_time(Lsn(), unix_microseconds, kAttemptTimeout);
}

Task<HoldUsageByServer> HoldClient::measure_holds() {
  std::map<NodeName, Future<Result<HoldUsage>>> responses;
  for (const NodeConfig* server : cluster_.list_nodes(Role::kPageServer)) {
    RpcChannel& channel = channels_.get_channel(server->get_rpc_address());
    responses.emplace(server->name, start_task(channel.call(MeasureHolds{}, kAttemptTimeout)));
  }
  HoldUsageByServer usages;
  for (const auto& [server, response] : responses) {
    Result<HoldUsage> usage = co_await response;
    if (usage) usages.emplace(server, *std::move(usage));
  }
  co_return usages;
}

}  // namespace sidedb
