#include "primary/notifications/notification_hub.h"

#include <absl/container/flat_hash_set.h>

namespace sidedb {
namespace {

// While all backlogs together exceed the first size, each may only have the second.
constexpr uint64_t kMaximumTotalBacklogBytes = uint64_t{1} << 30;
constexpr uint64_t kGuaranteedBacklogBytes = uint64_t{256} << 10;

}  // namespace

void NotificationListener::post_wakeup() {
  loop.post([self = shared_from_this()] {
    if (self->wake_session) self->wake_session();
  });
}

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

void NotificationHub::append_to_backlog(NotificationListener& listener, const NotificationBatchPointer& batch) {
  if (!listener.backlog.empty() && listener.backlog.back() == batch) return;
  const uint64_t limit_bytes =
      total_backlog_bytes_ > kMaximumTotalBacklogBytes ? kGuaranteedBacklogBytes : kMaximumBacklogBytes;
  if (listener.backlog_bytes + batch->size_bytes > limit_bytes) listener.has_overflowed = true;
  if (listener.has_overflowed) return;
  if (listener.backlog.empty()) listener.post_wakeup();
  listener.backlog.push_back(batch);
  listener.backlog_bytes += batch->size_bytes;
  total_backlog_bytes_ += sizeof batch + (batch->listener_count++ == 0 ? batch->size_bytes : 0);
}

void NotificationHub::publish_notifications(ObjectId database, std::vector<NotificationPointer> notifications) {
  const auto batch = std::make_shared<NotificationBatch>(std::move(notifications));
  absl::flat_hash_set<std::string_view> channels;
  for (const NotificationPointer& notification : batch->notifications) {
    batch->size_bytes += estimate_notification_bytes(*notification);
    channels.insert(notification->channel);
  }
  const std::scoped_lock lock(mutex_);
  for (const std::string_view channel : channels) {
    const auto listeners = listeners_.find({database, std::string(channel)});
    if (listeners == listeners_.end()) continue;
    for (const NotificationListenerPointer& listener : listeners->second) append_to_backlog(*listener, batch);
  }
}

std::vector<NotificationBatchPointer> NotificationHub::list_batches(NotificationListener& listener,
                                                                    uint64_t minimum_bytes) {
  const std::scoped_lock lock(mutex_);
  std::vector<NotificationBatchPointer> batches;
  for (uint64_t size_bytes = 0; size_bytes < minimum_bytes && batches.size() < listener.backlog.size();) {
    size_bytes += batches.emplace_back(listener.backlog[batches.size()])->size_bytes;
  }
  return batches;
}

bool NotificationHub::remove_batches(NotificationListener& listener, size_t batch_count) {
  const std::scoped_lock lock(mutex_);
  for (; batch_count > 0 && !listener.backlog.empty(); --batch_count, listener.backlog.pop_front()) {
    const NotificationBatchPointer& batch = listener.backlog.front();
    listener.backlog_bytes -= batch->size_bytes;
    total_backlog_bytes_ -= sizeof batch + (--batch->listener_count == 0 ? batch->size_bytes : 0);
  }
  return !listener.backlog.empty();
}

}  // namespace sidedb
