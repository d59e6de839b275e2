// Lease renewal against a fake PageClient.
#include <gmock/gmock.h>

#include "fake_page_client.h"
#include "page_client/read_lease.h"
#include "runtime/synchronization.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

class LeaseRecorder : public FakePageClient {
 public:
  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease lease,
                                                                    Duration /*timeout*/) override {
    last_lease = std::move(lease);
    renewed.notify();
    co_return std::map<NodeName, Result<ServerProgress>>{};
  }

  RenewReadLease last_lease;
  Notifier renewed;
};

class ReadLeaseTest : public testing::Test {
 public:
  void TearDown() override { environment->stop(); }

  // Returns the leased positions below 100.
  std::vector<Lsn> renew_leases() {
    return run_synchronously(loop, [&]() -> Task<std::vector<Lsn>> {
      lease.request_renewal();
      co_await page_client.renewed.wait_for(1h);
      std::vector<Lsn> positions;
      for (Lsn lsn = page_client.last_lease.lsn; lsn && lsn < Lsn(100); ++lsn.value) {
        if (!page_client.last_lease.gaps.contains(lsn)) positions.push_back(lsn);
      }
      co_return positions;
    });
  }

  std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  EventLoop& loop = environment->create_event_loop("test", Priority::kForeground);
  LeaseRecorder page_client;
  ReadLease lease;
};

TEST_F(ReadLeaseTest, LeaseCoversExactlyThePins) {
  static const Settings kSettings{.read_lease_ms = 18'000'000, .minimum_history_ms = 18'000'000};
  spawn_on(loop, [&] { return lease.renew_periodically(page_client, kSettings); });
  ReadLease::Pin middle_pin = lease.add_pin(Lsn(30));
  ReadLease::Pin newest_pin = lease.add_pin(Lsn(40));
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(30), Lsn(40)));
  ReadLease::Pin oldest_pin = lease.add_pin(Lsn(10));
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(10), Lsn(30), Lsn(40)));
  oldest_pin.reset();
  middle_pin.reset();
  EXPECT_THAT(renew_leases(), testing::ElementsAre(Lsn(40)));
  newest_pin.reset();
  EXPECT_THAT(renew_leases(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidedb
