// Closes a stream whose peer's machine has vanished, so that its session ends and releases its locks.
#pragma once

#include "pgwire/scoped_timer.h"
#include "runtime/network.h"

namespace sidedb {

// It belongs to the stream's loop, and must not outlive the stream.
class PeerMonitor {
 public:
  explicit PeerMonitor(Stream& stream) : stream_(stream) {
    if (!stream.is_local()) start_timer();
  }

 private:
  static constexpr Duration kCheckInterval = 2s;

  void start_timer() {
    timer_.start_timer(kCheckInterval, [this] { stream_.is_peer_lost() ? stream_.close() : start_timer(); });
  }

  Stream& stream_;
  ScopedTimer timer_;
};

}  // namespace sidedb
