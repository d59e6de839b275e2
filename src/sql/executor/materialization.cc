#include "sql/executor/materialization.h"

#include <algorithm>

#include "sql/stack_limit.h"

namespace sidedb {
namespace {

using MaterializationList = std::vector<std::shared_ptr<const Materialization>>;

void copy_row_to_slots(std::span<const Value> row, std::span<const size_t> slots, RowFrame& frame) {
  for (size_t i = 0; i < slots.size(); ++i) {
    const DetachableSection section(row[i].get_memory_bytes());
    frame.slots[slots[i]] = row[i];
  }
}

class HashLookupNode : public PlanNode {
 public:
  HashLookupNode(Materialization rows, std::vector<Projection> probes)
      : rows_(std::move(rows)), probes_(std::move(probes)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(const MaterializedRows* rows, co_await MaterializedRows::load_rows(rows_, context));
    if (rows->get_rows().get_row_count() == 0) co_return Ok{};
    SIDEDB_CO_TRY(co_await compute_projections(probes_, context));
    for (size_t i = rows->find_first_match(); i != MaterializedRows::kNoRow; i = rows->find_next_match(i)) {
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      rows->get_rows().restore_row(i);
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) break;
    }
    co_return Ok{};
  }

 private:
  Materialization rows_;
  std::vector<Projection> probes_;
};

class MaterializedScanNode : public PlanNode {
 public:
  MaterializedScanNode(std::shared_ptr<const Materialization> rows, std::vector<size_t> slots)
      : rows_(std::move(rows)), slots_(std::move(slots)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t /*expected_row_count*/,
                            RowConsumer consume_row) const override {
    SIDEDB_CO_ASSIGN(MaterializedRows* const rows, co_await MaterializedRows::load_rows(*rows_, context));
    for (size_t i = 0;; ++i) {
      while (i >= rows->get_rows().get_row_count()) {
        SIDEDB_CO_ASSIGN(const bool has_row, co_await rows->load_next_row());
        if (!has_row) co_return Ok{};
      }
      if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
      copy_row_to_slots(rows->get_rows().get_row(i), slots_, context.frame);
      SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
      if (flow == Flow::kStop) co_return Ok{};
    }
  }

 private:
  std::shared_ptr<const Materialization> rows_;
  std::vector<size_t> slots_;
};

class ExecutionCountNode : public PlanNode {
 public:
  ExecutionCountNode(PlanNodePointer input, size_t slot) : input_(std::move(input)), slot_(slot) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    context.frame.slots[slot_] = Value::make_integer(++context.get_node_state<int64_t>(this));
    return input_->produce_rows(context, expected_row_count, consume_row);
  }

 private:
  PlanNodePointer input_;
  size_t slot_;
};

class SideEffectNode : public PlanNode {
 public:
  SideEffectNode(PlanNodePointer input, MaterializationList earlier, MaterializationList later)
      : input_(std::move(input)), earlier_(std::move(earlier)), later_(std::move(later)) {}

  Task<Status> produce_rows(ExecutionContext& context, uint64_t expected_row_count,
                            RowConsumer consume_row) const override {
    for (const auto& rows : earlier_) SIDEDB_CO_TRY(co_await MaterializedRows::load_rows(*rows, context));
    SIDEDB_CO_TRY(co_await input_->produce_rows(context, expected_row_count, consume_row));
    for (const auto& rows : later_) SIDEDB_CO_TRY(co_await MaterializedRows::load_rows(*rows, context));
    co_return Ok{};
  }

 private:
  PlanNodePointer input_;
  MaterializationList earlier_;
  MaterializationList later_;
};

}  // namespace

