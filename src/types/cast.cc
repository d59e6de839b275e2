#include "types/cast.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "types/array.h"
#include "types/network_address.h"
#include "types/object_reference.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

// Within each of the two families, a cast to a later type is implicit and a cast to an earlier one an assignment.
constexpr std::array kPromotionOrder = {TypeId::kSmallint, TypeId::kInteger,   TypeId::kBigint,
                                        TypeId::kNumeric,  TypeId::kReal,      TypeId::kDouble,
                                        TypeId::kDate,     TypeId::kTimestamp, TypeId::kTimestampTz};

struct CastDefinition {
  TypeId source;
  TypeId target;
  CastContext context;
};

// The casts that follow no rule of find_minimum_context().
constexpr CastDefinition kIndividualCasts[] = {
    {TypeId::kName, TypeId::kVarchar, CastContext::kAssignment},
    {TypeId::kName, TypeId::kChar, CastContext::kAssignment},
    {TypeId::kBoolean, TypeId::kInteger, CastContext::kExplicit},
    {TypeId::kInteger, TypeId::kBoolean, CastContext::kExplicit},
    {TypeId::kInternalChar, TypeId::kText, CastContext::kImplicit},
    {TypeId::kInternalChar, TypeId::kInteger, CastContext::kExplicit},
    {TypeId::kInteger, TypeId::kInternalChar, CastContext::kExplicit},
    {TypeId::kText, TypeId::kInternalChar, CastContext::kAssignment},
    {TypeId::kVarchar, TypeId::kInternalChar, CastContext::kAssignment},
    {TypeId::kChar, TypeId::kInternalChar, CastContext::kAssignment},
    {TypeId::kText, TypeId::kRegclass, CastContext::kImplicit},
    {TypeId::kVarchar, TypeId::kRegclass, CastContext::kImplicit},
    {TypeId::kNodeTree, TypeId::kText, CastContext::kImplicit},
    {TypeId::kCidr, TypeId::kInet, CastContext::kImplicit},
    {TypeId::kInet, TypeId::kCidr, CastContext::kAssignment},
    {TypeId::kJson, TypeId::kJsonb, CastContext::kAssignment},
    {TypeId::kJsonb, TypeId::kJson, CastContext::kAssignment},
    {TypeId::kTime, TypeId::kInterval, CastContext::kImplicit},
    {TypeId::kInterval, TypeId::kTime, CastContext::kAssignment},
    {TypeId::kTimestamp, TypeId::kTime, CastContext::kAssignment},
    {TypeId::kTimestampTz, TypeId::kTime, CastContext::kAssignment},
};

bool is_oid_type(TypeId type) { return type == TypeId::kOid || is_object_reference_type(type); }

std::optional<CastContext> find_minimum_context(TypeId source, TypeId target) {
  if (source == target || source == TypeId::kUnknown) return CastContext::kImplicit;
  if ((is_number_type(source) && is_number_type(target)) || (is_datetime_type(source) && is_datetime_type(target))) {
    return std::ranges::find(kPromotionOrder, source) < std::ranges::find(kPromotionOrder, target)
               ? CastContext::kImplicit
               : CastContext::kAssignment;
  }
  for (const CastDefinition& cast : kIndividualCasts) {
    if (cast.source == source && cast.target == target) return cast.context;
  }
  if (is_string_type(source) && is_string_type(target)) return CastContext::kImplicit;
  if (is_oid_type(target) && (is_integer_type(source) || source == TypeId::kOid)) return CastContext::kImplicit;
  if (is_oid_type(source) && target == TypeId::kOid) return CastContext::kImplicit;
  if (is_oid_type(source) && (target == TypeId::kInteger || target == TypeId::kBigint)) return CastContext::kAssignment;
  if (is_array_type(source) && is_array_type(target) && !is_vector_type(target))
    return find_minimum_context(get_element_type(source), get_element_type(target));
  if (is_string_type(target)) return CastContext::kAssignment;
  if (is_string_type(source) || (source == TypeId::kJsonb && (target == TypeId::kBoolean || is_number_type(target)))) {
    return CastContext::kExplicit;
  }
  return std::nullopt;
}

