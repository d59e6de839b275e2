#include "primary/notifications/notification_hub.h"

namespace sidedb {
namespace {

// While all backlogs together exceed the first size, each may only have the second.
constexpr uint64_t kMaximumTotalBacklogBytes = uint64_t{1} << 30;
constexpr uint64_t kGuaranteedBacklogBytes = uint64_t{256} << 10;

}  // namespace

void NotificationHub::add_listener(ObjectId database, const std::string& channel,
                                   NotificationListenerPointer listener) {
  const std::scoped_lock lock(mutex_);
  listeners_[{database, channel}].push_back(std::move(listener));
}

void NotificationHub::remove_listener(ObjectId database, const std::string& channel,
                                      const NotificationListenerPointer& listener) {
  const std::scoped_lock lock(mutex_);
  std::vector<NotificationListenerPointer>& listeners = listeners_.at({database, channel});
  std::erase(listeners, listener);
  if (listeners.empty()) listeners_.erase({database, channel});
}

void NotificationHub::append_to_backlog(const NotificationListenerPointer& listener,
                                        const NotificationPointer& notification) {
  const uint64_t size_bytes = estimate_notification_bytes(*notification);
  const uint64_t limit_bytes =
      total_backlog_bytes_ > kMaximumTotalBacklogBytes ? kGuaranteedBacklogBytes : kMaximumBacklogBytes;
  if (listener->backlog_bytes + size_bytes > limit_bytes) listener->has_overflowed = true;
  if (listener->has_overflowed) return;
  if (listener->backlog.empty()) {
    listener->loop.post([listener] {
      if (listener->wake_session) listener->wake_session();
    });
  }
  listener->backlog.push_back(notification);
  listener->backlog_bytes += size_bytes;
  total_backlog_bytes_ += size_bytes;
}

void NotificationHub::publish_notifications(ObjectId database, std::span<const NotificationPointer> notifications) {
  const std::scoped_lock lock(mutex_);
  for (const NotificationPointer& notification : notifications) {
    const auto listeners = listeners_.find({database, notification->channel});
    if (listeners == listeners_.end()) continue;
    for (const NotificationListenerPointer& listener : listeners->second) append_to_backlog(listener, notification);
  }
}

std::vector<NotificationPointer> NotificationHub::take_backlog(NotificationListener& listener) {
  const std::scoped_lock lock(mutex_);
  total_backlog_bytes_ -= std::exchange(listener.backlog_bytes, 0);
  return std::exchange(listener.backlog, {});
}

}  // namespace sidedb
