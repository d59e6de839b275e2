// Vectorized date arithmetic and casts in UTC. DuckDB's ICU extension is not loaded: it is slow even in UTC, and has
// other time zone names than the primary.
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

// Dates from 603 to 3336, and day counts up to this size, need no check for an overflow or an infinity.
constexpr int32_t kMaximumOrdinaryDays = 499'000;

bool is_ordinary_day_count(int32_t day_count) {
  return day_count >= -kMaximumOrdinaryDays && day_count <= kMaximumOrdinaryDays;
}

// Applies a function without branches to all dates, with SIMD instructions. Returns false, and does nothing, unless
// they are all ordinary.
template <typename Output>
bool try_transform_dates(duckdb::Vector& input, duckdb::Vector& result, size_t row_count, auto transform) {
  if (input.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR || row_count > STANDARD_VECTOR_SIZE) return false;
  duckdb::UnifiedVectorFormat format;
  input.ToUnifiedFormat(row_count, format);
  const auto* dates = reinterpret_cast<const int32_t*>(format.data);
  int32_t selected_dates[STANDARD_VECTOR_SIZE];
  if (const duckdb::sel_t* const indexes = format.sel->data()) {
    if (!format.validity.AllValid()) return false;
    for (size_t row = 0; row < row_count; ++row) selected_dates[row] = dates[indexes[row]];
    dates = selected_dates;
  }
  const bool are_ordinary = run_vectorized([=] {
    uint32_t other_count = 0;
    for (size_t row = 0; row < row_count; ++row) other_count += !is_ordinary_day_count(dates[row]);
    return other_count == 0;
  });
  if (!are_ordinary) return false;
  result.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  duckdb::FlatVector::Validity(result).Copy(format.validity, row_count);
  run_vectorized([=, output = reinterpret_cast<Output*>(result.GetData())] {
    for (size_t row = 0; row < row_count; ++row) output[row] = transform(dates[row]);
  });
  return true;
}

// Counts in eras of 400 years from March 1 of the year 0, so that a leap day is the last of its year.
int32_t truncate_ordinary_date_to_month(int32_t date) {
  constexpr uint32_t kDaysBeforeEpoch = 719'468;
  const uint32_t day_of_century = (4 * (date + kDaysBeforeEpoch) + 3) % 146'097 / 4;
  const uint32_t day_of_year = (4 * day_of_century + 3) % 1461 / 4;
  return date - static_cast<int32_t>((5 * day_of_year + 2) % 153 / 5);
}

void truncate_to_month(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
  const auto truncate_ordinary_date = [](int32_t date) { return truncate_ordinary_date_to_month(date); };
  if (try_transform_dates<int32_t>(input.data[0], result, input.size(), truncate_ordinary_date)) return;
  duckdb::UnaryExecutor::Execute<int32_t, int32_t>(input.data[0], result, input.size(), [](int32_t date) {
    return duckdb::Date::IsFinite(duckdb::date_t(date)) ? date + 1 - duckdb::Date::ExtractDay(duckdb::date_t(date))
                                                        : date;
  });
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
        const duckdb::Vector& day_counts = input.data[1];
        if (day_counts.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR &&
            !duckdb::ConstantVector::IsNull(day_counts)) {
          const int32_t day_count = *duckdb::ConstantVector::GetData<int32_t>(day_counts);
          const auto add_constant = [=](int32_t date) { return date + Sign * day_count; };
          if (is_ordinary_day_count(day_count) &&
              try_transform_dates<int32_t>(input.data[0], result, input.size(), add_constant)) {
            return;
          }
        }
        duckdb::BinaryExecutor::Execute<int32_t, int32_t, int32_t>(
            input.data[0], input.data[1], result, input.size(),
            [](int32_t date, int32_t day_count) { return add_days(date, int64_t{Sign} * day_count); });
      });
  duckdb::BaseScalarFunction::SetReturnsError(function);
  loader.RegisterFunction(std::move(function));
}

bool cast_date_to_timestamp(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                            duckdb::CastParameters& /*parameters*/) {
  if (try_transform_dates<int64_t>(source, result, row_count, [](int32_t date) { return date * kMicrosecondsPerDay; }))
    return true;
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
  loader.RegisterFunction(
      duckdb::ScalarFunction(kTruncateToMonthFunction, {LogicalType::DATE}, LogicalType::DATE, truncate_to_month));
  // As casts rather than functions, so that DuckDB moves them to the constant side of a comparison.
  for (const LogicalTypeId target : {LogicalTypeId::TIMESTAMP, LogicalTypeId::TIMESTAMP_TZ}) {
    loader.RegisterCastFunction(LogicalType::DATE, target, duckdb::BoundCastInfo(cast_date_to_timestamp));
  }
}

}  // namespace sidedb
