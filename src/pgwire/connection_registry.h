// The open connections of a server, by process id. Thread-safe.
#pragma once

#include <mutex>

#include "pgwire/connection.h"
#include "runtime/open_file_limit.h"

namespace sidedb {

// kTooManyConnections, for a server that has no descriptors for more than connection_limit clients.
Error make_descriptor_limit_error(size_t connection_limit);

class ConnectionRegistry {
 public:
  ConnectionRegistry(uint32_t first_process_id, uint32_t process_id_count)
      : first_process_id_(first_process_id), process_id_count_(process_id_count) {}

  // Call it on connection's loop. kTooManyConnections if no process id or descriptor is free. A resumed
  // session keeps its key.
  Result<CancelKey> add_connection(std::weak_ptr<Connection> connection, RoleId login_role, ObjectId database,
                                   std::optional<CancelKey> resumed_key);
  void remove_connection(uint32_t process_id);
  size_t get_connection_count() const;
  SessionCounts count_sessions(CountSessions request) const;

  // Returns after the delivery, so the request cannot reach a statement that the client sends afterwards. An unknown
  // key is ignored.
  Task<> cancel_statement(CancelKey key);
  Task<std::vector<SessionActivity>> list_sessions() const;
  Task<Result<bool>> signal_session(SignalSession request) const;
  // Calls function for each connection, later and on its loop.
  void post_to_connections(const std::function<void(Connection&)>& function);

 private:
  struct Entry {
    uint32_t secret = 0;
    EventLoop* loop = nullptr;
    std::weak_ptr<Connection> connection;  // locked only on loop
    RoleId login_role;
    ObjectId database;
  };

  std::optional<Entry> find_entry(uint32_t process_id) const;

  const uint32_t first_process_id_;
  const uint32_t process_id_count_;
  const size_t descriptor_limit_ = get_client_descriptor_limit();
  mutable std::mutex mutex_;
  std::map<uint32_t, Entry> entries_;
  uint64_t allocation_count_ = 0;
};

}  // namespace sidedb
