#include "bulk_load/input/default_evaluator.h"

#include "bulk_load/input/sessionless_expression.h"
#include "sql/binder/assignment_binder.h"
#include "sql/expression/evaluator.h"
#include "types/random_values.h"

namespace sidedb {
namespace {

class ExpressionEvaluator final : public DefaultEvaluator {
 public:
  ExpressionEvaluator(const Column& column, GenerationSeed seed)
      : column_(column.id), type_(column.type), seed_(std::move(seed)) {}

  Status bind_expression(const Catalog& catalog, const Column& column, TimeZone time_zone) {
    Plan plan;
    BindContext binder(catalog, {.time_zone = time_zone}, plan);
    SIDEDB_ASSIGN(const ExpressionPointer expression, bind_column_default(binder, column));
    const auto replace_random_call = [&](const Expression& call) -> ExpressionPointer {
      if (!call.arguments.empty() || !call.function->has_flag(Function::kIsRandom)) return nullptr;
      random_slots_.emplace_back(binder.allocate_slots(), call.type.id);
      return make_slot_reference(call.type, random_slots_.back().first);
    };
    const SessionlessSettings settings = make_load_settings(seed_.timestamp, time_zone, seed_.statement);
    SIDEDB_ASSIGN(expression_, make_sessionless_expression(*expression, settings, replace_random_call));
    context_.frame.slots.resize(binder.allocate_slots(0));
    context_.sessionless_text_options = settings.text_options;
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

Result<std::unique_ptr<DefaultEvaluator>> DefaultEvaluator::create(const Table& table, const Column& column,
                                                                   const GenerationSeed& seed, TimeZone time_zone) {
  auto evaluator = std::make_unique<ExpressionEvaluator>(column, seed);
  SIDEDB_TRY(evaluator->bind_expression(make_expression_catalog(table), column, time_zone));
  return evaluator;
}

std::optional<SequenceId> find_default_sequence(const Catalog& catalog, const Column& column) {
  if (column.default_value.kind == DefaultKind::kSequence) return column.default_value.sequence;
  // Only integer columns have that kind. For these types too, the cast of an integer equals the input of its digits.
  if (column.type.id != TypeId::kNumeric && !is_string_type(column.type.id)) return std::nullopt;
  Plan plan;
  BindContext binder(catalog, {}, plan);
  const Result<ExpressionPointer> value = bind_column_default(binder, column);
  if (!value || (*value)->kind != ExpressionKind::kCast || (*value)->type != column.type) return std::nullopt;
  const Expression& call = *(*value)->arguments[0];
  if (call.kind != ExpressionKind::kCall || call.function->name != "nextval") return std::nullopt;
  const Expression& argument = *call.arguments[0];
  if (argument.kind != ExpressionKind::kConstant || argument.constant.is_null()) return std::nullopt;
  return SequenceId(static_cast<uint32_t>(argument.constant.get_integer()));
}

}  // namespace sidedb
