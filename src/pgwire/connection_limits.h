// CONNECTION LIMIT of a role and of the database, over all SQL endpoints of a cluster.
#pragma once

#include "pgwire/connection_registry.h"

namespace sidedb {

// kTooManyConnections if the session of login, which registry already has, exceeds a limit. Since each session is
// registered before it counts the others, concurrent logins cannot exceed a limit together. A node that does not
// respond counts as having no session. cluster may be null.
Task<Status> check_connection_limits(const ClusterConfig* cluster, const ConnectionRegistry& registry, Login login,
                                     std::string database);

}  // namespace sidedb
