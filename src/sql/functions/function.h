// The registry of built-in functions, operators and aggregates. It is immutable once built, and shared by all threads.
#pragma once

#include <any>
#include <deque>

#include "catalog/name_resolution.h"
#include "sql/executor/execution_context.h"
#include "sql/expression/expression.h"

namespace sidedb {

// As a parameter type it accepts every type; as a result type it is the type of the first argument.
constexpr TypeId kAnyType = TypeId::kUnspecified;

constexpr bool is_polymorphic_array_type(TypeId type) {
  return type == TypeId::kAnyArray || type == TypeId::kAnyCompatibleArray;
}
constexpr bool is_polymorphic_type(TypeId type) {
  return is_polymorphic_array_type(type) || type == TypeId::kAnyElement || type == TypeId::kAnyNonArray ||
         type == TypeId::kAnyCompatible || type == TypeId::kAnyEnum;
}

struct FunctionCall {
  std::span<const Value> arguments;
  const Expression& expression;
  ExecutionContext& context;

  TypeId get_argument_type(size_t index) const {
    const TypeId type = expression.arguments[index]->type.id;
    return index == 1 && is_array_comparison(expression.kind) ? get_element_type(type) : type;
  }
  TypeId get_result_type() const { return expression.type.id; }
  int64_t get_integer(size_t index) const { return arguments[index].get_integer(); }
  double get_float(size_t index) const { return arguments[index].get_float(); }
  const Numeric& get_numeric(size_t index) const { return arguments[index].get_numeric(); }
  const Interval& get_interval(size_t index) const { return arguments[index].get_interval(); }
  std::string_view get_string(size_t index) const { return arguments[index].get_string(); }
};

// The transition state of an aggregate, which sees no NULL input.
struct AggregateState {
  int64_t input_count = 0;
  Value value;
  std::any moments;  // in place of value, with Aggregate::advance
};

struct SetReturningFunction;
struct WindowRow;

struct Aggregate {
  // Called for every input but the first, which becomes the state's value. Null if only the count matters.
  Result<Value> (*combine)(TypeId type, const Value& state, const Value& input) = nullptr;
  // Null: the result is the state's value.
  Result<Value> (*finalize)(TypeId type, const AggregateState& state) = nullptr;
  TypeId state_type = kAnyType;  // inputs are cast to it
  // In place of the above. call.arguments has the arguments of every row, of which there is at least one.
  Result<Value> (*collect)(const FunctionCall& call) = nullptr;
  // In place of the above, for a function that needs an OVER clause.
  Result<Value> (*compute_in_window)(const WindowRow& row) = nullptr;
  // In place of combine, for a state of several numbers. Called for every row that has no NULL argument.
  Status (*advance)(AggregateState& state, std::span<const Value> arguments) = nullptr;
  bool is_ordered_set = false;  // its first parameter is the key of WITHIN GROUP, in whose order collect gets the rows
};

struct Function {
  enum Flags : uint16_t {
    kStable = 1,
    kVolatile = 2,
    kAcceptsNull = 4,
    kVariadic = 8,             // the last parameter repeats
    kUsesCharacterRules = 16,  // the registry adds an overload with kIsUnicodeVariant, which the collation selects
    kIsUnicodeVariant = 32,
    // The others decide which nodes can evaluate a call.
    kNeedsNoSession = 64,  // it reads only its arguments and the TextOptions; the registry sets this
    kReadsTransactionTime = 128,
    kReadsStatementTime = 256,
    kReadsClock = 512,
    kIsRandom = 1024,
    kIsNodeIndependent = 2048,  // of a volatile function: it neither reads nor changes state of the session or node
  };

  std::string_view name;  // of an operator: its symbol
  std::vector<TypeId> parameter_types;
  TypeId result_type = kAnyType;
  // At most one of compute, compute_asynchronously, aggregate and set_returning is set. With none, the entry is an
  // overload that PostgreSQL has and SideDB refuses.
  Result<Value> (*compute)(const FunctionCall& call) = nullptr;
  uint16_t flags = 0;
  Task<Result<Value>> (*compute_asynchronously)(FunctionCall call) = nullptr;
  std::optional<Aggregate> aggregate;
  std::shared_ptr<const SetReturningFunction> set_returning;
  ObjectId routine;  // that a function named kRoutineCallName calls

  Volatility get_volatility() const {
    if ((flags & kVolatile) != 0) return Volatility::kVolatile;
    return (flags & kStable) != 0 ? Volatility::kStable : Volatility::kImmutable;
  }
  bool has_flag(Flags flag) const { return (flags & flag) != 0; }
  // A worker that has a copy of the session cannot evaluate such a call in its stead.
  bool uses_session_state() const { return has_flag(kVolatile) && !has_flag(kIsNodeIndependent); }
  bool is_strict() const { return (flags & kAcceptsNull) == 0; }
  bool is_unicode_variant() const { return (flags & kIsUnicodeVariant) != 0; }
  CharacterRules get_character_rules() const {
    return is_unicode_variant() ? CharacterRules::kUnicode : CharacterRules::kAscii;
  }
  TypeId get_parameter_type(size_t index) const { return parameter_types[std::min(index, parameter_types.size() - 1)]; }
};

class FunctionRegistry {
 public:
  static const FunctionRegistry& get_instance();