Result<Value> convert_to_integer(TypeId source, TypeId target, const Value& value) {
  constexpr Int128 kOutOfRange = Int128{1} << 64;
  Int128 integer = kOutOfRange;
  if (source == TypeId::kNumeric) {
    if (value.get_numeric().is_nan())
      return make_error(ErrorCode::kFeatureNotSupported, "cannot convert NaN to {}", format_type_name(target));
    if (const std::optional<int64_t> rounded = value.get_numeric().get_scaled_integer()) integer = *rounded;
  } else if (is_float_type(source)) {
    if (std::abs(value.get_float()) < static_cast<double>(kOutOfRange))
      integer = static_cast<Int128>(std::rint(value.get_float()));
  } else {
    integer = value.get_integer();
  }
  SIDEDB_TRY(check_integer_range(target, integer));
  return Value::make_integer(static_cast<int64_t>(integer));
}

Result<Value> convert_to_float(TypeId source, TypeId target, const Value& value) {
  if (source == TypeId::kNumeric) return parse_text_value(target, format_value(source, value));
  if (is_integer_type(source)) {
    const int64_t integer = value.get_integer();
    return Value::make_float(target == TypeId::kReal ? static_cast<float>(integer) : static_cast<double>(integer));
  }
  if (target == TypeId::kDouble) return value;
  const auto narrowed = static_cast<float>(value.get_float());
  if (std::isinf(narrowed) && !std::isinf(value.get_float()))
    return make_error(ErrorCode::kNumericValueOutOfRange, "value out of range: overflow");
  if (narrowed == 0 && value.get_float() != 0)
    return make_error(ErrorCode::kNumericValueOutOfRange, "value out of range: underflow");
  return Value::make_float(narrowed);
}

Result<Value> convert_number(TypeId source, TypeId target, const Value& value) {
  if (is_integer_type(target)) return convert_to_integer(source, target, value);
  if (is_float_type(target)) return convert_to_float(source, target, value);
  if (is_integer_type(source)) return Value::make_numeric(Numeric(value.get_integer()));
  return parse_text_value(target, format_value(source, value, {.extra_float_digits = 0}));
}

Result<Value> convert_datetime(TypeId source, TypeId target, int64_t value, TimeZone time_zone) {
  if (source == TypeId::kDate) {
    SIDEDB_ASSIGN(value, convert_date_to_timestamp(value));
  } else if (source == TypeId::kTimestampTz) {
    SIDEDB_ASSIGN(value, convert_utc_to_local(value, time_zone));
  }
  if (target == TypeId::kTimestampTz) {
    SIDEDB_ASSIGN(value, convert_local_to_utc(value, time_zone));
  }
  if (target == TypeId::kTime)
    return is_finite_timestamp(value) ? Value::make_integer(get_time_of_day(value)) : Value();
  return Value::make_integer(target == TypeId::kDate ? convert_timestamp_to_date(value) : value);
}

Result<Value> convert_jsonb_scalar(TypeId target, const std::string& text) {
  if (target == TypeId::kBoolean && (text == "true" || text == "false")) return Value::make_boolean(text == "true");
  const Result<Value> number = parse_text_value(TypeId::kNumeric, text);
  if (target == TypeId::kBoolean || !number) {
    return make_error(ErrorCode::kInvalidParameterValue, "cannot cast a jsonb value of another kind to type {}",
                      format_type_name(target));
  }
  return target == TypeId::kNumeric ? number : convert_number(TypeId::kNumeric, target, *number);
}

Result<Value> convert_oid(TypeId source, TypeId target, const Value& value) {
  const int64_t integer = is_object_reference_type(source) ? get_object_reference(value).oid : value.get_integer();
  if (source == TypeId::kBigint && !std::in_range<uint32_t>(integer))
    return Error{ErrorCode::kNumericValueOutOfRange, "OID out of range"};
  const auto oid = static_cast<uint32_t>(integer);
  if (is_object_reference_type(target)) return make_object_reference({oid});
  return Value::make_integer(target == TypeId::kInteger ? int64_t{static_cast<int32_t>(oid)} : int64_t{oid});
}

