#include "sql/routines/running_statement.h"

#include <algorithm>

namespace sidedb {

RunningStatement::RunningStatement(SessionState& session, const Plan* plan, ExecutionContext* context)
    : session_(session),
      plan_(plan),
      context_(context),
      enclosing_(std::exchange(session.running_statement, this)),
      may_write_(context != nullptr && (plan == nullptr || enclosing_ == nullptr || enclosing_->may_write_)) {
  if (enclosing_ != nullptr) get_examined_row_count() = enclosing_->get_examined_row_count();
}

RunningStatement::~RunningStatement() {
  session_.running_statement = enclosing_;
  // A statement that restarts resets its count.
  if (enclosing_ != nullptr)
    enclosing_->get_examined_row_count() = std::max(enclosing_->get_examined_row_count(), get_examined_row_count());
}

void RunningStatement::add_reached_table(ObjectId table) {
  if (std::ranges::count(reached_tables_, table) == 0) reached_tables_.push_back(table);
}

bool RunningStatement::uses_table(const Table& table, TableLockMode minimum_mode) const {
  const auto is_use = [&](const TableReference& reference) {
    return reference.table->id == table.id && reference.lock_mode >= minimum_mode;
  };
  return (plan_ != nullptr && std::ranges::any_of(plan_->table_references, is_use)) ||
         std::ranges::count(reached_tables_, table.get_object_id()) > 0 ||
         (enclosing_ != nullptr && enclosing_->uses_table(table, minimum_mode));
}

}  // namespace sidedb
