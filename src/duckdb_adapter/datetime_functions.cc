// Vectorized date arithmetic and casts in UTC. DuckDB's ICU extension is not loaded: it is slow even in UTC, and has
// other time zone names than the primary.
#include <chrono>
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

// std::chrono::year covers 32,767 years in each direction.
constexpr int32_t kMaximumChronoDays = 11'000'000;

[[gnu::always_inline]] inline int32_t truncate_to_month(int32_t date) {
  if (date < -kMaximumChronoDays || date > kMaximumChronoDays) [[unlikely]] {
    const duckdb::date_t distant_date(date);
    return duckdb::Date::IsFinite(distant_date) ? date + 1 - duckdb::Date::ExtractDay(distant_date) : date;
  }
  const std::chrono::year_month_day civil_day{std::chrono::sys_days(std::chrono::days(date))};
  return date + 1 - static_cast<int32_t>(static_cast<unsigned>(civil_day.day()));
}

[[noreturn, gnu::noinline]] void throw_date_overflow() {
  throw_error({ErrorCode::kDatetimeFieldOverflow, "date out of range"});
}

[[gnu::always_inline]] inline int32_t add_days(int32_t date, int64_t day_count) {
  const int64_t sum = date + day_count;
  if (date == kDateInfinity || date == -kDateInfinity) [[unlikely]]
    return date;
  if (!is_date_in_range(sum - kUnixEpochOffsetDays)) throw_date_overflow();
  return static_cast<int32_t>(sum);
}

// date + integer or date - integer, inlined: DuckDB's makes three calls per row.
template <int Sign>
void register_day_arithmetic(duckdb::ExtensionLoader& loader, const char* name) {
  duckdb::ScalarFunction function(
      name, {LogicalType::DATE, LogicalType::INTEGER}, LogicalType::DATE,
      [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
        duckdb::BinaryExecutor::Execute<int32_t, int32_t, int32_t>(
            input.data[0], input.data[1], result, input.size(),
            [](int32_t date, int32_t day_count) { return add_days(date, int64_t{Sign} * day_count); });
      });
  duckdb::BaseScalarFunction::SetReturnsError(function);
  loader.RegisterFunction(std::move(function));
}

bool cast_date_to_timestamp(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                            duckdb::CastParameters& /*parameters*/) {
  duckdb::UnaryExecutor::Execute<int32_t, int64_t>(source, result, row_count, [](int32_t date) -> int64_t {
    int64_t timestamp = 0;
    if (!__builtin_mul_overflow(date, kMicrosecondsPerDay, &timestamp)) [[likely]]
      return timestamp;
    if (date == kDateInfinity || date == -kDateInfinity) return date > 0 ? kTimestampInfinity : -kTimestampInfinity;
    throw_unsupported_error("a date after the year 294246 as a timestamp in a scan");
  });
  return true;
}

}  // namespace

void register_datetime_functions(duckdb::ExtensionLoader& loader) {
  register_day_arithmetic<1>(loader, kAddDaysFunction);
  register_day_arithmetic<-1>(loader, kSubtractDaysFunction);
  loader.RegisterFunction(duckdb::ScalarFunction(
      kTruncateToMonthFunction, {LogicalType::DATE}, LogicalType::DATE,
      [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
        duckdb::UnaryExecutor::Execute<int32_t, int32_t>(input.data[0], result, input.size(),
                                                         [](int32_t date) { return truncate_to_month(date); });
      }));
  // As casts rather than functions, so that DuckDB moves them to the constant side of a comparison.
  for (const LogicalTypeId target : {LogicalTypeId::TIMESTAMP, LogicalTypeId::TIMESTAMP_TZ}) {
    loader.RegisterCastFunction(LogicalType::DATE, target, duckdb::BoundCastInfo(cast_date_to_timestamp));
  }
}

}  // namespace sidedb
