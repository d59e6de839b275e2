// The methods of ExpressionWriter that choose between a vectorized function and a routine.
#include <absl/strings/ascii.h>

#include "catalog/session_authorization.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/translation/expression_writer.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/regex/regular_expression.h"

namespace sidedb {
namespace {

using enum TypeId;
using OptionalFragment = std::optional<Fragment>;

// Such a DECIMAL and its power of ten are exact as doubles, so their quotient is correctly rounded.
constexpr int32_t kMaximumExactDoublePrecision = 15;
constexpr std::string_view kComparisonOperators[] = {"=", "<>", "<", "<=", ">", ">=", kIsDistinctFunction};
// Both extract and date_trunc take these.
constexpr std::string_view kCalendarUnits[] = {"year", "quarter", "month", "week", "day"};
constexpr std::string_view kTimeUnits[] = {"hour", "minute"};
constexpr std::string_view kDayNumberFields[] = {"dow", "isodow", "doy"};

bool contains_name(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::count(names, name) != 0;
}

const std::string* find_constant_text(const Expression& expression) {
  const bool is_text =
      expression.kind == ExpressionKind::kConstant && expression.type.id == kText && !expression.constant.is_null();
  return is_text ? &expression.constant.get_string() : nullptr;
}

OptionalFragment write_number_cast(const Fragment& source, TypeId target) {
  const TypeId id = source.type.id;
  if (is_integer_type(id) && target == kNumeric)
    return write_native_cast(source.sql, {kNumeric, id == kSmallint ? 5 : id == kInteger ? 10 : 19});
  const bool is_exact_double =
      id == kReal || (source.type.is_decimal() && source.type.precision <= kMaximumExactDoublePrecision);
  if (is_integer_type(id) || (is_exact_double && target == kDouble)) return write_native_cast(source.sql, {target});
  return std::nullopt;
}

// The local time of source as a value of type target. Without its ICU extension, DuckDB's time zone is UTC.
Fragment write_datetime_cast(const Fragment& source, TypeId target) {
  if (source.type.id == target) return source;
  const bool needs_two_casts = source.type.id == kTimestampTz && target == kDate;
  return write_native_cast(needs_two_casts ? write_native_cast(source.sql, {kTimestamp}).sql : source.sql, {target});
}

OptionalFragment write_string_operator(const Expression& call, std::span<const Fragment> arguments) {
  const std::string_view name = call.function->name;
  if (name == "||" && call.function->parameter_types == std::vector{kText, kText}) {
    // Without the cast, DuckDB loses the type if an operand folds to NULL.
    return write_native_cast(fmt::format("{} || {}", arguments[0].sql, arguments[1].sql), {kText});
  }
  // DuckDB's LIKE has no default escape character.
  const std::string* pattern = name == "~~" || name == "!~~" ? find_constant_text(*call.arguments[1]) : nullptr;
  if (pattern == nullptr || pattern->find('\\') != std::string::npos) return std::nullopt;
  // If the pattern has a _, DuckDB backtracks at each %, which takes exponential time and cannot be interrupted.
  if (pattern->find('_') != std::string::npos && std::ranges::count(*pattern, '%') - pattern->ends_with('%') > 1)
    return std::nullopt;
  // DuckDB bounds a scan by incrementing the last byte of the pattern's prefix, and fails if that is invalid UTF-8.
  const std::string_view prefix = std::string_view(*pattern).substr(0, pattern->find_first_of("%_"));
  if (prefix.ends_with('\x7f') || prefix.ends_with('\xbf')) return std::nullopt;
  return Fragment{fmt::format("({} {} {})", arguments[0].sql, name, arguments[1].sql), {kBoolean}};
}

}  // namespace

Fragment ExpressionWriter::write_cast(const Expression& cast) {
  Fragment source = write_expression(*cast.arguments[0]);
  const TypeId id = source.type.id;
  const TypeId target = cast.type.id;
  OptionalFragment result;
  if (cast.type.modifier < 0 && target != kName) {
    if (id == target) return source;
    if (is_string_type(id) && is_string_type(target))
      return {id == kChar ? fmt::format("{}({})", kTrimPaddingFunction, source.sql) : source.sql, {target}};
    if (is_number_type(id) && is_number_type(target)) result = write_number_cast(source, target);
    const bool needs_time_zone = (id == kTimestampTz || target == kTimestampTz) && !is_in_utc();
    if (is_datetime_type(id) && is_datetime_type(target) && !needs_time_zone)
      result = write_datetime_cast(source, target);
  }
  if (result) return *result;
  // A DECIMAL cannot hold the NaN that any other source may yield.
  const bool may_be_nan = target == kNumeric && !is_integer_type(id) && !source.type.is_decimal();
  return write_routine(cast, {&source, 1}, may_be_nan ? VectorType{kNumeric} : VectorType::convert_from(cast.type));
}

Fragment ExpressionWriter::write_call(const Expression& call) {
  if (OptionalFragment result = write_session_function(call)) return *result;
  if (OptionalFragment result = write_setting(call)) return *result;
  if (is_set_returning_call(call)) return {fmt::format("({}).field0", write_generated_rows(call)), {call.type.id}};
  const std::vector<Fragment> arguments = write_arguments(call.arguments);
  if (call.function->is_strict() && std::ranges::any_of(arguments, &Fragment::is_null))
    return write_constant({call.type.id}, Value());
  // A comparison with a constant is cheaper than the key that DuckDB would compare.
  if (call.type.id == kBoolean && arguments.size() == 2 && arguments[0].can_be_inlined() &&
      call.arguments[1]->kind == ExpressionKind::kConstant)
    return write_routine(call, arguments, {kBoolean});
  for (const auto write_native_call :
       {&ExpressionWriter::write_comparison, &ExpressionWriter::write_arithmetic,
        &ExpressionWriter::write_datetime_field, &ExpressionWriter::write_regular_expression}) {
    if (OptionalFragment result = (this->*write_native_call)(call, arguments)) return *result;
  }
  if (OptionalFragment result = write_string_operator(call, arguments)) return *result;
  return write_routine(call, arguments, {call.type.id});
}

OptionalFragment ExpressionWriter::write_session_function(const Expression& call) {
  const std::string_view name = call.function->name;
  if (!call.arguments.empty() || call.volatility == Volatility::kImmutable) return std::nullopt;
  if (call.function->has_flag(Function::kIsRandom))
    return Fragment{call.type.id == kUuid ? "gen_random_uuid()" : "random()", {call.type.id}};
  const auto value = request_.session_functions.find(name);
  if (value == request_.session_functions.end()) throw_unsupported_error(fmt::format("function {} in a scan", name));
  // The search path may name the current user's schema.
  const bool reads_role = name == "current_user" || name == "current_schema";
  if (name == "current_schema") request_.add_setting_dependency("search_path");
  if (reads_role) request_.add_setting_dependency(kRoleSetting);
  if (reads_role || name == "session_user") request_.add_setting_dependency(kSessionUserSetting);
  return write_constant({call.type.id}, value->second);
}

OptionalFragment ExpressionWriter::write_setting(const Expression& call) {
  if (call.function->name != "current_setting") return std::nullopt;
  std::vector<Value> arguments;
  for (const ExpressionPointer& argument : call.arguments)
    arguments.push_back(evaluate_constant(*argument, "an argument of current_setting").value_or(Value()));
  if (std::ranges::any_of(arguments, &Value::is_null)) return write_constant({kText}, Value());
  request_.add_setting_dependency(arguments[0].get_string());
  Result<std::string> value = request_.get_setting(arguments[0].get_string());
  if (value.has_error(ErrorCode::kUndefinedObject) && arguments.size() == 2 && arguments[1].get_boolean())
    return write_constant({kText}, Value());
  return write_constant({kText}, Value::make_string(get_or_throw(std::move(value))));
}

OptionalFragment ExpressionWriter::write_comparison(const Expression& call, std::span<const Fragment> arguments) {
  const std::string_view name = call.function->name;
  if (name == kNotFunction) return Fragment{fmt::format("(NOT {})", arguments[0].sql), {kBoolean}};
  if (name == kIsNullFunction || name == kIsNotNullFunction)
    return Fragment{fmt::format("({} {})", arguments[0].sql, name), {kBoolean}};
  std::vector<Fragment> operands(arguments.begin(), arguments.end());
  if (name == kGreatestFunction || name == kLeastFunction) {
    const VectorType type = unify_fragments(operands, ScaleUse::kPreserved);
    // DuckDB would turn -0 into 0.
    if (needs_grouping_key(type) || type.id == kChar || is_float_type(type.id)) return std::nullopt;
    return Fragment{fmt::format("{}({})", name, join_fragments(operands)), type};
  }
  // Records with different column types are an error, which their keys would not show.
  if (!contains_name(kComparisonOperators, name) || arguments[0].type.id == kRecord) return std::nullopt;
  // DuckDB's merge join ignores trailing zero bytes. The keys of numerics and intervals never differ only in those.
  if (arguments[0].type.id == kBytea && name != "=" && std::ranges::all_of(call.arguments, &Expression::reads_slots))
    return std::nullopt;
  const std::vector<std::string> keys = write_comparison_keys(std::move(operands));
  return Fragment{fmt::format("({} {} {})", keys[0], name, keys[1]), {kBoolean}};
}

OptionalFragment ExpressionWriter::write_arithmetic(const Expression& call, std::span<const Fragment> arguments) {
  const std::string_view name = call.function->name == "mod" ? "%" : call.function->name;
  const VectorType type{call.type.id};
  if (arguments.size() == 1 && (name == "-" || name == "abs") &&
      (is_integer_type(type.id) || arguments[0].type.is_decimal())) {
    return write_native_cast(fmt::format("\"{}\"({})", name, arguments[0].sql), arguments[0].type);
  }
  if (arguments.size() != 2 || name.size() != 1 || std::string_view("+-*/%&|").find(name) == std::string_view::npos)
    return std::nullopt;
  if (arguments[0].type.is_decimal() && arguments[1].type.is_decimal())
    return write_decimal_arithmetic(name, arguments[0], arguments[1]);
  if (arguments[0].type.id == kDate && arguments[1].type.id == kInteger) {
    return Fragment{
        fmt::format("{}({})", name == "+" ? kAddDaysFunction : kSubtractDaysFunction, join_fragments(arguments)), type};
  }
  if (arguments[0].type.id == kDate) return std::nullopt;
  if (!is_integer_type(type.id) && !is_float_type(type.id)) return std::nullopt;
  const bool is_checked = is_float_type(type.id) || name == "/" || name == "%";
  return Fragment{fmt::format("\"{}{}\"({}, {})", is_checked ? kFunctionPrefix : "", name,
                              convert_fragment(arguments[0], type).sql, convert_fragment(arguments[1], type).sql),
                  type};
}

// The result's precision holds every value, so there is no overflow.
OptionalFragment ExpressionWriter::write_decimal_arithmetic(std::string_view symbol, const Fragment& left,
                                                            const Fragment& right) {
  if (symbol == "/" || symbol == "%") return std::nullopt;
  VectorType type{kNumeric, left.type.precision + right.type.precision, left.type.scale + right.type.scale};
  if (symbol != "*") {
    type.scale = std::max(left.type.scale, right.type.scale);
    type.precision =
        std::max(left.type.precision - left.type.scale, right.type.precision - right.type.scale) + 1 + type.scale;
  }
  if (type.precision > kMaximumDecimalPrecision || type.scale == kMaximumDecimalPrecision) return std::nullopt;
  // DuckDB computes in 64 bits if both operands have 64 bits.
  VectorType left_type = left.type;
  if (type.precision > kMaximumShortDecimalPrecision && right.type.precision <= kMaximumShortDecimalPrecision) {
    left_type.precision = std::max(left_type.precision, kMaximumShortDecimalPrecision + 1);
  }
  return write_native_cast(fmt::format("{} {} {}", convert_fragment(left, left_type).sql, symbol, right.sql), type);
}

OptionalFragment ExpressionWriter::write_datetime_field(const Expression& call, std::span<const Fragment> arguments) {
  const std::string_view name = call.function->name;
  if (name != "extract" && name != "date_part" && name != "date_trunc") return std::nullopt;
  const std::string* unit_text = find_constant_text(*call.arguments[0]);
  const Fragment& value = arguments[1];
  if (unit_text == nullptr || arguments.size() != 2 || !is_datetime_type(value.type.id) ||
      (value.type.id == kTimestampTz && !is_in_utc()))
    return std::nullopt;
  const std::string unit = absl::AsciiStrToLower(*unit_text);
  const bool is_unit =
      contains_name(kCalendarUnits, unit) || (value.type.id != kDate && contains_name(kTimeUnits, unit));
  const Fragment local_time = value.type.id == kDate ? value : write_datetime_cast(value, kTimestamp);
  if (name == "date_trunc") {
    const Expression& source = *call.arguments[1];
    if (unit == "month") {
      const bool is_cast_date = source.kind == ExpressionKind::kCast && source.arguments[0]->type.id == kDate &&
                                source.arguments[0]->arguments.empty();
      const Fragment date = is_cast_date ? write_expression(*source.arguments[0]) : write_datetime_cast(value, kDate);
      return write_native_cast(fmt::format("{}({})", kTruncateToMonthFunction, date.sql), value.type);
    }
    if (!is_unit) return std::nullopt;
    return write_native_cast(fmt::format("date_trunc('{}', {})", unit, local_time.sql), value.type);
  }
  if ((!is_unit && !contains_name(kDayNumberFields, unit)) || call.volatility == Volatility::kVolatile)
    return std::nullopt;
  // DuckDB has a year 0, and no fields of infinite values.
  constexpr int32_t kYearPrecision = 7;
  const VectorType type{call.type.id, call.type.id == kNumeric ? kYearPrecision : 0};
  const std::string field = fmt::format("date_part('{}', {})", unit, local_time.sql);
  return Fragment{
      fmt::format("CASE WHEN NOT ({0} >= '0001-01-01' AND {0} < 'infinity') THEN {1} ELSE {2} END", local_time.sql,
                  write_routine(call, arguments, type).sql, write_native_cast(field, type).sql),
      type};
}

OptionalFragment ExpressionWriter::write_regular_expression(const Expression& call,
                                                            std::span<const Fragment> arguments) {
  const std::string_view name = call.function->name;
  const bool is_test = arguments.size() == 2 && (name == "~" || name == "~*" || name == "!~" || name == "!~*");
  const std::string* source = is_test ? find_constant_text(*call.arguments[1]) : nullptr;
  const std::string_view flags = name.ends_with('*') ? "i" : "";
  const Alphabet alphabet{call.function->get_character_rules()};
  if (source == nullptr || !RegularExpression::compile_pattern(*source, flags, alphabet)) return std::nullopt;
  const TranslatedPattern translated = *translate_pattern(*source, flags, alphabet);
  if (translated.needs_tagged_text) return std::nullopt;
  std::string text = translated.root.text;
  // DuckDB rewrites a pattern outside any group as LIKE, and mistakes anchors and empty matches.
  if (source->find_first_of("^$.\\(|{") != std::string::npos) text = fmt::format("({})", text);
  const Fragment pattern = write_constant({kText}, Value::make_string(std::move(text)));
  return Fragment{
      fmt::format("({}regexp_matches({}, {}))", name.starts_with('!') ? "NOT " : "", arguments[0].sql, pattern.sql),
      {kBoolean}};
}

}  // namespace sidedb
