// The engine's part of LISTEN and NOTIFY.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/result.h"

namespace sidedb {

struct Notification {
  uint32_t process_id = 0;  // of the sender
  std::string channel;
  std::string payload;
};

// One session's access. It belongs to the connection's event loop.
class NotificationAccess {
 public:
  // These take effect when the transaction commits.
  virtual Status send_notification(Notification notification) = 0;
  // wake_session is called on this loop when notifications have arrived, for as long as the session exists.
  virtual Status listen(std::string channel, std::function<void()> wake_session) = 0;
  // An empty channel stands for all.
  virtual Status unlisten(std::string channel) = 0;

  virtual std::vector<std::string> list_channels() const = 0;
  virtual bool is_listening() const = 0;
  // Passes those that have arrived to consume, in order. Show them only after EngineSession::wait_until_durable().
  // It stops after about limit_bytes, and then wakes the session again and returns true.
  virtual bool take_notifications(uint64_t limit_bytes, const std::function<void(const Notification&)>& consume) = 0;
  // Fails once notifications have been dropped because the session did not take them. The connection must then end.
  virtual Status check_backlog() const = 0;

 protected:
  ~NotificationAccess() = default;
};

}  // namespace sidedb
