// Binds FOR UPDATE and FOR SHARE.
#include <algorithm>

#include "catalog/relation_privileges.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/planner/predicate_analysis.h"

namespace sidedb {
namespace {

// Each level of views could otherwise multiply the size of a sort key.
constexpr size_t kMaximumMovedKeyNodes = 500;

class LockingBinder {
 public:
  // Without selected_sources, it locks every table. If query is part of view, that view's owner needs the privileges.
  LockingBinder(BindContext& context, QueryBlock& query, RowLockRequest request,
                std::vector<const RowSource*> selected_sources, ObjectId view = {})
      : context_(context),
        query_(query),
        request_(request),
        selected_sources_(std::move(selected_sources)),
        view_(view) {}

  Status lock_query() {
    if (!query_.is_row_by_row() || query_.distinct_keys) {
      return make_unsupported_error("FOR UPDATE with aggregation, DISTINCT, window or set-returning functions");
    }
    if (!query_.source) return Ok{};
    SIDEDB_TRY(lock_source(*query_.source, false));
    query_.is_volatile |= query_.source->is_volatile;
    return Ok{};
  }

 private:
  Status lock_source(RowSource& source, bool is_nullable) {
    if (const auto* join = std::get_if<JoinSource>(&source.definition)) {
      SIDEDB_TRY(lock_source(*join->left, is_nullable || join->kind == JoinKind::kFull));
      if (join->kind != JoinKind::kSemi)
        SIDEDB_TRY(lock_source(*join->right, is_nullable || join->kind != JoinKind::kInner));
      source.is_volatile |= join->left->is_volatile || join->right->is_volatile;
      return Ok{};
    }
    if (!selected_sources_.empty() && std::ranges::count(selected_sources_, &source) == 0) return Ok{};
    const auto* table = std::get_if<BaseTableSource>(&source.definition);
    const auto* subquery = std::get_if<SubquerySource>(&source.definition);
    if (table == nullptr && subquery == nullptr) {
      if (selected_sources_.empty() && !std::holds_alternative<SetOperationSource>(source.definition)) return Ok{};
      return make_unsupported_error("FOR UPDATE of a function, a set operation or a WITH query");
    }
    if (subquery != nullptr) {
      if (&source == query_.source.get() && !query_.limit) move_sort_into_subquery(*subquery->query);
      const ObjectId inner_view = subquery->view != nullptr ? subquery->view->id : view_;
      if (subquery->view != nullptr) {
        context_.get_plan().add_privilege_requirement(
            {describe_object(find_relation(context_.get_catalog(), inner_view)), kUpdatePrivilege, view_});
      }
      SIDEDB_TRY(LockingBinder(context_, *subquery->query, request_, {}, inner_view).lock_query());
      if (!subquery->query->is_volatile) return Ok{};  // it has no table
    }
    if (is_nullable) return make_unsupported_error("FOR UPDATE of the nullable side of an outer join");
    if (table != nullptr) return lock_table(*table->reference);
    // A subquery locks each row that it produces, so it must not produce more than the result needs.
    if (query_.source->relation_count > 1 || (query_.limit && !query_.sort_keys.empty())) {
      return make_unsupported_error("FOR UPDATE of a view or subquery that is joined, or is sorted and limited,");
    }
    source.is_volatile = true;
    return Ok{};
  }

  // subquery is the only source of query_, and will lock each row that it produces. If it also sorts them, a cursor
  // locks only the fetched rows, as in PostgreSQL, which merges the two queries.
  void move_sort_into_subquery(QueryBlock& subquery) {
    if (!subquery.sort_keys.empty() || subquery.limit || subquery.offset || subquery.is_volatile) return;
    ExpressionList& columns = query_.source->columns;
    std::vector<Projection> outputs;
    outputs.reserve(columns.size());
    for (size_t i = 0; i < columns.size(); ++i) outputs.push_back({subquery.targets[i], columns[i]->index});
    // A condition that stays above the sort could not guard a key against an error.
    for (const ExpressionPointer& conjunct : split_conjuncts(query_.predicate)) {
      if (!push_into_query(conjunct, subquery, outputs)) return;
    }
    ExpressionList values;
    const SlotSet column_slots = list_slots(columns);
    for (const SortKey& key : query_.sort_keys) {
      const ExpressionPointer value =
          inline_projections(make_slot_reference({key.type}, key.slot), query_.key_projections);
      values.push_back(inline_projections(value, outputs));
      if (!reads_only_slots(value, column_slots) || values.back()->node_count > kMaximumMovedKeyNodes) return;
    }
    for (size_t i = 0; i < values.size(); ++i) {
      SortKey key = query_.sort_keys[i];
      if (std::ranges::find(query_.sort_keys, key.slot, &SortKey::slot) != query_.sort_keys.begin() + i) continue;
      const ExpressionPointer value = add_projection(context_, subquery.key_projections, values[i]);
      const auto projection = std::ranges::find(query_.key_projections, key.slot, &Projection::slot);
      key.slot = value->index;
      subquery.sort_keys.push_back(key);
      if (values[i]->volatility != Volatility::kVolatile) continue;
      // The result must show the value that was sorted.
      subquery.targets.push_back(value);
      subquery.target_names.emplace_back();
      projection->expression = columns.emplace_back(make_slot_reference(value->type, context_.allocate_slots()));
      context_.get_query_state().planner.mark_referenced(columns.back());
    }
    query_.sort_keys.clear();
  }

  Status lock_table(TableReference& reference) {
    reference.lock_mode = TableLockMode::kRowShare;
    context_.get_plan().add_privilege_requirement({describe_object(*reference.table), kUpdatePrivilege, view_});
    query_.is_volatile = true;
    std::string_view& writing_command = context_.get_plan().writing_command;
    if (writing_command.empty()) writing_command = "SELECT FOR UPDATE";
    auto lock = std::ranges::find(query_.locks, &reference, &RowLockRequest::reference);
    if (lock == query_.locks.end()) lock = query_.locks.insert(lock, {.reference = &reference, .mode = request_.mode});
    lock->mode = std::max(lock->mode, request_.mode);
    // NOWAIT takes precedence over SKIP LOCKED.
    if (lock->conflict_action != LockConflictAction::kFail && request_.conflict_action != LockConflictAction::kWait) {
      lock->conflict_action = request_.conflict_action;
    }
    return Ok{};
  }

  BindContext& context_;
  QueryBlock& query_;
  RowLockRequest request_;
  std::vector<const RowSource*> selected_sources_;
  ObjectId view_;
};

}  // namespace

Status bind_locking_clause(BindContext& context, QueryBlock& query, const RelationNames& names,
                           const PgQuery__LockingClause& clause) {
  RowLockRequest request{
      .mode = static_cast<RowLockMode>(clause.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE)};
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError)
    request.conflict_action = LockConflictAction::kFail;
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip)
    request.conflict_action = LockConflictAction::kSkip;
  std::vector<const RowSource*> sources;
  for (const ParseNode* node : SIDEDB_NODE_LIST(clause, locked_rels)) {
    const PgQuery__RangeVar& relation = *node->range_var;
    if (*relation.schemaname != '\0')
      return Error{ErrorCode::kSyntaxError, "FOR UPDATE must specify unqualified relation names"};
    SIDEDB_ASSIGN(const RangeVariable* range, names.find_range({"", relation.relname}));
    if (range == nullptr) {
      return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                        relation.relname);
    }
    if (range->source == nullptr) return make_unsupported_error("FOR UPDATE of a join");
    sources.push_back(range->source);
  }
  return LockingBinder(context, query, request, std::move(sources)).lock_query();
}

}  // namespace sidedb
