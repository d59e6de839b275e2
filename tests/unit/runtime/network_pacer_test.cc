#include "runtime/network_pacer.h"

#include <gtest/gtest.h>

#include "runtime/future.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

constexpr size_t kMegabyte = 1'000'000;

// Reads and writes any number of bytes at once.
class UnlimitedStream final : public Stream {
 public:
  Task<Result<size_t>> read_some(std::span<char> buffer) override { co_return buffer.size(); }
  Task<Status> write(std::string_view /*bytes*/) override { co_return Ok{}; }
  void close() override {}
};

enum class Transfer : uint8_t { kSend, kRepairSend, kReceive };

class NetworkPacerTest : public testing::Test {
 protected:
  // The virtual seconds of each of the concurrent transfers.
  std::vector<double> time_transfers(const std::vector<Transfer>& transfers, size_t size_bytes = 10 * kMegabyte) {
    return simulation_.run_task(machine_, [&] {
      std::vector<Task<double>> tasks;
      tasks.reserve(transfers.size());
      for (const Transfer transfer : transfers) tasks.push_back(time_transfer(transfer, size_bytes));
      return wait_for_all(std::move(tasks));
    });
  }

  Task<double> time_transfer(Transfer transfer, size_t size_bytes) {
    const auto stream = pacer_.pace_stream(std::make_unique<UnlimitedStream>(), transfer == Transfer::kRepairSend);
    std::string bytes(size_bytes, 'x');
    const TimePoint start_time = get_monotonic_time();
    if (transfer == Transfer::kReceive) {
      for (std::span<char> rest = bytes; !rest.empty();) rest = rest.subspan(*co_await stream->read_some(rest));
    } else {
      std::ignore = co_await stream->write(bytes);
    }
    co_return std::chrono::duration<double>(get_monotonic_time() - start_time).count();
  }

  NetworkPacer pacer_{[] {}};
  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.add_machine("page-1");
};

TEST_F(NetworkPacerTest, StreamsShareTheRateOfTheirDirection) {
  pacer_.set_rate(10 * kMegabyte);
  const std::vector<double> seconds = time_transfers({Transfer::kSend, Transfer::kSend, Transfer::kReceive});
  EXPECT_NEAR(seconds[0], 2, 0.05);
  EXPECT_NEAR(seconds[1], 2, 0.05);
  EXPECT_NEAR(seconds[2], 1, 0.05);
  EXPECT_NEAR(pacer_.take_usage(2s).bytes_per_second, 10 * kMegabyte, 0.01 * kMegabyte);
}

TEST_F(NetworkPacerTest, RepairHasAMinimumRateAndLeavesHalfOfTheLimit) {
  pacer_.set_rate(10 * kMegabyte);
  const std::vector<double> seconds = time_transfers({Transfer::kRepairSend, Transfer::kSend}, 60 * kMegabyte);
  EXPECT_NEAR(seconds.front(), 1, 0.05);
  EXPECT_NEAR(seconds.back(), 6.5, 0.1);
}

TEST_F(NetworkPacerTest, RepairGetsHalfBesideManyStreams) {
  pacer_.set_rate(200 * kMegabyte);
  std::vector<Transfer> transfers(10, Transfer::kSend);
  transfers.front() = Transfer::kRepairSend;
  const std::vector<double> seconds = time_transfers(transfers, 20 * kMegabyte);
  EXPECT_NEAR(seconds.front(), 0.2, 0.005);
  EXPECT_NEAR(seconds.back(), 1, 0.01);
}

TEST_F(NetworkPacerTest, SmallMessagesPassDuringASuspension) {
  pacer_.set_rate(0);
  EXPECT_EQ(time_transfers({Transfer::kSend, Transfer::kReceive}, 1000), std::vector<double>(2, 0));
}

}  // namespace
}  // namespace sidedb
