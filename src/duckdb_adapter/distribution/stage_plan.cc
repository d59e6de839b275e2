#include "duckdb_adapter/distribution/stage_plan.h"

#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>

#include "common/serialization.h"
#include "duckdb_adapter/distribution/routine_codec.h"
#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

using BoundTypes = duckdb::vector<duckdb::LogicalType>;

struct EncodedRoutine {
  std::string expression;
  std::string types;  // of the arguments, then of the result
  bool can_fail = false;
  bool is_distinct = false;
};

struct EncodedStagePlan {
  PlanEnvironment environment;
  std::string operators;             // followed by the keys
  std::vector<uint64_t> row_counts;  // DuckDB does not serialize the estimates; in preorder
  std::vector<StateConversion> conversions;
  uint32_t bucket_count = 0;
  bool ends_in_partial_aggregate = false;
  uint64_t table_index_end = 0;
};

std::string write_properties(absl::FunctionRef<void(duckdb::Serializer&)> write) {
  duckdb::MemoryStream stream;
  duckdb::SerializationOptions options;
  options.serialization_compatibility = duckdb::SerializationCompatibility::Latest();
  duckdb::BinarySerializer serializer(stream, options);
  serializer.Begin();
  write(serializer);
  serializer.End();
  return {reinterpret_cast<const char*>(stream.GetData()), stream.GetPosition()};
}

void read_properties(duckdb::ClientContext& context, std::string& bytes,
                     absl::FunctionRef<void(duckdb::Deserializer&)> read) {
  duckdb::MemoryStream stream(reinterpret_cast<duckdb::data_ptr_t>(bytes.data()), bytes.size());
  duckdb::BinaryDeserializer deserializer(stream);
  duckdb::bound_parameter_map_t parameters;
  deserializer.Set<duckdb::ClientContext&>(context);
  deserializer.Set<duckdb::bound_parameter_map_t&>(parameters);
  deserializer.Begin();
  read(deserializer);
  deserializer.End();
}

Routine decode_routine(duckdb::ClientContext& context, std::string_view bytes) {
  EncodedRoutine encoded = get_or_throw(deserialize<EncodedRoutine>(bytes));
  Routine routine{.expression = get_or_throw(decode_routine_expression(encoded.expression)),
                  .can_fail = encoded.can_fail,
                  .is_distinct = encoded.is_distinct};
  read_properties(context, encoded.types, [&](duckdb::Deserializer& deserializer) {
    routine.argument_types = deserializer.ReadProperty<BoundTypes>(100, "arguments");
    routine.result_type = deserializer.ReadProperty<duckdb::LogicalType>(101, "result");
  });
  return routine;
}

}  // namespace

std::optional<PlanEnvironment> encode_plan_environment(const QueryRequest& request, std::span<const Routine> routines) {
  PlanEnvironment environment{request.text_options.time_zone.name(), request.text_options.extra_float_digits,
                              request.reads_exact_numerics};
  environment.has_iso_intervals = request.text_options.has_iso_intervals;
  for (const Routine& routine : routines) {
    std::optional<std::string> expression = encode_routine_expression(*routine.expression);
    if (!expression) return std::nullopt;
    std::string types = write_properties([&](duckdb::Serializer& serializer) {
      serializer.WriteProperty(100, "arguments",
                               BoundTypes(routine.argument_types.begin(), routine.argument_types.end()));
      serializer.WriteProperty(101, "result", routine.result_type);
    });
    environment.routines.push_back(
        serialize(EncodedRoutine{*std::move(expression), std::move(types), routine.can_fail, routine.is_distinct}));
  }
  return environment;
}

std::string encode_stage_plan(duckdb::ClientContext& context, const StagePlan& plan, const PlanEnvironment& environment,
                              std::span<const StateConversion> conversions, uint64_t table_index_end) {
  EncodedStagePlan encoded{.environment = environment,
                           .conversions = {conversions.begin(), conversions.end()},
                           .bucket_count = plan.bucket_count,
                           .ends_in_partial_aggregate = plan.ends_in_partial_aggregate,
                           .table_index_end = table_index_end};
  encoded.operators = write_properties([&](duckdb::Serializer& serializer) {
    serializer.WriteProperty(100, "operators", plan.operators);
    serializer.WriteProperty(101, "keys", plan.keys);
  });
  visit_in_preorder(*plan.operators, [&](duckdb::LogicalOperator& each) {
    encoded.row_counts.push_back(each.EstimateCardinality(context));
  });
  return serialize(encoded);
}

StagePlan decode_stage_plan(duckdb::Binder& binder, std::string_view bytes, QueryRequest& request,
                            std::vector<Routine>& routines) {
  EncodedStagePlan encoded = get_or_throw(deserialize<EncodedStagePlan>(bytes));
  const PlanEnvironment& environment = encoded.environment;
  if (!absl::LoadTimeZone(environment.time_zone, &request.text_options.time_zone)) {
    throw_error(make_error(ErrorCode::kConfigFileError, "the time zone database of a scan worker lacks zone {}",
                           environment.time_zone));
  }
  request.text_options.extra_float_digits = environment.extra_float_digits;
  request.text_options.has_iso_intervals = environment.has_iso_intervals;
  request.reads_exact_numerics = environment.reads_exact_numerics;
  for (const std::string& routine : environment.routines) routines.push_back(decode_routine(binder.context, routine));

  StagePlan plan{.bucket_count = encoded.bucket_count, .ends_in_partial_aggregate = encoded.ends_in_partial_aggregate};
  read_properties(binder.context, encoded.operators, [&](duckdb::Deserializer& deserializer) {
    plan.operators = deserializer.ReadProperty<OperatorPointer>(100, "operators");
    plan.keys = deserializer.ReadProperty<BoundExpressions>(101, "keys");
  });
  size_t index = 0;
  visit_in_preorder(*plan.operators, [&](duckdb::LogicalOperator& each) {
    each.SetEstimatedCardinality(encoded.row_counts.at(index++));
  });
  apply_state_conversions(*plan.operators, encoded.conversions);
  while (binder.GenerateTableIndex() < encoded.table_index_end) continue;
  return plan;
}

}  // namespace sidedb
