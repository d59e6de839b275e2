#include "duckdb_adapter/planning_guard.h"

#include "duckdb_adapter/duckdb_library.h"
#include "duckdb_adapter/errors.h"
#include "runtime/memory_pressure.h"
#include "runtime/thread_priority.h"

namespace sidedb {
namespace {

// DuckDB catches some exceptions, so a failed check is repeated at these intervals too.
constexpr uint64_t kStepsPerCheck = 32;
constexpr Duration kLimitCheckInterval = 2ms;
constexpr Duration kMaximumPlanningTime = 10s;
// Other queries may add up to memory_bytes of buffers meanwhile, and as much again of vectors.
constexpr uint64_t kMaximumGrowthFactor = 2;

constinit thread_local PlanningGuard* current_guard = nullptr;

}  // namespace

PlanningGuard::PlanningGuard(uint64_t memory_bytes, absl::FunctionRef<Status()> check_interruption)
    : memory_bytes_(memory_bytes),
      check_interruption_(check_interruption),
      next_limit_check_time_(std::chrono::steady_clock::now() + kLimitCheckInterval) {
  current_guard = this;
}

PlanningGuard::~PlanningGuard() { current_guard = nullptr; }

void PlanningGuard::count_step() {
  if (current_guard == nullptr || ++current_guard->step_count_ % kStepsPerCheck != 0) return;
  get_or_throw(current_guard->check_limits());
}

Status PlanningGuard::check_limits() {
  SIDEDB_TRY(check_interruption_());
  const TimePoint time = std::chrono::steady_clock::now();
  if (time < next_limit_check_time_) return Ok{};
  next_limit_check_time_ = time + kLimitCheckInterval;
  const uint64_t resident_bytes = read_anonymous_resident_bytes();
  if (!initial_cpu_time_) {
    initial_cpu_time_ = read_cpu_time();
    initial_resident_bytes_ = resident_bytes;
  }
  if (resident_bytes > initial_resident_bytes_ + kMaximumGrowthFactor * memory_bytes_) {
    return make_error(ErrorCode::kOutOfMemory, "planning the statement exceeds memory_bytes ({}) of the scan worker",
                      memory_bytes_);
  }
  if (read_cpu_time() - *initial_cpu_time_ <= kMaximumPlanningTime) return Ok{};
  Error error = make_error(ErrorCode::kStatementTooComplex, "planning the statement takes more than {} s",
                           kMaximumPlanningTime / 1s);
  error.hint = "Use fewer joins, or fewer levels of subqueries and WITH queries.";
  return error;
}

}  // namespace sidedb

// Defines a function of libduckdb that counts a step and calls the library's, as in duckdb_library.cc. The function has
// at most six integer or pointer arguments, counting `this`, the address of a returned object, and those of the objects
// that are passed by value. None of them is called by a destructor or a noexcept function of DuckDB 1.4.3.
#define SIDEDB_ADD_PLANNING_STEP(symbol)                                                                    \
  extern "C" void* symbol(void* first, void* second, void* third, void* fourth, void* fifth, void* sixth) { \
    static const auto kLibraryFunction = sidedb::find_library_function<decltype(symbol)>(#symbol);          \
    sidedb::PlanningGuard::count_step();                                                                    \
    return kLibraryFunction(first, second, third, fourth, fifth, sixth);                                    \
  }

// NOLINTBEGIN(readability-identifier-naming, bugprone-reserved-identifier): the library's mangled names
// Parsing and binding.
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb11Transformer10StackCheckEm)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb16ExpressionBinder10StackCheckERKNS_16ParsedExpressionEm)
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb6Binder12CreateBinderERNS_13ClientContextENS_12optional_ptrIS0_Lb1EEENS_10BinderTypeE)
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb24ParsedExpressionIterator17EnumerateChildrenERNS_16ParsedExpressionERKSt8functionIFvRNS_10unique_ptrIS1_St14default_deleteIS1_ELb1EEEEE)
// Copying parse trees, which doubles them at each level of nested WITH clauses.
SIDEDB_ADD_PLANNING_STEP(_ZNK6duckdb9QueryNode14CopyPropertiesERS0_)
SIDEDB_ADD_PLANNING_STEP(_ZNK6duckdb8TableRef14CopyPropertiesERS0_)
SIDEDB_ADD_PLANNING_STEP(_ZNK6duckdb18ConstantExpression4CopyEv)
SIDEDB_ADD_PLANNING_STEP(_ZNK6duckdb19ColumnRefExpression4CopyEv)
// Creating, comparing and visiting expressions and operators.
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb10ExpressionC2ENS_14ExpressionTypeENS_15ExpressionClassENS_11LogicalTypeE)
SIDEDB_ADD_PLANNING_STEP(_ZNK6duckdb14BaseExpression6EqualsERKS0_)
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb18ExpressionIterator17EnumerateChildrenERNS_10ExpressionERKSt8functionIFvRNS_10unique_ptrIS1_St14default_deleteIS1_ELb1EEEEE)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb15LogicalOperatorC2ENS_19LogicalOperatorTypeE)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb15LogicalOperator22GenerateColumnBindingsEmm)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb15LogicalOperator11MapBindingsERKNS_6vectorINS_13ColumnBindingELb1EEERKNS1_ImLb1EEE)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb15LogicalOperator20ResolveOperatorTypesEv)
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb22LogicalOperatorVisitor20EnumerateExpressionsERNS_15LogicalOperatorERKSt8functionIFvPNS_10unique_ptrINS_10ExpressionESt14default_deleteIS5_ELb1EEEEE)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb22LogicalOperatorVisitor21VisitOperatorChildrenERNS_15LogicalOperatorE)
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb14FilterPushdown14FinishPushdownENS_10unique_ptrINS_15LogicalOperatorESt14default_deleteIS2_ELb1EEE)
// Ordering joins.
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb22JoinRelationSetManager15GetJoinRelationENS_10unique_ptrIA_mSt14default_deleteIS2_ELb0EEEm)
SIDEDB_ADD_PLANNING_STEP(
    _ZNK6duckdb15QueryGraphEdges21EnumerateNeighborsDFSERNS_15JoinRelationSetESt17reference_wrapperINS0_9QueryEdgeEEmRKSt8functionIFbRNS_12NeighborInfoEEE)
// Building pipelines.
SIDEDB_ADD_PLANNING_STEP(
    _ZN6duckdb16PhysicalOperatorC2ERNS_12PhysicalPlanENS_20PhysicalOperatorTypeENS_6vectorINS_11LogicalTypeELb1EEEm)
SIDEDB_ADD_PLANNING_STEP(_ZN6duckdb8PipelineC1ERNS_8ExecutorE)
// NOLINTEND(readability-identifier-naming, bugprone-reserved-identifier)