Task<Result<MaterializedRows*>> MaterializedRows::load_rows(const Materialization& definition,
                                                            ExecutionContext& context) {
  auto& rows = context.get_node_state<std::optional<MaterializedRows>>(&definition);
  if (rows && rows->has_current_dependencies()) co_return &*rows;
  SIDEDB_CO_TRY(check_stack_depth());
  rows.emplace(definition, context);
  if (definition.is_lazy) {
    rows->iterator_.emplace(*definition.input, context, 1);
    co_return &*rows;
  }
  const auto save_row = [&]() -> Task<Result<Flow>> {
    SIDEDB_CO_TRY(rows->append_current_row());
    co_return Flow::kContinue;
  };
  SIDEDB_CO_TRY(co_await definition.input->produce_rows(context, kAllRows, save_row));
  co_return &*rows;
}

MaterializedRows::MaterializedRows(const Materialization& definition, ExecutionContext& context)
    : definition_(definition),
      frame_(context.frame),
      rows_(definition.layout, context),
      keys_(definition.keys, context) {
  for (const size_t slot : definition.dependencies) dependency_values_.push_back(frame_.slots[slot]);
}

Task<Result<bool>> MaterializedRows::load_next_row() {
  if (!iterator_) co_return false;
  SIDEDB_CO_TRY(check_stack_depth());
  SIDEDB_CO_ASSIGN(const bool has_row, co_await iterator_->advance());
  if (has_row) SIDEDB_CO_TRY(append_current_row());
  co_return has_row;
}

bool MaterializedRows::has_current_dependencies() const {
  return std::ranges::equal(definition_.dependencies, dependency_values_,
                            [&](size_t slot, const Value& value) { return value.is_identical_to(frame_.slots[slot]); });
}

bool MaterializedRows::has_null_in_current_key() const {
  return std::ranges::any_of(definition_.keys, [&](const SortKey& key) { return frame_.slots[key.slot].is_null(); });
}

Status MaterializedRows::append_current_row() {
  const DetachableSection section;
  const size_t row_index = rows_.get_row_count();
  SIDEDB_TRY(rows_.append_current_row());
  next_matches_.push_back(kNoRow);
  if (has_null_in_current_key()) {
    rows_with_null_key_.push_back(row_index);
    return Ok{};
  }
  SIDEDB_ASSIGN(const auto insertion, keys_.insert_current_key());
  if (insertion.second) {
    match_lists_.push_back({row_index, row_index});
  } else {
    next_matches_[std::exchange(match_lists_[insertion.first].last_row, row_index)] = row_index;
  }
  return Ok{};
}

size_t MaterializedRows::find_first_match() const {
  const std::optional<size_t> key_index = keys_.find_current_key();
  return key_index ? match_lists_[*key_index].first_row : kNoRow;
}

Task<Status> produce_buffered_rows(const RowBuffer& rows, std::span<const size_t> slots, ExecutionContext& context,
                                   RowConsumer consume_row) {
  for (size_t i = 0; i < rows.get_row_count(); ++i) {
    if (context.count_memory_row()) SIDEDB_CO_TRY(co_await context.yield_and_check_interruption());
    copy_row_to_slots(rows.get_row(i), slots, context.frame);
    SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
    if (flow == Flow::kStop) break;
  }
  co_return Ok{};
}

PlanNodePointer make_hash_lookup_node(Materialization rows, std::vector<Projection> probes) {
  return std::make_unique<HashLookupNode>(std::move(rows), std::move(probes));
}

PlanNodePointer make_materialized_scan_node(std::shared_ptr<const Materialization> rows, std::vector<size_t> slots) {
  return std::make_unique<MaterializedScanNode>(std::move(rows), std::move(slots));
}

PlanNodePointer make_execution_count_node(PlanNodePointer input, size_t slot) {
  return std::make_unique<ExecutionCountNode>(std::move(input), slot);
}

PlanNodePointer make_side_effect_node(PlanNodePointer input, MaterializationList earlier, MaterializationList later) {
  if (earlier.empty() && later.empty()) return input;
  return std::make_unique<SideEffectNode>(std::move(input), std::move(earlier), std::move(later));
}

}  // namespace sidedb
