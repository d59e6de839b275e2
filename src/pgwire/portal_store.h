// The prepared statements and portals of one connection, by name.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "pgwire/frontend_messages.h"

namespace sidedb {

struct BoundPortal {
  Portal portal;                                 // without a statement if it is closed
  std::vector<WireFormat> result_formats;        // one per column
  bool is_runnable = false;                      // it has neither completed nor failed
  std::optional<std::string> completed_command;  // set once a statement that returns rows has completed
};

// The unnamed statement and the unnamed portal have the empty name. Opening them replaces their predecessors, and
// reuses the unnamed portal's memory.
class PortalStore {
 public:
  // Frees name for add_statement(), or fails if it is in use.
  Status reserve_statement_name(std::string_view name);
  void add_statement(std::string_view name, WireStatementPointer statement) {
    statements_[name] = std::move(statement);
  }
  Result<const WireStatementPointer*> get_statement(std::string_view name) const;
  // The portals of a closed statement stay open.
  void close_statement(std::string_view name) { statements_.erase(name); }
  void close_all_statements() { statements_.clear(); }

  // Checks message against statement and decodes its parameters. The portal is valid until it is closed.
  Result<BoundPortal*> open_portal(const BindMessage& message, const WireStatementPointer& statement,
                                   TimeZone time_zone);
  Result<BoundPortal*> get_portal(std::string_view name);
  void close_portal(std::string_view name);
  void close_all_portals();

  // Loads what a request uses into the processor's cache.
  void prefetch_contents() const;

 private:
  Result<BoundPortal*> allocate_portal(std::string_view name);

  absl::flat_hash_map<std::string, WireStatementPointer> statements_;
  BoundPortal unnamed_portal_;
  std::map<std::string, BoundPortal, std::less<>> named_portals_;
};

}  // namespace sidedb
