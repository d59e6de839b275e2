#include "runtime/socket_network.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <atomic>

#include "runtime/credential_files.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/future.h"
#include "runtime/node_authentication.h"
#include "runtime/open_file_limit.h"
#include "runtime/watched_descriptor.h"

namespace sidedb {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// A peer whose machine has been silent for about this long is gone.
constexpr int kPeerTimeoutSeconds = 20;
constexpr int kKeepaliveIntervalSeconds = 2;
constexpr int kKeepaliveProbeCount = 5;
// TCP_RTO_MAX_MS of Linux 6.15, which the build's headers lack. Older kernels probe a full peer up to 2 minutes apart.
constexpr int kMaximumRetransmissionTimeoutOption = 44;
constexpr int kMaximumRetransmissionTimeoutMilliseconds = 5000;
constexpr size_t kMaximumPendingLookups = 4096;  // per resolver thread

// Threads use different counters, so that a write does not wait for a cache line of another core.
struct alignas(64) SentByteCounter {
  std::atomic<uint64_t> byte_count = 0;
};
constinit std::array<SentByteCounter, 64> sent_byte_counters;

void add_sent_bytes(size_t byte_count) {
  static constinit std::atomic<size_t> thread_count = 0;
  thread_local const size_t index = thread_count++ % sent_byte_counters.size();
  sent_byte_counters[index].byte_count.fetch_add(byte_count, std::memory_order_relaxed);
}

Error make_network_error(int error_number = errno) {
  // The descriptor is invalid once this side has closed it.
  return {ErrorCode::kUnavailable, std::generic_category().message(error_number == EBADF ? ECANCELED : error_number)};
}

// It fails only if the option does not apply to a Unix socket, or the peer has already reset the connection.
void set_option(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  FileDescriptor create_socket() const {
    return FileDescriptor(socket(storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  }
};

bool is_loopback(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
  }
  const auto& internet = reinterpret_cast<const sockaddr_in&>(address.storage);
  return internet.sin_family == AF_INET && ntohl(internet.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

// The numeric host of the end of socket that get_address returns; empty for a Unix socket or a loopback address.
std::string format_host(int socket, decltype(&getsockname) get_address) {
  SocketAddress address;
  std::array<char, NI_MAXHOST> host{};
  if (get_address(socket, address.get_pointer(), &address.size) == 0 && address.storage.ss_family != AF_UNIX &&
      !is_loopback(address)) {
    getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  }
  return host.data();
}

// Blocks unless flags has AI_NUMERICHOST.
Result<SocketAddress> resolve_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results);
  if (error != 0) return Error{ErrorCode::kUnavailable, gai_strerror(error)};
  SocketAddress resolved{.size = results->ai_addrlen};
  std::memcpy(&resolved.storage, results->ai_addr, resolved.size);
  freeaddrinfo(results);
  return resolved;
}

// The Unix socket that stands in for an IPv4 loopback address. Its name is abstract, so like the port it belongs to the
// network namespace and ends with its process. nullopt for any other address.
std::optional<SocketAddress> find_local_alias(const SocketAddress& address) {
  const auto& internet = reinterpret_cast<const sockaddr_in&>(address.storage);
  const uint32_t host = ntohl(internet.sin_addr.s_addr);
  if (internet.sin_family != AF_INET || !is_loopback(address)) return std::nullopt;
  SocketAddress alias{{.ss_family = AF_UNIX}};
  char* const path = reinterpret_cast<sockaddr_un&>(alias.storage).sun_path;
  const char* const end = fmt::format_to(path + 1, "sidedb/{:08x}:{}", host, ntohs(internet.sin_port));
  alias.size = offsetof(sockaddr_un, sun_path) + (end - path);
  return alias;
}

Task<Result<SocketAddress>> resolve_without_blocking(const Address& address) {
  if (Result<SocketAddress> numeric = resolve_address(address, AI_NUMERICHOST)) co_return numeric;
  EpollEventLoop::Resolver& resolver = get_current_epoll_loop().get_resolver(address.host);
  if (resolver.pending_count >= kMaximumPendingLookups) {
    co_return make_error(ErrorCode::kUnavailable, "{} lookups of host names are pending", resolver.pending_count);
  }
  ++resolver.pending_count;
  Result<SocketAddress> resolved =
      co_await run_blocking(resolver.thread, [&] { return resolve_address(address, AI_ADDRCONFIG); });
  --resolver.pending_count;
  co_return resolved;
}

class SocketStream final : public Stream {
 public:
  // The stream keeps reservation for as long as it exists.
  explicit SocketStream(FileDescriptor socket, std::shared_ptr<void> reservation = nullptr)
      : socket_(std::move(socket)), reservation_(std::move(reservation)) {
    const int number = socket_.get_number();
    set_option(number, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(number, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(number, IPPROTO_TCP, TCP_KEEPIDLE,
               kPeerTimeoutSeconds - kKeepaliveProbeCount * kKeepaliveIntervalSeconds);
    set_option(number, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
    set_option(number, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
    set_option(number, IPPROTO_TCP, kMaximumRetransmissionTimeoutOption, kMaximumRetransmissionTimeoutMilliseconds);
  }

  Task<Status> connect(SocketAddress address, Duration timeout) {
    if (::connect(socket_.get_number(), address.get_pointer(), address.size) == 0) co_return Ok{};
    if (errno != EINPROGRESS) co_return make_network_error();
    const auto timer = get_current_loop().start_timer(get_monotonic_time() + timeout, [this] { close(); });
    co_await socket_.wait_until_writable();
    get_current_loop().cancel_timer(timer);
    int error_number = ETIMEDOUT;  // it stays if the timer has closed the socket
    socklen_t size = sizeof error_number;
    getsockopt(socket_.get_number(), SOL_SOCKET, SO_ERROR, &error_number, &size);
    if (error_number != 0) co_return make_network_error(error_number);
    co_return Ok{};
  }

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    for (;; socket_.mark_blocked()) {
      co_await socket_.wait_until_readable();
      const ssize_t size = recv(socket_.get_number(), buffer.data(), buffer.size(), 0);
      if (size == 0) co_return Error{ErrorCode::kUnavailable, "the peer has closed the connection"};
      if (size < 0 && errno != EAGAIN) co_return make_network_error();
      if (size < 0) continue;
      if (std::cmp_less(size, buffer.size())) socket_.mark_drained();
      co_return size;
    }
  }

  Task<Status> write(std::string_view bytes) override {
    add_sent_bytes(bytes.size());
    for (;;) {
      const ssize_t size = send(socket_.get_number(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      if (size < 0 && errno != EAGAIN) co_return make_network_error();
      if (size < 0) co_await socket_.wait_until_writable();
      bytes.remove_prefix(std::max<ssize_t>(size, 0));
      if (bytes.empty()) co_return Ok{};
    }
  }

  void close() override { socket_.close(); }

  bool is_local() const override {
    return format_host(socket_.get_number(), getsockname) == format_host(socket_.get_number(), getpeername);
  }

  // Another user's process could have taken the socket's name and be relaying the bytes.
  bool is_private() const override {
    ucred peer{};
    socklen_t size = sizeof peer;
    return getsockopt(socket_.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
  }

  // TCP_USER_TIMEOUT would also end the connection of a live peer that pauses its reading.
  bool is_peer_lost() const override {
    tcp_info state{};
    socklen_t size = sizeof state;
    return getsockopt(socket_.get_number(), IPPROTO_TCP, TCP_INFO, &state, &size) == 0 &&
           (state.tcpi_retransmits > 1 || state.tcpi_probes > 1) &&
           std::min(state.tcpi_last_ack_recv, state.tcpi_last_data_recv) > kPeerTimeoutSeconds * 1000;
  }

  void limit_receive_buffer(size_t size_bytes) override {
    set_option(socket_.get_number(), SOL_SOCKET, SO_RCVBUF, static_cast<int>(size_bytes));
  }

 private:
  WatchedDescriptor socket_;
  std::shared_ptr<void> reservation_;
};

// Sets address to the one that was bound.
Result<FileDescriptor> open_listening_socket(SocketAddress& address) {
  FileDescriptor socket = address.create_socket();
  if (!socket.is_open()) return make_network_error();
  set_option(socket.get_number(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.get_number(), address.get_pointer(), address.size) != 0 ||
      getsockname(socket.get_number(), address.get_pointer(), &address.size) != 0 ||
      listen(socket.get_number(), SOMAXCONN) != 0) {
    return make_network_error();
  }
  return socket;
}

class SocketListener final : public Listener {
 public:
  Status listen(SocketAddress bound) {
    SIDEDB_TRY(add_socket(bound));
    port_ = ntohs(reinterpret_cast<const sockaddr_in&>(bound.storage).sin_port);  // IPv6 has it at the same offset
    std::optional<SocketAddress> alias = find_local_alias(bound);
    return alias ? add_socket(*alias) : Ok{};
  }

  Task<Result<std::unique_ptr<Stream>>> accept(EventLoop& /*stream_loop*/) override {
    for (;;) {
      co_await socket_set_.wait_until_readable();
      epoll_event event{};
      const int ready_count = epoll_wait(socket_set_.get_number(), &event, 1, 0);  // it takes the sockets in turn
      if (ready_count < 0) co_return make_network_error();
      if (ready_count == 0) {
        socket_set_.mark_blocked();
        continue;
      }
      FileDescriptor accepted(accept4(event.data.fd, nullptr, nullptr, kSocketFlags));
      if (accepted.get_number() >= get_accepted_descriptor_limit()) {
        if (excess_reservation_.use_count() <= get_excess_connection_limit())
          co_return std::make_unique<SocketStream>(std::move(accepted), excess_reservation_);
        co_return make_error(ErrorCode::kInsufficientResources,
                             "closed a connection, because the rest of the limit of {} open files is reserved",
                             get_open_file_limit());
      }
      if (accepted.is_open()) co_return std::make_unique<SocketStream>(std::move(accepted));
      if (errno != EAGAIN && errno != ECONNABORTED) co_return make_network_error();
    }
  }

  uint16_t get_port() const override { return port_; }

 private:
  Status add_socket(SocketAddress& address) {
    SIDEDB_ASSIGN(FileDescriptor socket, open_listening_socket(address));
    sockets_.push_back(std::move(socket));
    epoll_event event{.events = EPOLLIN, .data = {.fd = sockets_.back().get_number()}};
    if (epoll_ctl(socket_set_.get_number(), EPOLL_CTL_ADD, event.data.fd, &event) != 0) return make_network_error();
    return Ok{};
  }

  std::vector<FileDescriptor> sockets_;
  WatchedDescriptor socket_set_{FileDescriptor(epoll_create1(EPOLL_CLOEXEC))};  // readable if one of sockets_ is
  uint16_t port_ = 0;
  // Shared with each stream whose descriptor is beyond get_accepted_descriptor_limit().
  std::shared_ptr<void> excess_reservation_ = std::make_shared<char>();
};

Task<Result<std::unique_ptr<Stream>>> connect_stream(SocketAddress address, Duration timeout) {
  FileDescriptor socket = address.create_socket();
  if (!socket.is_open()) co_return make_network_error();
  auto stream = std::make_unique<SocketStream>(std::move(socket));
  SIDEDB_CO_TRY(co_await stream->connect(address, timeout));
  co_return std::move(stream);
}

class SocketNetwork final : public Network {
 public:
  Result<std::unique_ptr<Listener>> listen(const Address& address) override {
    const Result<SocketAddress> resolved = resolve_address(address, AI_ADDRCONFIG);
    if (resolved && !is_loopback(*resolved) && !authenticator_) {
      return Error{ErrorCode::kConfigFileError,
                   fmt::format("refusing to listen on {} without credentials: it is not a loopback address", address),
                   "", "Run \"sidedb credentials create --cluster FILE\"."};
    }
    auto listener = std::make_unique<SocketListener>();
    const Status status = resolved ? listener->listen(*resolved) : resolved.get_error();
    if (status) return listener;
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", address, status.get_error().message);
  }

  Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout) override {
    SIDEDB_CO_ASSIGN(const SocketAddress resolved, co_await resolve_without_blocking(address));
    if (const std::optional<SocketAddress> alias = find_local_alias(resolved)) {
      // It fails at once if the port belongs to another program, such as a tunnel.
      if (auto stream = co_await connect_stream(*alias, timeout)) co_return std::move(stream);
    }
    co_return co_await connect_stream(resolved, timeout);
  }

  Task<Result<std::unique_ptr<Stream>>> authenticate_node(std::unique_ptr<Stream> stream, ConnectionSide side,
                                                          Executor* handshake_pool, StreamFactory reconnect) override {
    if (!authenticator_) co_return stream;
    Result<std::unique_ptr<Stream>> result =
        co_await authenticator_->authenticate_stream(std::move(stream), side, handshake_pool, std::move(reconnect));
    if (result.has_error(ErrorCode::kInvalidAuthorization)) report_refusal(result.get_error());
    co_return result;
  }

  void set_tls_context(std::unique_ptr<ReloadedValue<TlsContext>> context) {
    authenticator_ = context ? std::make_shared<NodeAuthenticator>(std::move(context)) : nullptr;
  }
  std::vector<std::string> list_key_identities() const {
    return authenticator_ ? authenticator_->list_key_identities() : std::vector<std::string>();
  }

 private:
  // Peers retry many times a second, so only the first refusal of each minute is logged.
  void report_refusal(const Error& error) {
    const int64_t minute = get_monotonic_time().time_since_epoch() / 1min;
    if (reported_minute_.exchange(minute) == minute) return;
    spdlog::warn("a peer does not have the same cluster secret as this process: {}", error.message);
  }

  std::shared_ptr<NodeAuthenticator> authenticator_;
  std::atomic<int64_t> reported_minute_ = -1;
};

SocketNetwork& get_network_instance() {
  static SocketNetwork network;
  return network;
}

}  // namespace

uint64_t count_sent_bytes() {
  uint64_t byte_count = 0;
  for (const SentByteCounter& counter : sent_byte_counters) byte_count += counter.byte_count;
  return byte_count;
}

Network& get_socket_network() { return get_network_instance(); }

std::vector<std::string> list_node_key_identities() { return get_network_instance().list_key_identities(); }

Status set_node_credentials(const std::string& directory) {
  std::unique_ptr<ReloadedValue<TlsContext>> context;
  if (!directory.empty()) {
    SIDEDB_ASSIGN(context,
                  ReloadedValue<TlsContext>::create(
                      list_credential_paths(directory, {kClusterSecretFile, kNextSecretFile, kPreviousSecretFile}),
                      [directory] { return TlsContext::create_for_nodes(directory); }));
  }
  get_network_instance().set_tls_context(std::move(context));
  return Ok{};
}

}  // namespace sidedb
