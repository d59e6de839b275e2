// Rebalancing ends because each move lowers one of these sums and raises none before it: the colocation cost; the
// squared rates of hot servers; the squared weights of the shard's map per server; the squared total weights. The
// margins keep fluctuating measurements from reversing a move. See journal/shard-placement.md.
#include "placement/placement_planner.h"

#include <cmath>

#include "placement/placement_model.h"

namespace sidedb {
namespace {

// Copies into one server at a time, not counting those of shards below minimum_shard_bytes.
constexpr size_t kMaximumCopiesPerServer = 2;
// Of moves, repairs and splits. It bounds the burst of records that the primary appends.
constexpr size_t kMaximumStartsPerRound = 256;
// A move needs a difference between its servers above this multiple of what it moves, and above a share of the source.
constexpr double kMoveMargin = 1.5;
constexpr double kWeightTolerance = 0.2;
constexpr double kEmptyShardTolerance = 0.1;  // before a load, when a move copies nothing
constexpr double kRateTolerance = 0.25;
// A shard is moved for its rate only above this share of hot_shard_requests_per_second.
constexpr double kMovableRateShare = 1.0 / 16;

bool is_imbalanced(double source, double destination, double moved, double tolerance) {
  return source - destination > std::max(kMoveMargin * moved, tolerance * source);
}

bool is_busy(const ShardModel& shard, const ServerModel& destination) {
  return !shard.is_small && destination.copy_count >= kMaximumCopiesPerServer;
}

class PlacementPlanner {
 public:
  explicit PlacementPlanner(const PlacementInput& input)
      : input_(input), model_(input), hot_rate_(static_cast<double>(input.settings.hot_shard_requests_per_second)) {}

  std::vector<CatalogChange> plan_changes() && {
    // New moves must see the outcome of the running ones of all maps, or they overshoot and are reversed.
    for (const MapModel& map : model_.get_maps()) continue_joins(map);
    for (const MapModel& map : model_.get_maps()) plan_map(map);
    return std::move(changes_);
  }

 private:
  void continue_joins(const MapModel& map) {
    if (std::ranges::none_of(map.shards, &ShardModel::joining)) return;
    map_ = &map;
    model_.select_map(map);
    for (const ShardModel& shard : map.shards) {
      if (shard.joining) continue_join(shard);
    }
    for (const ServerModel& server : model_.get_servers())
      expected_map_weights_[map.id].push_back(server.load.map_weight);
  }

  void plan_map(const MapModel& map) {
    map_ = &map;
    model_.select_map(map);
    if (const auto weights = expected_map_weights_.find(map.id); weights != expected_map_weights_.end()) {
      for (size_t index = 0; ServerModel& server : model_.get_servers())
        server.load.map_weight = weights->second[index++];
    }
    least_load_ = find_least_load();
    for (const ShardModel& shard : map.shards) {
      if (start_count_ == kMaximumStartsPerRound) return;
      // A server that cannot write reports no complete replica, but may still be the source of a copy.
      const auto may_be_source = [](const ServerModel* server) {
        return server->is_responsive() && server->view.is_disk_full;
      };
      if (!shard.joining && (shard.report || std::ranges::any_of(shard.replicas, may_be_source))) plan_shard(shard);
    }
  }

  void plan_shard(const ShardModel& shard) {
    const size_t replica_count = map_->map.replica_count;
    const auto has_failed = [&](const ServerModel* server) { return shard.has_failed_on(*server); };
    if (shard.replicas.size() - std::ranges::count_if(shard.replicas, has_failed) < replica_count) {
      ServerModel* destination = find_destination(shard, nullptr);
      if (!destination) destination = find_full_destination(shard);
      if (destination) start_join(shard, nullptr, *destination);
    } else if (shard.report && needs_split(shard)) {
      ++start_count_;
      changes_.emplace_back(SplitShard{map_->id, shard.shard->id, {shard.report->middle_key}});
    } else if (shard.replicas.size() > replica_count) {
      if (shard.complete_count < replica_count || map_->has_finishing_load) return;
      ServerModel& source = choose_source(shard);
      shard.transfer_load(&source, nullptr);
      add_replica_change(shard, &source);
    } else if (shard.complete_count == replica_count && !map_->has_finishing_load) {
      plan_move(shard);
    }
  }

