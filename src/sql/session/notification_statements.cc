#include "sql/session/notification_statements.h"

#include "sql/notifications.h"

namespace sidedb {
namespace {

// PostgreSQL's limits.
constexpr size_t kMaximumChannelBytes = 63;
constexpr size_t kMaximumPayloadBytes = 7999;

Result<NotificationAccess*> get_notification_access(SessionState& session, std::string_view command) {
  if (NotificationAccess* access = session.engine.open_notifications(session.control.get_memory())) return access;
  return make_error(ErrorCode::kReadOnlySqlTransaction, "cannot execute {} on this endpoint; connect to the primary",
                    command);
}

}  // namespace

Status send_notification(SessionState& session, std::string_view channel, std::string_view payload) {
  SIDEDB_ASSIGN(NotificationAccess* const access, get_notification_access(session, "NOTIFY"));
  if (channel.empty()) return Error{ErrorCode::kInvalidParameterValue, "channel name cannot be empty"};
  if (channel.size() > kMaximumChannelBytes) return Error{ErrorCode::kInvalidParameterValue, "channel name too long"};
  if (payload.size() > kMaximumPayloadBytes) return Error{ErrorCode::kInvalidParameterValue, "payload string too long"};
  return access->send_notification({session.connection.get_process_id(), std::string(channel), std::string(payload)});
}

Task<Result<ExecutionResult>> execute_notification_statement(SessionState& session, const ParseNode& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_NOTIFY_STMT) {
    SIDEDB_CO_TRY(send_notification(session, node.notify_stmt->conditionname, node.notify_stmt->payload));
    co_return ExecutionResult{"NOTIFY"};
  }
  SIDEDB_CO_ASSIGN(NotificationAccess* const access, get_notification_access(session, "LISTEN"));
  const auto wake_session = [&connection = session.connection] { connection.wake_for_notifications(); };
  SIDEDB_CO_TRY(access->listen(node.listen_stmt->conditionname, wake_session));
  co_return ExecutionResult{"LISTEN"};
}

}  // namespace sidedb