Result<Value> convert_to_internal_char(int64_t integer) {
  if (!std::in_range<int8_t>(integer)) return Error{ErrorCode::kNumericValueOutOfRange, "\"char\" out of range"};
  return Value::make_string(std::string(integer == 0 ? 0 : 1, static_cast<char>(integer)));
}

Value convert_to_string(TypeId source, Value value, const TextOptions& options) {
  if (source == TypeId::kBoolean) return Value::make_string(value.get_boolean() ? "true" : "false");
  if (source == TypeId::kChar) return Value::make_string(std::string(strip_trailing_spaces(value.get_string())));
  if (is_string_type(source)) return value;
  if (source == TypeId::kInet)
    return Value::make_string(NetworkAddress::decode_value(value.get_string()).format_text(true));
  return Value::make_string(format_value(source, value, options));
}

// The types differ, and a cast between them exists.
Result<Value> convert_value(TypeId source, TypeId target, Value value, const TextOptions& options) {
  const TimeZone time_zone = options.time_zone;
  if (source == TypeId::kUnknown) return parse_text_value(target, value.get_string(), time_zone);
  if (target == TypeId::kName) {
    const std::string text = format_value(source, value, options);
    return parse_text_value(target, source == TypeId::kChar ? strip_trailing_spaces(text) : text);
  }
  if (is_string_type(target)) return convert_to_string(source, std::move(value), options);
  if (is_string_type(source)) return parse_text_value(target, value.get_string(), time_zone);
  if (is_number_type(source) && is_number_type(target)) return convert_number(source, target, value);
  if (is_array_type(source)) {
    const TypeId source_element = get_element_type(source);
    const TypeId target_element = get_element_type(target);
    if (source_element == target_element) return value;
    return transform_array(source_element, target_element, value.get_string(), [&](Value element) {
      return convert_value(source_element, target_element, std::move(element), options);
    });
  }
  if (target == TypeId::kInet) return value;
  if (target == TypeId::kCidr)
    return NetworkAddress::decode_value(value.get_string()).fill_host_bits(false).encode_value();
  if (is_oid_type(source) || is_oid_type(target)) return convert_oid(source, target, value);
  if (target == TypeId::kInternalChar) return convert_to_internal_char(value.get_integer());
  if (source == TypeId::kInternalChar) return Value::make_integer(static_cast<int8_t>(value.get_string()[0]));
  if (source == TypeId::kTime) return Value::make_interval({.microseconds = value.get_integer()});
  if (source == TypeId::kInterval)
    return Value::make_integer(get_time_of_day(value.get_interval().microseconds % kMicrosecondsPerDay));
  if (is_json_type(target)) return parse_text_value(target, value.get_string());
  if (source == TypeId::kJsonb) return convert_jsonb_scalar(target, value.get_string());
  if (source == TypeId::kBoolean || target == TypeId::kBoolean) return Value::make_boolean(value.get_boolean());
  return convert_datetime(source, target, value.get_integer(), time_zone);
}

struct IntervalField {
  int32_t mask = 0;
  std::string_view unit;
  Interval length;
};

