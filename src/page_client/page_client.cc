#include "page_client/page_client.h"

#include <ranges>

#include "common/error_reason.h"
#include "page_client/replica_selector.h"
#include "page_client/row_read_batcher.h"
#include "runtime/retry.h"
#include "runtime/synchronization.h"

namespace sidedb {
namespace {

// One class of requests, with connections and latency statistics of its own.
struct RequestClass {
  Address (NodeConfig::*get_address)() const;
  Duration attempt_timeout;
  ReplicaSelector selector;
  // A request is not hedged within this time while its server answers others: it then only waits in a queue.
  Duration queue_timeout{};
  RpcChannelPool channels;
};

bool is_history_missing(const Error& error) { return has_reason(error, kHistoryMissing); }

// True if a later attempt on the same servers, or on others, may succeed.
bool is_transient(const Error& error) {
  return is_server_failure(error) || error.code == ErrorCode::kWrongServer || error.code == ErrorCode::kDataCorrupted ||
         error.code == ErrorCode::kIoError || error.code == ErrorCode::kInsufficientResources ||
         is_history_missing(error);
}

constexpr RetryPolicy kRetryPolicy{1ms, 100ms, std::nullopt, is_transient};
// A request fails once no server has worked on it for this long.
constexpr Duration kUnavailabilityTimeout = 30s;
// The first failure may come late because this process was paused.
constexpr Duration kMinimumRetryPeriod = 5s;
// A bulk request may be queued for minutes. It is given up earlier if its server does not answer a probe.
constexpr Duration kProbeInterval = 5s;
// For a probe that starts at or after the deadline of its request.
constexpr Duration kMinimumProbeTimeout = 250ms;

// Shared by all attempts of one request.
struct RequestTimes {
  TimePoint start_time = get_monotonic_time();
  TimePoint progress_time = start_time;  // the last at which a server is known to have worked on the request
  std::optional<TimePoint> deadline;     // set before the first retry
};

// Of the errors of several servers, the one with the greatest rank tells the most.
int rank_error(const Error& error) {
  if (!is_transient(error)) return error.code == ErrorCode::kLoadNotSealed ? 3 : 2;
  return is_history_missing(error) ? 1 : 0;
}

// Selects the replica that is asked first, so that one cache serves all of a shard's requests of one kind.
uint64_t get_affinity(const Shard& shard, const auto& /*request*/) { return shard.id.value; }
uint64_t get_affinity(const Shard& /*shard*/, const ScanRange& scan) { return scan.replica_index; }

// request.range is not empty.
template <typename Request>
const Shard* find_first_shard(const ShardMap& map, const Request& request) {
  const ShardRange shards = map.find_overlapping_shards(request.range);
  return request.direction == Direction::kForward ? &shards.front() : &shards.back();
}

// Returns early if attempt_ended is notified.
Task<> wait_until_hedge_starts(RequestClass& request_class, const NodeName& server, Notifier& attempt_ended) {
  ReplicaSelector& selector = request_class.selector;
  const TimePoint start_time = get_monotonic_time();
  for (Duration delay = selector.get_hedge_delay();;) {
    if (co_await attempt_ended.wait_for(delay)) co_return;
    delay = get_monotonic_time() - start_time;
    const bool is_queued = delay < request_class.queue_timeout && selector.is_responsive(server, get_monotonic_time());
    if (!is_queued && selector.try_start_hedge(1, delay)) co_return;
  }
}

class RoutingPageClient final : public PageClient {
 public:
  RoutingPageClient(const ClusterConfig& cluster, RoutingCatalogSource catalog_source, ReadCoalescer* coalescer)
      : cluster_(cluster), catalog_source_(std::move(catalog_source)), coalescer_(coalescer) {
    row_batcher_.set_coalescer(coalescer);
  }

  Task<Result<RowReadResult>> read_row(RowRead read) override {
    const CatalogPointer catalog = co_await catalog_source_(read.map, false);
    if (const ShardMap* map = catalog->find_map(read.map)) {
      const Shard& shard = map->find_shard_for_key(read.key);
      const NodeConfig* node =
          find_page_server(foreground_.selector.choose_server(shard.replicas, shard.id.value, get_monotonic_time()));
      if (node != nullptr) co_return co_await row_batcher_.read_row(*node, std::move(read));
    }
    co_return co_await retry_row_read(std::move(read));
  }

