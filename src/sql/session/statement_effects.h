// What the statements of a text would do to their session and its transaction block.
#pragma once

#include "catalog/catalog.h"
#include "pgwire/portal_store.h"
#include "pgwire/resumption/restorable_session.h"

namespace sidedb {

// See RestorableSession::list_statement_effects().
std::optional<StatementEffects> parse_statement_effects(std::string_view sql, const Catalog& catalog,
                                                        const PortalStore& portals);

}  // namespace sidedb
