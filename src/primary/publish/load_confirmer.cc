#include "primary/publish/load_confirmer.h"

#include <fmt/ranges.h>

namespace sidedb {
namespace {

// Counted from the request, so that a pause of any process cannot extend it.
constexpr Duration kConfirmationLifetime = 2s;
constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kPollInterval = 1ms;

// The responses to one ConfirmLoad. Late ones arrive after its result is known.
struct Round {
  std::map<NodeName, std::optional<Result<MissingRanges>>> responses;  // nullopt while pending
  size_t pending_count = 0;
  Notifier response_arrived;

  bool has_confirmed(const NodeName& server, MapId map, const KeyRange& range) const {
    const std::optional<Result<MissingRanges>>& response = responses.at(server);
    if (!response || !*response) return false;
    const MissingRanges& missing = **response;
    return !missing.contains(map) ||
           std::ranges::none_of(missing.at(map), [&](const KeyRange& other) { return other.overlaps(range); });
  }
};

// Empty if the load is closed.
std::vector<MapId> list_loaded_maps(const Catalog& catalog, const OpenLoad& load) {
  std::vector<MapId> maps;
  if (catalog.find_open_load(load.id) == nullptr) return maps;
  for (const MapId table : load.begin.tables)
    std::ranges::copy(catalog.find_table(table)->list_maps(), std::back_inserter(maps));
  return maps;
}

// The last record that changed the servers of one of the load's shards, or its seal if that is later.
Lsn find_placement_lsn(const Catalog& catalog, const OpenLoad& load) {
  Lsn lsn = load.seal_lsn;
  for (const MapId map : list_loaded_maps(catalog, load)) lsn = std::max(lsn, catalog.find_map(map)->placement_lsn);
  return lsn;
}

// The seal states that all replicas had the files, and a server that is down keeps them, so one response suffices. It
// says nothing about a shard whose servers have changed since.
Status check_shards_are_confirmed(const Catalog& catalog, const OpenLoad& load, const Round& round) {
  for (const MapId id : list_loaded_maps(catalog, load)) {
    const ShardMap& map = *catalog.find_map(id);
    for (const Shard& shard : map.shards) {
      const bool is_covered_by_seal = std::min(shard.version, map.placement_lsn) <= load.seal.prepared_lsn;
      const ptrdiff_t confirmed_count = std::ranges::count_if(
          shard.replicas, [&](const NodeName& server) { return round.has_confirmed(server, id, shard.range); });
      if (confirmed_count >= (is_covered_by_seal ? 1 : map.replica_count)) continue;
      const std::string description = fmt::format("shard {} ({})", shard.id, fmt::join(shard.replicas, ", "));
      return add_reason(
          confirmed_count == 0
              ? make_error(ErrorCode::kLoadNotSealed, "no replica of {} confirms its part of the load", description)
              : make_error(ErrorCode::kLoadNotSealed, "{} has {} of {} copies of its part of the load", description,
                           confirmed_count, map.replica_count),
          kLoadFilesMissing);
    }
  }
  return Ok{};
}

Task<> request_confirmation(PageClient& pages, NodeName server, ConfirmLoad request, std::shared_ptr<Round> round) {
  Result<MissingRanges> response = co_await pages.confirm_load(server, request, kConfirmationLifetime);
  round->responses.at(server) = std::move(response);
  --round->pending_count;
  round->response_arrived.notify();
}

// Does not wait for a server whose shards the others have confirmed.
Task<Status> confirm_shards(PageClient& pages, const Catalog& catalog, const OpenLoad& load, Lsn placement_lsn) {
  const auto round = std::make_shared<Round>();
  for (const MapId map : list_loaded_maps(catalog, load)) {
    for (const Shard& shard : catalog.find_map(map)->shards) {
      for (const NodeName& server : shard.replicas) round->responses.try_emplace(server);
    }
  }
  round->pending_count = round->responses.size();
  for (const auto& [server, response] : round->responses)
    spawn(request_confirmation(pages, server, {load.id, load.seal.manifest_hash, placement_lsn}, round));
  while (true) {
    const Status status = check_shards_are_confirmed(catalog, load, *round);
    if (status || round->pending_count == 0) co_return status;
    co_await round->response_arrived.wait_without_timeout();
  }
}

}  // namespace

struct LoadConfirmer::State {
  SharedState& shared;
  PageClient& pages;
  const OpenLoad load;
  Status status = Ok{};
  TimePoint request_time;  // of the last successful round
  Lsn placement_lsn;       // likewise; zero before the first
  bool is_stopped = false;
  Notifier round_requested;
  Notifier round_ended;
};

LoadConfirmer::LoadConfirmer(SharedState& shared, PageClient& pages, const OpenLoad& load)
    : state_(std::make_shared<State>(shared, pages, load)) {
  spawn(repeat_confirmations(state_));
}

LoadConfirmer::~LoadConfirmer() {
  state_->is_stopped = true;
  state_->round_requested.notify();
}

Task<> LoadConfirmer::repeat_confirmations(std::shared_ptr<State> state) {
  while (!state->is_stopped) {
    const CatalogPointer catalog = state->shared.sequencer.get_catalog().catalog;
    const Lsn placement_lsn = find_placement_lsn(*catalog, state->load);
    const TimePoint request_time = get_monotonic_time();
    state->status = co_await confirm_shards(state->pages, *catalog, state->load, placement_lsn);
    state->round_ended.notify();
    if (!state->status) co_return;
    state->request_time = request_time;
    state->placement_lsn = placement_lsn;
    co_await state->round_requested.wait_for(kRenewalInterval);
  }
}

bool LoadConfirmer::is_confirmed() const {
  return state_->status &&
         state_->placement_lsn >= find_placement_lsn(*state_->shared.sequencer.get_catalog().catalog, state_->load) &&
         get_monotonic_time() < state_->request_time + kConfirmationLifetime;
}

Status LoadConfirmer::get_status() const { return state_->status; }

Task<> LoadConfirmer::wait_for_confirmation(TimePoint minimum_request_time, absl::FunctionRef<bool()> should_stop) {
  while (state_->status && !(is_confirmed() && state_->request_time >= minimum_request_time) && !should_stop()) {
    state_->round_requested.notify();
    co_await state_->round_ended.wait_for(kPollInterval);
  }
}

}  // namespace sidedb
