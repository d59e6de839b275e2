// The methods of ExpressionTranslator for window functions and their frames.
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/expression_translator.h"

namespace sidedb {
namespace {

using enum TypeId;

// By FrameUnit and by FrameExclusion.
constexpr std::string_view kFrameUnits[] = {"ROWS", "RANGE", "GROUPS"};
constexpr std::string_view kExclusions[] = {"", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES"};
// Adding it to a row number cannot overflow.
constexpr int64_t kMaximumRowOffset = int64_t{1} << 60;

// These depend on the order of peers whatever the frame, and those not on the frame at all.
constexpr std::string_view kPositionFunctions[] = {"row_number",  "ntile",      "lag",      "lead",
                                                   "first_value", "last_value", "nth_value"};
constexpr std::string_view kRankFunctions[] = {"rank", "dense_rank", "percent_rank", "cume_dist"};

bool depends_on_peer_order(const WindowCall& call) {
  const Function& function = *call.call.call->function;
  if (std::ranges::count(kRankFunctions, function.name) != 0) return false;
  const bool is_whole_partition =
      call.start.kind == FrameBoundKind::kUnbounded && call.end.kind == FrameBoundKind::kUnbounded;
  return std::ranges::count(kPositionFunctions, function.name) != 0 || is_collecting_aggregate(*function.aggregate) ||
         (call.unit == FrameUnit::kRows && !is_whole_partition);
}

bool is_zero_offset(TypeId type, const Value& offset) {
  if (type == kInterval) return offset.get_interval() == Interval{};
  return type == kBigint ? offset.get_integer() == 0
                         : type == kNumeric && !offset.get_numeric().is_nan() && offset.get_numeric().get_sign() == 0;
}

// Converts sort_key to a type in which DuckDB's arithmetic is exact. Returns nullopt if there is none.
std::optional<std::string> write_range_offset(const Value& offset, Fragment& sort_key, bool is_in_utc) {
  const TypeId type = sort_key.type.id;
  if (is_integer_type(type)) {
    sort_key.sql = fmt::format("CAST({} AS HUGEINT)", sort_key.sql);
    if (offset.get_integer() >= 0) return fmt::format("CAST({} AS HUGEINT)", offset.get_integer());
  } else if (sort_key.type.is_decimal() && sort_key.type.precision <= kMaximumShortDecimalPrecision) {
    const Numeric& number = offset.get_numeric();
    const VectorType wide_type{kNumeric, kMaximumDecimalPrecision, sort_key.type.scale};
    sort_key.sql = write_native_cast(sort_key.sql, wide_type).sql;
    if (number.get_sign() >= 0 && number.get_scale() <= wide_type.scale && number.get_scaled_integer(wide_type.scale)) {
      return write_native_cast(fmt::format("'{}'", format_value(kNumeric, offset)), wide_type).sql;
    }
  } else if (is_datetime_type(type)) {
    const auto [months, days, microseconds] = offset.get_interval();
    sort_key.sql = write_native_cast(sort_key.sql, {kTimestamp}).sql;
    if (months == 0 && days >= 0 && microseconds >= 0 && (is_in_utc || days == 0)) {
      // An offset does not move an infinite key, so it would act as the offset 0. NULL selects the key's peers.
      return fmt::format("(CASE WHEN isfinite({}) THEN to_days({}) + to_microseconds({}) END)", sort_key.sql, days,
                         microseconds);
    }
  }
  return std::nullopt;
}

}  // namespace

ExpressionPointer ExpressionTranslator::translate_window_call(const Window& window, const WindowCall& call) {
  const Function& function = *call.call.call->function;
  ExpressionList arguments = translate_expressions(call.call.operands.arguments);
  CallClauses clauses = translate_call_clauses(call.call, arguments);
  clauses.kind = SlotKind::kWindow;
  clauses.sql += fmt::format(" OVER ({})", write_window(window, call, clauses));
  if (function.aggregate->compute_in_window == nullptr)
    return make_aggregate(function.name, arguments, std::move(clauses));
  return make_window_function(function, arguments, std::move(clauses));
}

std::optional<std::string> ExpressionTranslator::write_frame_offset(const ExpressionPointer& bound, FrameUnit unit,
                                                                    Fragment* sort_key) {
  const std::optional<Value> offset = evaluate_constant(*translate_expression(bound), "a frame offset");
  if (!offset || (!offset->is_null() && is_zero_offset(bound->type.id, *offset))) return std::nullopt;
  std::optional<std::string> sql;
  if (!offset->is_null() && unit == FrameUnit::kRange) {
    sql = write_range_offset(*offset, *sort_key, sort_key->type.id != kTimestampTz || context_.writer.is_in_utc());
  } else if (!offset->is_null() && offset->get_integer() >= 0) {
    sql = std::to_string(std::min(offset->get_integer(), kMaximumRowOffset));
  }
  if (!sql) throw_unsupported_error("this frame offset in a scan");
  return sql;
}

std::string ExpressionTranslator::write_window(const Window& window, WindowCall call, CallClauses& clauses) {
  std::vector<std::string> partition_keys;
  partition_keys.reserve(window.partition_keys.size());
  for (const SortKey& key : window.partition_keys)
    partition_keys.push_back(write_partition_key(clauses.builder.add_argument(translate_key(key))));
  std::vector<Fragment> sort_keys;
  sort_keys.reserve(window.order.size());
  for (const SortKey& key : window.order) sort_keys.push_back(clauses.builder.add_argument(translate_key(key)));
  clauses.has_empty_window = partition_keys.empty() && sort_keys.empty();
  // Without ORDER BY, DuckDB streams some functions, and does so wrongly for frames and unions. The rows' numbers also
  // give all functions of a query one order.
  if (sort_keys.empty() && depends_on_peer_order(call) &&
      (partition_keys.empty() || block_->rows.order != OrderState::kNone)) {
    if (call.exclusion == FrameExclusion::kGroup || call.exclusion == FrameExclusion::kTies)
      context_.refuse_shape("EXCLUDE without ORDER BY");
    if (std::exchange(call.unit, FrameUnit::kRows) != FrameUnit::kRows) call.start = call.end = FrameBound();
    sort_keys.push_back({block_->window_rows.use_column(), {kBigint}});
  }
  // With no key at all, DuckDB's threads pass on empty chunks, on which its window operator fails.
  if (partition_keys.empty() && sort_keys.empty()) partition_keys.emplace_back("true");
  const auto write_bound = [&](const FrameBound& bound, std::string_view unbounded_sql) {
    if (bound.kind == FrameBoundKind::kUnbounded) return std::string(unbounded_sql);
    // In RANGE mode, DuckDB's offset 0 omits some of the current row's peers.
    std::optional<std::string> offset;
    if (bound.offset) offset = write_frame_offset(bound.offset, call.unit, sort_keys.data());
    return offset ? *offset + (bound.kind == FrameBoundKind::kPreceding ? " PRECEDING" : " FOLLOWING") : "CURRENT ROW";
  };
  const std::string start = write_bound(call.start, "UNBOUNDED PRECEDING");
  const std::string end = write_bound(call.end, "UNBOUNDED FOLLOWING");
  if (call.start.offset && call.start.kind == call.end.kind) {
    const auto evaluate_offset = [&](const FrameBound& bound) {
      return evaluate_constant(*translate_expression(bound.offset), "a frame offset");
    };
    const bool is_preceding = call.start.kind == FrameBoundKind::kPreceding;
    const std::optional<Value> near_offset = evaluate_offset(is_preceding ? call.end : call.start);
    const std::optional<Value> far_offset = evaluate_offset(is_preceding ? call.start : call.end);
    // DuckDB gives such a frame a negative size.
    if (near_offset && far_offset && compare_values(call.start.offset->type.id, *near_offset, *far_offset) > 0)
      context_.refuse_shape("a frame that starts after its end");
  }
  for (size_t i = 0; i < window.order.size(); ++i)
    sort_keys[i].sql = write_sort_key(sort_keys[i]) + write_sort_direction(window.order[i]);
  return fmt::format("{}{}{}{} {} BETWEEN {} AND {}{}", partition_keys.empty() ? "" : "PARTITION BY ",
                     absl::StrJoin(partition_keys, ", "), sort_keys.empty() ? "" : " ORDER BY ",
                     join_fragments(sort_keys), kFrameUnits[fmt::underlying(call.unit)], start, end,
                     kExclusions[fmt::underlying(call.exclusion)]);
}

ExpressionPointer ExpressionTranslator::make_window_function(const Function& function, const ExpressionList& arguments,
                                                             CallClauses clauses) {
  const std::string_view name = function.name;
  const bool returns_argument = is_polymorphic_type(function.result_type);
  const SqlType type{returns_argument ? arguments[0]->type.id : function.result_type};
  if (name == "row_number" && clauses.has_empty_window)
    return clauses.builder.add_slot({SlotKind::kWindow, {block_->window_rows.use_column(), {kBigint}}}, type);
  if (arguments.size() == 3) {  // the default of lag or lead, whose scale may differ from the value's
    return make_expression(
        {.kind = ExpressionKind::kCase,
         .type = type,
         .arguments = {make_window_function(
                           function, {make_constant({kBoolean}, Value::make_boolean(true)), arguments[1]}, clauses),
                       make_window_function(function, {arguments[0], arguments[1]}, clauses), arguments[2]}});
  }
  if (name == "ntile" || arguments.size() == 2) {
    const std::optional<Value> count = evaluate_constant(*arguments.back(), fmt::format("a count of {}", name));
    if (count && (count->is_null() || (count->get_integer() <= 0 && name != "lag" && name != "lead"))) {
      throw_unsupported_error(fmt::format("{} with a count that is NULL or not positive", name));
    }
  }
  std::vector<Fragment> inputs;
  for (const ExpressionPointer& argument : arguments) inputs.push_back(clauses.builder.add_argument(argument));
  const std::string sql = fmt::format("{}({}){}", name, join_fragments(inputs), clauses.sql);
  return clauses.builder.add_slot(
      {SlotKind::kWindow, returns_argument ? Fragment{sql, inputs[0].type} : write_native_cast(sql, {type.id})}, type);
}

}  // namespace sidedb
