#include "sql/routines/running_statement.h"

#include "sql/executor/original_rows.h"

namespace sidedb {

void RunningStatement::add_reached_table(ObjectId table) {
  if (std::ranges::count(reached_tables_, table) == 0) reached_tables_.push_back(table);
}

bool RunningStatement::uses_table(const Table& table) const {
  return (plan_ != nullptr && plan_->reads_table(table.id)) ||
         std::ranges::count(reached_tables_, table.get_object_id()) > 0 ||
         (enclosing_ != nullptr && enclosing_->uses_table(table));
}

Status RunningStatement::hide_write(const TableReference& reference, std::string_view key,
                                    const RowPointer& old_row) const {
  static const char state_owner = 0;
  ++session_.nested_write_count;
  const auto scans_table = [&](const TableReference& other) {
    return other.is_scanned && other.table->id == reference.table->id;
  };
  for (const RunningStatement* outer = enclosing_; outer != nullptr; outer = outer->enclosing_) {
    if (outer->plan_ == nullptr || std::ranges::none_of(outer->plan_->table_references, scans_table)) continue;
    ExecutionContext& context = *outer->context_;
    if (context.original_rows == nullptr) context.original_rows = &context.get_node_state<OriginalRows>(&state_owner);
    if (context.original_rows->find_row(reference.table->id, key) == nullptr)
      SIDEDB_TRY(context.original_rows->add_row(reference, key, old_row, context));
  }
  return Ok{};
}

Status RunningStatement::count_notice_bytes(size_t byte_count) {
  if (enclosing_ != nullptr) return enclosing_->count_notice_bytes(byte_count);
  return notice_memory_.add_bytes(session_.control.get_memory(), byte_count);
}

}  // namespace sidedb
