#include "duckdb_adapter/routine.h"

#include <deque>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <numeric>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include "common/interruption.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/planning_guard.h"
#include "runtime/computation.h"
#include "sql/expression/evaluator.h"
#include "sql/functions/set_returning_functions.h"
#include "types/input_error.h"
#include "types/interruptible_printing.h"
#include "types/sort_key.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumGeneratedRows = size_t{1} << 24;
// A call copies its arguments outside DuckDB's memory limit, and may name one column any number of times.
constexpr size_t kMaximumArgumentBytes = size_t{128} << 20;

struct RoutineBinding : duckdb::FunctionData {
  RoutineBinding(const Routine& bound_routine, TextOptions options, const std::atomic<bool>& interrupt_flag)
      : routine(bound_routine), text_options(options), is_interrupted(interrupt_flag) {}
  duckdb::unique_ptr<FunctionData> Copy() const override {
    return duckdb::make_uniq<RoutineBinding>(routine, text_options, is_interrupted);
  }
  bool Equals(const FunctionData& other) const override { return &routine == &other.Cast<RoutineBinding>().routine; }

  const Routine& routine;
  TextOptions text_options;
  const std::atomic<bool>& is_interrupted;  // of the query's connection
};

duckdb::unique_ptr<duckdb::FunctionData> bind_routine(
    duckdb::ClientContext& context, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  const auto index = arguments[0]->Cast<duckdb::BoundConstantExpression>().value.GetValue<int32_t>();
  const Routine& routine = QueryState::get_routines(context).at(index);
  for (size_t i = 1; i <= routine.argument_types.size(); ++i)
    check_vector_type(arguments[i]->return_type, routine.argument_types.at(i - 1));
  function.return_type = routine.result_type;
  if (routine.can_fail) duckdb::BaseScalarFunction::SetReturnsError(function);
  return duckdb::make_uniq<RoutineBinding>(routine, QueryState::get_request(context).text_options, context.interrupted);
}

// Of the query whose routine the calling thread evaluates, or null.
constinit thread_local const std::atomic<bool>* current_interrupt_flag = nullptr;

// Replaces check_interruption, because routines and the binder run outside any Computation.
Status check_routine_interruption() {
  PlanningGuard::count_step();
  if (current_interrupt_flag != nullptr && current_interrupt_flag->load(std::memory_order_relaxed))
    throw duckdb::InterruptException();
  return Computation::check_current();
}

// The state of one thread.
class RoutineEvaluator : public duckdb::FunctionLocalState {
 public:
  explicit RoutineEvaluator(const RoutineBinding& binding)
      : expression_(*binding.routine.expression),
        is_distinct_(binding.routine.is_distinct),
        is_interrupted_(binding.is_interrupted),
        context_{.sessionless_text_options = binding.text_options} {
    for (const ExpressionPointer& argument : expression_.arguments) arguments_.push_back(argument->constant);
  }

  void evaluate_rows(duckdb::DataChunk& input, size_t row_count, duckdb::Vector& result) {
    current_interrupt_flag = &is_interrupted_;
    const absl::Cleanup reset_flag = [] { current_interrupt_flag = nullptr; };
    InterruptiblePrinting printing;
    write_results(input, row_count, result);
    get_or_throw(printing.get_status());
  }

 private:
  void write_results(duckdb::DataChunk& input, size_t row_count, duckdb::Vector& result) {
    if (expression_.function != nullptr && expression_.function->aggregate)
      return collect_lists(input.data[1], row_count, result);
    readers_.clear();
    for (size_t i = 1; i < input.ColumnCount(); ++i) readers_.emplace_back(input.data[i], row_count);
    context_.frame.slots.resize(readers_.size());
    if (is_set_returning_call(expression_)) return generate_lists(row_count, result);
    for (size_t row = 0; row < row_count; ++row) {
      check_interrupt();
      const Result<Value> value = evaluate_row(row);
      if (!value) throw_error(value.get_error());
      write_value(result, row, *value);
    }
  }

  // DuckDB checks only between vectors, and one vector of long values can take minutes.
  void check_interrupt() const {
    if (is_interrupted_.load(std::memory_order_relaxed)) throw duckdb::InterruptException();
  }

  // False if the function is strict and an argument is NULL.
  bool read_arguments(size_t row) {
    size_t size_bytes = 0;
    for (size_t i = 0; i < arguments_.size(); ++i) {
      const Expression& argument = *expression_.arguments[i];
      if (argument.kind == ExpressionKind::kSlot) arguments_[i] = readers_[argument.index].read_value(row);
      size_bytes += arguments_[i].get_memory_bytes();
      if (size_bytes > kMaximumArgumentBytes) {
        throw_error(make_error(ErrorCode::kOutOfMemory, "the arguments of {} exceed {} bytes",
                               expression_.function->name, kMaximumArgumentBytes));
      }
    }
    return !expression_.function->is_strict() || std::ranges::none_of(arguments_, &Value::is_null);
  }

  // A call bypasses the evaluator, which would copy every argument.
  Result<Value> evaluate_row(size_t row) {
    if (expression_.kind == ExpressionKind::kCall && !has_nested_operation_)
      return read_arguments(row) ? expression_.function->compute({arguments_, expression_, context_}) : Value();
    for (size_t i = 0; i < readers_.size(); ++i) context_.frame.slots[i] = readers_[i].read_value(row);
    return evaluate_synchronously(expression_, context_);
  }

