// TCP byte streams. A Stream or Listener belongs to one event loop. Failures are kUnavailable.
#pragma once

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
  // From now on, the peer can send only about size_bytes beyond what has been read.
  virtual void limit_receive_buffer(size_t /*size_bytes*/) {}
};

class Listener {
 public:
  virtual ~Listener() = default;

  // The returned stream belongs to stream_loop.
  virtual Task<Result<std::unique_ptr<Stream>>> accept(EventLoop& stream_loop) = 0;
  // The bound port, for listeners on port 0.
  virtual uint16_t get_port() const = 0;
};

// The results belong to the calling loop.
class Network {
 public:
  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;
  virtual Task<Result<std::unique_ptr<Stream>>> connect(Address address, Duration timeout) = 0;
};

// Accepts connections forever and runs serve_connection for each, on loops in turn.
Task<> accept_connections(std::unique_ptr<Listener> listener, std::vector<EventLoop*> loops,
                          std::function<Task<>(std::unique_ptr<Stream>)> serve_connection);

}  // namespace sidedb
