// The prepared statements and portals of one connection, by name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "pgwire/frontend_messages.h"

namespace sidedb {

enum class PortalLifetime : uint8_t { kTransaction, kSessionIfCommitted, kSession };

struct BoundPortal {
  Portal portal;                                 // without a statement if it is closed
  std::vector<WireFormat> result_formats;        // one per column
  bool is_runnable = false;                      // it has neither completed nor failed
  std::optional<std::string> completed_command;  // set once a statement that returns rows has completed
  bool is_executing = false;
  PortalLifetime lifetime = PortalLifetime::kTransaction;
  uint64_t number = 0;                        // of a named portal, ascending from 1
  std::unique_ptr<PortalState> cursor_state;  // the handler's, for FETCH
  uint64_t executed_row_count = 0;            // by Execute messages, since the last FETCH
  MemoryCharge name_memory;
};

// The unnamed statement and the unnamed portal have the empty name. Opening them replaces their predecessors, and
// reuses the unnamed portal's memory.
class PortalStore {
 public:
  // control outlives the store.
  explicit PortalStore(ComputationControl& control) : control_(control) {}

  // Frees name for add_statement(), or fails if it is in use.
  Status reserve_statement_name(std::string_view name);
  // kOutOfMemory if the session's memory account cannot hold the statement.
  Status add_statement(std::string_view name, WireStatementPointer statement, std::string_view shown_text = {});
  // For pg_stat_activity. The statement exists.
  std::string_view get_shown_text(std::string_view name) const { return statements_.at(name).shown_text; }
  Result<const WireStatementPointer*> get_statement(std::string_view name) const;
  // The portals of a closed statement stay open.
  void close_statement(std::string_view name);
  void close_all_statements();
  // Counts the shared statements whose bytes another session has returned.
  void charge_uncounted_statements();
  void start_recording_changes() { records_changes_ = true; }
  // Of the statements that were added or closed since the last call.
  absl::InlinedVector<std::string, 2> take_changed_statement_names() { return std::exchange(changed_names_, {}); }

  // Checks message against statement and decodes its parameters. The portal is valid until it is closed.
  Result<BoundPortal*> open_portal(const BindMessage& message, const WireStatementPointer& statement,
                                   TimeZone time_zone);
  // For DECLARE. The result formats are text.
  Result<BoundPortal*> open_cursor(std::string_view name, Portal portal);
  Result<BoundPortal*> get_portal(std::string_view name);
  void close_portal(std::string_view name);
  void close_all_portals();
  // The open portals that are not executing and end with their transaction.
  std::vector<BoundPortal*> list_idle_portals();
  // False if list_idle_portals() has no portal that can run.
  bool may_have_runnable_portal() const {
    return !named_portals_.empty() || (unnamed_portal_.is_runnable && !unnamed_portal_.is_executing);
  }
  bool has_held_cursor() const;
  // The number of the newest named portal so far.
  uint64_t get_last_portal_number() const { return last_portal_number_; }
  // Closes the named portals with greater numbers, except for one that is executing.
  void close_portals_after(uint64_t number);
  // Calls PortalState::prepare_for_commit() for the cursors that the transaction declared WITH HOLD. Those that have
  // failed end with the transaction instead.
  Task<Status> prepare_for_commit();
  // Decides the lifetime of the cursors that the ending transaction declared WITH HOLD.
  void end_transaction(bool is_committed);
  // Closes the portals whose lifetime is not kSession, except for one that is executing.
  void close_transaction_portals();

  // Loads what a request uses into the processor's cache.
  void prefetch_contents() const;

 private:
  // While it exists, the statement's bytes count as the session's.
  struct StoredStatement {
    explicit StoredStatement(WireStatementPointer stored) : statement(std::move(stored)) {}
    StoredStatement(StoredStatement&&) = default;
    ~StoredStatement() {
      if (statement) statement->uncounted_bytes += memory.get_size_bytes();
    }

    WireStatementPointer statement;
    std::string shown_text;
    MemoryCharge memory;
    MemoryCharge name_memory;
  };

  Result<BoundPortal*> allocate_portal(std::string_view name);

  ComputationControl& control_;
  absl::flat_hash_map<std::string, StoredStatement> statements_;
  bool records_changes_ = false;
  absl::InlinedVector<std::string, 2> changed_names_;
  BoundPortal unnamed_portal_;
  std::map<std::string, BoundPortal, std::less<>> named_portals_;
  uint64_t last_portal_number_ = 0;
};

}  // namespace sidedb