  // A hot shard is split only if moves alone cannot even out the rates.
  bool needs_split(const ShardModel& shard) {
    // A split restarts a running repair, so it waits for it, unless the shard has grown far too large meanwhile.
    const auto is_copying = [&](const ServerModel* server) {
      return server->is_responsive() && !shard.is_complete_on(*server);
    };
    if (std::ranges::any_of(shard.replicas, is_copying) &&
        shard.report->size_bytes / 2 <= input_.settings.maximum_shard_bytes) {
      return false;
    }
    const std::string& middle_key = shard.report->middle_key;
    const double even_rate = model_.get_total_rate() / static_cast<double>(model_.get_servers().size());
    const bool is_hot = !shard.is_small && shard.rate > std::max(hot_rate_, even_rate);
    return (is_hot || shard.report->size_bytes > 2 * map_->target_shard_bytes) &&
           middle_key > shard.shard->range.begin && shard.shard->range.contains(middle_key);
  }

  void plan_move(const ShardModel& shard) {
    ServerModel& source = choose_source(shard);
    const int cost = shard.compute_colocation_cost(source);
    // Most shards end here, without a search through the servers.
    if (!source.view.is_draining && !(cost > 0 && has_several_locations_) &&
        !improves_balance(shard, source.load, least_load_)) {
      return;
    }
    ServerModel* destination = find_destination(shard, &source);
    if (!destination || destination->view.is_draining) return;
    if (source.view.is_draining || shard.compute_colocation_cost(*destination, &source) < cost ||
        (!destination->view.is_disk_full && improves_balance(shard, source.load, destination->load))) {
      start_join(shard, &source, *destination);
    }
  }

  // Monotonic: if it holds for a destination, it holds for any that has less load.
  bool improves_balance(const ShardModel& shard, const ServerLoad& source, const ServerLoad& destination) const {
    if (map_->has_open_load && !(shard.is_small && input_.preparing_maps.contains(map_->id))) return false;
    if (is_placed_by_rate(shard)) return is_imbalanced(source.rate, destination.rate, shard.rate, kRateTolerance);
    if (has_movable_rate(shard) && destination.rate + shard.rate > std::max(source.rate, hot_rate_ / 2)) return false;
    const double tolerance = map_->has_open_load ? kEmptyShardTolerance : kWeightTolerance;
    if (is_imbalanced(source.map_weight, destination.map_weight, shard.weight, tolerance)) return true;
    return !shard.is_small && source.map_weight - destination.map_weight >= shard.weight &&
           is_imbalanced(source.total_weight, destination.total_weight, shard.weight, kWeightTolerance);
  }

  // Promotes or cancels the joining replica when it is time; otherwise accounts for its expected outcome.
  void continue_join(const ShardModel& shard) {
    ServerModel& server = *shard.joining;
    ServerModel* source = shard.replicas.size() >= map_->map.replica_count ? &choose_source(shard) : nullptr;
    const auto is_healthy = [&](const ServerModel* replica) {
      return shard.is_complete_on(*replica) && !replica->view.is_lagging;
    };
    const bool is_unneeded = std::ranges::count_if(shard.replicas, is_healthy) >= map_->map.replica_count;
    // Another replica has failed since the join began, or a zone has returned.
    const int cost = shard.compute_colocation_cost(server, source);
    const bool is_misplaced = shard.report && cost > 0 && cost > find_least_colocation_cost(shard, source);
    const bool is_stalled =
        shard.has_failed_on(server) && (is_unneeded || (shard.report && find_destination(shard, nullptr)));
    if (server.is_dead() || is_misplaced || is_stalled ||
        (is_unneeded && (!server.is_responsive() || server.view.is_draining))) {
      add_replica_change(shard, nullptr);
      return;
    }
    shard.transfer_load(source, &server);
    const Lsn ready_lsn = server.view.applied_lsn;
    if (!shard.is_complete_on(server) || ready_lsn < std::max(shard.shard->version, map_->map.last_publish_lsn)) return;
    // With one copy the catalog requires the old replica to stay for this step; plan_shard() then drops it.
    ChangeReplicas& change = add_replica_change(shard, shard.replicas.size() > 1 ? source : nullptr);
    change.replicas.push_back(server.name);
    change.ready_lsn = ready_lsn;
  }

  void start_join(const ShardModel& shard, ServerModel* source, ServerModel& destination) {
    if (is_busy(shard, destination)) return;
    destination.copy_count += !shard.is_small;
    ++start_count_;
    shard.transfer_load(source, &destination);
    add_replica_change(shard, nullptr).joining = {destination.name};
  }

  // A change to the shard's replicas without dropped, and without a joining one.
  ChangeReplicas& add_replica_change(const ShardModel& shard, const ServerModel* dropped) {
    ChangeReplicas change{map_->id, shard.shard->id, shard.shard->version, shard.shard->replicas};
    if (dropped) std::erase(change.replicas, dropped->name);
    return std::get<ChangeReplicas>(changes_.emplace_back(std::move(change)));
  }

