#include <gtest/gtest.h>

#include "runtime/frame_connection.h"
#include "simulator/simulation.h"

namespace sidedb {
namespace {

// Writes append to bytes, and reads consume them.
class StringStream final : public Stream {
 public:
  explicit StringStream(std::string& bytes) : bytes_(bytes) {}

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    if (bytes_.empty()) co_return Error{ErrorCode::kUnavailable};
    const size_t size = bytes_.copy(buffer.data(), buffer.size());
    bytes_.erase(0, size);
    co_return size;
  }
  Task<Status> write(std::string_view bytes) override {
    bytes_ += bytes;
    co_return Ok{};
  }
  void close() override {}

 private:
  std::string& bytes_;
};

TEST(FrameCompressionTest, PayloadShrinksAndArrivesUnchangedOrNotAtAll) {
  const std::string payload = std::string(5000, 'a') + "the end of the payload";
  std::string bytes;
  const auto open_connection = [&] {
    auto connection = std::make_shared<FrameConnection>();
    connection->attach_stream(std::make_unique<StringStream>(bytes));
    return connection;
  };
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.add_machine("primary-1");
  const std::string sent_bytes = simulation.run_task(machine, [&]() -> Task<std::string> {
    open_connection()->queue_frame({.payload = payload}, /*is_compressible=*/true);
    co_await sleep_for(1s);
    co_return bytes;
  });
  const auto read_frame = [&] {
    const auto connection = open_connection();
    return simulation.run_task(machine, [&] { return connection->read_frame(); });
  };
  EXPECT_LT(sent_bytes.size(), 200);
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
