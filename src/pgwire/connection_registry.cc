#include "pgwire/connection_registry.h"

#include <ranges>

namespace sidedb {

Error make_descriptor_limit_error(size_t connection_limit) {
  return make_error(ErrorCode::kTooManyConnections, "too many connections: the limit of {} open files allows {}",
                    get_open_file_limit(), connection_limit);
}

Result<CancelKey> ConnectionRegistry::add_connection(std::weak_ptr<Connection> connection, RoleId login_role,
                                                     ObjectId database, std::optional<CancelKey> resumed_key) {
  const auto secret = static_cast<uint32_t>(get_environment().draw_random());
  const bool lacks_descriptors = lacks_spare_descriptors();
  const std::scoped_lock lock(mutex_);
  if (entries_.size() >= process_id_count_) {
    return make_error(ErrorCode::kTooManyConnections, "too many connections: the maximum is {}", process_id_count_);
  }
  if (entries_.size() >= descriptor_limit_ || lacks_descriptors) return make_descriptor_limit_error(entries_.size());
  if (resumed_key) {
    if (entries_
            .try_emplace(resumed_key->process_id, resumed_key->secret, &get_current_loop(), std::move(connection),
                         login_role, database)
            .second)
      return *resumed_key;
    return make_error(ErrorCode::kAdminShutdown, "process id {} is in use", resumed_key->process_id);
  }
  uint32_t process_id = 0;
  do {
    process_id = first_process_id_ + allocation_count_++ % process_id_count_;
  } while (entries_.contains(process_id));
  entries_[process_id] = {secret, &get_current_loop(), std::move(connection), login_role, database};
  return CancelKey{process_id, secret};
}

void ConnectionRegistry::remove_connection(uint32_t process_id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(process_id);
}

size_t ConnectionRegistry::get_connection_count() const {
  const std::scoped_lock lock(mutex_);
  return entries_.size();
}

SessionCounts ConnectionRegistry::count_sessions(CountSessions request) const {
  const std::scoped_lock lock(mutex_);
  const size_t role_count = std::ranges::count(entries_ | std::views::values, request.role, &Entry::login_role);
  const size_t database_count = std::ranges::count(entries_ | std::views::values, request.database, &Entry::database);
  return {role_count, database_count};
}

Task<> ConnectionRegistry::cancel_statement(CancelKey key) {
  const std::optional<Entry> entry = find_entry(key.process_id);
  if (!entry || entry->secret != key.secret) co_return;
  co_await run_on_loop(*entry->loop, [&entry]() -> Task<Ok> {
    if (const std::shared_ptr<Connection> connection = entry->connection.lock()) connection->cancel_statement();
    co_return Ok{};
  });
}

Task<std::vector<SessionActivity>> ConnectionRegistry::list_sessions() const {
  std::map<EventLoop*, std::vector<std::weak_ptr<Connection>>> connections_by_loop;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [process_id, entry] : entries_) connections_by_loop[entry.loop].push_back(entry.connection);
  }
  std::vector<SessionActivity> sessions;
  for (const auto& [loop, connections] : connections_by_loop) {
    co_await run_on_loop(*loop, [&]() -> Task<Ok> {
      for (const std::weak_ptr<Connection>& weak_connection : connections) {
        if (const auto connection = weak_connection.lock()) connection->append_activity(sessions);
      }
      co_return Ok{};
    });
  }
  std::ranges::sort(sessions, {}, &SessionActivity::session_start);
  co_return sessions;
}

Task<Result<bool>> ConnectionRegistry::signal_session(SignalSession request) const {
  const std::optional<Entry> entry = find_entry(request.process_id);
  if (!entry) co_return false;
  co_return co_await run_on_loop(*entry->loop, [&]() -> Task<bool> {
    const std::shared_ptr<Connection> connection = entry->connection.lock();
    co_return connection && connection->accept_signal(request);
  });
}

void ConnectionRegistry::post_to_connections(const std::function<void(Connection&)>& function) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [process_id, entry] : entries_) {
    entry.loop->post([weak_connection = entry.connection, function] {
      if (const std::shared_ptr<Connection> connection = weak_connection.lock()) function(*connection);
    });
  }
}

std::optional<ConnectionRegistry::Entry> ConnectionRegistry::find_entry(uint32_t process_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(process_id);
  if (entry == entries_.end()) return std::nullopt;
  return entry->second;
}

}  // namespace sidedb
