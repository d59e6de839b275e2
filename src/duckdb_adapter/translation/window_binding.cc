// The methods of ScanBinder for window functions and their frames.
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/scan_binder.h"
#include "sql/binder/window_definition.h"

namespace sidedb {
namespace {

using enum TypeId;

constexpr std::pair<int32_t, std::string_view> kFrameStarts[] = {{kStartsUnboundedPreceding, "UNBOUNDED PRECEDING"},
                                                                 {kStartsUnboundedFollowing, "UNBOUNDED FOLLOWING"},
                                                                 {kStartsAtCurrentRow, "CURRENT ROW"},
                                                                 {kStartsOffsetPreceding, " PRECEDING"},
                                                                 {kStartsOffsetFollowing, " FOLLOWING"}};
constexpr std::pair<int32_t, std::string_view> kExclusions[] = {{kExcludesCurrentRow, " EXCLUDE CURRENT ROW"},
                                                                {kExcludesGroup, " EXCLUDE GROUP"},
                                                                {kExcludesTies, " EXCLUDE TIES"}};
// Adding it to a row number cannot overflow.
constexpr int64_t kMaximumRowOffset = int64_t{1} << 60;

std::string_view find_frame_text(std::span<const std::pair<int32_t, std::string_view>> options, int32_t bits) {
  const auto option = std::ranges::find_if(options, [&](const auto& entry) { return (entry.first & bits) != 0; });
  return option == options.end() ? "" : option->second;
}

// These depend on the order of peers whatever the frame, and those not on the frame at all.
constexpr std::string_view kPositionFunctions[] = {"row_number",  "ntile",      "lag",      "lead",
                                                   "first_value", "last_value", "nth_value"};
constexpr std::string_view kRankFunctions[] = {"rank", "dense_rank", "percent_rank", "cume_dist"};
constexpr int32_t kWholePartition = kStartsUnboundedPreceding | kStartsUnboundedFollowing << 1;

bool depends_on_peer_order(std::string_view function_name, int32_t frame_options) {
  if (std::ranges::count(kRankFunctions, function_name) != 0) return false;
  return std::ranges::count(kPositionFunctions, function_name) != 0 || is_collecting_aggregate(function_name) ||
         ((frame_options & kRowsMode) != 0 && (frame_options & kWholePartition) != kWholePartition);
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
    if (months == 0 && days >= 0 && microseconds >= 0 && (type != kTimestampTz || is_in_utc || days == 0)) {
      return fmt::format("(to_days({}) + to_microseconds({}))", days, microseconds);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> ScanBinder::bind_frame_offset(const ParseNode& node, int32_t frame_options,
                                                         Fragment* sort_key) {
  const bool is_range = (frame_options & kRangeMode) != 0;
  const TypeId key_type = is_range ? sort_key->type.id : kBigint;
  const TypeId type = is_integer_type(key_type) ? kBigint : is_datetime_type(key_type) ? kInterval : key_type;
  const ExpressionPointer expression = bind_value(node);
  if (key_type != kTime && is_cast_allowed(expression->type.id, type, CastContext::kImplicit)) {
    const std::optional<Value> offset = evaluate_constant(*coerce_value(expression, type), "a frame offset");
    if (!offset || (!offset->is_null() && is_zero_offset(type, *offset))) return std::nullopt;
    if (!offset->is_null() && !is_range && offset->get_integer() >= 0)
      return std::to_string(std::min(offset->get_integer(), kMaximumRowOffset));
    if (auto sql = !offset->is_null() && is_range ? write_range_offset(*offset, *sort_key, context_.writer.is_in_utc())
                                                  : std::nullopt)
      return sql;
  }
  throw_unsupported_error(fmt::format("this frame offset for a key of type {}", format_type_name(key_type)));
}

std::string ScanBinder::bind_window(const PgQuery__WindowDef& reference, std::string_view function_name,
                                    CallClauses& clauses) {
  const PgQuery__WindowDef window = get_or_throw(resolve_window(reference, scope_.windows));
  // Without definitions in scope, a window function in a key cannot refer back to its own window.
  const QueryScope key_scope{.parent = scope_.parent,
                             .input = scope_.input,
                             .first_slot = scope_.first_slot,
                             .aggregate_input = scope_.aggregate_input};
  const auto bind_key = [&](const ParseNode& node) {
    const ExpressionPointer key = ScanBinder(context_, key_scope).bind_value(node);
    context_.check_no_window(*key, "window definitions");
    return clauses.builder.add_argument(key);
  };
  std::vector<std::string> partition_keys;
  for (const ParseNode* node : SIDEDB_NODE_LIST(window, partition_clause))
    partition_keys.push_back(write_partition_key(bind_key(*node)));
  std::vector<Fragment> sort_keys;
  for (const ParseNode* node : SIDEDB_NODE_LIST(window, order_clause))
    sort_keys.push_back(bind_key(*node->sort_by->node));
  clauses.has_empty_window = partition_keys.empty() && sort_keys.empty();
  if (!clauses.has_empty_window && scope_.has_keyed_window != nullptr) *scope_.has_keyed_window = true;
  int32_t options = window.frame_options;
  // Without ORDER BY, DuckDB streams some functions, and does so wrongly for frames and unions. The rows' numbers also
  // give all functions of a query one order.
  if (sort_keys.empty() && scope_.window_input != nullptr && depends_on_peer_order(function_name, options) &&
      (partition_keys.empty() || scope_.input->order != OrderState::kNone)) {
    if ((options & (kExcludesGroup | kExcludesTies)) != 0) context_.refuse_shape("EXCLUDE without ORDER BY");
    if ((options & kRowsMode) == 0) options = kRowsMode | kWholePartition | (options & kExcludesCurrentRow);
    sort_keys.push_back({scope_.window_input->use_column(), {kBigint}});
  }
  // With no key at all, DuckDB's threads pass on empty chunks, on which its window operator fails.
  if (partition_keys.empty() && sort_keys.empty()) partition_keys.emplace_back("true");
  const char* mode = (options & kRangeMode) != 0 ? "RANGE" : (options & kRowsMode) != 0 ? "ROWS" : "GROUPS";
  const auto write_bound = [&](const ParseNode* offset, int32_t bits) {
    if (offset == nullptr) return std::string(find_frame_text(kFrameStarts, bits));
    const std::optional<std::string> offset_sql =
        ScanBinder(context_, key_scope)
            .bind_frame_offset(*offset, options, sort_keys.size() == 1 ? sort_keys.data() : nullptr);
    // In RANGE mode, DuckDB's offset 0 omits some of the current row's peers.
    return offset_sql ? *offset_sql + std::string(find_frame_text(kFrameStarts, bits)) : "CURRENT ROW";
  };
  const std::string start = write_bound(window.start_offset, options);
  const std::string end = write_bound(window.end_offset, options >> 1);
  // DuckDB's grammar rejects these two frames, which only the offset 0 can have caused.
  if ((start.ends_with("FOLLOWING") && end == "CURRENT ROW") || (start == "CURRENT ROW" && end.ends_with("PRECEDING")))
    context_.refuse_shape("a frame that starts after its end");
  for (size_t i = 0; i < window.n_order_clause; ++i)
    sort_keys[i].sql = write_sort_key(sort_keys[i]) + write_sort_direction(*window.order_clause[i]->sort_by);
  return fmt::format("{}{}{}{} {} BETWEEN {} AND {}{}", partition_keys.empty() ? "" : "PARTITION BY ",
                     absl::StrJoin(partition_keys, ", "), sort_keys.empty() ? "" : " ORDER BY ",
                     join_fragments(sort_keys), mode, start, end, find_frame_text(kExclusions, options));
}

ExpressionPointer ScanBinder::make_window_function(std::string_view name, ExpressionList arguments,
                                                   CallClauses clauses) {
  const TypeId declared_type = get_or_throw(resolve_call(name, arguments, CallSyntax::kFunction))->result_type;
  const SqlType type{declared_type == kAnyType ? arguments[0]->type.id : declared_type};
  if (name == "row_number" && clauses.has_empty_window && scope_.window_input != nullptr) {
    return clauses.builder.add_slot({SlotKind::kWindow, {scope_.window_input->use_column(), {kBigint}}}, type);
  }
  if (arguments.size() == 3) {  // the default of lag or lead, whose scale may differ from the value's
    return make_expression(
        {.kind = ExpressionKind::kCase,
         .type = type,
         .arguments = {
             make_window_function(name, {make_constant({kBoolean}, Value::make_boolean(true)), arguments[1]}, clauses),
             make_window_function(name, {arguments[0], arguments[1]}, clauses), arguments[2]}});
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
  return clauses.builder.add_slot({SlotKind::kWindow, declared_type == kAnyType ? Fragment{sql, inputs[0].type}
                                                                                : write_native_cast(sql, {type.id})},
                                  type);
}

}  // namespace sidedb
