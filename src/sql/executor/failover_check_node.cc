#include "sql/executor/failover_check_node.h"

namespace sidedb {
namespace {

class FailoverCheckNode : public PlanNode {
 public:
  FailoverCheckNode(PlanNodePointer input, const TableReference& target, RowAssignments assignments)
      : input_(std::move(input)), target_(target), assignments_(std::move(assignments)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto consume_and_check_row = [&]() -> Task<Result<Flow>> {
      const KeyedRow& current = context.frame.rows[target_.row_index];
      EngineSession& engine = context.get_engine();
      const MapId map = target_.table->id;
      const bool is_committed_row = !engine.has_written_key(map, current.key);
      const auto rows = engine.list_restorable_rows(map, current.key);
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (is_committed_row) engine.retain_replaced_row(map, current.key, current.row);
      bool is_independent = rows.has_value();
      for (size_t i = 0; is_independent && i < rows->size(); ++i) {
        const Status status = co_await check_assignments(context, current.key, (*rows)[i]);
        is_independent = status.is_ok();
      }
      context.depends_on_undurable_row = !is_independent;
      co_return flow;
    };
    co_return co_await input_->produce_rows(context, expected_row_count, consume_and_check_row);
  }

 private:
  // Makes old_row the current row, and builds the new row and its index keys without writing them.
  Task<Status> check_assignments(ExecutionContext& context, std::string key, const RowPointer& old_row) const {
    SIDEDB_CO_TRY(target_.load_row(context.frame, {key, old_row}));
    TableWriter writer(target_, context, nullptr);
    SIDEDB_CO_ASSIGN(const RowPointer new_row, co_await writer.build_row(assignments_.column_values, &old_row));
    if (!assignments_.changes_keys) co_return Ok{};
    CellList cells;
    SIDEDB_CO_TRY(target_.decode_row(*new_row, cells));
    for (size_t i = 0; i < target_.table->indexes.size(); ++i) {
      std::string index_key;
      SIDEDB_CO_TRY(target_.codec.append_index_key(index_key, i, cells, key));
    }
    co_return Ok{};
  }

  PlanNodePointer input_;
  const TableReference& target_;
  RowAssignments assignments_;
};

}  // namespace

PlanNodePointer make_failover_check_node(PlanNodePointer input, const TableReference& target,
                                         RowAssignments assignments) {
  const auto reads_row = [](const ExpressionPointer& value) { return value && value->reads_slots; };
  // An index key, whose size is limited, may combine an assigned column with an old one.
  if (!assignments.changes_keys && std::ranges::none_of(assignments.column_values, reads_row)) return input;
  return std::make_unique<FailoverCheckNode>(std::move(input), target, std::move(assignments));
}

}  // namespace sidedb
