// What a SessionHandler also implements if its sessions can continue on another server.
#pragma once

#include "pgwire/session_handler.h"

namespace sidedb {

enum class TransactionEffect : uint8_t { kNone, kBegin, kCommit, kRollback, kUnknown };
using TransactionEffects = std::vector<TransactionEffect>;

class RestorableSession {
 public:
  virtual ~RestorableSession() = default;

  // Names state that outlives the transaction and that another server cannot restore. Empty if there is none. It is
  // called after every statement.
  virtual std::string_view find_unrestorable_state() const = 0;
  // The text from which statement can be prepared again.
  virtual std::string_view get_statement_text(const WireStatement& statement) const = 0;
  // The effects of the statements in sql, without executing them. AND CHAIN adds a kBegin.
  virtual TransactionEffects list_transaction_effects(std::string_view sql) const = 0;
};

}  // namespace sidedb
