#include "sql/session/cursors.h"

#include "sql/session/plan_execution.h"

namespace sidedb {
namespace {

// The bits of DeclareCursorStmt::options.
constexpr int32_t kBinaryOption = 0x01;
constexpr int32_t kScrollOption = 0x02;
constexpr int32_t kNoScrollOption = 0x04;
constexpr int32_t kHoldOption = 0x20;
// More than any cursor has. Counts are clamped to it, so that sums of positions cannot overflow.
constexpr int64_t kMaximumRowCount = int64_t{1} << 60;

struct CursorState : PortalState {
  int32_t options = kNoScrollOption;
  int64_t position = 0;  // the number of the current row; 0 before the first
  // Under kScrollOption.
  std::optional<Portal> query;  // nullopt after its last row
  ValueRows rows;               // those that query has produced
  MemoryCharge memory;          // of rows
  std::optional<RefetchGuard> refetch_guard;

  ~CursorState() override {
    const DetachableSection section(memory.get_size_bytes());
    rows.clear();
  }
};

// What remains of a FETCH or MOVE: it jumps to start_position, and then takes step_count steps of one row.
struct Movement : PortalState {
  int64_t start_position = 0;
  int64_t step = 1;  // or -1
  int64_t step_count = 0;
  bool rewinds = false;  // PostgreSQL may reach start_position by running the query again
};

void discard_messages(std::string_view /*messages*/) {}

bool has_modifying_query(const PgQuery__SelectStmt& query) {
  return query.with_clause != nullptr &&
         std::ranges::any_of(SIDEDB_NODE_LIST(*query.with_clause, ctes), [](const ParseNode* item) {
           return item->common_table_expr->ctequery->node_case != PG_QUERY__NODE__NODE_SELECT_STMT;
         });
}

Result<BoundPortal*> find_cursor(PortalStore& portals, std::string_view name) {
  Result<BoundPortal*> cursor = portals.get_portal(name);
  if (!cursor) return make_error(ErrorCode::kInvalidCursorName, "cursor \"{}\" does not exist", name);
  return cursor;
}

bool is_relative_to_end(const PgQuery__FetchStmt& fetch) {
  return fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE && fetch.how_many < 0;
}

Result<std::unique_ptr<Movement>> plan_movement(const PgQuery__FetchStmt& fetch, const CursorState& cursor) {
  const int64_t count = std::clamp(fetch.how_many, -kMaximumRowCount, kMaximumRowCount);
  const bool is_absolute = fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE;
  const bool counts_from_end = is_relative_to_end(fetch);
  auto movement = std::make_unique<Movement>();
  if (is_absolute || fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_RELATIVE || count == 0) {
    const int64_t origin = counts_from_end ? std::ssize(cursor.rows) + 1 : is_absolute ? 0 : cursor.position;
    movement->start_position = std::max<int64_t>(origin + count - 1, 0);
    movement->step_count = origin + count > 0 ? 1 : 0;
    movement->rewinds = is_absolute && count > 0 && count <= cursor.position;
  } else {
    movement->start_position = cursor.position;
    movement->step = (count > 0) == (fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD) ? 1 : -1;
    movement->step_count = std::abs(count);
  }
  const bool is_backward = counts_from_end || movement->step < 0 || movement->start_position < cursor.position;
  if (!is_backward || (cursor.options & kScrollOption) != 0) return movement;
  return Error{(cursor.options & kNoScrollOption) != 0 ? ErrorCode::kObjectNotInPrerequisiteState
                                                       : ErrorCode::kFeatureNotSupported,
               "cursor can only scan forward", "", "Declare it with SCROLL option to enable backward scan."};
}

// Continues the query of a SCROLL cursor until it has produced row_count rows in total, or has ended.
Task<Status> extend_buffered_rows(SessionHandler& session, CursorState& cursor, uint64_t row_count,
                                  ResultWriter& writer) {
  if (!cursor.query || row_count <= cursor.rows.size()) co_return Ok{};
  cursor.refetch_guard->record_settings(std::ssize(cursor.rows));
  SIDEDB_CO_ASSIGN(const ExecutionResult result,
                   co_await collect_rows(session, *cursor.query, writer, row_count - cursor.rows.size(), cursor.rows,
                                         cursor.memory));
  if (!result.is_suspended) cursor.query.reset();
  co_return Ok{};
}

// The lowest number of a row that movement returns or passes.
int64_t get_first_visited_row(const Movement& movement, int64_t position) {
  if (movement.rewinds) return 1;
  if (movement.step < 0) return std::max<int64_t>(movement.start_position - movement.step_count, 1);
  return std::min(movement.start_position, position) + 1;
}

Task<Status> move_in_buffered_rows(SessionHandler& session, CursorState& cursor, const Movement& movement,
                                   NestedWriter& writer) {
  if (writer.get_remaining_row_count() > 0) {
    SIDEDB_CO_TRY(
        cursor.refetch_guard->check_refetch(get_first_visited_row(movement, cursor.position), std::ssize(cursor.rows)));
  }
  if (movement.step > 0) {
    const uint64_t step_count = std::min<uint64_t>(writer.get_remaining_row_count(), kMaximumRowCount);
    SIDEDB_CO_TRY(co_await extend_buffered_rows(session, cursor, movement.start_position + step_count, writer));
  }
  const int64_t end_position = std::ssize(cursor.rows) + 1;
  cursor.position = std::min(movement.start_position, end_position);
  while (writer.get_remaining_row_count() > 0) {
    cursor.position = std::clamp<int64_t>(cursor.position + movement.step, 0, end_position);
    if (cursor.position == 0 || cursor.position == end_position) break;
    SIDEDB_CO_TRY(writer.write_row(cursor.rows[cursor.position - 1]));
    if (writer.should_flush() || is_time_slice_expired()) SIDEDB_CO_TRY(co_await writer.flush());
  }
  co_return Ok{};
}

// Serves an Execute message that names a SCROLL cursor, as FETCH FORWARD.
class ScrollResult final : public PendingResult {
 public:
  ScrollResult(SessionHandler& session, CursorState& cursor) : session_(session), cursor_(cursor) {}

