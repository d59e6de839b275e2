#include "duckdb_adapter/distribution/routine_codec.h"

#include "common/serialization.h"
#include "duckdb_adapter/functions/scan_functions.h"
#include "types/cell.h"

namespace sidedb {
namespace {

// A shared node is encoded once for each use.
constexpr size_t kMaximumEncodedNodes = 100'000;

struct FunctionReference {
  uint32_t registry_index = 0;
  std::string name;
  uint64_t overload_index = 0;
};

struct EncodedExpression {
  ExpressionKind kind = ExpressionKind::kConstant;
  SqlType type;
  std::vector<EncodedExpression> arguments;
  CellKind constant_kind = CellKind::kAbsent;
  int64_t constant_integer = 0;
  std::string constant_bytes;
  uint64_t index = 0;
  std::optional<FunctionReference> function;
  CastContext cast_context = CastContext::kImplicit;
  Volatility volatility = Volatility::kImmutable;
  bool reads_slots = false;
};

std::array<const FunctionRegistry*, 2> list_registries() {
  return {&get_scan_functions(), &FunctionRegistry::get_instance()};
}

std::optional<FunctionReference> find_reference(const Function& function) {
  for (uint32_t registry_index = 0; registry_index < list_registries().size(); ++registry_index) {
    const std::deque<Function>* overloads = list_registries()[registry_index]->find_overloads(function.name);
    for (size_t i = 0; overloads != nullptr && i < overloads->size(); ++i) {
      if (&(*overloads)[i] == &function) return FunctionReference{registry_index, std::string(function.name), i};
    }
  }
  return std::nullopt;
}

Result<const Function*> resolve_reference(const FunctionReference& reference) {
  const std::deque<Function>* overloads =
      reference.registry_index < list_registries().size()
          ? list_registries()[reference.registry_index]->find_overloads(reference.name)
          : nullptr;
  if (overloads != nullptr && reference.overload_index < overloads->size())
    return &(*overloads)[reference.overload_index];
  return make_error(ErrorCode::kProtocolViolation, "a plan fragment calls overload {} of the unknown function {}",
                    reference.overload_index, reference.name);
}

std::optional<EncodedExpression> encode_node(const Expression& expression) {
  EncodedExpression encoded{.kind = expression.kind,
                            .type = expression.type,
                            .index = expression.index,
                            .cast_context = expression.cast_context,
                            .volatility = expression.volatility,
                            .reads_slots = expression.reads_slots};
  if (!expression.constant.is_null()) {
    CellArena arena;
    const Cell cell = convert_value_to_cell({expression.type.id}, expression.constant, arena);
    encoded.constant_kind = cell.kind;
    encoded.constant_integer = cell.integer;
    encoded.constant_bytes = cell.bytes;
  }
  if (expression.function != nullptr) {
    encoded.function = find_reference(*expression.function);
    if (!encoded.function) return std::nullopt;
  }
  for (const ExpressionPointer& argument : expression.arguments) {
    std::optional<EncodedExpression> encoded_argument = encode_node(*argument);
    if (!encoded_argument) return std::nullopt;
    encoded.arguments.push_back(*std::move(encoded_argument));
  }
  return encoded;
}

// make_expression() would fold the calls that the binder has deliberately kept.
Result<ExpressionPointer> decode_node(const EncodedExpression& encoded) {
  Expression expression{.kind = encoded.kind,
                        .type = encoded.type,
                        .index = encoded.index,
                        .cast_context = encoded.cast_context,
                        .volatility = encoded.volatility,
                        .reads_slots = encoded.reads_slots};
  expression.constant = convert_cell_to_value(
      {encoded.type.id}, {encoded.constant_kind, encoded.constant_integer, encoded.constant_bytes});
  if (encoded.function) {
    SIDEDB_ASSIGN(expression.function, resolve_reference(*encoded.function));
  }
  for (const EncodedExpression& argument : encoded.arguments) {
    SIDEDB_ASSIGN(expression.arguments.emplace_back(), decode_node(argument));
  }
  return std::make_shared<const Expression>(std::move(expression));
}

}  // namespace

std::optional<std::string> encode_routine_expression(const Expression& expression) {
  if (expression.node_count > kMaximumEncodedNodes || expression.is_asynchronous) return std::nullopt;
  const std::optional<EncodedExpression> encoded = encode_node(expression);
  return encoded ? std::optional(serialize(*encoded)) : std::nullopt;
}

Result<ExpressionPointer> decode_routine_expression(std::string_view bytes) {
  SIDEDB_ASSIGN(const EncodedExpression encoded, deserialize<EncodedExpression>(bytes));
  return decode_node(encoded);
}

}  // namespace sidedb
