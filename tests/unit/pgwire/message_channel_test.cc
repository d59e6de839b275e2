#include "pgwire/message_channel.h"

#include <gtest/gtest.h>

#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// A client that sends one request and then waits for the response, so that later reads suspend until close().
class WaitingClientStream final : public Stream {
 public:
  explicit WaitingClientStream(std::string request) : request_(std::move(request)) {}

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    if (!request_.empty()) co_return std::exchange(request_, {}).copy(buffer.data(), buffer.size());
    co_await closed_;
    co_return Error{ErrorCode::kUnavailable, "the stream is closed"};
  }
  Task<Status> write(std::string_view /*bytes*/) override { co_return Ok{}; }
  void close() override { closed_.set_value({}); }

 private:
  std::string request_;
  Future<> closed_;
};

TEST(MessageChannelTest, DeliversBackgroundInputWhileAnotherBackgroundReadIsPending) {
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  run_synchronously(environment->create_event_loop("server", Priority::kForeground), []() -> Task<> {
    const std::string sync_message("S\0\0\0\4", 5);
    MemoryPool pool(1 << 20);
    MemoryAccount memory(pool);
    MessageChannel channel(std::make_unique<WaitingClientStream>(sync_message), /*maximum_message_bytes=*/1024, memory);
    channel.start_background_read();
    channel.start_background_read();

    const Future<Status> read_status = start_task(channel.read_input());
    EXPECT_EQ(channel.get_unread_input(), sync_message);
    channel.close();
    EXPECT_TRUE(co_await read_status);
    co_await channel.wait_for_background_tasks();
  });
  environment->stop();
}

}  // namespace
}  // namespace sidedb
