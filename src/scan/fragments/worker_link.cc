#include "scan/fragments/worker_link.h"

namespace sidedb {
namespace {

constexpr Duration kSuspicionDelay = 600ms;
constexpr Duration kProbeTimeout = 3s;
constexpr Duration kProbePause = 500ms;

}  // namespace

void WorkerLink::suspect_worker() {
  suspicion_time_ = TimePoint::min();
  probe_worker();
}

void WorkerLink::probe_worker() {
  if (!std::exchange(is_probing_, true)) spawn(probe_until_answer());
}

Task<> WorkerLink::probe_until_answer() {
  do {
    const GetNodeStatus request;
    const auto response = start_task(probe_channel_.call(request, kProbeTimeout));
    std::optional<Result<NodeStatus>> result = co_await response.wait_for(kSuspicionDelay);
    if (!result) {
      suspicion_time_ = suspicion_time_.value_or(get_monotonic_time());
      result = co_await response;
    }
    const Result<NodeStatus>& status = *result;
    if (status && !status->is_recovering) {
      suspicion_time_.reset();
    } else if (!status.has_error(ErrorCode::kTimeout)) {
      suspicion_time_ = TimePoint::min();
    }
    if (status) record_crash(*status);
    co_await sleep_for(kProbePause);
  } while (is_suspected() && cluster_.get_state(worker_.name) != MemberState::kRemoved);
  is_probing_ = false;
}

void WorkerLink::probe_for_crash() {
  if (!is_probing_ && !std::exchange(is_probing_for_crash_, true)) spawn(run_crash_probe());
}

Task<> WorkerLink::run_crash_probe() {
  const Result<NodeStatus> status = co_await probe_channel_.call(GetNodeStatus{}, kCrashReportDuration);
  if (status) record_crash(*status);
  co_await sleep_for(kProbePause);
  is_probing_for_crash_ = false;
}

void WorkerLink::record_crash(const NodeStatus& status) {
  const std::optional<TimePoint> crash_time = find_crash_time(status);
  if (!crash_time) return;
  crash_time_ = crash_time;
  suspect_worker();
}

}  // namespace sidedb
