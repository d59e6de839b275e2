// The keys by which DuckDB compares, groups and sorts the types whose equal values can have different bytes.
#include <duckdb/common/vector_operations/unary_executor.hpp>

#include <duckdb/common/vector_operations/binary_executor.hpp>
#include "duckdb_adapter/function_registry.h"
#include "types/sort_key.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

using duckdb::LogicalType;
using duckdb::string_t;

template <std::string_view (*GetPrefix)(std::string_view)>
void extract_prefixes(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
  duckdb::UnaryExecutor::Execute<string_t, string_t>(input.data[0], result, input.size(), [](const string_t& string) {
    const std::string_view prefix = GetPrefix(get_view(string));
    return string_t(prefix.data(), prefix.size());
  });
  duckdb::StringVector::AddHeapReference(result, input.data[0]);
}

void compute_sort_keys(duckdb::DataChunk& input, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
  std::string key;
  duckdb::BinaryExecutor::Execute<string_t, int32_t, string_t>(
      input.data[0], input.data[1], result, input.size(), [&](const string_t& bytes, int32_t type_oid) {
        key.clear();
        append_sort_key(key, static_cast<TypeId>(type_oid), Value::make_string(bytes.GetString()));
        return duckdb::StringVector::AddStringOrBlob(result, key.data(), key.size());
      });
}

}  // namespace

void register_key_functions(duckdb::ExtensionLoader& loader) {
  using duckdb::ScalarFunction;
  // DuckDB looks the names of types up when it copies a plan.
  for (const LogicalType& type : {get_exact_numeric_type(), get_interval_type()})
    loader.RegisterType(type.GetAlias(), type);
  const LogicalType text = LogicalType::VARCHAR;
  loader.RegisterFunction(ScalarFunction(kNumericKeyFunction, {get_exact_numeric_type()}, LogicalType::BLOB,
                                         extract_prefixes<get_numeric_key>));
  loader.RegisterFunction(ScalarFunction(kIntervalKeyFunction, {get_interval_type()}, LogicalType::BLOB,
                                         extract_prefixes<get_interval_key>));
  loader.RegisterFunction(ScalarFunction(kTrimPaddingFunction, {text}, text, extract_prefixes<strip_trailing_spaces>));
  loader.RegisterFunction(
      ScalarFunction(kSortKeyFunction, {LogicalType::ANY, LogicalType::INTEGER}, LogicalType::BLOB, compute_sort_keys));
}

}  // namespace sidedb
