#include "sql/system/session_activity.h"

#include <fmt/ranges.h>

#include "catalog/databases.h"
#include "pgwire/activity/cluster_sessions.h"
#include "sql/system/system_catalog.h"

namespace sidedb {
namespace {

// A statement sees one state of the sessions, however many rows it has.
Task<Result<const std::vector<SessionActivity>*>> read_sessions(ExecutionContext& context) {
  static constexpr char kStateKey = 0;
  auto& state = context.get_node_state<std::shared_ptr<const ClusterSessions>>(&kStateKey);
  if (state) co_return &state->sessions;
  SessionContext& connection = context.session->connection;
  const ClusterConfig* cluster = connection.get_startup_request().cluster;
  if (cluster == nullptr)
    co_return make_error(ErrorCode::kFeatureNotSupported, "an offloaded statement cannot list sessions");
  state = co_await list_cluster_sessions(*cluster);
  uint64_t size_bytes = 0;
  for (const SessionActivity& session : state->sessions)
    size_bytes += sizeof session + session.query.size() + std::span(session.locks).size_bytes();
  SIDEDB_CO_TRY(context.count_buffered_bytes(size_bytes));
  if (!state->silent_nodes.empty()) {
    connection.send_notice(Severity::kWarning,
                           make_error(ErrorCode::kWarning, "the sessions of nodes that do not answer are omitted: {}",
                                      fmt::join(state->silent_nodes, ", ")));
  }
  co_return &state->sessions;
}

// Null if there is none.
Task<Result<const SessionActivity*>> find_session(ExecutionContext& context, int64_t process_id) {
  SIDEDB_CO_ASSIGN(const std::vector<SessionActivity>* sessions, co_await read_sessions(context));
  const auto session = std::ranges::find(*sessions, process_id, &SessionActivity::process_id);
  co_return session == sessions->end() ? nullptr : &*session;
}

const SessionAuthorization& get_session_authorization(const ExecutionContext& context) {
  return context.session->connection.get_settings().get_authorization();
}

const DatabaseRole* find_login_role(const SessionAuthorization& authorization, const SessionActivity& session) {
  const auto& roles = authorization.get_access().roles;
  return roles.contains(session.role) ? &roles.at(session.role) : nullptr;
}

SystemValue select_or_null(bool is_set, SystemValue value) { return is_set ? std::move(value) : nullptr; }

Task<Status> generate_activity_rows(ExecutionContext& context, SystemRowSink add_row) {
  SIDEDB_CO_ASSIGN(const std::vector<SessionActivity>* sessions, co_await read_sessions(context));
  const SessionAuthorization& authorization = get_session_authorization(context);
  for (const SessionActivity& session : *sessions) {
    const DatabaseRole* role = find_login_role(authorization, session);
    const bool is_visible = authorization.get_current_roles().has_privileges_of(session.role);
    const bool is_waiting = !session.locks.empty() && !session.locks.back().is_granted;
    const bool has_wait_event = is_visible && (is_waiting || session.state != "active");
    add_row({compute_database_oid(find_database_id(authorization.get_access(), session.database)), session.database,
             session.process_id, session.role.value, role != nullptr ? SystemValue(role->name) : nullptr,
             session.application_name, select_or_null(is_visible, session.session_start),
             select_or_null(is_visible && session.transaction_start, session.transaction_start.value_or(0)),
             select_or_null(is_visible && session.query_start, session.query_start.value_or(0)),
             select_or_null(is_visible, session.state_change),
             select_or_null(has_wait_event, is_waiting ? "Lock" : "Client"),
             select_or_null(has_wait_event, is_waiting ? session.locks.back().type : "ClientRead"),
             select_or_null(is_visible, session.state), is_visible ? session.query : "<insufficient privilege>",
             select_or_null(is_visible, "client backend"), session.node});
  }
  co_return Ok{};
}

Task<Status> generate_lock_rows(ExecutionContext& context, SystemRowSink add_row) {
  SIDEDB_CO_ASSIGN(const std::vector<SessionActivity>* sessions, co_await read_sessions(context));
  for (const SessionActivity& session : *sessions) {
    for (const LockActivity& lock : session.locks) {
      const bool is_advisory = lock.advisory_key_parts != 0;
      add_row({lock.type,
               select_or_null(lock.type != "transactionid",
                              compute_database_oid(
                                  find_database_id(get_session_authorization(context).get_access(), session.database))),
               select_or_null(lock.relation_oid != 0, lock.relation_oid),
               select_or_null(is_advisory, lock.advisory_key >> 32),
               select_or_null(is_advisory, static_cast<uint32_t>(lock.advisory_key)),
               select_or_null(is_advisory, lock.advisory_key_parts), session.process_id, lock.mode, lock.is_granted});
    }
  }
  co_return Ok{};
}

Task<Result<Value>> list_blocking_process_ids(FunctionCall call) {
  SIDEDB_CO_ASSIGN(const SessionActivity* session, co_await find_session(call.context, call.get_integer(0)));
  std::vector<int64_t> process_ids;
  if (session != nullptr)
    process_ids.assign(session->blocking_process_ids.begin(), session->blocking_process_ids.end());
  co_return make_integer_array(TypeId::kIntegerArray, process_ids);
}

template <bool kTerminates>
Task<Result<Value>> signal_backend(FunctionCall call) {
  SessionContext& connection = call.context.session->connection;
  const int64_t process_id = call.get_integer(0);
  SIDEDB_CO_ASSIGN(const SessionActivity* session, co_await find_session(call.context, process_id));
  if (session == nullptr) {
    connection.send_notice(Severity::kWarning,
                           make_error(ErrorCode::kWarning, "no session has process id {}", process_id));
    co_return Value::make_boolean(false);
  }
  const SessionAuthorization& authorization = get_session_authorization(call.context);
  const EffectiveRoles& roles = authorization.get_current_roles();
  const DatabaseRole* role = find_login_role(authorization, *session);
  if (!roles.is_superuser && (role == nullptr || role->is_superuser || !roles.has_privileges_of(session->role))) {
    co_return Error{ErrorCode::kInsufficientPrivilege,
                    kTerminates ? "permission denied to terminate process" : "permission denied to cancel query",
                    "It takes the privileges of the session's role, and only a superuser may signal a superuser."};
  }
  call.context.can_restart = false;
  SIDEDB_CO_ASSIGN(const bool is_signaled,
                   co_await signal_session(*connection.get_startup_request().cluster, *session, kTerminates));
  co_return Value::make_boolean(is_signaled);
}

}  // namespace

std::vector<SystemRelation> define_activity_catalogs() {
  return {
      {.name = "pg_stat_activity",
       .column_declarations =
           "datid oid, datname name, pid int4, leader_pid int4 NULL, usesysid oid, usename name, application_name "
           "text, "
           "client_addr text NULL, client_hostname text NULL, client_port int4 NULL, backend_start timestamptz, "
           "xact_start timestamptz, query_start timestamptz, state_change timestamptz, wait_event_type text, "
           "wait_event text, state text, backend_xid xid NULL, backend_xmin xid NULL, query_id int8 NULL, query text, "
           "backend_type text, node text",
       .generate_live_rows = generate_activity_rows},
      {.name = "pg_locks",
       .column_declarations =
           "locktype text, database oid, relation oid, page int4 NULL, tuple int2 NULL, virtualxid text NULL, "
           "transactionid xid NULL, classid oid, objid oid, objsubid int2, virtualtransaction text NULL, pid int4, "
           "mode text, granted bool, fastpath bool f, waitstart timestamptz NULL",
       .generate_live_rows = generate_lock_rows}};
}

void register_activity_functions(FunctionRegistry& registry) {
  using enum TypeId;
  constexpr uint8_t kVolatile = Function::kVolatile;
  registry.add_function({"pg_blocking_pids", {kInteger}, kIntegerArray, nullptr, kVolatile, list_blocking_process_ids});
  registry.add_function({"pg_cancel_backend", {kInteger}, kBoolean, nullptr, kVolatile, signal_backend<false>});
  registry.add_function({"pg_terminate_backend", {kInteger}, kBoolean, nullptr, kVolatile, signal_backend<true>});
}

}  // namespace sidedb
