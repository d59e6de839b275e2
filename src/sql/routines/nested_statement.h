// The SQL statements that a routine runs within another statement.
#pragma once

#include "sql/parser/parse_tree.h"
#include "sql/routines/running_statement.h"
#include "sql/routines/variables.h"
#include "sql/session/statement_runner.h"

namespace sidedb {

// The state of one call of a routine.
struct CallFrame {
  SessionState& session;
  std::span<const VariableName> names;
  std::vector<Variable> variables;
  bool prefers_columns = false;  // as VariableResolver
  // The statements of a STABLE or IMMUTABLE routine use the snapshot of the calling one, and cannot write.
  bool is_volatile = true;
  CatalogPointer row_type_catalog;            // that of the last update_row_types()
  bool runs_queries_to_end = false;           // whatever their row limit, as EXECUTE does
  Collation collation = Collation::kDefault;  // of the arguments, which all variables of a string type take
  bool is_stored_definition = false;          // the text is a result of qualify_names_with_oids()
  mutable MemoryCharge memory;                // of what the call has added to its statements, such as their plans

  // DDL may change the row type of a variable whenever a statement waits for a lock or runs a routine.
  void update_row_types();
};

struct NestedResult {
  std::vector<ResultColumn> columns;
  ValueRows rows;
  uint64_t row_count = 0;  // as in the command tag
  bool is_query = false;   // SELECT, INSERT, UPDATE, DELETE or MERGE
  bool returns_rows = false;
  MemoryCharge memory;
};

using RowHandler = absl::FunctionRef<Task<Result<Flow>>(std::span<const ResultColumn>, std::span<const Value>)>;

// Returns the result of compute(), and adds the memory that it has kept to charge.
auto run_charged(ComputationControl& control, MemoryCharge& charge, auto compute) -> decltype(compute()) {
  std::optional<Computation> computation(control);
  auto result = compute();
  const uint64_t size_bytes = computation->get_allocated_bytes();
  computation.reset();
  if (result) SIDEDB_TRY(charge.add_bytes(control.get_memory(), size_bytes));
  return result;
}

// It keeps its plan between executions, and belongs to one event loop. Its parse tree counts as memory of the current
// Computation.
class NestedStatement {
 public:
  // text has one statement, which sees the variables of scope.
  static Result<NestedStatement> parse_statement(std::string_view text, VariableScope scope);

  const ParseNode& get_node() const { return tree_->get_statement(0); }
  // It keeps at most row_limit rows, and ends a query without side effects after them. If a query calls a volatile
  // routine, handle_row gets each row before the next is computed, and the result has none.
  Task<Result<NestedResult>> run_statement(CallFrame& frame, uint64_t row_limit = kAllRows,
                                           const RowHandler* handle_row = nullptr) const;
  // The variables that a CALL passes for the output parameters. Empty for another statement.
  Result<std::vector<VariablePath>> list_output_variables(const CallFrame& frame) const;
  // Binds it without running it, and returns the result columns.
  Result<std::vector<ResultColumn>> describe_statement(const CallFrame& frame) const;

 private:
  struct BoundPlan {
    std::shared_ptr<const Plan> plan;
    std::vector<VariableBindings::Parameter> parameters;
    uint64_t search_path_hash = 0;
    TimeZone time_zone;
    Collation collation = Collation::kDefault;
    uint64_t size_bytes = 0;
  };
  struct Execution {
    std::shared_ptr<const BoundPlan> bound;
    std::vector<Value> parameters;
  };

  Result<Execution> bind_plan(const CallFrame& frame, MapId newest_usable_index = MapId::get_maximum()) const;
  Result<Execution> find_or_bind_plan(const CallFrame& frame) const;
  Task<Result<Execution>> begin_execution(CallFrame& frame) const;
  Task<Result<NestedResult>> run_utility_statement(CallFrame& frame) const;

  std::shared_ptr<const ParseTree> tree_;
  VariableScope scope_;
  mutable std::shared_ptr<const BoundPlan> bound_;
  mutable uint64_t charged_plan_bytes_ = 0;  // the size of the largest bound_ so far
};

// One NestedStatement for each statement of text.
Result<std::vector<NestedStatement>> parse_nested_statements(std::string_view text, VariableScope scope);

}  // namespace sidedb
