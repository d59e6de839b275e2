// Whether a statement may change its session, by itself or through the code that it can reach.
#pragma once

#include "catalog/catalog.h"
#include "pgwire/portal_store.h"

namespace sidedb {

// Such changes are settings that outlast the transaction, temporary objects, LISTEN, and the session's advisory locks.
// The search follows names without binding them, into routines, views, triggers, defaults, checks and the statements of
// portals. So it may return true for a statement that changes nothing, as for each EXECUTE of PL/pgSQL.
bool may_change_session(std::string_view sql, const Catalog& catalog, const PortalStore& portals);

}  // namespace sidedb
