// What the statements of a text would do to a transaction block.
#pragma once

#include "pgwire/resumption/restorable_session.h"

namespace sidedb {

// See RestorableSession::list_transaction_effects().
TransactionEffects parse_transaction_effects(std::string_view sql);

}  // namespace sidedb
