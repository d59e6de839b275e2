#include "runtime/tls_stream.h"

#include <gtest/gtest.h>

#include "runtime/credential_files.h"
#include "runtime/future.h"
#include "runtime/system_environment.h"
#include "unit/runtime/secret_directory.h"

namespace sidedb {
namespace {

using StreamResult = Result<std::unique_ptr<Stream>>;

// Records what is written, and can damage it.
class ObservedStream final : public Stream {
 public:
  struct Traffic {
    std::string bytes;
    size_t write_count = 0;
    bool flips_last_bit = false;
  };

  ObservedStream(std::unique_ptr<Stream> stream, Traffic& traffic) : stream_(std::move(stream)), traffic_(traffic) {}

  Task<Result<size_t>> read_some(std::span<char> buffer) override { return stream_->read_some(buffer); }
  Task<Status> write(std::string_view bytes) override {
    std::string sent(bytes);
    if (traffic_.flips_last_bit) sent.back() ^= 1;
    traffic_.bytes += sent;
    ++traffic_.write_count;
    co_return co_await stream_->write(sent);
  }
  void close() override { stream_->close(); }

 private:
  std::unique_ptr<Stream> stream_;
  Traffic& traffic_;
};

std::unique_ptr<TlsContext> create_context(char secret_character) {
  return *TlsContext::create_for_nodes(SecretDirectory(secret_character).get_path());
}

class TlsStreamTest : public testing::Test {
 protected:
  ~TlsStreamTest() override { environment_->stop(); }

  // Returns the client's and the server's end.
  Task<std::vector<StreamResult>> connect_streams(const TlsContext& client_context, TlsUsage usage) {
    const std::unique_ptr<Listener> listener = *environment_->get_network().listen({"127.0.0.1", 0});
    StreamResult client = co_await environment_->get_network().connect({"127.0.0.1", listener->get_port()}, 60s);
    StreamResult server = co_await listener->accept(loop_);
    std::vector<Task<StreamResult>> handshakes;
    handshakes.push_back(start_tls(std::make_unique<ObservedStream>(*std::move(client), traffic_), client_context,
                                   {ConnectionSide::kClient, usage}));
    handshakes.push_back(start_tls(*std::move(server), *context_, {ConnectionSide::kServer, usage, &pool_}));
    std::vector<StreamResult> streams = co_await wait_for_all(std::move(handshakes));
    traffic_ = {};
    co_return streams;
  }

  static Task<Result<std::string>> transfer_text(std::vector<StreamResult>& streams, std::string text) {
    const Future<Status> sent = start_task((*streams[0])->write(text));
    std::string received(text.size(), '\0');
    const Status status = co_await read_exactly(**streams[1], received);
    SIDEDB_CO_TRY(co_await sent);
    SIDEDB_CO_TRY(status);
    co_return received;
  }

  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
  Executor& pool_ = environment_->create_thread_pool("handshake", 1, Priority::kForeground);
  std::unique_ptr<TlsContext> context_ = create_context('a');
  ObservedStream::Traffic traffic_;
};

TEST_F(TlsStreamTest, EncryptsWithFewWrites) {
  run_synchronously(loop_, [&]() -> Task<> {
    std::vector<StreamResult> streams = co_await connect_streams(*context_, TlsUsage::kEncryption);
    for (const size_t size : {20, 16 << 10, (16 << 10) + 1, 5 << 20}) {
      traffic_ = {};
      const std::string text = generate_random_bytes(size);
      EXPECT_TRUE(*co_await transfer_text(streams, text) == text) << size;
      EXPECT_EQ(traffic_.bytes.find(text.substr(0, 20)), std::string::npos);
      EXPECT_EQ(traffic_.write_count, (size - 1) / (256 << 10) + 1);
    }
  });
}

TEST_F(TlsStreamTest, ContinuesInClearTextAfterTheHandshakeIfAsked) {
  run_synchronously(loop_, [&]() -> Task<> {
    std::vector<StreamResult> streams = co_await connect_streams(*context_, TlsUsage::kHandshakeOnly);
    EXPECT_EQ(*co_await transfer_text(streams, "text"), "text");
    EXPECT_EQ(traffic_.bytes, "text");
  });
}

TEST_F(TlsStreamTest, BothSidesRefuseAnotherSecret) {
  const std::unique_ptr<TlsContext> other_context = create_context('b');
  run_synchronously(loop_, [&]() -> Task<> {
    const std::vector<StreamResult> streams = co_await connect_streams(*other_context, TlsUsage::kHandshakeOnly);
    for (const StreamResult& stream : streams) EXPECT_TRUE(stream.has_error(ErrorCode::kInvalidAuthorization));
  });
}

TEST_F(TlsStreamTest, ChangedBytesFailTheRead) {
  run_synchronously(loop_, [&]() -> Task<> {
    std::vector<StreamResult> streams = co_await connect_streams(*context_, TlsUsage::kEncryption);
    traffic_.flips_last_bit = true;
    EXPECT_TRUE((co_await transfer_text(streams, "text")).has_error(ErrorCode::kUnavailable));
  });
}

}  // namespace
}  // namespace sidedb