  const Plan* find_running_plan() const override {
    const auto* result = cursor_.query ? dynamic_cast<const PendingResult*>(cursor_.query->state.get()) : nullptr;
    return result != nullptr ? result->find_running_plan() : nullptr;
  }

  // PostgreSQL runs the query again from its start, so all rows have the settings of the commit.
  Task<Status> prepare_for_commit() override {
    cursor_.refetch_guard->freeze_settings(std::ssize(cursor_.rows));
    if (cursor_.query) SIDEDB_CO_TRY(co_await cursor_.query->state->prepare_for_commit());
    co_return Ok{};
  }

  Task<Result<ExecutionResult>> write_rows(ResultWriter& writer) override {
    NestedWriter rows(writer, writer.get_encoder(), writer.get_remaining_row_count(),
                      [&](std::string_view messages) { writer.write_encoded_rows(messages, 0); });
    Movement movement;
    movement.start_position = cursor_.position;
    SIDEDB_CO_TRY(co_await move_in_buffered_rows(session_, cursor_, movement, rows));
    co_return ExecutionResult{"SELECT", rows.get_written_row_count(), rows.get_remaining_row_count() == 0};
  }

 private:
  SessionHandler& session_;
  CursorState& cursor_;
};

// Continues the cursor's query until writer's row limit.
Task<Status> resume_query(SessionHandler& session, BoundPortal& cursor, NestedWriter& writer) {
  if (!cursor.is_runnable) co_return Ok{};
  cursor.is_runnable = false;
  SIDEDB_CO_ASSIGN(const ExecutionResult result, co_await session.execute_portal(cursor.portal, writer));
  cursor.is_runnable = result.is_suspended;
  if (!result.is_suspended) cursor.completed_command = result.command;
  co_return Ok{};
}

Task<Status> move_in_query(SessionHandler& session, BoundPortal& cursor, const Movement& movement,
                           NestedWriter& writer) {
  auto& state = static_cast<CursorState&>(*cursor.cursor_state);
  if (movement.start_position > state.position) {
    NestedWriter skipper(writer, writer.get_encoder(), movement.start_position - state.position, discard_messages);
    SIDEDB_CO_TRY(co_await resume_query(session, cursor, skipper));
    state.position += skipper.get_written_row_count();
  }
  SIDEDB_CO_TRY(co_await resume_query(session, cursor, writer));
  state.position += writer.get_written_row_count();
  co_return Ok{};
}

DataRowEncoder make_cursor_encoder(const BoundPortal& cursor, const ResultWriter& writer) {
  return {cursor.portal.statement->columns, cursor.result_formats, writer.get_encoder().text_options};
}

Task<Status> start_query(SessionHandler& session, BoundPortal& cursor, int32_t options, CursorSettings settings,
                         ResultWriter& writer) {
  auto state = std::make_unique<CursorState>();
  state->options = options;
  NestedWriter starter(writer, make_cursor_encoder(cursor, writer), 0, discard_messages);
  if ((options & kScrollOption) != 0) {
    auto rows = std::make_unique<ScrollResult>(session, *state);
    state->query = std::exchange(cursor.portal, {cursor.portal.statement, {}, std::move(rows)});
    state->query->is_scrollable = true;
    SIDEDB_CO_ASSIGN(const ExecutionResult result, co_await session.execute_portal(*state->query, starter));
    if (!result.is_suspended) state->query.reset();
    state->refetch_guard.emplace(settings, state->query ? state->query->state->list_read_settings() : ReadSettings());
  } else {
    SIDEDB_CO_TRY(co_await resume_query(session, cursor, starter));
  }
  cursor.cursor_state = std::move(state);
  co_return Ok{};
}

}  // namespace

Task<Status> describe_declaration(SessionHandler& session, ParsedStatement& statement) {
  const int32_t options = statement.get_node().declare_cursor_stmt->options;
  if ((options & kBinaryOption) != 0) co_return make_unsupported_error("a BINARY cursor");
  if ((options & kScrollOption) != 0 && (options & kNoScrollOption) != 0) {
    co_return make_unsupported_error("a cursor with both SCROLL and NO SCROLL");
  }
  if (has_modifying_query(*statement.get_node().declare_cursor_stmt->query->select_stmt))
    co_return make_unsupported_error("a data-modifying statement in the WITH clause of a cursor");
  SIDEDB_CO_ASSIGN(const std::string_view query, get_inner_query_text(statement));
  SIDEDB_CO_ASSIGN(statement.cursor_query, co_await session.prepare_statement(query, statement.parameter_types));
  if (!statement.cursor_query->returns_rows)
    co_return Error{ErrorCode::kSyntaxError, "SELECT ... INTO is not allowed here"};
  statement.parameter_types = statement.cursor_query->parameter_types;
  co_return Ok{};
}

void describe_fetch(PortalStore& portals, ParsedStatement& statement) {
  const PgQuery__FetchStmt& fetch = *statement.get_node().fetch_stmt;
  if (const Result<BoundPortal*> cursor = portals.get_portal(fetch.portalname); cursor && fetch.ismove == 0) {
    statement.returns_rows = true;
    statement.columns = (*cursor)->portal.statement->columns;
  }
}

bool is_holdable(const PgQuery__DeclareCursorStmt& declaration) { return (declaration.options & kHoldOption) != 0; }

Task<Result<ExecutionResult>> declare_cursor(SessionHandler& session, PortalStore& portals, const Portal& portal,
                                             CursorSettings settings, ResultWriter& writer) {
  const ParsedStatement& statement = get_parsed_statement(portal);
  const PgQuery__DeclareCursorStmt& declaration = *statement.get_node().declare_cursor_stmt;
  SIDEDB_CO_ASSIGN(BoundPortal* const cursor,
                   portals.open_cursor(declaration.portalname,
                                       {statement.cursor_query, portal.parameters, nullptr, is_holdable(declaration)}));
  cursor->is_executing = true;
  const Status status = co_await start_query(session, *cursor, declaration.options, settings, writer);
  cursor->is_executing = false;
  if (!status) portals.close_portal(declaration.portalname);
  SIDEDB_CO_TRY(status);
  if (is_holdable(declaration)) cursor->lifetime = PortalLifetime::kSessionIfCommitted;
  co_return ExecutionResult{"DECLARE CURSOR"};
}

Task<Result<ExecutionResult>> fetch_from_cursor(SessionHandler& session, PortalStore& portals, Portal& portal,
                                                ResultWriter& writer) {
  const PgQuery__FetchStmt& fetch = *get_parsed_statement(portal).get_node().fetch_stmt;
  const bool is_move = fetch.ismove != 0;
  SIDEDB_CO_ASSIGN(BoundPortal* const cursor, find_cursor(portals, fetch.portalname));
  const WireStatement& query = *cursor->portal.statement;
  SIDEDB_CO_TRY(check_is_nestable(query, "FETCH"));
  if (!query.returns_rows) co_return make_unsupported_error("FETCH of a statement that returns no rows");
  if (!is_move && !query.has_result_of(*portal.statement)) co_return make_changed_result_error();
  if (!cursor->cursor_state) cursor->cursor_state = std::make_unique<CursorState>();
  auto& state = static_cast<CursorState&>(*cursor->cursor_state);
  const bool is_buffered = (state.options & kScrollOption) != 0;
  if (!cursor->is_runnable && !cursor->completed_command) {
    co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", fetch.portalname);
  }
  if (is_buffered) {
    cursor->is_runnable = false;  // and it stays so after an error
    if (is_relative_to_end(fetch))
      SIDEDB_CO_TRY(co_await extend_buffered_rows(session, state, kMaximumRowCount, writer));
  } else {
    state.position += std::exchange(cursor->executed_row_count, 0);
  }
  if (!portal.state) {
    SIDEDB_CO_ASSIGN(portal.state, plan_movement(fetch, state));
  } else {
    static_cast<Movement&>(*portal.state).start_position = state.position;
  }
  auto& movement = static_cast<Movement&>(*portal.state);
  const uint64_t row_limit =
      std::min<uint64_t>(movement.step_count, is_move ? kNoRowLimit : writer.get_remaining_row_count());
  NestedWriter rows(writer, is_move ? make_cursor_encoder(*cursor, writer) : writer.get_encoder(), row_limit,
                    [&](std::string_view messages) {
                      if (!is_move) writer.write_encoded_rows(messages, 0);
                    });
  if (is_buffered) {
    SIDEDB_CO_TRY(co_await move_in_buffered_rows(session, state, movement, rows));
    cursor->is_runnable = true;  // an Execute message may have read it to its end before
  } else {
    SIDEDB_CO_TRY(co_await move_in_query(session, *cursor, movement, rows));
  }
  movement.step_count -= rows.get_written_row_count();
  co_return ExecutionResult{is_move ? "MOVE" : "FETCH", rows.get_written_row_count(),
                            movement.step_count > 0 && rows.get_remaining_row_count() == 0};
}

Result<std::string_view> close_cursor(PortalStore& portals, std::string_view name) {
  if (name.empty()) {
    portals.close_portals_after(0);
    return "CLOSE CURSOR ALL";
  }
  SIDEDB_ASSIGN(const BoundPortal* cursor, find_cursor(portals, name));
  if (cursor->is_executing) return make_error(ErrorCode::kObjectInUse, "cannot drop active portal \"{}\"", name);
  portals.close_portal(name);
  return "CLOSE CURSOR";
}

}  // namespace sidedb
