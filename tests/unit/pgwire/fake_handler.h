// A session handler with a minimal command language, and a server for it on a loopback port.
//
//   begin, commit, rollback     transaction blocks
//   rows N                      returns the bigints from 0 to N - 1
//   echo                        returns its parameters
//   wait                        suspends until it is interrupted
//   set NAME VALUE, notice      use the session context
//   fail, fail_commit           fail when executed, and when the implicit transaction commits
//   fail_write                  makes wait_before_write() fail
#pragma once

#include <condition_variable>
#include <mutex>

#include "pgwire/wire_server.h"
#include "runtime/system_environment.h"

namespace sidedb {

// The calls that the handlers have received. Thread-safe.
class EventLog {
 public:
  void add_event(std::string event);
  // Returns the events and clears the log.
  std::vector<std::string> take_events();
  // Returns false after a timeout.
  bool wait_for_event(const std::string& event);

 private:
  std::mutex mutex_;
  std::condition_variable event_added_;
  std::vector<std::string> events_;
};

// It refuses the database "missing".
class FakeServer {
 public:
  static constexpr uint32_t kFirstProcessId = 5000;
  static constexpr uint32_t kConnectionLimit = 20;
  static constexpr size_t kMaximumMessageBytes = 20 << 20;

  FakeServer();
  ~FakeServer() { environment_->stop(); }

  Address get_address() const { return address_; }
  EventLoop& get_client_loop() { return client_loop_; }
  WireServer& get_server() { return server_; }
  EventLog& get_event_log() { return event_log_; }

 private:
  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& client_loop_ = environment_->create_event_loop("client", Priority::kForeground);
  Address address_{"127.0.0.1"};
  EventLog event_log_;
  WireServer server_;
};

}  // namespace sidedb
