#include "scan/fragments/worker_link.h"

#include <gtest/gtest.h>

#include "runtime/synchronization.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

TEST(WorkerLinkTest, OnlyACertainFailureEndsTheGracePeriod) {
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  const ClusterConfig cluster;
  NodeConfig worker{.role = Role::kScanWorker};
  RpcServer server;
  std::optional<WorkerLink> link;
  bool is_paused = true;
  bool is_recovering = false;
  server.add_handler<GetNodeStatus>([&](GetNodeStatus) -> Task<Result<NodeStatus>> {
    while (is_paused) co_await sleep_for(10ms);
    co_return NodeStatus{.is_recovering = is_recovering};
  });
  const auto probe_until = [&](auto predicate) -> Task<> {
    while (!predicate()) {
      link->probe_worker();
      co_await sleep_for(10ms);
    }
  };
  run_synchronously(environment->create_event_loop("test", Priority::kForeground), [&]() -> Task<> {
    do {
      worker.port = (*environment->get_network().listen({worker.host, 0}))->get_port();
    } while (!server.listen(worker.get_rpc_address()));
    link.emplace(cluster, worker);
    co_await probe_until([&] { return link->is_suspected(); });
    EXPECT_TRUE(link->has_failed(0s));
    EXPECT_FALSE(link->has_failed(1h));
    is_paused = false;
    co_await probe_until([&] { return !link->is_suspected(); });
    is_recovering = true;
    co_await probe_until([&] { return link->has_failed(1h); });
  });
  environment->stop();
}

}  // namespace
}  // namespace sidedb
