#include "placement/placement_model.h"

namespace sidedb {
namespace {

// Compaction keeps the obsolete versions fewer than the live ones, and the row estimate is only a lower bound.
constexpr double kMinimumLiveFraction = 0.5;

// The size without obsolete versions. The shards of a refreshed table are merged one after the other, so their stored
// sizes differ by a third and more, which no move should follow.
double estimate_merged_bytes(const ReplicaReport& report) {
  const double live_fraction =
      report.row_count == 0 ? 1 : static_cast<double>(report.minimum_existing_rows) / report.row_count;
  return static_cast<double>(report.size_bytes) * std::clamp(live_fraction, kMinimumLiveFraction, 1.0);
}

}  // namespace

int ShardModel::compute_colocation_cost(const ServerModel& server, const ServerModel* excluded) const {
  int cost = 0;
  for (const ServerModel* replica : replicas) {
    if (replica == &server || replica == excluded || has_failed_on(*replica)) continue;
    cost += sidedb::compute_colocation_cost(server.view.location, replica->view.location);
  }
  return cost;
}

void ShardModel::transfer_load(ServerModel* source, ServerModel* destination) const {
  for (const auto& [server, sign] : {std::pair(source, -1), std::pair(destination, 1)}) {
    if (!server) continue;
    server->load.map_weight += sign * weight;
    server->load.total_weight += sign * weight;
    server->load.rate += sign * rate;
  }
}

PlacementModel::PlacementModel(const PlacementInput& input) : input_(input) {
  for (const auto& [name, view] : input.servers) get_or_add_server(name, view);
  for (const auto& [id, map] : input.catalog.maps) add_map(id, *map);
}

void PlacementModel::select_map(const MapModel& map) {
  for (ServerModel& server : servers_) server.load.map_weight = 0;
  for (const ShardModel& shard : map.shards) {
    for (ServerModel* server : shard.replicas) server->load.map_weight += shard.weight;
  }
}

ServerModel& PlacementModel::get_or_add_server(const NodeName& name, const PageServerView& view) {
  ServerModel*& server = servers_by_name_[name];
  if (!server) server = &servers_.emplace_back(name, view);
  return *server;
}

ShardModel PlacementModel::make_shard_model(const Shard& shard) {
  ShardModel model{&shard};
  for (const NodeName& name : shard.replicas) {
    model.replicas.push_back(&get_or_add_server(name, absent_server_));
    const ReplicaReport* report = model.replicas.back()->view.find_complete_report(shard.id);
    if (!report) continue;
    ++model.complete_count;
    if (!model.report || report->size_bytes < model.report->size_bytes) model.report = report;
  }
  model.weight = model.report ? estimate_merged_bytes(*model.report) : 0;
  model.is_small = !model.report || model.report->size_bytes < input_.settings.minimum_shard_bytes;
  if (const auto rate = input_.shard_rates.find(shard.id); rate != input_.shard_rates.end()) model.rate = rate->second;
  if (!shard.joining.empty()) {
    model.joining = &get_or_add_server(shard.joining.front(), absent_server_);
    model.joining->copy_count += !model.is_small;
  }
  return model;
}

void PlacementModel::add_map(MapId id, const ShardMap& map) {
  MapModel& model = maps_.emplace_back(id, map);
  for (const auto& [load_id, load] : input_.catalog.open_loads) {
    if (std::ranges::count(load.begin.tables, map.table) == 0) continue;
    model.has_open_load = true;
    model.has_finishing_load |= load.seal.load == load_id;
  }
  uint64_t map_bytes = 0;
  model.shards.reserve(map.shards.size());
  for (const Shard& shard : map.shards) {
    if (const ReplicaReport* report = model.shards.emplace_back(make_shard_model(shard)).report)
      map_bytes += report->size_bytes;
  }
  model.target_shard_bytes = input_.compute_target_shard_bytes(map_bytes);

  // A load will fill the empty shards that were made for it.
  const uint64_t minimum_weight =
      model.has_open_load ? model.target_shard_bytes : uint64_t{input_.settings.minimum_shard_bytes};
  for (ShardModel& shard : model.shards) {
    shard.weight = std::max(shard.weight, static_cast<double>(minimum_weight));
    for (ServerModel* server : shard.replicas) shard.transfer_load(nullptr, server);
    total_rate_ += shard.rate;
  }
}

}  // namespace sidedb
