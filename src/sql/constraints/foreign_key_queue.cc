#include "sql/constraints/foreign_key_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "sql/access/access_checks.h"
#include "sql/binder/assignment_binder.h"
#include "sql/constraints/latest_rows.h"
#include "sql/constraints/violation_errors.h"
#include "sql/executor/statement_view.h"
#include "sql/executor/table_writer.h"

namespace sidedb {
namespace {

// The number of events whose parent rows are fetched concurrently, and that run without yielding to the loop.
constexpr size_t kEventsPerBatch = 256;
// The number of parents whose children are read concurrently.
constexpr size_t kParentsPerPrefetch = 64;

class ForeignKeyScopeNode : public PlanNode {
 public:
  explicit ForeignKeyScopeNode(PlanNodePointer input) : input_(std::move(input)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    return get_foreign_key_queue(*context.session).run_statement(*input_, context, consume_row);
  }

 private:
  PlanNodePointer input_;
};

// A rollback to a savepoint releases the parent's lock, but the transaction still knows the outcome of its search for
// children. This read makes a serializable commit validate that outcome.
Task<Status> record_search_for_children(ExecutionContext& context, const ForeignKeyAccess& access,
                                        const KeyValues& values) {
  if (!get_foreign_key_queue(*context.session).has_serializable_savepoint()) co_return Ok{};
  const auto& [map, codec] = access.get_child_key();
  const auto prefix = encode_prefix(*access.get_child().table, access.get_definition().columns, *codec, values);
  if (!prefix) co_return Ok{};
  co_return co_await record_range_read(context, access.get_child().table->id, map, *codec, make_prefix_range(*prefix));
}

Task<Status> check_no_children(ExecutionContext& context, const ForeignKeyAccess& access, const KeyValues& values) {
  SIDEDB_CO_ASSIGN(const auto children, co_await access.lock_children(context, values, RowLockMode::kKeyShare, 1));
  if (children.empty()) co_return co_await record_search_for_children(context, access, values);
  const Table& child = *access.get_child().table;
  const Table& parent = *access.get_parent().table;
  // The transaction may continue after the error, which shows the child. This read makes its commit validate that.
  if (context.session->transaction.isolation_level == IsolationLevel::kSerializable)
    SIDEDB_CO_TRY(co_await context.get_engine().read_row(child.id, children.front().key));
  co_return make_referenced_row_error(child, access.get_definition(), parent, values,
                                      may_read_table(*context.session, parent));
}

// What an action other than a cascading delete assigns to the child rows. new_values are those of the parent.
Result<RowAssignments> bind_action(BindContext& context, const ForeignKeyAccess& access, ReferentialAction action,
                                   const KeyValues& new_values) {
  const Table& child = *access.get_child().table;
  const ForeignKey& foreign_key = access.get_definition();
  RowAssignments assignments{ExpressionList(child.columns.size())};
  for (size_t i = 0; i < foreign_key.columns.size(); ++i) {
    const Column& column = child.get_column(foreign_key.columns[i]);
    ExpressionPointer& value = assignments.column_values[child.get_column_index(column.id)];
    if (action == ReferentialAction::kSetDefault) {
      SIDEDB_ASSIGN(value, bind_column_default(context, column));
    } else {
      const SqlType type = access.get_parent().table->get_column(foreign_key.referenced_columns[i]).type;
      value = make_constant(type, action == ReferentialAction::kCascade ? new_values[i] : Value());
      SIDEDB_ASSIGN(value, coerce_to_column(context, value, column));
    }
  }
  return assignments;
}

// new_values is empty if the parent was deleted.
Task<Status> change_children(ExecutionContext& context, const ForeignKeyAccess& access, ReferentialAction action,
                             const KeyValues& values, const KeyValues& new_values) {
  SessionState& session = *context.session;
  const bool is_delete = action == ReferentialAction::kCascade && new_values.empty();
  const RowLockMode mode = is_delete ? RowLockMode::kUpdate : RowLockMode::kNoKeyUpdate;
  SIDEDB_CO_ASSIGN(const auto children, co_await access.lock_children(context, values, mode, kAllRows));
  SIDEDB_CO_TRY(co_await record_search_for_children(context, access, values));
  if (children.empty() && !has_enabled_triggers(*access.get_child().table)) co_return Ok{};

  RowExpressions expressions(access.get_child().table);
  RowAssignments assignments;
  if (!is_delete) {
    BindContext bind_context(*session.engine.get_catalog(), {context.get_time_zone()}, expressions.get_plan());
    SIDEDB_CO_ASSIGN(assignments, bind_action(bind_context, access, action, new_values));
  }
  // As in PostgreSQL, an action is a statement of its own, which sees what the enclosing one has written.
  std::optional<LatestWritesScope> latest_writes;
  std::optional<StatementViewScope> view;
  const bool calls_routines =
      expressions.get_plan().calls_routines || may_call_routines_on_write(*access.get_child().table);
  if (calls_routines || session.engine.is_in_statement_view()) latest_writes.emplace(session.engine);
  if (calls_routines) {
    session.begin_statement();
    view.emplace(session.engine);
  }
  SIDEDB_CO_ASSIGN(const auto constraints, TableConstraints::get_instance(session, access.get_child().table));
  ExecutionContext child_context = expressions.make_context(session);
  TableReference& child = expressions.get_plan().table_references.front();
  for (const ColumnId column : access.get_definition().columns)
    child.updated_columns.insert(child.table->get_column_index(column));
  TableWriter writer(child.table->triggers.empty() ? access.get_child() : child, child_context, constraints);
  // As in PostgreSQL, the child's owner runs its defaults, checks and BEFORE triggers.
  const RoleId owner = get_object_access(get_authorization(session).get_access(), child.table->get_object_id()).owner;
  const DefinerScope definer(session, DefinerRole{owner});
  if (writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.begin_operation(is_delete ? kOnDelete : kOnUpdate));
  for (size_t i = 0; i < children.size(); ++i) {
    if ((i + 1) % kEventsPerBatch == 0 || is_time_slice_expired())
      SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    if (is_delete) {
      SIDEDB_CO_TRY(co_await writer.delete_row(children[i]));
    } else {
      SIDEDB_CO_TRY(co_await writer.update_row(children[i], assignments));
    }
  }
  if (writer.has_triggers()) SIDEDB_CO_TRY(co_await writer.end_operation(is_delete ? kOnDelete : kOnUpdate));
  co_return context.count_buffered_bytes(child_context.buffered_memory.get_size_bytes());
}

}  // namespace

size_t ForeignKeyQueue::Event::estimate_memory_bytes() const {
  size_t byte_count = sizeof(Event) + child_key.size();
  for (const KeyValues* list : {&values, &new_values}) {
    for (const Value& value : *list) byte_count += value.get_memory_bytes() - (list->size() == 1 ? sizeof(Value) : 0);
  }
  return byte_count;
}

Status ForeignKeyQueue::add_events(ExecutionContext& context, const TableReference& reference, const KeyedRow& old_row,
                                   const KeyedRow& new_row) {
  SIDEDB_CHECK(is_in_statement_);
  triggers_.key_event_count_before_row = triggers_.key_event_count;
  const Table& table = *reference.table;
  CellList old_cells;
  CellList new_cells;
  if (old_row.row) SIDEDB_TRY(reference.decode_row(*old_row.row, old_cells));
  if (new_row.row) SIDEDB_TRY(reference.decode_row(*new_row.row, new_cells));
  const auto extract_values = [&](const std::vector<ColumnId>& columns, const CellList& cells) {
    return cells.empty() ? KeyValues() : extract_key_values(table, columns, cells);
  };
  // A row's actions precede its checks, since they may change the row itself.
  for (const ObjectId child_id : table.referencing_tables) {
    if (!old_row.row) break;
    const std::shared_ptr<const Table> child = context.get_engine().get_catalog()->find_table(child_id);
    if (!child) continue;  // a routine of the statement has dropped it
    for (const ForeignKey& foreign_key : child->foreign_keys) {
      if (foreign_key.referenced_table != table.get_object_id() || !table.enforces_foreign_key(foreign_key)) continue;
      Event event{new_row.row ? EventKind::kParentUpdated : EventKind::kParentDeleted,
                  child_id,
                  foreign_key.id,
                  table.id,
                  extract_values(foreign_key.referenced_columns, old_cells),
                  extract_values(foreign_key.referenced_columns, new_cells)};
      // As in PostgreSQL, an equal value of another form, such as 1.00 for 1.0, is a change.
      if (std::ranges::equal(event.values, event.new_values, &Value::is_identical_to) ||
          std::ranges::any_of(event.values, &Value::is_null))
        continue;
      SIDEDB_TRY(add_event(context, events_, foreign_key, std::move(event)));
    }
  }
  for (const ForeignKey& foreign_key : table.foreign_keys) {
    if (!table.enforces_foreign_key(foreign_key)) continue;
    KeyValues values = extract_values(foreign_key.columns, new_cells);
    const bool keeps_values = values == extract_values(foreign_key.columns, old_cells);
    if (!new_row.row || (keeps_values && old_row.key == new_row.key)) continue;
    if (keeps_values && !context.get_engine().has_written_key(table.id, old_row.key)) continue;
    // In PostgreSQL any insert leaves a deferred check pending, which excludes DDL.
    if (!needs_parent(foreign_key, values) && (old_row.row || !foreign_key.is_deferrable)) continue;
    Event event{EventKind::kChildWritten, table.get_object_id(), foreign_key.id, table.id, std::move(values)};
    event.child_key = new_row.key;
    SIDEDB_TRY(add_event(context, keeps_values ? moved_child_events_ : events_, foreign_key, std::move(event)));
  }
  return Ok{};
}

Status ForeignKeyQueue::add_event(ExecutionContext& context, std::deque<Event>& events, const ForeignKey& foreign_key,
                                  Event event) {
  if (RunningStatement* statement = context.session->running_statement) {
    statement->add_reached_table(event.child_table);
    statement->add_reached_table(foreign_key.referenced_table);
  }
  if (&events == &events_) ++triggers_.key_event_count;
  return context.count_buffered_bytes(events.emplace_back(std::move(event)).estimate_memory_bytes());
}

Task<Status> ForeignKeyQueue::run_statement(const PlanNode& root, ExecutionContext& context, RowConsumer consume_row) {
  if (is_in_statement_ && statement_ != context.session->running_statement)
    co_return co_await run_nested_statement(root, context, consume_row);
  if (std::exchange(is_in_statement_, true)) co_return co_await root.produce_rows(context, kAllRows, consume_row);
  statement_ = context.session->running_statement;
  const absl::Cleanup end_statement = [this] {
    is_in_statement_ = false;
    events_.clear();
    moved_child_events_.clear();
    triggers_.events.clear();
    triggers_.operations.clear();
    triggers_.fired_event_count = triggers_.key_event_count = 0;
  };
  SIDEDB_CO_TRY(co_await root.produce_rows(context, kAllRows, consume_row));
  co_return co_await run_events(context);
}

Task<Status> ForeignKeyQueue::run_nested_statement(const PlanNode& root, ExecutionContext& context,
                                                   RowConsumer consume_row) {
  std::deque<Event> outer_events;
  std::deque<Event> outer_moved_child_events;
  TriggerQueue outer_triggers;
  const RunningStatement* outer_statement = nullptr;
  const auto swap_statements = [&] {
    events_.swap(outer_events);
    moved_child_events_.swap(outer_moved_child_events);
    triggers_.events.swap(outer_triggers.events);
    triggers_.operations.swap(outer_triggers.operations);
    std::swap(triggers_.fired_event_count, outer_triggers.fired_event_count);
    std::swap(triggers_.key_event_count, outer_triggers.key_event_count);
    std::swap(triggers_.key_event_count_before_row, outer_triggers.key_event_count_before_row);
    std::swap(statement_, outer_statement);
    is_in_statement_ = !is_in_statement_;
  };
  swap_statements();
  const absl::Cleanup restore_statement = swap_statements;
  co_return co_await run_statement(root, context, consume_row);
}

Task<Result<const ForeignKeyAccess*>> ForeignKeyQueue::find_access(SessionState& session, AccessCache& cache,
                                                                   const Event& event) {
  const auto [entry, is_new] = cache.try_emplace(event.constraint);
  if (is_new) {
    SIDEDB_CO_ASSIGN(entry->second,
                     co_await ForeignKeyAccess::lock_tables(session, event.child_table, event.constraint));
  }
  if (entry->second && !entry->second->can_write_children()) {
    const ReferentialAction action = get_action(entry->second->get_definition(), event);
    if (action != ReferentialAction::kNoAction && action != ReferentialAction::kRestrict) {
      SIDEDB_CO_ASSIGN(entry->second,
                       co_await ForeignKeyAccess::lock_tables(session, event.child_table, event.constraint, true));
    }
  }
  co_return entry->second ? &*entry->second : nullptr;
}

Task<Status> ForeignKeyQueue::run_events(ExecutionContext& context) {
  AccessCache cache;
  uint64_t finished_count = 0;
  uint64_t prefetched_count = 0;
  // The number of events that precede the next trigger.
  const auto count_ready_events = [&]() -> uint64_t {
    if (triggers_.fired_event_count == triggers_.events.size()) return UINT64_MAX;
    const uint64_t count = triggers_.events[triggers_.fired_event_count].preceding_key_event_count;
    return count - std::min(count, finished_count);
  };
  while (true) {
    if (count_ready_events() == 0)
      SIDEDB_CO_TRY(co_await TableTriggers::fire_events(context, triggers_, finished_count));
    if (events_.empty()) events_.swap(moved_child_events_);
    if (events_.empty()) co_return Ok{};
    const size_t batch_size = std::min({events_.size(), kEventsPerBatch, count_ready_events()});
    // Parents are prefetched beyond the next trigger, because that only fills the row cache.
    const bool is_prefetched = finished_count + batch_size <= prefetched_count;
    const size_t visited_count = is_prefetched ? batch_size : std::min(events_.size(), kEventsPerBatch);
    if (!is_prefetched) prefetched_count = finished_count + visited_count;
    for (size_t i = 0; i < visited_count; ++i) {
      SIDEDB_CO_ASSIGN(const ForeignKeyAccess* access, co_await find_access(*context.session, cache, events_[i]));
      if (access != nullptr && !is_prefetched && i > 0 && events_[i].kind == EventKind::kChildWritten)
        access->prefetch_parent(context, events_[i].values);
    }
    for (size_t i = 0; i < batch_size; ++i, events_.pop_front()) {
      if (i > 0 && is_time_slice_expired()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      if (i % kParentsPerPrefetch == 0) {
        SIDEDB_CO_TRY(co_await prefetch_children(context, cache, std::min(kParentsPerPrefetch, batch_size - i)));
      }
      const std::optional<ForeignKeyAccess>& access = cache.at(events_.front().constraint);
      if (access) SIDEDB_CO_TRY(co_await run_or_defer_event(context, *access, events_.front()));
    }
    finished_count += batch_size;
    if (!events_.empty() && (finished_count == prefetched_count || is_time_slice_expired()))
      SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
  }
}

Task<Status> ForeignKeyQueue::prefetch_children(ExecutionContext& context, const AccessCache& cache,
                                                size_t event_count) const {
  for (const auto& [constraint, access] : cache) {
    if (access) access->forget_prefetched_children();
  }
  std::map<ObjectId, std::vector<const KeyValues*>> parents;
  for (const Event& event : events_ | std::views::take(event_count)) {
    const std::optional<ForeignKeyAccess>& access = cache.at(event.constraint);
    if (!access || event.kind == EventKind::kChildWritten) continue;
    if (!access->get_child().table->triggers.empty()) co_return Ok{};  // they may write other children
    const ReferentialAction action = get_action(access->get_definition(), event);
    // These two assign values, which may be those of a later event's parent, or part of a primary key.
    if (action == ReferentialAction::kSetDefault ||
        (action == ReferentialAction::kCascade && event.kind == EventKind::kParentUpdated)) {
      co_return Ok{};
    }
    if (action != ReferentialAction::kNoAction || !is_deferred(access->get_definition())) {
      parents[event.constraint].push_back(&event.values);
    }
  }
  for (const auto& [constraint, values] : parents) {
    SIDEDB_CO_TRY(co_await cache.at(constraint)->prefetch_children(context, values));
  }
  co_return Ok{};
}

ReferentialAction ForeignKeyQueue::get_action(const ForeignKey& foreign_key, const Event& event) {
  if (event.kind == EventKind::kChildWritten) return ReferentialAction::kNoAction;
  return event.kind == EventKind::kParentUpdated ? foreign_key.on_update : foreign_key.on_delete;
}

Task<Status> ForeignKeyQueue::run_or_defer_event(ExecutionContext& context, const ForeignKeyAccess& access,
                                                 Event& event) {
  const ForeignKey& foreign_key = access.get_definition();
  const ReferentialAction action = get_action(foreign_key, event);
  if (action == ReferentialAction::kRestrict) co_return co_await check_no_children(context, access, event.values);
  if (action != ReferentialAction::kNoAction) {
    SIDEDB_CO_TRY(co_await change_children(context, access, action, event.values, event.new_values));
    // The default, or the new value after rounding to the child's type, may be the removed value.
    const bool is_cascaded_update = action == ReferentialAction::kCascade && event.kind == EventKind::kParentUpdated;
    if (action != ReferentialAction::kSetDefault && !is_cascaded_update) co_return Ok{};
  } else if (is_deferred(foreign_key)) {
    deferred_bytes_ += deferred_events_.emplace_back(std::move(event)).estimate_memory_bytes();
    if (deferred_bytes_ <= context.session->settings.memory_bytes) co_return Ok{};
    co_return make_error(ErrorCode::kOutOfMemory, "deferred foreign key checks exceed memory_bytes ({}) of the primary",
                         context.session->settings.memory_bytes);
  }
  co_return co_await check_event(context, access, event);
}

Task<Status> ForeignKeyQueue::check_event(ExecutionContext& context, const ForeignKeyAccess& access,
                                          const Event& event) {
  const bool is_parent_event = event.kind != EventKind::kChildWritten;
  if (!needs_parent(access.get_definition(), event.values)) co_return Ok{};
  SIDEDB_CO_ASSIGN(const bool has_parent, co_await access.lock_parent(context, event.values, is_parent_event));
  if (has_parent) co_return Ok{};
  if (is_parent_event) co_return co_await check_no_children(context, access, event.values);
  SIDEDB_CO_ASSIGN(const RowPointer row,
                   co_await context.get_engine().read_latest_row(event.written_map, event.child_key));
  SIDEDB_CO_ASSIGN(const bool is_current, access.is_child_with_values(row, event.values));
  if (!is_current) co_return Ok{};
  const Table& child = *access.get_child().table;
  co_return make_missing_parent_error(child, access.get_definition(), *access.get_parent().table, event.values,
                                      may_read_table(*context.session, child));
}

bool ForeignKeyQueue::is_deferred(const ForeignKey& foreign_key) const {
  if (!foreign_key.is_deferrable) return false;
  if (!timing_) return foreign_key.is_initially_deferred;
  const auto found = timing_->deferral_overrides.find(foreign_key.id);
  if (found != timing_->deferral_overrides.end()) return found->second;
  return timing_->are_all_deferred.value_or(foreign_key.is_initially_deferred);
}

Task<Status> ForeignKeyQueue::set_deferred(SessionState& session, std::span<const ObjectId> constraints,
                                           bool is_deferred) {
  Timing timing = timing_ ? *timing_ : Timing{};
  ++timing.statement_count;
  if (constraints.empty()) {
    timing.are_all_deferred = is_deferred;
    timing.deferral_overrides.clear();
  }
  for (const ObjectId constraint : constraints) timing.deferral_overrides[constraint] = is_deferred;
  timing_ = std::make_shared<const Timing>(std::move(timing));
  // The result shows the transaction's writes, so the reply must wait for the commits that they derive from.
  if (!deferred_events_.empty()) session.begin_statement();
  return check_deferred_events(session, false);
}

Task<Status> ForeignKeyQueue::check_deferred_events(SessionState& session, bool is_commit) {
  is_checking_commit_ = is_commit;
  const absl::Cleanup end_checks = [this] { is_checking_commit_ = false; };
  ExecutionContext context{.session = &session};
  AccessCache cache;
  for (size_t i = 0; i < deferred_events_.size(); ++i) {
    Event& event = deferred_events_[i];
    if ((i + 1) % kEventsPerBatch == 0 || is_time_slice_expired())
      SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    if (event.checking_statement != 0) continue;
    SIDEDB_CO_ASSIGN(const ForeignKeyAccess* access, co_await find_access(session, cache, event));
    if (access != nullptr && !is_commit && is_deferred(access->get_definition())) continue;
    context.examined_row_count = 0;
    if (access != nullptr) SIDEDB_CO_TRY(co_await check_event(context, *access, event));
    if (!is_commit) event.checking_statement = timing_->statement_count;
  }
  co_return Ok{};
}

bool ForeignKeyQueue::has_unchecked_events(MapId table) const {
  return std::ranges::any_of(deferred_events_, [&](const Event& event) {
    return event.written_map == table && event.checking_statement == 0;
  });
}

void ForeignKeyQueue::roll_back_to_mark(const Mark& mark) {
  deferred_events_.resize(mark.deferred_event_count);
  deferred_bytes_ = mark.deferred_bytes;
  if (std::exchange(timing_, mark.timing) == mark.timing) return;
  for (Event& event : deferred_events_) {
    if (!timing_ || event.checking_statement > timing_->statement_count) event.checking_statement = 0;
  }
}

ForeignKeyQueue& get_foreign_key_queue(SessionState& session) {
  std::shared_ptr<ForeignKeyQueue>& queue = session.transaction.foreign_key_queue;
  if (!queue) queue = std::make_shared<ForeignKeyQueue>();
  return *queue;
}

PlanNodePointer make_foreign_key_scope_node(PlanNodePointer input) {
  return std::make_unique<ForeignKeyScopeNode>(std::move(input));
}

Task<Status> check_foreign_keys_and_commit(SessionState& session) {
  Status status = co_await get_foreign_key_queue(session).check_deferred_events(session, true);
  // The last lock may have become free just after a timeout that the client has already received.
  if (status && session.interruption) status = *session.interruption;
  if (status) co_return co_await session.engine.commit();
  session.engine.rollback();
  co_return status;
}

}  // namespace sidedb