  bool can_hold_replica(const ShardModel& shard, const ServerModel& server) const {
    return !shard.lacks_room_on(server) && can_follow_log(shard, server);
  }

  // If only servers on which a copy did not fit are left, this shard may still fit, or space may become free.
  ServerModel* find_full_destination(const ShardModel& shard) {
    ServerModel* destination = nullptr;
    for (ServerModel& server : model_.get_servers()) {
      if (can_hold_replica(shard, server)) return nullptr;
      if (server.is_responsive() && can_follow_log(shard, server)) destination = &server;
    }
    return destination;
  }

  bool can_follow_log(const ShardModel& shard, const ServerModel& server) const {
    // The primary would evict a lagging server at once.
    return !server.is_dead() && !server.view.is_lagging && std::ranges::count(shard.replicas, &server) == 0;
  }

  // Among source and the servers that could replace it. Silent servers count, so a short outage of a zone is awaited.
  int find_least_colocation_cost(const ShardModel& shard, const ServerModel* source) {
    int least_cost = std::numeric_limits<int>::max();
    for (const ServerModel& server : model_.get_servers()) {
      if (&server == source ? !shard.has_failed_on(server) : can_hold_replica(shard, server)) {
        least_cost = std::min(least_cost, shard.compute_colocation_cost(server, source));
      }
    }
    return least_cost;
  }

  // The least loaded of the responsive servers that have the least colocation cost in place of source, or null.
  ServerModel* find_destination(const ShardModel& shard, const ServerModel* source) {
    const int least_cost = find_least_colocation_cost(shard, source);
    const auto get_rank = [&](const ServerModel& server) {
      // A move waits for the best server, but a repair takes any that can copy now.
      return std::tuple(server.view.is_draining, server.view.is_disk_full, !source && is_busy(shard, server),
                        get_load_rank(shard, server));
    };
    ServerModel* best = nullptr;
    for (ServerModel& server : model_.get_servers()) {
      if (server.is_responsive() && can_hold_replica(shard, server) && (!best || get_rank(server) < get_rank(*best)) &&
          shard.compute_colocation_cost(server, source) == least_cost) {
        best = &server;
      }
    }
    return best;
  }

  // The replica to give up. A move and its later promotion both use this rule, so the catalog need not name it.
  ServerModel& choose_source(const ShardModel& shard) const {
    return **std::ranges::max_element(shard.replicas, {}, [&](const ServerModel* server) {
      const bool is_incomplete = shard.complete_count < shard.replicas.size() && !shard.is_complete_on(*server);
      int cost = shard.compute_colocation_cost(*server);
      if (shard.joining) cost += compute_colocation_cost(server->view.location, shard.joining->view.location);
      return std::tuple(server->is_dead(), is_incomplete, server->view.is_lagging, server->view.is_draining, cost,
                        get_load_rank(shard, *server));
    });
  }

  std::tuple<double, double, double> get_load_rank(const ShardModel& shard, const ServerModel& server) const {
    return {is_placed_by_rate(shard) ? server.load.rate : 0, server.load.map_weight, server.load.total_weight};
  }

  bool has_movable_rate(const ShardModel& shard) const { return shard.rate >= kMovableRateShare * hot_rate_; }
  bool is_placed_by_rate(const ShardModel& shard) const {
    return has_movable_rate(shard) && std::ranges::any_of(shard.replicas, [&](const ServerModel* server) {
             return server->load.rate > hot_rate_;
           });
  }

  // A lower bound of every possible destination's load.
  ServerLoad find_least_load() {
    ServerLoad least{INFINITY, INFINITY, INFINITY};
    for (const ServerModel& server : model_.get_servers()) {
      if (!server.is_responsive() || server.view.is_draining) continue;
      least = {std::min(least.map_weight, server.load.map_weight),
               std::min(least.total_weight, server.load.total_weight), std::min(least.rate, server.load.rate)};
    }
    return least;
  }

  const PlacementInput& input_;
  PlacementModel model_;
  const double hot_rate_;
  const bool has_several_locations_ = std::ranges::any_of(input_.servers, [this](const auto& server) {
    return server.second.location != input_.servers.begin()->second.location;
  });
  const MapModel* map_ = nullptr;                              // the one being planned
  std::map<MapId, std::vector<double>> expected_map_weights_;  // by server, for the maps with joining replicas
  ServerLoad least_load_;
  size_t start_count_ = 0;
  std::vector<CatalogChange> changes_;
};

}  // namespace

std::vector<CatalogChange> plan_placement_changes(const PlacementInput& input) {
  return PlacementPlanner(input).plan_changes();
}

}  // namespace sidedb
