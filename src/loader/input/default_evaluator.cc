#include "loader/input/default_evaluator.h"

#include <absl/algorithm/container.h>

#include "sql/binder/assignment_binder.h"
#include "sql/expression/evaluator.h"
#include "types/random_values.h"

namespace sidedb {
namespace {

constexpr std::string_view kClockFunctions[] = {"now", "transaction_timestamp", "statement_timestamp",
                                                "clock_timestamp"};
constexpr std::string_view kRandomFunctions[] = {"random", "gen_random_uuid"};

// Like those of dates and times, these depend on nothing but the time zone and the output formats.
constexpr std::string_view kFormattingFunctions[] = {
    "||", "concat", "concat_ws", "format", "to_jsonb", "jsonb_build_object", "jsonb_build_array"};

bool needs_session(const Expression& call) {
  if (call.function->compute == nullptr || call.function->get_volatility() == Volatility::kVolatile) return true;
  return call.function->get_volatility() == Volatility::kStable &&
         !absl::c_linear_search(kFormattingFunctions, call.function->name) &&
         absl::c_none_of(call.arguments, [](const auto& argument) { return is_datetime_type(argument->type.id); });
}

class ExpressionEvaluator final : public DefaultEvaluator {
 public:
  ExpressionEvaluator(const Column& column, GenerationSeed seed)
      : column_(column.id), type_(column.type), seed_(std::move(seed)) {}

  Status bind_expression(const Column& column, TimeZone time_zone) {
    const Catalog empty_catalog;
    Plan plan;
    BindContext binder(empty_catalog, {.time_zone = time_zone}, plan);
    SIDEDB_ASSIGN(const ExpressionPointer expression, bind_column_default(binder, column));
    SIDEDB_ASSIGN(expression_, make_repeatable(*expression, binder));
    context_.frame.slots.resize(binder.allocate_slots(0));
    context_.sessionless_text_options.time_zone = time_zone;
    return Ok{};
  }

  Result<Cell> evaluate_default(uint64_t record_index, CellArena& arena) override {
    if (!value_ || !random_slots_.empty()) {
      for (const auto& [slot, type] : random_slots_) context_.frame.slots[slot] = draw_value(type, slot, record_index);
      SIDEDB_ASSIGN(value_, evaluate_synchronously(*expression_, context_));
    }
    Cell cell = convert_value_to_cell(type_, *value_, arena);
    if (cell.kind == CellKind::kBytes) cell.bytes = arena.allocate_string().append(cell.bytes);
    return cell;
  }

 private:
  // Replaces the clock by a constant, and each random function by a slot.
  Result<ExpressionPointer> make_repeatable(Expression expression, BindContext& binder) {
    if (expression.kind == ExpressionKind::kCall) {
      const std::string_view name = expression.function->name;
      if (absl::c_linear_search(kClockFunctions, name)) {
        return make_constant(expression.type, Value::make_integer(seed_.timestamp));
      }
      if (expression.arguments.empty() && absl::c_linear_search(kRandomFunctions, name)) {
        random_slots_.emplace_back(binder.allocate_slots(), expression.type.id);
        return make_slot_reference(expression.type, random_slots_.back().first);
      }
      if (needs_session(expression)) return make_unsupported_error(fmt::format("{}() in a load", name));
    }
    for (ExpressionPointer& argument : expression.arguments) {
      SIDEDB_ASSIGN(argument, make_repeatable(*argument, binder));
    }
    return make_expression(std::move(expression));
  }

  Value draw_value(TypeId type, size_t slot, uint64_t record_index) const {
    const std::array<uint64_t, 4> position = {seed_.split, record_index, column_.value, slot};
    const std::string_view position_bytes(reinterpret_cast<const char*>(position.data()), sizeof(position));
    const uint64_t first_bits = compute_checksum(position_bytes, seed_.random_bits.first);
    if (type != TypeId::kUuid) return make_random_fraction(first_bits);
    return make_random_uuid(first_bits, compute_checksum(position_bytes, seed_.random_bits.second));
  }

  const ColumnId column_;
  const SqlType type_;
  const GenerationSeed seed_;
  ExpressionPointer expression_;
  std::vector<std::pair<size_t, TypeId>> random_slots_;
  ExecutionContext context_;
  std::optional<Value> value_;
};

}  // namespace

Result<std::unique_ptr<DefaultEvaluator>> DefaultEvaluator::create(const Column& column, const GenerationSeed& seed,
                                                                   TimeZone time_zone) {
  auto evaluator = std::make_unique<ExpressionEvaluator>(column, seed);
  SIDEDB_TRY(evaluator->bind_expression(column, time_zone));
  return evaluator;
}

}  // namespace sidedb
