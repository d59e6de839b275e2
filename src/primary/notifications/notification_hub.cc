#include "primary/notifications/notification_hub.h"

#include <algorithm>

namespace sidedb {
namespace {

// A smaller backlog is never discarded.
constexpr uint64_t kLargeBacklogBytes = uint64_t{64} << 10;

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
  if (listener.backlog_bytes + batch->size_bytes > kMaximumBacklogBytes) discard_backlog(listener);
  if (listener.has_overflowed) return;
  if (listener.backlog.empty()) listener.post_wakeup();
  listener.backlog.push_back(batch);
  listener.backlog_bytes += batch->size_bytes;
  if (listener.backlog_bytes > kLargeBacklogBytes) lagging_listeners_.insert(&listener);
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
  batch->number = ++batch_count_;
  for (const std::string_view channel : channels) {
    const auto listeners = listeners_.find({database, std::string(channel)});
    if (listeners == listeners_.end()) continue;
    for (const NotificationListenerPointer& listener : listeners->second) append_to_backlog(*listener, batch);
  }
  enforce_capacity();
}

void NotificationHub::discard_backlog(NotificationListener& listener) {
  listener.has_overflowed = true;
  pop_batches(listener, SIZE_MAX);
}

void NotificationHub::enforce_capacity() {
  if (total_backlog_bytes_ <= capacity_bytes_) return;
  std::vector<NotificationListener*> listeners(lagging_listeners_.begin(), lagging_listeners_.end());
  std::ranges::sort(listeners, {},
                    [](const NotificationListener* listener) { return listener->backlog.front()->number; });
  for (NotificationListener* listener : listeners) {
    if (total_backlog_bytes_ > capacity_bytes_) discard_backlog(*listener);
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
  pop_batches(listener, batch_count);
  return !listener.backlog.empty();
}

void NotificationHub::pop_batches(NotificationListener& listener, size_t batch_count) {
  for (; batch_count > 0 && !listener.backlog.empty(); --batch_count, listener.backlog.pop_front()) {
    const NotificationBatchPointer& batch = listener.backlog.front();
    listener.backlog_bytes -= batch->size_bytes;
    total_backlog_bytes_ -= sizeof batch + (--batch->listener_count == 0 ? batch->size_bytes : 0);
  }
  if (listener.backlog_bytes <= kLargeBacklogBytes) lagging_listeners_.erase(&listener);
}

}  // namespace sidedb
