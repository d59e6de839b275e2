#include "runtime/node_authentication.h"

#include <algorithm>

#include "runtime/future.h"

namespace sidedb {
namespace {

// Generous, because a bulk thread at idle priority may perform the handshake.
constexpr Duration kNodeHandshakeTimeout = 30s;
constexpr Duration kSecretCheckInterval = 1s;
// The last step of a rotation may follow the previous one at once, and a peer needs time for its renewal.
constexpr int kMaximumRetiredCheckCount = 5;

}  // namespace

class NodeAuthenticator::AuthenticatedStream final : public Stream {
 public:
  AuthenticatedStream(std::shared_ptr<NodeAuthenticator> authenticator, std::shared_ptr<Stream> stream,
                      const TlsSession& session)
      : authenticator_(std::move(authenticator)), stream_(std::move(stream)), connection_id_(session.connection_id) {
    const std::scoped_lock lock(authenticator_->mutex_);
    authenticator_->key_identities_[connection_id_] = session.key_identity;
  }
  AuthenticatedStream(const AuthenticatedStream&) = delete;
  AuthenticatedStream& operator=(const AuthenticatedStream&) = delete;

  ~AuthenticatedStream() override {
    const std::scoped_lock lock(authenticator_->mutex_);
    authenticator_->key_identities_.erase(connection_id_);
  }

  Task<Result<size_t>> read_some(std::span<char> buffer) override { return stream_->read_some(buffer); }
  Task<Status> write(std::string_view bytes) override { return stream_->write(bytes); }
  void close() override { stream_->close(); }
  bool is_local() const override { return stream_->is_local(); }
  bool is_private() const override { return stream_->is_private(); }
  bool is_peer_lost() const override { return stream_->is_peer_lost(); }
  void limit_receive_buffer(size_t size_bytes) override { stream_->limit_receive_buffer(size_bytes); }

 private:
  const std::shared_ptr<NodeAuthenticator> authenticator_;
  const std::shared_ptr<Stream> stream_;
  const std::string connection_id_;
};

Task<Result<std::unique_ptr<Stream>>> NodeAuthenticator::authenticate_stream(std::unique_ptr<Stream> transport,
                                                                             ConnectionSide side,
                                                                             Executor* handshake_pool,
                                                                             StreamFactory reconnect) {
  TlsSession session;
  SIDEDB_CO_ASSIGN(const std::shared_ptr<Stream> stream,
                   co_await perform_handshake(std::move(transport),
                                              {.side = side, .handshake_pool = handshake_pool, .session = &session}));
  if (!session.server_name.empty()) {
    set_key_identity(session.server_name, session.key_identity);
    co_return Error{ErrorCode::kUnavailable, "the connection has only renewed another one"};
  }
  auto result = std::make_unique<AuthenticatedStream>(shared_from_this(), stream, session);
  spawn(watch_connection(stream, session.connection_id, std::move(reconnect)));
  co_return std::move(result);
}

Task<Result<std::unique_ptr<Stream>>> NodeAuthenticator::perform_handshake(std::unique_ptr<Stream> transport,
                                                                           TlsOptions options) {
  if (transport->is_private()) options.usage = TlsUsage::kHandshakeOnly;
  const EventLoop::TimerId timer = get_current_loop().start_timer(get_monotonic_time() + kNodeHandshakeTimeout,
                                                                  [stream = transport.get()] { stream->close(); });
  const std::shared_ptr<const TlsContext> context = context_->get_value();
  Result<std::unique_ptr<Stream>> result = co_await start_tls(std::move(transport), *context, std::move(options));
  get_current_loop().cancel_timer(timer);
  co_return result;
}

Task<Status> NodeAuthenticator::renew_connection(std::shared_ptr<NodeAuthenticator> self, std::string connection_id,
                                                 StreamFactory reconnect) {
  SIDEDB_CO_ASSIGN(std::unique_ptr<Stream> transport, co_await reconnect());
  TlsSession session;
  TlsOptions options{.side = ConnectionSide::kClient, .server_name = connection_id, .session = &session};
  SIDEDB_CO_TRY(co_await self->perform_handshake(std::move(transport), std::move(options)));
  self->set_key_identity(connection_id, session.key_identity);
  co_return Ok{};
}

Task<> NodeAuthenticator::watch_connection(std::weak_ptr<Stream> stream, std::string connection_id,
                                           StreamFactory reconnect) {
  std::optional<Future<Status>> renewal;
  for (int retired_check_count = 0; retired_check_count <= kMaximumRetiredCheckCount;) {
    co_await sleep_for(kSecretCheckInterval);
    if (stream.expired()) co_return;
    const std::vector<std::string> accepted_identities = list_key_identities();
    const std::string identity = get_key_identity(connection_id);
    if (reconnect && identity != accepted_identities.front() && (!renewal || renewal->is_ready()))
      renewal = start_task(renew_connection(shared_from_this(), connection_id, reconnect));
    retired_check_count = std::ranges::count(accepted_identities, identity) > 0 ? 0 : retired_check_count + 1;
  }
  stream.lock()->close();
}

std::string NodeAuthenticator::get_key_identity(const std::string& connection_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = key_identities_.find(connection_id);
  return entry == key_identities_.end() ? "" : entry->second;
}

void NodeAuthenticator::set_key_identity(const std::string& connection_id, std::string key_identity) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = key_identities_.find(connection_id); entry != key_identities_.end())
    entry->second = std::move(key_identity);
}

}  // namespace sidedb
