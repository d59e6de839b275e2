// Passes the notifications of commits to the sessions that listen. Thread-safe. They are only in memory, and a
// listening session does not outlive its primary.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "common/ids.h"
#include "runtime/environment.h"
#include "sql/notifications.h"

namespace sidedb {

using NotificationPointer = std::shared_ptr<const Notification>;

inline uint64_t estimate_notification_bytes(const Notification& notification) {
  constexpr uint64_t kOverheadBytes = 128;
  return kOverheadBytes + notification.channel.size() + notification.payload.size();
}

// The hub's mutex guards the fields after wake_session.
struct NotificationListener {
  EventLoop& loop;
  std::function<void()> wake_session;  // belongs to loop; null once the session has ended
  std::vector<NotificationPointer> backlog;
  uint64_t backlog_bytes = 0;
  std::atomic<bool> has_overflowed = false;
};
using NotificationListenerPointer = std::shared_ptr<NotificationListener>;

class NotificationHub {
 public:
  static constexpr uint64_t kMaximumBacklogBytes = uint64_t{64} << 20;

  // listener is not on channel yet.
  void add_listener(ObjectId database, const std::string& channel, NotificationListenerPointer listener);
  void remove_listener(ObjectId database, const std::string& channel, const NotificationListenerPointer& listener);
  void publish_notifications(ObjectId database, std::span<const NotificationPointer> notifications);
  std::vector<NotificationPointer> take_backlog(NotificationListener& listener);

 private:
  void append_to_backlog(const NotificationListenerPointer& listener, const NotificationPointer& notification);

  std::mutex mutex_;
  // By database and channel.
  absl::flat_hash_map<std::pair<ObjectId, std::string>, std::vector<NotificationListenerPointer>> listeners_;
  uint64_t total_backlog_bytes_ = 0;
};

}  // namespace sidedb
