#include "scan/fragments/worker_link.h"

#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr Duration kProbeTimeout = 600ms;
constexpr Duration kProbePause = 500ms;

}  // namespace

void WorkerLink::suspect_worker() {
  is_suspected_ = true;
  probe_worker();
}

void WorkerLink::probe_worker() {
  if (!std::exchange(is_probing_, true)) spawn(probe_until_answer());
}

Task<> WorkerLink::probe_until_answer() {
  do {
    const Result<NodeStatus> status = co_await probe_channel_.call(GetNodeStatus{}, kProbeTimeout);
    is_suspected_ = !status || status->is_recovering;
    co_await sleep_for(kProbePause);
  } while (is_suspected_ && cluster_.get_state(worker_.name) != MemberState::kRemoved);
  is_probing_ = false;
}

}  // namespace sidedb
