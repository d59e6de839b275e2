// Binds FOR UPDATE and FOR SHARE.
#include <algorithm>

#include "catalog/relation_privileges.h"
#include "sql/binder/select_binder.h"

namespace sidedb {
namespace {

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
      RowLockRequest inherited = request_;
      inherited.is_inherited = true;
      const ObjectId inner_view = subquery->view != nullptr ? subquery->view->id : view_;
      if (subquery->view != nullptr) {
        context_.get_plan().add_privilege_requirement(
            {describe_object(find_relation(context_.get_catalog(), inner_view)), kUpdatePrivilege, view_});
      }
      SIDEDB_TRY(LockingBinder(context_, *subquery->query, inherited, {}, inner_view).lock_query());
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

  Status lock_table(TableReference& reference) {
    reference.lock_mode = TableLockMode::kRowShare;
    context_.get_plan().add_privilege_requirement({describe_object(*reference.table), kUpdatePrivilege, view_});
    query_.is_volatile = true;
    std::string_view& writing_command = context_.get_plan().writing_command;
    if (writing_command.empty()) writing_command = "SELECT FOR UPDATE";
    auto lock = std::ranges::find(query_.locks, &reference, &RowLockRequest::reference);
    if (lock == query_.locks.end())
      lock = query_.locks.insert(
          lock, {.reference = &reference, .mode = request_.mode, .is_inherited = request_.is_inherited});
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
