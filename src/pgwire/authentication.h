// Decides which role a client's session has.
#pragma once

#include "catalog/session_authorization.h"
#include "pgwire/client_startup.h"
#include "pgwire/wire_server.h"

namespace sidedb {

// Negotiates the protocol version and checks the user's password. The caller sends AuthenticationOk. Without
// credentials in options no password is asked for, and a name that no role has stands for the administrator.
// resumed_role is the role with which a resumed session has logged in; the user must still denote that role.
Task<Result<Login>> authenticate_client(ClientStartup& client, const StartupRequest& request,
                                        const WireServerOptions& options, std::optional<RoleId> resumed_role);

}  // namespace sidedb
