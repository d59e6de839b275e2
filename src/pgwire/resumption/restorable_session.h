// What a SessionHandler also implements if its sessions can continue on another server.
#pragma once

#include "pgwire/session_handler.h"

namespace sidedb {

enum class BlockEffect : uint8_t { kNone, kBegin, kCommit, kRollback };

struct StatementEffect {
  BlockEffect block = BlockEffect::kNone;
  bool is_chained = false;       // AND CHAIN
  bool is_repeatable = false;    // it affects only the session, so a new server may execute it again
  bool changes_session = false;  // once its transaction commits
  bool clears_failure = false;   // ROLLBACK TO
  // Each is empty for other commands.
  std::string prepared_name;  // PREPARE
  std::string executed_name;  // EXECUTE
  std::string declared_name;  // DECLARE
};
using StatementEffects = std::vector<StatementEffect>;

class RestorableSession {
 public:
  virtual ~RestorableSession() = default;

  // Names state that outlives the transaction and that another server cannot restore, whether the open transaction
  // commits or not. Empty if there is none. It is called after every statement.
  virtual std::string_view find_unrestorable_state() = 0;
  // Whether the commit of the open transaction may add such state.
  virtual bool may_commit_unrestorable_state() const = 0;
  // Rolls back any open transaction, and leaves a failed block without savepoints. In it, the commands on savepoints
  // succeed without effect, because psycopg and TypeORM cannot end a transaction in which one has failed.
  virtual void enter_lost_block() = 0;
  virtual std::string_view get_statement_text(const WireStatement& statement) const = 0;
  // The input of restore_statement(). Call it under the settings with which statement was prepared.
  virtual std::string serialize_statement(const WireStatement& statement) const = 0;
  // Takes no lock. If the statement does not suit the present schema, only its executions fail, while that lasts.
  virtual Result<WireStatementPointer> restore_statement(std::string_view serialized_statement) = 0;
  // The effects of the statements in sql, without executing them. nullopt if sql cannot be parsed.
  virtual std::optional<StatementEffects> list_statement_effects(std::string_view sql) const = 0;
};

}  // namespace sidedb
