#include "primary/notifications/session_notifications.h"

#include "runtime/detachable_section.h"

namespace sidedb {
namespace {

// A listener without a backlog can take any one transaction.
constexpr uint64_t kMaximumActionBytes = NotificationHub::kMaximumBacklogBytes / 2;
constexpr size_t kMaximumChannelCount = 100'000;
constexpr uint64_t kBytesPerChannel = 320;  // in the session and in the hub

}  // namespace

SessionNotifications::~SessionNotifications() {
  if (!listener_) return;
  leave_channels("");
  listener_->wake_session = nullptr;
  hub_.remove_batches(*listener_, SIZE_MAX);
}

Status SessionNotifications::add_action(ActionKind kind, Notification notification) {
  const uint64_t size_bytes = estimate_notification_bytes(notification);
  if (action_memory_.get_size_bytes() + size_bytes > kMaximumActionBytes) {
    return make_error(ErrorCode::kProgramLimitExceeded, "the notifications of one transaction exceed {} bytes",
                      kMaximumActionBytes);
  }
  if (const Status status = action_memory_.add_bytes(memory_, size_bytes); !status) {
    action_memory_.remove_bytes(size_bytes);
    return status;
  }
  actions_.push_back({kind, std::make_shared<const Notification>(std::move(notification))});
  return Ok{};
}

Status SessionNotifications::send_notification(Notification notification) {
  if (sent_notifications_.contains({notification.channel, notification.payload})) return Ok{};
  SIDEDB_TRY(add_action(ActionKind::kNotify, std::move(notification)));
  const Notification& stored = *actions_.back().notification;
  sent_notifications_.emplace(stored.channel, stored.payload);
  return Ok{};
}

Status SessionNotifications::listen(std::string channel, std::function<void()> wake_session) {
  if (channels_.size() >= kMaximumChannelCount && !channels_.contains(channel))
    return make_error(ErrorCode::kProgramLimitExceeded, "the session listens on {} channels", channels_.size());
  if (!listener_) listener_ = std::make_shared<NotificationListener>(std::move(wake_session));
  return add_action(ActionKind::kListen, {.channel = std::move(channel)});
}

Status SessionNotifications::unlisten(std::string channel) {
  return add_action(ActionKind::kUnlisten, {.channel = std::move(channel)});
}

void SessionNotifications::leave_channels(const std::string& channel) {
  if (channels_.erase(channel) > 0) hub_.remove_listener(database_, channel, listener_);
  if (!channel.empty()) return;
  for (const std::string& each : std::exchange(channels_, {})) hub_.remove_listener(database_, each, listener_);
}

void SessionNotifications::undo_actions(size_t kept_count) {
  const DetachableSection section(action_memory_.get_size_bytes());
  for (; actions_.size() > kept_count; actions_.pop_back()) {
    const auto& [kind, notification] = actions_.back();
    action_memory_.remove_bytes(estimate_notification_bytes(*notification));
    if (kind == ActionKind::kNotify) sent_notifications_.erase({notification->channel, notification->payload});
  }
  if (kept_count > 0) return;
  actions_.shrink_to_fit();
  sent_notifications_.rehash(0);
}

// As in PostgreSQL, the session's own notifications meet the channels that it has after the commit.
void SessionNotifications::commit_actions() {
  if (actions_.empty()) return;
  std::vector<NotificationPointer> notifications;
  for (const auto& [kind, notification] : actions_) {
    const std::string& channel = notification->channel;
    if (kind == ActionKind::kNotify) notifications.push_back(notification);
    if (kind == ActionKind::kUnlisten) leave_channels(channel);
    if (kind == ActionKind::kListen && channels_.insert(channel).second)
      hub_.add_listener(database_, channel, listener_);
  }
  if (channels_.empty() && listener_) {
    hub_.remove_batches(*listener_, SIZE_MAX);
    next_notification_index_ = 0;
  }
  std::ignore = channel_memory_.set_bytes(memory_, channels_.size() * kBytesPerChannel);
  if (!notifications.empty()) hub_.publish_notifications(database_, std::move(notifications));
}

bool SessionNotifications::take_notifications(uint64_t limit_bytes,
                                              const std::function<void(const Notification&)>& consume) {
  if (!listener_) return false;
  const std::vector<NotificationBatchPointer> batches = hub_.list_batches(*listener_, limit_bytes);
  if (batches.empty()) return false;
  session_.observe_latest_commit();
  size_t batch_index = 0;
  for (uint64_t size_bytes = 0; batch_index < batches.size() && size_bytes < limit_bytes;) {
    const std::vector<NotificationPointer>& notifications = batches[batch_index]->notifications;
    const Notification& notification = *notifications[next_notification_index_];
    size_bytes += estimate_notification_bytes(notification);
    if (channels_.contains(notification.channel)) consume(notification);
    if (++next_notification_index_ < notifications.size()) continue;
    next_notification_index_ = 0;
    ++batch_index;
  }
  const bool has_backlog = hub_.remove_batches(*listener_, batch_index);
  if (has_backlog) listener_->post_wakeup();
  return has_backlog;
}

Status SessionNotifications::check_backlog() const {
  if (!listener_ || !listener_->has_overflowed) return Ok{};
  return Error{ErrorCode::kProgramLimitExceeded,
               "terminating connection because too many notifications are waiting for it"};
}

}  // namespace sidedb
