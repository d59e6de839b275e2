// The servers and shards of one planning round, with names resolved and loads added up.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "placement/placement_input.h"

namespace sidedb {

// Every replica of a shard counts with the shard's whole weight and rate.
struct ServerLoad {
  double map_weight = 0;  // of the map being planned
  double total_weight = 0;
  double rate = 0;
};

struct ServerModel {
  const NodeName& name;
  const PageServerView& view;
  ServerLoad load;        // with the expected outcome of the moves planned so far
  size_t copy_count = 0;  // joining replicas that are not small

  bool is_dead() const { return view.liveness == Liveness::kDead; }
  bool is_responsive() const { return view.liveness == Liveness::kResponsive; }
};

struct ShardModel {
  const Shard* shard = nullptr;
  absl::InlinedVector<ServerModel*, 3> replicas;
  ServerModel* joining = nullptr;
  const ReplicaReport* report = nullptr;  // of the smallest complete replica, which has the least garbage
  size_t complete_count = 0;
  bool is_small = true;  // below minimum_shard_bytes
  double weight = 0;     // the live bytes, with a lower bound, so that empty shards are spread too
  double rate = 0;

  bool is_complete_on(const ServerModel& server) const { return server.view.find_complete_report(shard->id); }
  // A server on which a copy did not fit may take a smaller shard, if that leaves room for its merge.
  bool lacks_room_on(const ServerModel& server) const {
    return server.view.is_disk_full && !(report && report->size_bytes < server.view.spare_bytes / 2);
  }
  // True if server has no complete replica, and will not get one by itself, or if it retains too much of the log.
  bool has_failed_on(const ServerModel& server) const {
    return server.is_dead() || server.view.is_lagging ||
           (server.is_responsive() && lacks_room_on(server) && !is_complete_on(server));
  }
  // Between server and the replicas other than itself and excluded.
  int compute_colocation_cost(const ServerModel& server, const ServerModel* excluded = nullptr) const;
  // Accounts for a replica on destination instead of source. Either may be null.
  void transfer_load(ServerModel* source, ServerModel* destination) const;
};

struct MapModel {
  MapId id;
  const ShardMap& map;
  std::vector<ShardModel> shards;
  uint64_t target_shard_bytes = 0;
  bool has_open_load = false;
  bool has_finishing_load = false;  // it has been sealed at least once
};

// Refers to input.
class PlacementModel {
 public:
  explicit PlacementModel(const PlacementInput& input);

  std::deque<ServerModel>& get_servers() { return servers_; }
  const std::vector<MapModel>& get_maps() const { return maps_; }
  double get_total_rate() const { return total_rate_; }
  // Sets every server's map_weight from the replicas of map.
  void select_map(const MapModel& map);

 private:
  ServerModel& get_or_add_server(const NodeName& name, const PageServerView& view);
  ShardModel make_shard_model(const Shard& shard);
  void add_map(MapId id, const ShardMap& map);

  const PlacementInput& input_;
  const PageServerView absent_server_{Liveness::kDead};
  std::deque<ServerModel> servers_;
  absl::flat_hash_map<std::string_view, ServerModel*> servers_by_name_;
  std::vector<MapModel> maps_;
  double total_rate_ = 0;
};

}  // namespace sidedb
