// Bound, typed expression trees. Nodes are immutable and may be shared between trees.
#pragma once

#include <memory>
#include <vector>

#include "types/cast.h"

namespace sidedb {

struct Function;
struct Expression;
using ExpressionPointer = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPointer>;

// As in PostgreSQL. A stable expression has one value during a statement.
enum class Volatility : uint8_t { kImmutable, kStable, kVolatile };

enum class ExpressionKind : uint8_t {
  kConstant,
  kParameter,  // index is the parameter's, from 0
  kSlot,       // index is a slot of the statement's frame: a column, an aggregate or a projected value
  kCast,
  kCall,
  kAnd,
  kOr,
  kCoalesce,
  kCase,  // condition, result, ..., default result
  kIn,    // operand, list items of the operand's type
  kLet,   // stores the first argument in the slot at index, then yields the second
  kAny,   // operand, array: function, an operator, is true for the operand and some element
  kAll,   // the same for every element
};

constexpr bool is_array_comparison(ExpressionKind kind) {
  return kind == ExpressionKind::kAny || kind == ExpressionKind::kAll;
}

// See integer_evaluation.h.
enum class IntegerOperation : uint8_t {
  kNone,
  kLeaf,
  kCast,
  kAnd,
  kOr,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kAdd,
  kSubtract,
  kMultiply,
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  SqlType type;
  ExpressionList arguments;
  Value constant;
  size_t index = 0;
  const Function* function = nullptr;
  CastContext cast_context = CastContext::kImplicit;

  // Properties of the whole subtree, derived by make_expression().
  Volatility volatility = Volatility::kImmutable;
  bool reads_slots = false;
  bool reads_parameters = false;
  bool is_asynchronous = false;
  bool has_constant_operation = false;  // see is_operation_on_constants()
  IntegerOperation integer_operation = IntegerOperation::kNone;
  size_t node_count = 1;  // a shared node counts once per use; saturates above kMaximumExpressionNodes
};

constexpr size_t kMaximumExpressionNodes = 4'000'000;

// True for a cast of floats to text, which extra_float_digits changes.
bool depends_on_float_digits(const Expression& expression);
// Of the node alone, without its arguments.
Volatility get_own_volatility(const Expression& expression);
// True for an immutable node whose arguments are all constants or parameters.
bool is_operation_on_constants(const Expression& expression);

// Derives the subtree properties, and replaces an immutable node with constant arguments by its value.
ExpressionPointer make_expression(Expression expression);
ExpressionPointer make_constant(SqlType type, Value value);
ExpressionPointer make_slot_reference(SqlType type, size_t slot);
// The arguments have the function's parameter types.
ExpressionPointer make_call(const Function& function, ExpressionList arguments);
// kind is kAnd or kOr. Returns null for no operands.
ExpressionPointer make_logical_expression(ExpressionKind kind, ExpressionList operands);

bool are_expressions_equal(const Expression& left, const Expression& right);

// The operands of nested AND nodes. predicate may be null.
ExpressionList split_conjuncts(const ExpressionPointer& predicate);

}  // namespace sidedb
