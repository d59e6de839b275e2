// pg_notify and pg_listening_channels.
#include "sql/functions/set_returning_functions.h"
#include "sql/notifications.h"
#include "sql/session/notification_statements.h"

namespace sidedb {
namespace {

// It is asynchronous, which confines it to the row executor of the session.
Task<Result<Value>> notify_channel(FunctionCall call) {
  const auto get_text = [&](size_t index) { return call.arguments[index].is_null() ? "" : call.get_string(index); };
  SIDEDB_CO_TRY(send_notification(*call.context.session, get_text(0), get_text(1)));
  call.context.can_restart = false;
  co_return Value::make_string("");
}

Result<RowGenerator> start_channel_list(const FunctionCall& call) {
  const NotificationAccess* access = call.context.get_engine().find_notifications();
  return [channels = access == nullptr ? std::vector<std::string>() : access->list_channels(),
          index = size_t{0}](std::span<Value> columns) mutable -> Result<bool> {
    if (index == channels.size()) return false;
    columns[0] = Value::make_string(channels[index++]);
    return true;
  };
}

}  // namespace

void register_notification_functions(FunctionRegistry& registry) {
  using enum TypeId;
  registry.add_function(
      {"pg_notify", {kText, kText}, kVoid, nullptr, Function::kVolatile | Function::kAcceptsNull, notify_channel});
  add_set_returning_function(registry, {"pg_listening_channels", {}, kText, nullptr, Function::kVolatile},
                             {start_channel_list});
}

}  // namespace sidedb
