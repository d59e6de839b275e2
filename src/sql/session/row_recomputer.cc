#include "sql/session/row_recomputer.h"

#include "sql/expression/evaluator.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumInputBytes = uint64_t{32} << 20;

}  // namespace

RowRecomputer::RowRecomputer(const Plan& plan, const ExecutionContext& execution)
    : plan_(plan), context_{.session = execution.session, .parameters = execution.parameters} {
  context_.node_states = execution.node_states;  // with the objects that its literals denote
  context_.frame.slots.resize(plan.slot_count);
  for (const Projection& projection : plan.refetched_projections) collect_slots(projection.expression, input_slots_);
  for (const Projection& projection : plan.refetched_projections) input_slots_.erase(projection.slot);
}

RowRecomputer::~RowRecomputer() {
  const DetachableSection section(memory_.get_size_bytes());
  inputs_.clear();
}

Status RowRecomputer::save_inputs(const RowFrame& frame) {
  if (memory_.get_size_bytes() > kMaximumInputBytes) return Ok{};
  const DetachableSection section;
  uint64_t byte_count = 0;
  for (const size_t slot : input_slots_) byte_count += inputs_.emplace_back(frame.slots[slot]).get_memory_bytes();
  return memory_.add_bytes(context_.session->control.get_memory(), byte_count);
}

Status RowRecomputer::recompute_row(size_t row_index, std::span<Value> row) {
  SIDEDB_TRY(context_.session->control.check_status());
  const DetachableSection section;
  size_t input_index = row_index * input_slots_.size();
  if (input_index + input_slots_.size() > inputs_.size()) return Ok{};
  for (const size_t slot : input_slots_) context_.frame.slots[slot] = inputs_[input_index++];
  for (const auto& [expression, slot] : plan_.refetched_projections) {
    SIDEDB_ASSIGN(context_.frame.slots[slot], evaluate_synchronously(*expression, context_));
    if (slot >= plan_.first_output_slot && slot < plan_.first_output_slot + row.size())
      row[slot - plan_.first_output_slot] = std::move(context_.frame.slots[slot]);
  }
  return Ok{};
}

}  // namespace sidedb
