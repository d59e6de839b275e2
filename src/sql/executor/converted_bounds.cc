#include "sql/executor/converted_bounds.h"

#include "types/datetime.h"

namespace sidedb {
namespace {

// Beyond it, several integers have the same double precision value.
constexpr int64_t kLargestExactInteger = int64_t{1} << 52;
// Longer than any change of a time zone's offset.
constexpr int64_t kTransitionWindowMicroseconds = 2 * kMicrosecondsPerDay;

// Near a change of the offset, local times are not in the order of their instants, so it takes the widest offset.
std::optional<Value> convert_to_local_bound(const Value& instant, bool is_lower, const TextOptions& options) {
  if (!is_finite_timestamp(instant.get_integer())) return instant;
  std::optional<int64_t> bound;
  for (const int64_t shift : {-kTransitionWindowMicroseconds, int64_t{0}, kTransitionWindowMicroseconds}) {
    if (!is_timestamp_in_range(Int128{instant.get_integer()} + 2 * Int128{shift})) return std::nullopt;
    const Result<Value> local =
        cast_value(TypeId::kTimestampTz, {TypeId::kTimestamp}, Value::make_integer(instant.get_integer() + shift),
                   CastContext::kExplicit, options);
    if (!local) return std::nullopt;
    const int64_t candidate = local->get_integer() - shift;
    if (!bound || (is_lower ? candidate < *bound : candidate > *bound)) bound = candidate;
  }
  return Value::make_integer(*bound);
}

}  // namespace

bool can_convert_bound(TypeId column_type, SqlType value_type) {
  if (value_type.modifier >= 0) return false;
  if (is_integer_type(column_type)) return value_type.id == TypeId::kNumeric || value_type.id == TypeId::kDouble;
  if (column_type == TypeId::kDate && value_type.id == TypeId::kTimestamp) return true;
  return (column_type == TypeId::kDate || column_type == TypeId::kTimestamp) && value_type.id == TypeId::kTimestampTz;
}

std::optional<Value> convert_bound(TypeId column_type, TypeId value_type, const Value& value, bool is_lower,
                                   const TextOptions& options) {
  if (value_type == TypeId::kTimestampTz) {
    std::optional<Value> local = convert_to_local_bound(value, is_lower, options);
    if (!local || column_type == TypeId::kTimestamp) return local;
    return convert_bound(column_type, TypeId::kTimestamp, *local, is_lower, options);
  }
  // The cast rounds to one of the two neighboring values of column_type.
  Result<Value> bound = cast_value(value_type, {column_type}, value, CastContext::kExplicit, options);
  if (!bound) return std::nullopt;
  const int64_t integer = bound->get_integer();
  if (value_type == TypeId::kDouble && (integer >= kLargestExactInteger || integer <= -kLargestExactInteger))
    return std::nullopt;
  return *std::move(bound);
}

}  // namespace sidedb