  void generate_lists(size_t row_count, duckdb::Vector& result) {
    const auto& fields = duckdb::StructVector::GetEntries(duckdb::ListVector::GetEntry(result));
    std::vector<Value> columns(fields.size());
    size_t size = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const size_t offset = size;
      RowGenerator generate_row =
          read_arguments(row)
              ? get_or_throw(expression_.function->set_returning->start({arguments_, expression_, context_}))
              : make_list_generator({});
      for (; get_or_throw(generate_row(std::span(columns).first(columns.size() - 1))); ++size) {
        check_interrupt();
        if (size == kMaximumGeneratedRows) {
          throw_error(make_error(ErrorCode::kProgramLimitExceeded, "{} returns more than {} rows for {} input rows",
                                 expression_.function->name, size, row + 1));
        }
        duckdb::ListVector::Reserve(result, size + 1);
        columns.back() = Value::make_integer(static_cast<int64_t>(size - offset + 1));
        for (size_t i = 0; i < fields.size(); ++i) write_value(*fields[i], size, columns[i]);
      }
      duckdb::FlatVector::GetData<duckdb::list_entry_t>(result)[row] = {offset, size - offset};
    }
    duckdb::ListVector::SetListSize(result, size);
  }

  void sort_entries(const auto* keys) {
    std::ranges::stable_sort(entry_order_, [&](size_t left, size_t right) { return keys[left] < keys[right]; });
  }

  // Replaces arguments_ by the values of all entries of a list. sort_keys may be null.
  void read_entries(duckdb::list_entry_t list, duckdb::Vector* sort_keys) {
    arguments_.clear();
    entry_order_.resize(list.length);
    std::iota(entry_order_.begin(), entry_order_.end(), list.offset);
    if (sort_keys != nullptr && sort_keys->GetType() == duckdb::LogicalType::BIGINT) {
      sort_entries(duckdb::FlatVector::GetData<int64_t>(*sort_keys));
    } else if (sort_keys != nullptr) {
      sort_entries(duckdb::FlatVector::GetData<duckdb::string_t>(*sort_keys));
    }
    absl::flat_hash_set<std::string> keys;
    for (const size_t entry : entry_order_) {
      std::string key;
      for (size_t i = 0; i < readers_.size(); ++i) {
        arguments_.push_back(readers_[i].read_value(entry));
        if (is_distinct_) append_sort_key(key, expression_.arguments[i]->type.id, arguments_.back());
      }
      if (is_distinct_ && !keys.insert(std::move(key)).second) arguments_.resize(arguments_.size() - readers_.size());
      // Each value adds at least a byte to the result.
      get_or_throw(check_value_size(arguments_.size()));
    }
  }

  void collect_lists(duckdb::Vector& lists, size_t row_count, duckdb::Vector& result) {
    lists.Flatten(row_count);
    const size_t entry_count = duckdb::ListVector::GetListSize(lists);
    duckdb::Vector& entries = duckdb::ListVector::GetEntry(lists);
    entries.Flatten(entry_count);
    readers_.clear();
    const size_t argument_count = expression_.arguments.size();
    const bool has_fields = entries.GetType().id() == duckdb::LogicalTypeId::STRUCT;
    for (size_t i = 0; i < argument_count; ++i)
      readers_.emplace_back(has_fields ? *duckdb::StructVector::GetEntries(entries)[i] : entries, entry_count);
    duckdb::Vector* sort_keys = nullptr;
    if (has_fields && duckdb::StructVector::GetEntries(entries).size() > argument_count)
      sort_keys = duckdb::StructVector::GetEntries(entries).back().get();
    for (size_t row = 0; row < row_count; ++row) {
      check_interrupt();
      Value value;
      if (!duckdb::FlatVector::IsNull(lists, row)) {
        read_entries(duckdb::FlatVector::GetData<duckdb::list_entry_t>(lists)[row], sort_keys);
        value = get_or_throw(expression_.function->aggregate->collect({arguments_, expression_, context_}));
      }
      write_value(result, row, value);
    }
  }

  const Expression& expression_;
  const bool has_nested_operation_ = std::ranges::any_of(
      expression_.arguments, [](const ExpressionPointer& argument) { return !argument->arguments.empty(); });
  const bool is_distinct_;
  const std::atomic<bool>& is_interrupted_;
  ExecutionContext context_;
  std::deque<ValueReader> readers_;
  std::vector<Value> arguments_;
  std::vector<size_t> entry_order_;
};

duckdb::unique_ptr<duckdb::FunctionLocalState> create_evaluator(duckdb::ExpressionState& /*state*/,
                                                                const duckdb::BoundFunctionExpression& /*call*/,
                                                                duckdb::FunctionData* binding) {
  return duckdb::make_uniq<RoutineEvaluator>(binding->Cast<RoutineBinding>());
}

void evaluate_routine(duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
  const bool is_constant = input.AllConstant();
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  duckdb::FlatVector::Validity(result).Reset();
  auto& evaluator = duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<RoutineEvaluator>();
  evaluator.evaluate_rows(input, is_constant ? 1 : input.size(), result);
  if (is_constant) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

void register_routine_function(duckdb::ExtensionLoader& loader) {
  check_interruption = check_routine_interruption;
  duckdb::ScalarFunction function(kRoutineFunction, {duckdb::LogicalType::INTEGER}, duckdb::LogicalType::ANY,
                                  evaluate_routine, bind_routine);
  function.init_local_state = create_evaluator;
  function.varargs = duckdb::LogicalType::ANY;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  loader.RegisterFunction(std::move(function));
}

}  // namespace sidedb
