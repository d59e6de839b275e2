// Passes the notifications of commits to the sessions that listen. Thread-safe. They are only in memory, and a
// listening session does not outlive its primary.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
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

// The notifications of one commit. All listeners of any of their channels share it.
struct NotificationBatch {
  std::vector<NotificationPointer> notifications;
  uint64_t size_bytes = 0;
  uint64_t number = 0;        // in the order of the commits
  size_t listener_count = 0;  // of the backlogs that have it; the hub's mutex guards it
};
using NotificationBatchPointer = std::shared_ptr<NotificationBatch>;

// The hub's mutex guards the fields after wake_session.
struct NotificationListener : std::enable_shared_from_this<NotificationListener> {
  explicit NotificationListener(std::function<void()> wake) : wake_session(std::move(wake)) {}
  void post_wakeup();

  EventLoop& loop = get_current_loop();
  std::function<void()> wake_session;  // belongs to loop; null once the session has ended
  std::deque<NotificationBatchPointer> backlog;
  uint64_t backlog_bytes = 0;
  std::atomic<bool> has_overflowed = false;
};
using NotificationListenerPointer = std::shared_ptr<NotificationListener>;

class NotificationHub {
 public:
  static constexpr uint64_t kMaximumBacklogBytes = uint64_t{64} << 20;

  explicit NotificationHub(uint64_t memory_bytes) : capacity_bytes_(std::max(memory_bytes / 2, kMaximumBacklogBytes)) {}

  // listener is not on channel yet.
  void add_listener(ObjectId database, const std::string& channel, NotificationListenerPointer listener);
  void remove_listener(ObjectId database, const std::string& channel, const NotificationListenerPointer& listener);
  void publish_notifications(ObjectId database, std::vector<NotificationPointer> notifications);
  // The oldest batches of the backlog, which keeps them, until they have minimum_bytes.
  std::vector<NotificationBatchPointer> list_batches(NotificationListener& listener, uint64_t minimum_bytes);
  // Removes up to batch_count of the oldest batches. Returns whether others remain.
  bool remove_batches(NotificationListener& listener, size_t batch_count);

 private:
  // These require mutex_.
  void append_to_backlog(NotificationListener& listener, const NotificationBatchPointer& batch);
  void pop_batches(NotificationListener& listener, size_t batch_count);
  void discard_backlog(NotificationListener& listener);
  // Discards the large backlogs that have waited longest, until all of them fit capacity_bytes_.
  void enforce_capacity();

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  // By database and channel.
  absl::flat_hash_map<std::pair<ObjectId, std::string>, std::vector<NotificationListenerPointer>> listeners_;
  uint64_t total_backlog_bytes_ = 0;  // each batch counts once
  uint64_t batch_count_ = 0;
  absl::flat_hash_set<NotificationListener*> lagging_listeners_;  // those with a large backlog
};

}  // namespace sidedb