// From the smallest to the largest. Seconds keep their fraction.
constexpr IntervalField kIntervalFields[] = {{1 << 12, "second", {.microseconds = 1}},
                                             {1 << 11, "minute", {.microseconds = 60'000'000}},
                                             {1 << 10, "hour", {.microseconds = 3'600'000'000}},
                                             {1 << 3, "day", {.days = 1}},
                                             {1 << 1, "month", {.months = 1}},
                                             {1 << 2, "year", {.months = 12}}};

const IntervalField& find_last_field(int32_t modifier) {
  for (const IntervalField& field : kIntervalFields) {
    if ((modifier >> 16 & field.mask) != 0) return field;
  }
  return kIntervalFields[0];
}

Interval truncate_interval(Interval interval, const Interval& length) {
  interval.microseconds -=
      length.microseconds == 0 ? interval.microseconds : interval.microseconds % length.microseconds;
  if (length.months == 0) return interval;
  return {.months = interval.months - interval.months % length.months};
}

}  // namespace

Result<Value> parse_interval_with_fields(std::string_view text, int32_t modifier) {
  text = absl::StripAsciiWhitespace(text);
  const std::string_view last_word = text.substr(text.rfind(' ') + 1);
  const bool lacks_unit = last_word.find_first_not_of("+-.0123456789") == std::string_view::npos;
  const std::string text_with_unit =
      lacks_unit ? fmt::format("{} {}", text, find_last_field(modifier).unit) : std::string(text);
  SIDEDB_ASSIGN(Value interval, parse_text_value(TypeId::kInterval, text_with_unit));
  return apply_modifier({TypeId::kInterval, modifier}, std::move(interval), CastContext::kAssignment);
}

bool is_cast_allowed(TypeId source, TypeId target, CastContext context) {
  const std::optional<CastContext> minimum_context = find_minimum_context(source, target);
  return minimum_context && *minimum_context <= context;
}

Result<FittedString> fit_string_to_length(SqlType type, std::string_view text, CastContext context) {
  const size_t length = get_string_length(type);
  const std::string_view prefix = get_character_prefix(text, length);
  if (context != CastContext::kExplicit && text.find_first_not_of(' ', prefix.size()) != std::string_view::npos) {
    return make_error(ErrorCode::kStringDataRightTruncation, "value too long for type {}", format_type_name(type));
  }
  return FittedString{prefix, type.id == TypeId::kChar ? length - count_characters(prefix) : 0};
}

Result<Value> apply_modifier(SqlType type, Value value, CastContext context) {
  if (type.modifier < 0 || value.is_null()) return value;
  if (is_timestamp_type(type.id) || type.id == TypeId::kTime)
    return Value::make_integer(round_timestamp(value.get_integer(), type.modifier));
  if (type.id == TypeId::kNumeric) {
    SIDEDB_ASSIGN(Numeric number,
                  value.get_numeric().fit_to_precision(get_numeric_precision(type), get_numeric_scale(type)));
    return Value::make_numeric(std::move(number));
  }
  if (type.id == TypeId::kInterval)
    return Value::make_interval(truncate_interval(value.get_interval(), find_last_field(type.modifier).length));
  if (!is_string_type(type.id)) {
    const SqlType element_type{get_element_type(type.id), type.modifier};
    if (!is_array_type(type.id)) return value;
    return transform_array(element_type.id, element_type.id, value.get_string(),
                           [&](Value element) { return apply_modifier(element_type, std::move(element), context); });
  }
  SIDEDB_ASSIGN(const FittedString fitted, fit_string_to_length(type, value.get_string(), context));
  if (fitted.padding_size == 0 && fitted.text.size() == value.get_string().size()) return value;
  return Value::make_string(std::string(fitted.text).append(fitted.padding_size, ' '));
}

Result<Value> cast_value(TypeId source, SqlType target, Value value, CastContext context, const TextOptions& options) {
  if (source != target.id) {
    if (!find_minimum_context(source, target.id)) {
      return make_error(ErrorCode::kCannotCoerce, "cannot cast type {} to {}", format_type_name(source),
                        format_type_name(target.id));
    }
    if (value.is_null()) return value;
    // The cast may be that of a comparison, which PostgreSQL evaluates without one.
    if (is_datetime_type(source) && is_timestamp_type(target.id) && context == CastContext::kImplicit &&
        !convert_datetime(source, target.id, value.get_integer(), options.time_zone)) {
      return Error{ErrorCode::kFeatureNotSupported,
                   "an implicit cast of a date or timestamp beyond the range of timestamps is not supported"};
    }
    SIDEDB_ASSIGN(value, convert_value(source, target.id, std::move(value), options));
  }
  return apply_modifier(target, std::move(value), context);
}

}  // namespace sidedb
