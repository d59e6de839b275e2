#include "pgwire/connection_limits.h"

#include "catalog/databases.h"
#include "pgwire/activity/cluster_sessions.h"

namespace sidedb {

Task<Status> check_connection_limits(const ClusterConfig* cluster, const ConnectionRegistry& registry, Login login,
                                     std::string database) {
  const int32_t role_limit = get_login_options(*login.access, login.role).connection_limit;
  const CountSessions request{login.role, find_database_id(*login.access, database)};
  const int32_t database_limit = get_database_connection_limit(*login.access, request.database);
  if (std::max(role_limit, database_limit) == kNoConnectionLimit) co_return Ok{};
  if (login.access->roles.at(login.role).is_superuser) co_return Ok{};
  SessionCounts counts = registry.count_sessions(request);
  if (cluster != nullptr) {
    const SessionCounts cluster_counts = co_await count_cluster_sessions(*cluster, request);
    counts = {std::max(counts.role_count, cluster_counts.role_count),
              std::max(counts.database_count, cluster_counts.database_count)};
  }
  if (role_limit != kNoConnectionLimit && std::cmp_greater(counts.role_count, role_limit)) {
    co_return make_error(ErrorCode::kTooManyConnections, "too many connections for role \"{}\"", login.user_name);
  }
  if (database_limit != kNoConnectionLimit && std::cmp_greater(counts.database_count, database_limit)) {
    co_return make_error(ErrorCode::kTooManyConnections, "too many connections for database \"{}\"", database);
  }
  co_return Ok{};
}

}  // namespace sidedb
