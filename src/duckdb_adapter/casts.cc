// Casts and comparison rules. Those that DuckDB lacks or defines differently go through types/cast.h.
#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/collation_binding.hpp>
#include <duckdb/planner/expression.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "types/cast.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using ExpressionPointer = duckdb::unique_ptr<duckdb::Expression>;

// DuckDB picks the overload with the cheapest casts. Its own cost 101 to 103 to an integer, 104 to DOUBLE and 105 to
// DECIMAL. So an integer stays an integer if it can, and a DECIMAL becomes an exact numeric rather than a DOUBLE.
constexpr int64_t kDecimalToNumericCost = 100;
constexpr int64_t kIntegerToNumericCost = 106;
constexpr int64_t kNumericToDoubleCost = 104;
constexpr int64_t kPaddedTextToTextCost = 1;
// Functions without a timestamptz overload work on the local time.
constexpr int64_t kTimestampTzToTimestampCost = 200;
constexpr int64_t kExplicitCastCost = -1;

struct CastOptions : duckdb::BoundCastData {
  explicit CastOptions(TimeZone zone) : time_zone(zone) {}
  duckdb::unique_ptr<BoundCastData> Copy() const override { return duckdb::make_uniq<CastOptions>(time_zone); }

  TimeZone time_zone;
};

bool cast_rows(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
               duckdb::CastParameters& parameters) {
  const TypeId source_type = get_sql_type(source.GetType());
  const SqlType target_type{get_sql_type(result.GetType())};
  const TimeZone time_zone = parameters.cast_data->Cast<CastOptions>().time_zone;
  bool has_failed = false;
  evaluate_rows({&source, 1}, row_count, result, [&](std::span<const Value> values) -> Result<Value> {
    Result<Value> value = cast_value(source_type, target_type, values[0], CastContext::kExplicit, time_zone);
    // With error_message set, the optimizer is only trying the cast, and expects NULL instead of an exception.
    if (value || parameters.error_message == nullptr) return value;
    *parameters.error_message = value.get_error().message;
    has_failed = true;
    return Value();
  });
  return !has_failed;
}

bool cast_date_to_utc(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                      duckdb::CastParameters& /*parameters*/) {
  duckdb::UnaryExecutor::Execute<int32_t, int64_t>(source, result, row_count, [](int32_t date) -> int64_t {
    int64_t timestamp = 0;
    if (!__builtin_mul_overflow(date, kMicrosecondsPerDay, &timestamp)) [[likely]]
      return timestamp;
    if (date == kDateInfinity || date == -kDateInfinity) return date > 0 ? kTimestampInfinity : -kTimestampInfinity;
    throw_error({ErrorCode::kDatetimeFieldOverflow, "date out of range for timestamp"});
  });
  return true;
}

TimeZone get_time_zone(duckdb::BindCastInput& input) {
  return input.context ? QueryState::get_request(*input.context).text_options.time_zone : TimeZone();
}

duckdb::BoundCastInfo bind_row_cast(duckdb::BindCastInput& input, const LogicalType& /*source*/,
                                    const LogicalType& /*target*/) {
  return {cast_rows, duckdb::make_uniq<CastOptions>(get_time_zone(input))};
}

// A cast between timestamptz and date or timestamp.
duckdb::BoundCastInfo bind_time_zone_cast(duckdb::BindCastInput& input, const LogicalType& source,
                                          const LogicalType& target) {
  if (get_time_zone(input) != absl::UTCTimeZone()) return bind_row_cast(input, source, target);
  if (source.id() == LogicalTypeId::DATE) return cast_date_to_utc;
  if (target.id() == LogicalTypeId::DATE) return input.GetCastFunction(LogicalType::TIMESTAMP, target);
  return duckdb::DefaultCasts::ReinterpretCast;
}

std::string_view trim_padding(std::string_view text) { return text.substr(0, text.find_last_not_of(' ') + 1); }

template <std::string_view (*GetPrefix)(std::string_view)>
void extract_prefixes(duckdb::Vector& source, duckdb::Vector& result, size_t row_count) {
  duckdb::UnaryExecutor::Execute<duckdb::string_t, duckdb::string_t>(
      source, result, row_count, [](const duckdb::string_t& string) {
        const std::string_view prefix = GetPrefix(get_view(string));
        return duckdb::string_t(prefix.data(), prefix.size());
      });
  duckdb::StringVector::AddHeapReference(result, source);
}

bool cast_padded_text(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                      duckdb::CastParameters& /*parameters*/) {
  extract_prefixes<trim_padding>(source, result, row_count);
  return true;
}

void normalize_values(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
  duckdb::Vector& source = input.data[0];
  if (source.GetType() == get_exact_numeric_type())
    return extract_prefixes<get_numeric_key>(source, result, input.size());
  if (source.GetType() == get_padded_text_type()) return extract_prefixes<trim_padding>(source, result, input.size());
  result.Reference(source);
}

duckdb::unique_ptr<duckdb::FunctionData> bind_normalize(duckdb::ClientContext& /*context*/,
                                                        duckdb::ScalarFunction& function,
                                                        duckdb::vector<ExpressionPointer>& arguments) {
  const LogicalType& type = arguments[0]->return_type;
  const bool is_normalized = type == get_exact_numeric_type() || type == get_padded_text_type();
  function.return_type = is_normalized ? LogicalType(type.id()) : type;
  return nullptr;
}