  Task<Result<RangeReadResult>> read_range(ReadRange read) override {
    if (read.range.is_empty()) co_return RangeReadResult{};
    co_return co_await call_shard(foreground_, std::move(read), find_first_shard<ReadRange>);
  }

  Task<Result<ScanResponse>> scan_range(ScanRange scan) override {
    return call_shard(scans_, std::move(scan), [](const ShardMap& map, const ScanRange& request) {
      return &map.find_shard_for_key(request.request.range.begin);
    });
  }

  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict request) override {
    // The range was inside one shard when the caller chose it, but that shard may have been split since.
    for (;;) {
      KeyRange checked_range;
      SIDEDB_CO_ASSIGN(auto conflict,
                       co_await call_shard(bulk_, request, [&](const ShardMap& map, FindLoadConflict& attempt) {
                         const Shard& shard = map.find_shard_for_key(request.range.begin);
                         attempt.range = checked_range = intersect_ranges(request.range, shard.range);
                         return &shard;
                       }));
      if (conflict || checked_range.end == request.range.end) co_return conflict;
      request.range.begin = checked_range.end;
    }
  }

  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad probe) override {
    return call_shard(bulk_, std::move(probe), [](const ShardMap& map, const ProbeLoad& request) {
      return &map.find_shard_for_key(request.keys.front());
    });
  }

  Task<Result<GetLoadKeyFilters::Response>> get_load_key_filters(GetLoadKeyFilters request) override {
    return call_shard(bulk_, std::move(request), [](const ShardMap& map, const GetLoadKeyFilters& attempt) {
      return &map.find_shard_for_key(attempt.range.begin);
    });
  }

  Task<Result<PreviewBatch>> preview_load(PreviewLoad preview) override {
    RequestClass& request_class = preview.source.priority == PreviewPriority::kForeground ? foreground_ : bulk_;
    return call_shard(request_class, std::move(preview), [](const ShardMap& map, const PreviewLoad& request) {
      return &map.find_shard_for_key(request.ranges.front().begin);
    });
  }

