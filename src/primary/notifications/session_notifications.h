// A session's channels, and the LISTEN, UNLISTEN and NOTIFY of its open transaction.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "primary/notifications/notification_hub.h"
#include "runtime/memory_account.h"
#include "sql/engine.h"

namespace sidedb {

// Belongs to the event loop of session. Its constructor's arguments outlive it.
class SessionNotifications final : public NotificationAccess {
 public:
  SessionNotifications(NotificationHub& hub, EngineSession& session, MemoryAccount& memory)
      : hub_(hub), session_(session), memory_(memory), database_(session.get_catalog()->database) {}
  SessionNotifications(const SessionNotifications&) = delete;
  SessionNotifications& operator=(const SessionNotifications&) = delete;
  ~SessionNotifications();

  Status send_notification(Notification notification) override;
  Status listen(std::string channel, std::function<void()> wake_session) override;
  Status unlisten(std::string channel) override;
  std::vector<std::string> list_channels() const override { return {channels_.begin(), channels_.end()}; }
  bool is_listening() const override { return !channels_.empty(); }
  bool take_notifications(uint64_t limit_bytes, const std::function<void(const Notification&)>& consume) override;
  Status check_backlog() const override;

  size_t get_action_count() const { return actions_.size(); }
  bool has_sent_notifications() const { return !sent_notifications_.empty(); }
  // Discards the actions since get_action_count() returned kept_count.
  void undo_actions(size_t kept_count);
  // Call it once the commit is visible.
  void commit_actions();

 private:
  enum class ActionKind : uint8_t { kListen, kUnlisten, kNotify };
  struct Action {
    ActionKind kind;
    NotificationPointer notification;  // for the first two kinds, only its channel is set
  };

  Status add_action(ActionKind kind, Notification notification);
  void leave_channels(const std::string& channel);

  NotificationHub& hub_;
  EngineSession& session_;
  MemoryAccount& memory_;
  const ObjectId database_;
  NotificationListenerPointer listener_;  // null before the first LISTEN
  size_t next_notification_index_ = 0;    // in the oldest batch of the backlog
  std::set<std::string> channels_;
  std::vector<Action> actions_;
  absl::flat_hash_set<std::pair<std::string_view, std::string_view>> sent_notifications_;  // they view actions_
  MemoryCharge action_memory_;
  MemoryCharge channel_memory_;
};

}  // namespace sidedb
