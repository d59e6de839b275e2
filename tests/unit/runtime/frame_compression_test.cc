#include <gtest/gtest.h>

#include "runtime/frame_connection.h"
#include "simulator/scripted_stream.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

TEST(FrameCompressionTest, PayloadShrinksAndArrivesUnchangedOrNotAtAll) {
  const std::string payload = std::string(5000, 'a') + "the end of the payload";
  std::string bytes;
  std::vector<std::string> writes;
  const auto open_connection = [&] {
    auto connection = std::make_shared<FrameConnection>();
    connection->attach_stream(std::make_unique<ScriptedStream>(std::vector{bytes}, writes));
    return connection;
  };
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine("primary-1");
  const std::string sent_bytes = simulation.run_task(machine, [&]() -> Task<std::string> {
    open_connection()->queue_frame({.payload = payload}, /*is_compressible=*/true);
    co_await sleep_for(1s);
    co_return writes.at(0);
  });
  const auto read_frame = [&] {
    const auto connection = open_connection();
    return simulation.run_task(machine, [&] { return connection->read_frame(); });
  };
  EXPECT_LT(sent_bytes.size(), 200);
  bytes = sent_bytes;
  EXPECT_EQ(read_frame()->payload, payload);
  for (size_t offset = 0; offset < sent_bytes.size(); ++offset) {
    bytes = sent_bytes;
    bytes[offset] ^= 0x40;
    const Result<Frame> frame = read_frame();
    EXPECT_TRUE(!frame || frame->payload == payload) << offset;
  }
}

}  // namespace
}  // namespace sidedb
