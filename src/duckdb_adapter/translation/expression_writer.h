// Writes bound expressions as DuckDB's SQL. Every operand gets its exact type, so DuckDB never chooses a cast, and only
// the operations that are known to match PostgreSQL's are left to it; the others become routines. The text contains
// nothing that the client wrote, apart from integers and the letters of column names. call_writing.cc has the methods
// for calls and casts.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <deque>
#include <map>
#include <utility>

#include "duckdb_adapter/query_engine.h"
#include "duckdb_adapter/routine.h"

namespace sidedb {

constexpr int32_t kMaximumDecimalPrecision = 38;
// Up to this precision, a DECIMAL has 64 bits.
constexpr int32_t kMaximumShortDecimalPrecision = 18;

// The form of a value in DuckDB (see type_mapping.h). A numeric is a DECIMAL if every value has the same scale.
struct VectorType {
  TypeId id = TypeId::kUnspecified;
  int32_t precision = 0;  // of a DECIMAL, or the length of every value of a char; otherwise 0
  int32_t scale = 0;

  static VectorType convert_from(SqlType type);
  bool is_decimal() const { return id == TypeId::kNumeric && precision != 0; }
  duckdb::LogicalType get_logical_type() const;
  bool operator==(const VectorType&) const = default;
};

struct NumericRoutine;

struct Fragment {
  std::string sql;
  VectorType type;
  bool is_null = false;                                   // a NULL constant, which fits any DECIMAL
  std::shared_ptr<const NumericRoutine> numeric_routine;  // what sql called when the fragment was written

  // Whether a routine on numbers can compute the value itself, which saves encoding and decoding an exact numeric.
  bool can_be_inlined() const;
};

// A routine from numbers to an exact numeric.
struct NumericRoutine {
  std::string sql;
  ExpressionPointer expression;
  std::vector<Fragment> inputs;
};

enum class SlotKind : uint8_t { kColumn, kSubquery, kAggregate, kGrouping, kWindow };

// What a slot of a bound expression stands for.
struct SlotDefinition {
  SlotKind kind = SlotKind::kColumn;
  Fragment fragment;  // a format string, in which {i} is arguments[i]
  ExpressionList arguments;
  ExpressionList correlated_columns;  // those of outer queries that a subquery's text names
  std::string predicate_sql;          // if not empty, a cheaper format string that may give false for NULL
  // Of a subquery. DuckDB runs it even for the rows that do not reach it.
  std::string guarded_sql;  // if not empty, the form for a branch, which reports several rows only there
  bool has_partial_operation = false;
  std::vector<size_t> primary_key_slots;  // of a column's table
};

// Whether 1.0 may become 1.00.
enum class ScaleUse : uint8_t { kIgnored, kPreserved };

class ExpressionWriter {
 public:
  // request must outlive this object.
  explicit ExpressionWriter(const QueryRequest& request) : request_(request) {}

  // Returns an equal earlier slot, if there is one and it is not a column.
  size_t add_slot(SlotDefinition definition);
  size_t get_slot_count() const { return slots_.size(); }
  const SlotDefinition& get_slot(size_t slot) const { return slots_[slot]; }
  std::vector<Routine> take_routines() { return std::move(routines_); }
  // It makes the query depend on the time zone.
  bool is_in_utc() const;
  // Until the result is destroyed, the columns that exist now are written as those of outer queries.
  [[nodiscard]] auto enter_subquery() {
    return absl::Cleanup(
        [this, previous = std::exchange(outer_slot_count_, slots_.size())] { outer_slot_count_ = previous; });
  }

  Fragment write_expression(const Expression& expression);
  // For WHERE, HAVING and ON, where NULL and false are alike.
  std::string write_predicate(const ExpressionPointer& predicate);
  Fragment write_constant(VectorType type, const Value& value);
  // target holds every value of fragment.
  Fragment convert_fragment(Fragment fragment, VectorType target);
  // Converts fragments to one type, and returns it.
  VectorType unify_fragments(std::span<Fragment> fragments, ScaleUse scale_use);
  // Keys that DuckDB compares as PostgreSQL compares the operands.
  std::vector<std::string> write_comparison_keys(std::vector<Fragment> operands);
  std::vector<Fragment> write_arguments(const ExpressionList& arguments);
  // A target that yields the STRUCTs (routine.h) of a call of a set-returning function.
  std::string write_generated_rows(const Expression& call);
  // Applies a collecting aggregate to the LIST (routine.h) that list_sql yields.
  Fragment write_collection(const Function& function, const ExpressionList& arguments, std::string_view list_sql,
                            bool is_distinct);