  Task<Result<RangeReadResult>> export_rows(ExportRows request) override {
    if (request.range.is_empty()) co_return RangeReadResult{};
    co_return co_await call_shard(bulk_, std::move(request), find_first_shard<ExportRows>);
  }
  Task<Result<MapSample>> sample_map(SampleMap request) override { return call_first_shard(std::move(request)); }
  Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry request) override {
    return call_first_shard(std::move(request));
  }

  Task<Result<MissingRanges>> confirm_load(NodeName server, ConfirmLoad request, Duration timeout) override {
    SIDEDB_CO_ASSIGN(const NodeConfig* node, cluster_.get_node(server));
    co_return co_await confirmation_channels_.get_channel(node->get_rpc_address()).call(request, timeout);
  }

  Task<Result<CatalogPointer>> read_catalog_at(Lsn lsn) override {
    const CatalogPointer known_catalog = last_catalog_;
    const auto request = std::make_shared<const GetCatalogAt>(lsn, known_catalog->lsn);
    SIDEDB_CO_ASSIGN(const CatalogUpdate update,
                     co_await retry_transient_errors([&](const Error*, RequestTimes& times) {
                       return call_hedged(foreground_, list_servers(), catalog_affinity_, request, times);
                     }));
    SIDEDB_CO_ASSIGN(last_catalog_, update.apply_to(known_catalog));
    co_return last_catalog_;
  }

  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease lease, Duration timeout) override {
    return call_all_servers(std::move(lease), timeout);
  }

  Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport request,
                                                                     Duration timeout) override {
    return call_all_servers(std::move(request), timeout);
  }

 private:
  using PageServers = std::map<NodeName, const NodeConfig*>;

  template <typename Request>
  Task<Result<typename Request::Response>> call_first_shard(Request request) {
    return call_shard(bulk_, std::move(request), [](const ShardMap& map, const Request& attempt) {
      return &map.find_shard_for_key(attempt.range.begin);
    });
  }

  Task<Result<RowReadResult>> retry_row_read(RowRead read, std::string_view tried_server = {}) {
    return call_shard(
        foreground_, std::move(read),
        [](const ShardMap& map, const RowRead& request) { return &map.find_shard_for_key(request.key); }, tried_server);
  }

  const PageServers& get_page_servers() {
    if (const Lsn version = cluster_.members.get_version(); std::exchange(membership_version_, version) != version) {
      page_servers_.clear();
      for (const NodeConfig* node : cluster_.list_nodes(Role::kPageServer)) page_servers_.emplace(node->name, node);
      hashed_page_servers_ = {page_servers_.begin(), page_servers_.end()};
    }
    return page_servers_;
  }

  // Null if name is not a member.
  const NodeConfig* find_page_server(const NodeName& name) {
    get_page_servers();
    const auto server = hashed_page_servers_.find(name);
    return server == hashed_page_servers_.end() ? nullptr : server->second;
  }

  std::vector<NodeName> list_servers() {
    const auto names = std::views::keys(get_page_servers());
    return {names.begin(), names.end()};
  }

  template <typename Request, typename Response = Result<typename Request::Response>>
  Task<std::map<NodeName, Response>> call_all_servers(Request request, Duration timeout) {
    std::vector<Task<Response>> calls;
    const PageServers servers = get_page_servers();
    calls.reserve(servers.size());
    for (const auto& [name, node] : servers) {
      calls.push_back(foreground_.channels.get_channel(node->get_rpc_address()).call(request, timeout));
    }
    std::vector<Response> responses = co_await wait_for_all(std::move(calls));
    std::map<NodeName, Response> by_server;
    for (const auto& [name, node] : servers) by_server.emplace(name, std::move(responses[by_server.size()]));
    co_return by_server;
  }

  Task<Result<RowReadResult>> send_request(RpcChannel& channel, const RowRead& read, Duration timeout) {
    const ReadRows request{{read}};
    SIDEDB_CO_ASSIGN(ReadRows::Response response, co_await channel.call(request, timeout));
    if (response.size() != 1) {
      co_return make_error(ErrorCode::kProtocolViolation, "{} answered one row read with {} results",
                           channel.get_address(), response.size());
    }
    if (response.front().error) co_return *std::move(response.front().error);
    co_return std::move(response.front());
  }

  template <typename Request>
  Task<Result<typename Request::Response>> send_request(RpcChannel& channel, const Request& request, Duration timeout) {
    return channel.call(request, timeout);
  }

  template <typename Request>
  struct ResponseOf : std::type_identity<typename Request::Response> {};
  template <std::same_as<RowRead> Request>
  struct ResponseOf<Request> : std::type_identity<RowReadResult> {};
  template <typename Request>
  using ResultOf = Result<typename ResponseOf<Request>::type>;

  // The attempts of one request on several servers. They may outlive the caller.
  template <typename Request>
  struct Attempts {
    RequestTimes times;
    Notifier attempt_ended;
    size_t pending_count = 0;
    size_t missing_history_count = 0;  // of answers with kHistoryMissing
    size_t damaged_count = 0;          // of answers with kReplicaDamaged
    std::optional<ResultOf<Request>> best_result;
    std::optional<Error> server_failure;

    void end_attempt(ResultOf<Request> result) {
      --pending_count;
      missing_history_count += !result && is_history_missing(result.get_error());
      damaged_count += !result && has_reason(result.get_error(), kReplicaDamaged);
      if (!result && is_server_failure(result.get_error())) server_failure = result.get_error();
      if (!is_decided() &&
          (!best_result || result || rank_error(result.get_error()) > rank_error(best_result->get_error()))) {
        best_result = std::move(result);
      }
      attempt_ended.notify();
    }

    // A load that one replica has discarded is closed, so no other needs to be asked. If the replica only lacks
    // its files, another may have them, but the read of a transaction does not wait for that.
    bool is_decided() const {
      return best_result && (best_result->is_ok() || (best_result->has_error(ErrorCode::kLoadNotSealed) &&
                                                      (std::same_as<Request, RowRead> ||
                                                       !has_reason(best_result->get_error(), kLoadFilesMissing))));
    }
  };

  // Takes the failure of a server that has not answered a probe.
  using ProbeHandler = std::function<void(Status)>;

  // Probes server until it misses a probe or handler is destroyed. The first probe ends by about deadline.
  Task<> watch_server(const NodeConfig& server, std::optional<TimePoint> deadline,
                      std::weak_ptr<ProbeHandler> handler) {
    for (bool has_answered = true; has_answered; deadline.reset()) {
      const Duration remaining_time = deadline ? *deadline - get_monotonic_time() : 2 * kProbeInterval;
      const Duration timeout = std::clamp(remaining_time, kMinimumProbeTimeout, kProbeInterval);
      co_await sleep_for(std::clamp(remaining_time - timeout, Duration::zero(), kProbeInterval));
      if (handler.expired()) co_return;
      const RenewReadLease probe;  // releases a lease that does not exist
      // The call keeps its full timeout, because timeouts close the connection, which other reads share.
      const auto call =
          start_task(foreground_.channels.get_channel(server.get_rpc_address()).call(probe, kProbeInterval));
      const auto response = co_await call.wait_for(timeout);
      has_answered = response && (*response || !is_server_failure(response->get_error()));
      Status status = Ok{};
      if (!has_answered) {
        status = response && !response->has_error(ErrorCode::kTimeout)
                     ? response->get_error()
                     : make_error(ErrorCode::kTimeout, "page server {} does not respond", server.name);
      }
      if (const auto function = handler.lock()) (*function)(std::move(status));
    }
  }

  template <typename Request>
  Task<> run_attempt(RequestClass& request_class, NodeName server, std::shared_ptr<const Request> request,
                     std::shared_ptr<Attempts<Request>> attempts) {
    const TimePoint start = get_monotonic_time();
    ++attempts->pending_count;
    request_class.selector.record_start(server, start);
    std::optional<ResultOf<Request>> result;
    bool has_ended = false;
    if (const NodeConfig* node = find_page_server(server)) {
      RpcChannel& channel = request_class.channels.get_channel((node->*request_class.get_address)());
      std::shared_ptr<ProbeHandler> probe_handler;
      const std::optional<TimePoint> deadline = attempts->times.deadline;
      if (&request_class != &foreground_ || deadline) {
        probe_handler = std::make_shared<ProbeHandler>([&](const Status& status) {
          if (status) {
            attempts->times.progress_time = get_monotonic_time();
            return;
          }
          has_ended = true;
          attempts->end_attempt(status.get_error());
        });
        spawn(watch_server(*node, deadline, probe_handler));
      }
      if constexpr (std::same_as<Request, ReadRange>) {
        if (coalescer_ != nullptr && coalescer_->should_send_range_read(*node, *request)) {
          result = co_await coalescer_->read_range(*node, *request, request_class.attempt_timeout);
        }
      }
      if (!result) result = co_await send_request(channel, *request, request_class.attempt_timeout);
    } else {
      result = make_error(ErrorCode::kUnavailable, "page server {} is not a known member", server);
    }
    request_class.selector.record_end(server, start, get_monotonic_time(),
                                      !*result && is_server_failure(result->get_error()));
    if (!has_ended) attempts->end_attempt(*std::move(result));
  }

  // Asks each server at most once, moving on after a failure or the hedge delay. Returns the first success; otherwise
  // the error of the greatest rank, kSnapshotTooOld if all servers of the cluster lack the history, or
  // kDataCorrupted if each of servers needs a corrupt page. Advances times.progress_time.
  template <typename Request>
  Task<ResultOf<Request>> call_hedged(RequestClass& request_class, std::vector<NodeName> servers, uint64_t affinity,
                                      std::shared_ptr<const Request> request, RequestTimes& times,
                                      std::string_view tried_server = {}) {
    if (servers.empty()) co_return make_error(ErrorCode::kUnavailable, "no page server is a known member");
    const auto attempts = std::make_shared<Attempts<Request>>(times);
    servers = request_class.selector.order_servers(std::move(servers), affinity, get_monotonic_time(), tried_server);
    for (size_t i = 0; !attempts->is_decided() && (i < servers.size() || attempts->pending_count > 0); ++i) {
      if (i < servers.size()) spawn(run_attempt(request_class, servers[i], request, attempts));
      if (i + 1 < servers.size()) {
        co_await wait_until_hedge_starts(request_class, servers[i], attempts->attempt_ended);
      } else {
        co_await attempts->attempt_ended.wait_for(request_class.attempt_timeout);
      }
    }
    times = attempts->times;
    const bool has_asked_all_servers = servers.size() == get_page_servers().size();
    if (attempts->missing_history_count == servers.size() && has_asked_all_servers) {
      co_return make_error(ErrorCode::kSnapshotTooOld, "no page server has the history of the snapshot: {}",
                           attempts->best_result->get_error().message);
    }
    if (attempts->damaged_count == servers.size()) {
      co_return Error{ErrorCode::kDataCorrupted, attempts->best_result->get_error().message};
    }
    // The servers that answered lack the shard, so the cause is one that did not.
    if (attempts->best_result->has_error(ErrorCode::kWrongServer) && attempts->server_failure &&
        (has_asked_all_servers || attempts->missing_history_count == 0)) {
      Error error = *attempts->server_failure;
      error.message += "; " + attempts->best_result->get_error().message;
      co_return error;
    }
    // An error is copied, because attempts that end later still examine it.
    if (!*attempts->best_result) co_return *attempts->best_result;
    co_return *std::move(attempts->best_result);
  }

  // attempt takes the previous attempt's error, or null, and the request's times.
  template <typename Attempt, typename AttemptTask = std::invoke_result_t<Attempt, const Error*, RequestTimes&>>
  static AttemptTask retry_transient_errors(Attempt attempt) {
    RequestTimes times;
    auto result = co_await attempt(nullptr, times);
    if (result) co_return result;
    times.deadline = std::max(times.progress_time + kUnavailabilityTimeout, get_monotonic_time() + kMinimumRetryPeriod);
    for (Backoff backoff(kRetryPolicy); backoff.should_retry(result) && get_monotonic_time() < *times.deadline;) {
      co_await backoff.wait_for_retry();
      const Error error = result.get_error();
      result = co_await attempt(&error, times);
    }
    co_return result;
  }

  // find_shard(map, request) chooses the shard for an attempt, and may narrow that attempt's request.
  template <typename Request, typename FindShard>
  Task<ResultOf<Request>> call_shard(RequestClass& request_class, Request request, FindShard find_shard,
                                     std::string_view tried_server = {}) {
    bool asks_all_servers = false;
    co_return co_await retry_transient_errors([&](const Error* previous_error,
                                                  RequestTimes& times) -> Task<ResultOf<Request>> {
      const CatalogPointer catalog = co_await catalog_source_(request.map, previous_error != nullptr);
      const ShardMap* map = catalog->find_map(request.map);
      if (!map) co_return make_error(ErrorCode::kUndefinedTable, "table or index with id {} was dropped", request.map);
      const auto attempt = std::make_shared<Request>(request);
      const Shard* shard = find_shard(*map, *attempt);
      // No later catalog has a dropped map, so only the servers know where its shards are now. The servers that a
      // scan's old catalog names may all be gone, or may not have applied the drop.
      constexpr bool kIsScanRequest =
          std::same_as<Request, ScanRange> || std::same_as<Request, ExportRows> || std::same_as<Request, SampleMap>;
      asks_all_servers |=
          previous_error &&
          (is_history_missing(*previous_error) ||
           (kIsScanRequest && (is_server_failure(*previous_error) || previous_error->code == ErrorCode::kWrongServer)));
      std::vector<NodeName> servers = asks_all_servers ? list_servers() : shard->replicas;
      co_return co_await call_hedged<Request>(request_class, std::move(servers), get_affinity(*shard, request), attempt,
                                              times, tried_server);
    });
  }

  const ClusterConfig& cluster_;
  RoutingCatalogSource catalog_source_;
  ReadCoalescer* coalescer_;  // may be null
  PageServers page_servers_;  // as of membership_version_
  absl::flat_hash_map<NodeName, const NodeConfig*> hashed_page_servers_;
  Lsn membership_version_ = Lsn::get_maximum();
  RequestClass foreground_{&NodeConfig::get_rpc_address, 10s, ReplicaSelector(2ms, 50ms, /*latency_margin=*/1ms)};
  RequestClass bulk_{&NodeConfig::get_bulk_address, 120s, ReplicaSelector(1s, 20s)};
  // A paced server may take seconds for a batch, and the other replica would have to read its own disk for it.
  RequestClass scans_{&NodeConfig::get_bulk_address, 120s, ReplicaSelector(5s, 30s), /*queue_timeout=*/20s};
  RowReadBatcher row_batcher_{
      foreground_.channels, foreground_.selector, foreground_.attempt_timeout,
      [this](RowRead read, const NodeConfig& server) { return retry_row_read(std::move(read), server.name); }};
  RpcChannelPool confirmation_channels_;  // a timeout closes its connection, so reads do not share these
  uint64_t catalog_affinity_ = get_environment().draw_random();
  CatalogPointer last_catalog_ = std::make_shared<Catalog>();
};

}  // namespace

std::unique_ptr<PageClient> PageClient::create(const ClusterConfig& cluster, RoutingCatalogSource catalog_source,
                                               ReadCoalescer* coalescer) {
  return std::make_unique<RoutingPageClient>(cluster, std::move(catalog_source), coalescer);
}

}  // namespace sidedb
