// The entry point of the primary's SQL layer.
#pragma once

#include "common/settings.h"
#include "pgwire/session_handler.h"
#include "sql/engine.h"
#include "sql/statement_cache.h"

namespace sidedb {

// The handler of one connection, for WireServerOptions::create_handler. statement_cache is that of the connection's
// event loop. settings, statement_cache and connection must outlive the handler.
std::unique_ptr<SessionHandler> create_sql_session(std::unique_ptr<EngineSession> engine, const Settings& settings,
                                                   StatementCache& statement_cache, SessionContext& connection);

}  // namespace sidedb