 private:
  // DuckDB short-circuits AND and OR only where they select rows.
  enum class ResultUse : uint8_t { kValue, kCondition };

  // Reports the text options that the node, which is a call or a cast, may read.
  void add_setting_dependencies(const Expression& node) const;
  Fragment write_slot(const SlotDefinition& definition, std::string_view format);
  Fragment write_slot_reference(size_t slot);
  Fragment write_node(const Expression& expression);
  // For WHERE, HAVING, ON and WHEN.
  Fragment write_condition(const Expression& condition);
  Fragment write_logical_operator(const Expression& expression, ResultUse use);
  // Whether an operand of AND or OR must be kept from the rows that the earlier operands decide.
  bool needs_short_circuit(const Expression& operand, ResultUse use) const;
  Fragment write_array_comparison(const Expression& comparison);
  Fragment write_case(const Expression& expression);
  Fragment write_coalesce(const Expression& expression);
  // For an operand that only some rows evaluate.
  Fragment write_branch(const Expression& expression);
  // routine lacks its argument types.
  std::string add_routine(Routine routine, std::span<const Fragment> inputs);
  // expression is a call or a cast, and arguments are its own.
  std::string write_routine_call(const Expression& expression, std::span<const Fragment> arguments,
                                 duckdb::LogicalType type);
  Fragment write_routine(const Expression& expression, std::span<const Fragment> arguments, VectorType type);

  Fragment write_cast(const Expression& cast);
  Fragment write_call(const Expression& call);
  // These return nullopt for a call that is not theirs, or that needs a routine.
  std::optional<Fragment> write_session_function(const Expression& call);
  std::optional<Fragment> write_setting(const Expression& call);
  std::optional<Fragment> write_comparison(const Expression& call, std::span<const Fragment> arguments);
  std::optional<Fragment> write_arithmetic(const Expression& call, std::span<const Fragment> arguments);
  std::optional<Fragment> write_decimal_arithmetic(std::string_view symbol, const Fragment& left,
                                                   const Fragment& right);
  std::optional<Fragment> write_datetime_field(const Expression& call, std::span<const Fragment> arguments);
  std::optional<Fragment> write_regular_expression(const Expression& call, std::span<const Fragment> arguments);

  const QueryRequest& request_;
  std::deque<SlotDefinition> slots_;
  std::multimap<std::string_view, size_t> slots_by_text_;
  std::vector<Routine> routines_;
  size_t outer_slot_count_ = 0;
  bool is_in_branch_ = false;
  bool is_short_circuited_ = false;  // in an operand of AND or OR that a CASE guards
};

bool contains_set_call(const Expression& expression);
// Whether the node alone may fail for some rows. It includes the partial operations, and overflows.
bool is_fallible_operation(const Expression& expression);
Fragment write_native_cast(std::string_view sql, VectorType type);
// DuckDB evaluates a correlated subquery once for equal inputs, and 0 equals -0. So each floating-point column has a
// second column with its bits, which subqueries read instead. Returns the name of that column.
std::string write_bits_column_name(const Fragment& column);
// True if equal values of type can differ for DuckDB.
bool needs_grouping_key(VectorType type);
std::string write_grouping_key(const Fragment& fragment);
// For a key that DuckDB sorts by, but only to bring equal values together.
std::string write_partition_key(const Fragment& fragment);
std::string write_sort_key(const Fragment& fragment);
std::string join_fragments(std::span<const Fragment> fragments);

// The value of an expression that is the same for every row; nullopt if it depends on a parameter whose value is not
// known yet. Otherwise kFeatureNotSupported, which names description.
std::optional<Value> evaluate_constant(const Expression& expression, std::string_view description);

}  // namespace sidedb
