// What the statements of a text would do to their session and its transaction block.
#pragma once

#include "pgwire/resumption/restorable_session.h"

namespace sidedb {

// See RestorableSession::list_statement_effects().
std::optional<StatementEffects> parse_statement_effects(std::string_view sql);

}  // namespace sidedb
