// TCP byte streams. A Stream or Listener belongs to one event loop. Failures are kUnavailable.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

// At most one read and one write may be pending, and the stream must outlive them.
class Stream {
 public:
  virtual ~Stream() = default;

  // Returns at least one byte. The end of the stream is an error.
  virtual Task<Result<size_t>> read_some(std::span<char> buffer) = 0;
  // Returns once all bytes are in the send buffer.
  virtual Task<Status> write(std::string_view bytes) = 0;
  // Fails pending and later operations. The destructor closes too.
  virtual void close() = 0;

  // True if the peer is known to be on this machine.
  virtual bool is_local() const { return false; }
  // True if the peer is a process of this user on this machine, so that nobody else can read or change the bytes.
  virtual bool is_private() const { return false; }
  // True if the peer's machine has long acknowledged nothing that was sent to it. A connection on which nothing is
  // being sent fails by itself after about the same time. It may make a system call.
  virtual bool is_peer_lost() const { return false; }
  // From now on, the peer can send only about size_bytes beyond what has been read.
  virtual void limit_receive_buffer(size_t /*size_bytes*/) {}
};

Task<Status> read_exactly(Stream& stream, std::span<char> buffer);

class Listener {
 public:
  virtual ~Listener() = default;

  // The returned stream belongs to stream_loop.
  virtual Task<Result<std::unique_ptr<Stream>>> accept(EventLoop& stream_loop) = 0;
  // The bound port, for listeners on port 0.
  virtual uint16_t get_port() const = 0;
};

enum class ConnectionSide : uint8_t { kClient, kServer };
using StreamFactory = std::function<Task<Result<std::unique_ptr<Stream>>>()>;

// The results belong to the calling loop.
class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  virtual Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout) = 0;
  // Both ends of a new connection between nodes call it, and then use the returned stream, which is encrypted unless
  // stream is private. kInvalidAuthorization unless both have the cluster's credentials. Closing stream ends the call.
  // handshake_pool computes the handshake, unless it is null. A network without credentials returns stream.
  // A client's reconnect opens another such stream to the same server; see runtime/node_authentication.h.
  virtual Task<Result<std::unique_ptr<Stream>>> authenticate_node(std::unique_ptr<Stream> stream,
                                                                  ConnectionSide /*side*/, Executor* /*handshake_pool*/,
                                                                  StreamFactory /*reconnect*/) {
    co_return stream;
  }
};

// Accepts connections forever and runs serve_connection for each, on loops in turn.
Task<> accept_connections(std::unique_ptr<Listener> listener, std::vector<EventLoop*> loops,
                          std::function<Task<>(std::unique_ptr<Stream>)> serve_connection);

}  // namespace sidedb
