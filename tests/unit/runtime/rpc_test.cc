#include "runtime/rpc.h"

#include <gtest/gtest.h>

#include <latch>

#include "runtime/epoll_event_loop.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

struct Echo {
  static constexpr std::string_view kMethod = "test.echo";
  using Response = std::string;
  std::string text;
  uint32_t delay_ms = 0;
};

struct Unregistered {
  static constexpr std::string_view kMethod = "test.unregistered";
  using Response = Ok;
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_.add_handler<Echo>([this](Echo request) -> Task<Result<std::string>> {
      received_texts_.push_back(request.text.substr(0, 8));
      co_await sleep_for(request.delay_ms * 1ms);
      if (request.text.empty()) co_return Error{ErrorCode::kDivisionByZero, "message", "detail"};
      co_return request.text;
    });
    run_synchronously(loop_, [&]() -> Task<> {
      do {
        address_.port = (*environment_->get_network().listen({address_.host, 0}))->get_port();
      } while (!server_.listen(address_));
      co_return;
    });
  }
  ~RpcTest() override { environment_->stop(); }

  Result<std::string> call_echo(const Address& address, const Echo& request, Duration timeout = 60s) {
    return run_synchronously(loop_, [&] { return channels_.get_channel(address).call(request, timeout); });
  }

  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
  Address address_{"127.0.0.1"};
  RpcServer server_;
  RpcChannelPool channels_;
  std::vector<std::string> received_texts_;
};

TEST_F(RpcTest, ReturnsSmallAndLargeResponses) {
  for (const size_t size : {1, 16 << 10, 20 << 20}) {
    const std::string text(size, 'x');
    EXPECT_TRUE(*call_echo(address_, {text}) == text) << size;
  }
}

TEST_F(RpcTest, ResolvesHostNames) { EXPECT_EQ(*call_echo({"localhost", address_.port}, {"text"}), "text"); }

TEST_F(RpcTest, RunsNoRequestThatIsMeantForAnotherNode) {
  set_own_node_name("log-3");
  EXPECT_TRUE(call_echo({address_.host, address_.port, "log-1"}, {"other"}).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(call_echo({address_.host, address_.port, "log-3"}, {"own"}));
  EXPECT_EQ(received_texts_, std::vector<std::string>{"own"});
}

TEST_F(RpcTest, ResolvesAHostNameWhileTheLookupOfAnotherBlocks) {
  const auto release = std::make_shared<std::latch>(1);
  run_synchronously(loop_, [&]() -> Task<> {
    EpollEventLoop::Resolver& resolver = get_current_epoll_loop().get_resolver("blocked.invalid");
    ++resolver.pending_count;
    resolver.thread.post([release] { release->wait(); });
    co_return;
  });
  EXPECT_TRUE(call_echo({"localhost", address_.port}, {"text"}));
  release->count_down();
}

TEST_F(RpcTest, ReturnsTheHandlersError) {
  const Error error = call_echo(address_, {""}).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDivisionByZero);
  EXPECT_EQ(error.detail, "detail");
}

TEST_F(RpcTest, StartsHandlersInOrderAndMatchesReorderedResponses) {
  const auto responses = run_synchronously(loop_, [&] {
    std::vector<Task<Result<std::string>>> calls;
    calls.push_back(channels_.get_channel(address_).call(Echo{"slow", 30}, 60s));
    calls.push_back(channels_.get_channel(address_).call(Echo{"fast"}, 60s));
    return wait_for_all(std::move(calls));
  });
  EXPECT_EQ(*responses[0], "slow");
  EXPECT_EQ(*responses[1], "fast");
  EXPECT_EQ(received_texts_, (std::vector<std::string>{"slow", "fast"}));
}

TEST_F(RpcTest, StaysUsableAfterATimeout) {
  EXPECT_TRUE(call_echo(address_, {"late", 60'000}, 5ms).has_error(ErrorCode::kTimeout));
  EXPECT_EQ(*call_echo(address_, {"next"}), "next");
}

TEST_F(RpcTest, RefusesAnUnregisteredMethod) {
  const Status status =
      run_synchronously(loop_, [&] { return channels_.get_channel(address_).call(Unregistered{}, 60s); });
  EXPECT_TRUE(status.has_error(ErrorCode::kProtocolViolation));
}

TEST_F(RpcTest, ClosesAConnectionThatSendsOtherBytes) {
  const auto read_result = run_synchronously(loop_, [&]() -> Task<Result<size_t>> {
    SIDEDB_CO_ASSIGN(const auto stream, co_await environment_->get_network().connect(address_, 60s));
    std::string bytes(100, 'x');
    SIDEDB_CO_TRY(co_await stream->write(bytes));
    co_return co_await stream->read_some(bytes);
  });
  EXPECT_TRUE(read_result.has_error(ErrorCode::kUnavailable));
  EXPECT_EQ(*call_echo(address_, {"text"}), "text");
}

}  // namespace
}  // namespace sidedb
