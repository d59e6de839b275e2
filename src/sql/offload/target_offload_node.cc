#include "sql/executor/candidate_rows.h"
#include "sql/offload/offload_nodes.h"
#include "sql/offload/query_offloader.h"
#include "sql/parser/quoting.h"

namespace sidedb {
namespace {

class TargetOffloadNode final : public PlanNode {
 public:
  TargetOffloadNode(PlanNodePointer input, const Plan& plan, const TableReference& target)
      : input_(std::move(input)), plan_(plan), target_(target) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    const auto initial_node_states = context.node_states;
    const size_t initial_lock_count = context.get_engine().get_row_lock_count();
    bool has_produced_row = false;
    const auto pass_row = [&] {
      has_produced_row = true;
      return consume_row();
    };
    if (context.session->settings.force_offload != 0) [[unlikely]]
      SIDEDB_CO_TRY(co_await try_workers_first(context));
    for (bool has_candidates = false;; has_candidates = true) {
      const Status status = co_await input_->produce_rows(context, expected_row_count, pass_row);
      if (status || !has_reason(status.get_error(), kRowBudgetExceeded)) co_return status;
      if (has_produced_row && context.get_engine().has_written(target_.table->id)) co_return status;
      {
        const DetachableSection section;
        context.node_states = initial_node_states;
      }
      QueryOffloader offloader(plan_, context);
      Status offload_status = check_is_possible(offloader);
      // No transaction must wait for these locks while the workers run.
      if (offload_status) context.get_engine().release_row_locks_after(initial_lock_count);
      // Another table or a subquery is too large then, which leaves only a load.
      if (has_candidates || has_produced_row) co_return status;
      context.examined_row_count = context.memory_row_count = 0;
      if (offload_status) offload_status = co_await find_candidates(offloader, context);
      if (!offload_status) co_return combine_offload_errors(status.get_error(), offload_status.get_error());
    }
  }

 private:
  Status check_is_possible(const QueryOffloader& offloader) const {
    return offloader.check_is_possible(plan_.command_tag == "DELETE" || plan_.command_tag == "MERGE" ? plan_.command_tag
                                                                                                     : "UPDATE");
  }

  Task<Status> try_workers_first(ExecutionContext& context) const {
    QueryOffloader offloader(plan_, context);
    Status status = check_is_possible(offloader);
    if (status) status = co_await find_candidates(offloader, context);
    if (status || is_offload_refusal(status.get_error()) || is_too_large_for_primary(status.get_error()))
      co_return Ok{};
    co_return status;
  }

  Task<Status> find_candidates(QueryOffloader& offloader, ExecutionContext& context) const {
    const Table& table = *target_.table;
    std::vector<std::string> select_list;
    std::vector<TypeId> types;
    const auto select_column = [&](std::string_view name, TypeId type) {
      select_list.push_back(quote_identifier(target_.name) + "." + quote_identifier(name));
      types.push_back(type);
    };
    for (const KeyColumn& part : table.primary_key)
      select_column(table.get_column(part.column).name, table.get_column(part.column).type.id);
    if (table.primary_key.empty()) select_column(kRowKeyColumnName, TypeId::kBytea);
    SIDEDB_CO_ASSIGN(OffloadedQuery query, co_await offloader.describe_query(std::move(select_list), types));
    if (table.primary_key.empty()) query.view.keyed_table = table.id;
    query.must_be_repeatable = true;
    SIDEDB_CO_ASSIGN(const OffloadedRows rows, co_await offloader.run_query(std::move(query)));

    std::vector<std::string> keys;
    std::vector<Value> values(types.size());
    const auto add_key = [&]() -> Task<Result<Flow>> {
      SIDEDB_CO_ASSIGN(keys.emplace_back(), encode_key(values));
      co_return Flow::kContinue;
    };
    SIDEDB_CO_TRY(co_await offloader.produce_rows(rows, types, values, add_key));
    co_return co_await set_candidate_rows(context, target_, std::move(keys));
  }

  Result<std::string> encode_key(std::span<const Value> values) const {
    const Table& table = *target_.table;
    if (table.primary_key.empty()) return std::string(values[0].get_string());
    CellList cells(table.columns.size());
    CellArena arena;
    for (size_t i = 0; i < values.size(); ++i) {
      const size_t column_index = table.get_column_index(table.primary_key[i].column);
      cells[column_index] = convert_value_to_cell(table.columns[column_index].type, values[i], arena);
    }
    std::string key;
    SIDEDB_TRY(target_.codec.append_primary_key(key, cells));
    return key;
  }

  PlanNodePointer input_;
  const Plan& plan_;
  const TableReference& target_;
};

}  // namespace

PlanNodePointer make_target_offload_node(PlanNodePointer input, const Plan& plan, const TableReference& target) {
  return std::make_unique<TargetOffloadNode>(std::move(input), plan, target);
}

}  // namespace sidedb