  // Replaces an overload with the same parameter types.
  void add_function(Function function);
  // Also adds the overloads that lack up to optional_count of the last parameters.
  void add_with_optional_parameters(Function function, size_t optional_count);
  void add_aggregate(std::string_view name, std::vector<TypeId> parameter_types, TypeId result_type,
                     Aggregate aggregate);
  // Null for an unknown name.
  const std::deque<Function>* find_overloads(std::string_view name) const;
  // function has kUsesCharacterRules.
  const Function& get_variant(const Function& function, CharacterRules rules) const;
  // For a function that has one overload.
  const Function& get_function(std::string_view name) const { return overloads_.at(name).front(); }
  const std::map<std::string_view, std::deque<Function>>& get_all_overloads() const { return overloads_; }

 private:
  void add_sessionless_functions(void (*register_functions)(FunctionRegistry& registry));

  std::map<std::string_view, std::deque<Function>> overloads_;
  uint16_t added_flags_ = 0;  // add_function() sets these
};

// The functions behind SQL syntax, which take any type.
constexpr std::string_view kNotFunction = "NOT";
constexpr std::string_view kIsNullFunction = "IS NULL";
constexpr std::string_view kIsNotNullFunction = "IS NOT NULL";
constexpr std::string_view kIsDistinctFunction = "IS DISTINCT FROM";
constexpr std::string_view kGreatestFunction = "GREATEST";
constexpr std::string_view kLeastFunction = "LEAST";
constexpr std::string_view kArrayFunction = "ARRAY";
constexpr std::string_view kStackArraysFunction = "ARRAY OF ARRAYS";
constexpr std::string_view kArrayElementFunction = "ARRAY ELEMENT";    // array, subscript, ...
constexpr std::string_view kArraySliceFunction = "ARRAY SLICE";        // array, lower bound, upper bound, ...
constexpr std::string_view kAssignElementFunction = "ASSIGN ELEMENT";  // array, element, subscript, ...
// Every call of an SQL or PL/pgSQL routine has a Function of its own with this name.
constexpr std::string_view kRoutineCallName = "of a user";
// Completes a regclass or the like, or an array of them, from the catalog (types/object_reference.h).
constexpr std::string_view kResolveObjectFunction = "RESOLVE OBJECT";
// (count, sum, sum of squares, is_sample, takes_root): the variance or standard deviation of numerics.
constexpr std::string_view kNumericVarianceFunction = "VARIANCE";
// From a name to the id that nextval, currval and setval take.
constexpr std::string_view kSequenceIdFunction = "SEQUENCE ID";

// The type of a call whose arguments have been coerced. It differs from Function::result_type if that is polymorphic.
TypeId get_call_result_type(const Function& function, const ExpressionList& arguments);

void register_advisory_lock_functions(FunctionRegistry& registry);
void register_notification_functions(FunctionRegistry& registry);
void register_aggregate_functions(FunctionRegistry& registry);
void register_arithmetic_functions(FunctionRegistry& registry);
void register_array_functions(FunctionRegistry& registry);
void register_array_search_functions(FunctionRegistry& registry);
void register_calendar_functions(FunctionRegistry& registry);
void register_collecting_aggregates(FunctionRegistry& registry);
void register_comparison_functions(FunctionRegistry& registry);
void register_datetime_functions(FunctionRegistry& registry);
void register_datetime_field_functions(FunctionRegistry& registry);
void register_encoding_functions(FunctionRegistry& registry);
void register_formatting_functions(FunctionRegistry& registry);
void register_json_functions(FunctionRegistry& registry);
void register_jsonb_modification_functions(FunctionRegistry& registry);
void register_mathematical_functions(FunctionRegistry& registry);
void register_network_functions(FunctionRegistry& registry);
void register_pattern_functions(FunctionRegistry& registry);
void register_quoting_functions(FunctionRegistry& registry);
void register_regular_expression_functions(FunctionRegistry& registry);
void register_sequence_functions(FunctionRegistry& registry);
void register_session_functions(FunctionRegistry& registry);
void register_set_returning_functions(FunctionRegistry& registry);
void register_statistical_aggregates(FunctionRegistry& registry);
void register_string_functions(FunctionRegistry& registry);
void register_window_functions(FunctionRegistry& registry);

// Converts the result of a types/ function.
inline Result<Value> wrap_result(Result<int64_t> result) {
  if (!result) return result.get_error();
  return Value::make_integer(*result);
}
inline Result<Value> wrap_result(Result<Numeric> result) {
  if (!result) return result.get_error();
  return Value::make_numeric(*std::move(result));
}
inline Result<Value> wrap_result(Result<Interval> result) {
  if (!result) return result.get_error();
  return Value::make_interval(*result);
}
// kProgramLimitExceeded beyond kMaximumValueBytes.
Result<Value> make_checked_string(Result<std::string> result);

// Rounds value to type, which is real or double precision. An infinite or zero result is an error unless the operands
// explain it.
Result<Value> make_checked_float(TypeId type, double value, bool is_infinity_valid, bool is_zero_valid);

Error make_float_overflow_error();
// Fails unless fraction is NULL or between 0 and 1.
Status check_percentile(const Value& fraction);

// stack_arrays() with the stricter rules of array_agg and ARRAY(subquery).
Result<Value> accumulate_arrays(std::span<const Value> arrays);

// The sum of two values of a number type or of interval.
Result<Value> add_values(TypeId type, const Value& left, const Value& right);

// The sequence that name, in the syntax of regclass, denotes.
Result<const Sequence*> resolve_sequence_name(const Catalog& catalog, std::string_view name,
                                              const SearchPath& search_path);

}  // namespace sidedb
