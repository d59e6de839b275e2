// TCP through Boost.Asio.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "runtime/asio_event_loop.h"
#include "runtime/future.h"

namespace sidedb {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

std::atomic<uint64_t> sent_byte_count = 0;

boost::asio::io_context& get_context(EventLoop& loop) { return static_cast<AsioEventLoop&>(loop).get_context(); }

Error make_network_error(const error_code& error) { return Error{ErrorCode::kUnavailable, error.message()}; }

// Awaits the Asio operation that start(handler) begins, and returns its byte count, if it has one.
template <typename Start>
struct AsioOperation : std::suspend_always {
  explicit AsioOperation(Start start_operation) : start(std::move(start_operation)) {}

  void await_suspend(std::coroutine_handle<> awaiter) {
    start([this, awaiter](const error_code& operation_error, size_t transferred_size = 0) {
      error = operation_error;
      size = transferred_size;
      awaiter.resume();
    });
  }

  Result<size_t> await_resume() const {
    if (error) return make_network_error(error);
    return size;
  }

  Start start;
  error_code error;
  size_t size = 0;
};

class AsioStream final : public Stream {
 public:
  explicit AsioStream(tcp::socket socket) : socket_(std::move(socket)) {
    // These fail only if the peer has already reset the connection, which the first read reports.
    error_code error;
    std::ignore = socket_.set_option(tcp::no_delay(true), error);
    std::ignore = socket_.set_option(tcp::socket::keep_alive(true), error);
    std::ignore = socket_.non_blocking(true, error);
    fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  }

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    co_return co_await AsioOperation(
        [&](auto handler) { socket_.async_read_some(boost::asio::buffer(buffer.data(), buffer.size()), handler); });
  }

  Task<Status> write(std::string_view bytes) override {
    sent_byte_count.fetch_add(bytes.size(), std::memory_order_relaxed);
    // Most writes fit in the send buffer and need no suspension.
    error_code error;
    bytes.remove_prefix(socket_.write_some(boost::asio::buffer(bytes), error));
    if (error && error != boost::asio::error::would_block) co_return make_network_error(error);
    if (bytes.empty()) co_return Ok{};
    SIDEDB_CO_TRY(co_await AsioOperation(
        [&](auto handler) { boost::asio::async_write(socket_, boost::asio::buffer(bytes), handler); }));
    co_return Ok{};
  }

  void close() override {
    error_code error;
    std::ignore = socket_.close(error);
  }

 private:
  tcp::socket socket_;
};

class AsioListener final : public Listener {
 public:
  explicit AsioListener(tcp::acceptor acceptor) : acceptor_(std::move(acceptor)) {
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  }

  Task<Result<std::unique_ptr<Stream>>> accept(EventLoop& stream_loop) override {
    tcp::socket socket(get_context(stream_loop));
    SIDEDB_CO_TRY(co_await AsioOperation([&](auto handler) { acceptor_.async_accept(socket, handler); }));
    co_return std::make_unique<AsioStream>(std::move(socket));
  }

  uint16_t get_port() const override { return acceptor_.local_endpoint().port(); }

 private:
  tcp::acceptor acceptor_;
};

class AsioNetwork final : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    boost::asio::io_context& context = get_context(get_current_loop());
    try {
      const auto endpoints = tcp::resolver(context).resolve(address.host, std::to_string(address.port));
      return std::make_unique<AsioListener>(tcp::acceptor(context, *endpoints.begin()));
    } catch (const boost::system::system_error& error) {
      return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, error.code().message());
    }
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout) override {
    SIDEDB_CO_ASSIGN(const tcp::endpoint endpoint, co_await resolve_address(address));
    EventLoop& loop = get_current_loop();
    tcp::socket socket(get_context(loop));
    const auto timer = loop.start_timer(get_monotonic_time() + timeout, [&socket] { socket.close(); });
    const auto connected = co_await AsioOperation([&](auto handler) { socket.async_connect(endpoint, handler); });
    loop.cancel_timer(timer);
    if (!socket.is_open()) co_return make_network_error(boost::asio::error::timed_out);
    SIDEDB_CO_TRY(connected);
    co_return std::make_unique<AsioStream>(std::move(socket));
  }

 private:
  static Task<Result<tcp::endpoint>> resolve_address(const Address& address) {
    // Asio's resolver starts a thread per loop, which numeric addresses do not need.
    error_code parse_error;
    const auto numeric_address = boost::asio::ip::make_address(address.host, parse_error);
    if (!parse_error) co_return tcp::endpoint(numeric_address, address.port);

    tcp::resolver resolver(get_context(get_current_loop()));
    const Future<Result<tcp::endpoint>> endpoint;
    resolver.async_resolve(
        address.host, std::to_string(address.port),
        [endpoint](const error_code& error, const tcp::resolver::results_type& results) {
          endpoint.set_value(error ? Result<tcp::endpoint>(make_network_error(error)) : results.begin()->endpoint());
        });
    co_return co_await endpoint;
  }
};

}  // namespace

uint64_t count_sent_bytes() { return sent_byte_count; }

Network& get_asio_network() {
  static AsioNetwork network;
  return network;
}

}  // namespace sidedb