duckdb::ScalarFunction make_normalize_function() {
  return {kNormalizeFunction, {LogicalType::ANY}, LogicalType::ANY, normalize_values, bind_normalize};
}

// DuckDB calls this for the operands of comparisons, and for grouping and sorting keys.
bool push_normalization(duckdb::ClientContext& context, ExpressionPointer& source, const LogicalType& type,
                        duckdb::CollationType /*collation_type*/) {
  if (type != get_exact_numeric_type() && type != get_padded_text_type()) return false;
  duckdb::vector<ExpressionPointer> arguments;
  arguments.push_back(std::move(source));
  source = duckdb::FunctionBinder(context).BindScalarFunction(make_normalize_function(), std::move(arguments));
  return true;
}

void register_numeric_casts(duckdb::ExtensionLoader& loader) {
  const LogicalType& numeric = get_exact_numeric_type();
  for (const LogicalTypeId integer : {LogicalTypeId::SMALLINT, LogicalTypeId::INTEGER, LogicalTypeId::BIGINT}) {
    loader.RegisterCastFunction(integer, numeric, bind_row_cast, kIntegerToNumericCost);
    loader.RegisterCastFunction(numeric, integer, bind_row_cast, kExplicitCastCost);
  }
  for (const LogicalTypeId wide : {LogicalTypeId::DECIMAL, LogicalTypeId::HUGEINT}) {
    loader.RegisterCastFunction(wide, numeric, bind_row_cast, kDecimalToNumericCost);
  }
  for (const LogicalTypeId floating : {LogicalTypeId::FLOAT, LogicalTypeId::DOUBLE}) {
    loader.RegisterCastFunction(floating, numeric, bind_row_cast, kExplicitCastCost);
    loader.RegisterCastFunction(floating, LogicalTypeId::DECIMAL, bind_row_cast, kExplicitCastCost);
  }
  loader.RegisterCastFunction(numeric, LogicalType::DOUBLE, bind_row_cast, kNumericToDoubleCost);
  loader.RegisterCastFunction(numeric, LogicalType::FLOAT, bind_row_cast, kExplicitCastCost);
  loader.RegisterCastFunction(numeric, LogicalTypeId::DECIMAL, bind_row_cast, kExplicitCastCost);
}

void register_text_casts(duckdb::ExtensionLoader& loader) {
  for (const TypeId id : {TypeId::kBoolean, TypeId::kSmallint, TypeId::kInteger, TypeId::kBigint, TypeId::kReal,
                          TypeId::kDouble, TypeId::kNumeric, TypeId::kBytea, TypeId::kUuid, TypeId::kDate,
                          TypeId::kTimestamp, TypeId::kTimestampTz, TypeId::kInterval, TypeId::kJsonb}) {
    const LogicalType type = get_logical_type({id});
    for (const LogicalType& text : {LogicalType(LogicalType::VARCHAR), get_padded_text_type()}) {
      loader.RegisterCastFunction(text, type, bind_row_cast, kExplicitCastCost);
      if (!is_integer_type(id)) loader.RegisterCastFunction(type, text, bind_row_cast, kExplicitCastCost);
    }
  }
  loader.RegisterCastFunction(LogicalTypeId::DECIMAL, LogicalType::VARCHAR, bind_row_cast, kExplicitCastCost);
  loader.RegisterCastFunction(get_padded_text_type(), LogicalType::VARCHAR, cast_padded_text, kPaddedTextToTextCost);
}

void register_modifier_function(duckdb::ExtensionLoader& loader) {
  duckdb::ScalarFunctionSet overloads(kApplyModifierFunction);
  for (const TypeId id :
       {TypeId::kVarchar, TypeId::kChar, TypeId::kNumeric, TypeId::kTimestamp, TypeId::kTimestampTz}) {
    const LogicalType type = get_logical_type({id});
    overloads.AddFunction(make_row_function(
        kApplyModifierFunction, {type, LogicalType::INTEGER}, type, [id](std::span<const Value> arguments, TimeZone) {
          const auto modifier = static_cast<int32_t>(arguments[1].get_integer());
          return apply_modifier({id, modifier}, arguments[0], CastContext::kExplicit);
        }));
  }
  loader.RegisterFunction(std::move(overloads));
}

}  // namespace

void register_casts(duckdb::ExtensionLoader& loader) {
  register_numeric_casts(loader);
  register_text_casts(loader);
  for (const LogicalTypeId local : {LogicalTypeId::DATE, LogicalTypeId::TIMESTAMP}) {
    const int64_t cost =
        duckdb::CastFunctionSet::ImplicitCastCost(loader.GetDatabaseInstance(), local, LogicalType::TIMESTAMP_TZ);
    loader.RegisterCastFunction(local, LogicalType::TIMESTAMP_TZ, bind_time_zone_cast, cost);
    loader.RegisterCastFunction(LogicalType::TIMESTAMP_TZ, local, bind_time_zone_cast,
                                local == LogicalTypeId::DATE ? kExplicitCastCost : kTimestampTzToTimestampCost);
  }
  register_modifier_function(loader);
  loader.RegisterFunction(make_normalize_function());
  duckdb::CollationBinding::Get(loader.GetDatabaseInstance())
      .RegisterCollation(duckdb::CollationCallback(push_normalization));
}

}  // namespace sidedb
