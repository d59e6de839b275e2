// pg_advisory_lock and its relatives. All are asynchronous, which confines them to the primary.
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;

bool has_name_part(const FunctionCall& call, std::string_view part) {
  return call.expression.function->name.find(part) != std::string_view::npos;
}

AdvisoryLock get_requested_lock(const FunctionCall& call) {
  const bool is_pair = call.arguments.size() == 2;
  const int64_t value =
      is_pair ? call.get_integer(0) << 32 | static_cast<uint32_t>(call.get_integer(1)) : call.get_integer(0);
  return {{value, is_pair, call.context.get_engine().get_catalog()->database.value}, has_name_part(call, "_shared")};
}

Task<Result<Value>> acquire_lock(FunctionCall call) {
  const LockScope scope = has_name_part(call, "_xact_") ? LockScope::kTransaction : LockScope::kSession;
  const LockWaitPolicy policy = has_name_part(call, "_try_") ? LockWaitPolicy::kFail : LockWaitPolicy::kWait;
  const LockTimeoutScope timeout(*call.context.session);
  SIDEDB_CO_ASSIGN(const bool is_acquired,
                   co_await call.context.get_engine().acquire_advisory_lock(get_requested_lock(call), scope, policy));
  if (is_acquired && scope == LockScope::kSession) call.context.can_restart = false;  // such locks are counted
  co_return call.get_result_type() == kVoid ? Value::make_string("") : Value::make_boolean(is_acquired);
}

Task<Result<Value>> release_lock(FunctionCall call) {
  const AdvisoryLock lock = get_requested_lock(call);
  call.context.can_restart = false;
  const bool was_held = call.context.get_engine().release_advisory_lock(lock);
  if (!was_held) {
    call.context.session->connection.send_notice(Severity::kWarning,
                                                 make_error(ErrorCode::kWarning, "you don't own a lock of type {}",
                                                            lock.is_shared ? "ShareLock" : "ExclusiveLock"));
  }
  co_return Value::make_boolean(was_held);
}

Task<Result<Value>> release_all_locks(FunctionCall call) {
  call.context.get_engine().release_advisory_locks();
  co_return Value::make_string("");
}

}  // namespace

void register_advisory_lock_functions(FunctionRegistry& registry) {
  const auto add_functions = [&](std::initializer_list<std::string_view> names, TypeId result_type, auto* compute) {
    for (const std::string_view name : names) {
      registry.add_function({name, {kBigint}, result_type, nullptr, Function::kVolatile, compute});
      registry.add_function({name, {kInteger, kInteger}, result_type, nullptr, Function::kVolatile, compute});
    }
  };
  add_functions(
      {"pg_advisory_lock", "pg_advisory_lock_shared", "pg_advisory_xact_lock", "pg_advisory_xact_lock_shared"}, kVoid,
      acquire_lock);
  add_functions({"pg_try_advisory_lock", "pg_try_advisory_lock_shared", "pg_try_advisory_xact_lock",
                 "pg_try_advisory_xact_lock_shared"},
                kBoolean, acquire_lock);
  add_functions({"pg_advisory_unlock", "pg_advisory_unlock_shared"}, kBoolean, release_lock);
  registry.add_function({"pg_advisory_unlock_all", {}, kVoid, nullptr, Function::kVolatile, release_all_locks});
}

}  // namespace sidedb
