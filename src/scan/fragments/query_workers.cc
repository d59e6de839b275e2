#include "scan/fragments/query_workers.h"

namespace sidedb {
namespace {

// A fragment runs as long as its statement may. Probes and lease renewals find a worker that has failed.
constexpr Duration kFragmentTimeout = 24h;
constexpr Duration kNotificationTimeout = 3s;
constexpr Duration kPageServerProbeTimeout = 3s;
// The grace period is this share of the query's time so far, which bounds what a needless wait adds to it.
constexpr int kGracePeriodDivisor = 4;
constexpr Duration kMaximumGracePeriod = 15s;

template <typename Request>
Task<> notify_worker(WorkerLink& link, Request request) {
  if (!co_await link.get_channel().call(request, kNotificationTimeout)) link.probe_worker();
}

}  // namespace

QueryWorkers::QueryWorkers(const FragmentServices& services, SnapshotPointer snapshot)
    : services_(services), snapshot_(std::move(snapshot)) {
  std::vector<const NodeConfig*> workers = services.cluster.list_active_nodes(Role::kScanWorker);
  member_count_ = workers.size();
  const NodeName& own_name = services.outputs.get_own_name();
  own_index_ = std::ranges::find(workers, own_name, &NodeConfig::name) - workers.begin();
  if (own_index_ == workers.size()) workers.push_back(services.cluster.find_node(own_name));
  for (const NodeConfig* worker : workers) links_.push_back(&services.outputs.get_link(*worker));
  has_failed_.resize(links_.size());
}

std::vector<NodeName> QueryWorkers::list_member_names() const {
  std::vector<NodeName> names;
  for (WorkerIndex worker = 0; worker < std::max<size_t>(member_count_, 1); ++worker) names.push_back(get_name(worker));
  return names;
}

Duration QueryWorkers::compute_grace_period() const {
  return std::min((get_monotonic_time() - start_time_) / kGracePeriodDivisor, kMaximumGracePeriod);
}

bool QueryWorkers::is_usable(WorkerIndex worker) {
  if (links_[worker]->is_suspected() && links_[worker]->has_failed(compute_grace_period())) has_failed_[worker] = true;
  return worker == own_index_ || !has_failed_[worker];
}

bool QueryWorkers::accepts_fragments(WorkerIndex worker) {
  return is_usable(worker) && (worker == own_index_ || !links_[worker]->is_suspected()) &&
         !worker_errors_.contains(worker);
}

Result<std::vector<WorkerIndex>> QueryWorkers::list_accepting_workers() {
  std::vector<WorkerIndex> workers;
  for (WorkerIndex offset = 0; offset < get_count(); ++offset) {
    if (const WorkerIndex worker = (own_index_ + offset) % get_count(); accepts_fragments(worker))
      workers.push_back(worker);
  }
  if (workers.empty()) return worker_errors_.at(own_index_);
  const auto is_slow = [this](WorkerIndex worker) { return slow_workers_.contains(worker); };
  if (!std::ranges::all_of(workers, is_slow)) std::erase_if(workers, is_slow);
  return workers;
}

void QueryWorkers::probe_worker(WorkerIndex worker) const {
  if (worker != own_index_) links_[worker]->probe_worker();
}

void QueryWorkers::probe_for_crash(WorkerIndex worker) const {
  if (worker != own_index_) links_[worker]->probe_for_crash();
}

Status QueryWorkers::check_crashes() const {
  CrashedWorkers crashed_workers;
  for (const auto& [worker, start_time] : first_fragment_times_) {
    if (links_[worker]->has_crashed_since(start_time)) SIDEDB_TRY(crashed_workers.add_worker(get_name(worker)));
  }
  return Ok{};
}

Task<QueryWorkers::Completion> QueryWorkers::run_fragment(WorkerIndex worker, RunFragment request, bool is_collected) {
  held_fragments_.emplace(request.id, worker);
  Completion completion{.holder = worker};
  if (worker == own_index_) {
    completion.result = co_await services_.runner.run_fragment(std::move(request), snapshot_);
  } else {
    completion = co_await run_remote_fragment(worker, std::move(request), is_collected);
  }
  FragmentResult& result = completion.result;
  // With another holder, the error is from this worker's copy of the output, which no other worker can take over.
  if (result.outcome == FragmentOutcome::kFailed && completion.holder == worker) {
    if (!co_await is_worker_error(worker, result.error.code)) co_return completion;
    worker_errors_.emplace(worker, result.error);
    result.outcome = FragmentOutcome::kDropped;
  }
  if (result.outcome != FragmentOutcome::kInputLost) co_return completion;
  // If the worker cannot reach this one, it is the one to do without.
  const auto unreachable = std::ranges::find(links_, result.unreachable_worker, &WorkerLink::get_name) - links_.begin();
  const WorkerIndex failed_worker =
      unreachable == own_index_ || unreachable == std::ssize(links_) ? worker : unreachable;
  has_failed_[failed_worker] = true;
  probe_worker(failed_worker);
  result.outcome = failed_worker == own_index_ ? FragmentOutcome::kFailed : FragmentOutcome::kDropped;
  co_return completion;
}

Task<bool> QueryWorkers::is_worker_error(WorkerIndex worker, ErrorCode code) const {
  // Page servers report the errors of their disks with other codes.
  if (code == ErrorCode::kDiskFull || code == ErrorCode::kIoError) co_return true;
  if (worker == own_index_ || (code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout)) co_return false;
  const RenewReadLease probe;  // releases a lease that does not exist
  const auto responses =
      co_await services_.snapshots.get_page_client().renew_read_lease(probe, kPageServerProbeTimeout);
  co_return std::ranges::all_of(responses, [](const auto& entry) { return entry.second.is_ok(); });
}

Task<QueryWorkers::Completion> QueryWorkers::run_remote_fragment(WorkerIndex worker, RunFragment request,
                                                                 bool is_collected) {
  WorkerLink& link = *links_[worker];
  const FragmentId id = request.id;
  first_fragment_times_.try_emplace(worker, get_monotonic_time());
  Result<FragmentResult> result = co_await link.get_channel().call(request, kFragmentTimeout);
  if (!held_fragments_.contains({id, worker})) co_return Completion{{FragmentOutcome::kDropped}};
  if (!result) co_return Completion{{FragmentOutcome::kInputLost, result.get_error(), link.get_name()}};
  const bool is_inline = result->segments.has_value();
  if (result->outcome != FragmentOutcome::kFinished || (!is_inline && !is_collected))
    co_return Completion{*std::move(result), worker};
  held_fragments_.emplace(id, own_index_);
  Completion completion{co_await services_.outputs.copy_output(link, id, *std::move(result), compute_grace_period()),
                        own_index_};
  if (held_fragments_.erase({id, worker}) == 0) co_return Completion{{FragmentOutcome::kDropped}};
  if (!is_inline) release_on_worker(worker, {id});
  co_return completion;
}

Task<Result<ShrinkFragment::Response>> QueryWorkers::shrink_fragment(WorkerIndex worker, ShrinkFragment request) {
  if (worker == own_index_) co_return services_.runner.shrink_fragment(request);
  co_return co_await links_[worker]->get_channel().call(request, kFragmentTimeout);
}

void QueryWorkers::release_on_worker(WorkerIndex worker, std::vector<FragmentId> ids) const {
  if (worker != own_index_) return spawn(notify_worker(*links_[worker], ReleaseFragments{std::move(ids)}));
  for (const FragmentId id : ids) services_.runner.release_fragment(id);
}

void QueryWorkers::release_fragment(FragmentId id) {
  for (auto held = held_fragments_.lower_bound({id, 0}); held != held_fragments_.end() && held->first == id;
       held = held_fragments_.erase(held)) {
    release_on_worker(held->second, {id});
  }
}

std::map<WorkerIndex, std::vector<FragmentId>> QueryWorkers::group_held_fragments() const {
  std::map<WorkerIndex, std::vector<FragmentId>> groups;
  for (const auto& [id, worker] : held_fragments_) groups[worker].push_back(id);
  return groups;
}

void QueryWorkers::release_all_fragments() {
  for (auto& [worker, ids] : group_held_fragments()) release_on_worker(worker, std::move(ids));
  held_fragments_.clear();
}

void QueryWorkers::renew_fragments() {
  for (auto& [worker, ids] : group_held_fragments()) {
    if (worker != own_index_) spawn(notify_worker(*links_[worker], RenewFragments{std::move(ids)}));
  }
}

}  // namespace sidedb
