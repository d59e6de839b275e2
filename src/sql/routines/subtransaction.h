// The savepoint of a block with an EXCEPTION clause.
#pragma once

#include "sql/constraints/foreign_key_queue.h"

namespace sidedb {

// Its destruction releases the savepoint and keeps the effects since then.
class Subtransaction {
 public:
  explicit Subtransaction(SessionState& session)
      : session_(session),
        index_(session.engine.get_savepoint_count()),
        settings_(session.connection.get_settings().get_mark()),
        foreign_keys_(get_foreign_key_queue(session).get_mark()) {
    session.engine.create_savepoint();
    if (session.transaction.isolation_level == IsolationLevel::kSerializable)
      get_foreign_key_queue(session).set_has_serializable_savepoint(true);
  }
  Subtransaction(const Subtransaction&) = delete;
  Subtransaction& operator=(const Subtransaction&) = delete;
  ~Subtransaction() { session_.engine.release_savepoint(index_); }

  void roll_back() {
    session_.engine.roll_back_to_savepoint(index_);
    session_.forget_rolled_back_sequences();
    session_.connection.get_settings().roll_back_to_mark(settings_);
    get_foreign_key_queue(session_).roll_back_to_mark(foreign_keys_);
  }

 private:
  SessionState& session_;
  const size_t index_;
  const SessionSettings::Mark settings_;
  const ForeignKeyQueue::Mark foreign_keys_;
};

}  // namespace sidedb
