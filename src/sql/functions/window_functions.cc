#include "sql/functions/window_functions.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> compute_row_number(const WindowRow& row) { return Value::make_integer(row.position + 1); }
Result<Value> compute_rank(const WindowRow& row) { return Value::make_integer(row.peers.begin + 1); }
Result<Value> compute_dense_rank(const WindowRow& row) { return Value::make_integer(row.peer_group_index + 1); }

Result<Value> compute_percent_rank(const WindowRow& row) {
  return Value::make_float(static_cast<double>(row.peers.begin) / std::max<int64_t>(row.partition_size - 1, 1));
}

Result<Value> compute_cumulative_distribution(const WindowRow& row) {
  return Value::make_float(static_cast<double>(row.peers.end) / row.partition_size);
}

Result<Value> compute_bucket_number(const WindowRow& row) {
  const Value& bucket_count = row.get_argument(0, 0);
  if (bucket_count.is_null()) return Value();
  if (bucket_count.get_integer() <= 0) {
    return Error{ErrorCode::kInvalidArgumentForNtile, "argument of ntile must be greater than zero"};
  }
  // The first large_bucket_count buckets have one more row.
  const auto [bucket_size, large_bucket_count] = std::div(row.partition_size, bucket_count.get_integer());
  const bool is_in_large_bucket = row.position < large_bucket_count * (bucket_size + 1);
  return Value::make_integer(
      1 + (is_in_large_bucket ? row.position / (bucket_size + 1) : (row.position - large_bucket_count) / bucket_size));
}

template <int kDirection>
Result<Value> read_shifted_value(const WindowRow& row) {
  const Value offset = row.argument_count > 1 ? row.get_argument(row.position, 1) : Value::make_integer(1);
  if (offset.is_null()) return Value();
  const int64_t position = row.position + kDirection * offset.get_integer();
  if (position >= 0 && position < row.partition_size) return row.get_argument(position, 0);
  return row.argument_count > 2 ? row.get_argument(row.position, 2) : Value();
}

Value read_frame_value(const WindowRow& row, int64_t index) {
  for (const PositionRange& range : row.frame) {
    if (index >= 0 && index < range.get_size()) return row.get_argument(range.begin + index, 0);
    index -= range.get_size();
  }
  return {};
}

Result<Value> read_first_value(const WindowRow& row) { return read_frame_value(row, 0); }

Result<Value> read_last_value(const WindowRow& row) {
  int64_t frame_size = 0;
  for (const PositionRange& range : row.frame) frame_size += range.get_size();
  return read_frame_value(row, frame_size - 1);
}

Result<Value> read_nth_value(const WindowRow& row) {
  const Value& number = row.get_argument(row.position, 1);
  if (number.is_null()) return Value();
  if (number.get_integer() > 0) return read_frame_value(row, number.get_integer() - 1);
  return Error{ErrorCode::kInvalidArgumentForNthValue, "argument of nth_value must be greater than zero"};
}

}  // namespace

void register_window_functions(FunctionRegistry& registry) {
  const auto add_function = [&](std::string_view name, std::vector<TypeId> parameter_types, TypeId result_type,
                                Result<Value> (*compute)(const WindowRow&)) {
    registry.add_aggregate(name, std::move(parameter_types), result_type, {.compute_in_window = compute});
  };
  add_function("row_number", {}, kBigint, compute_row_number);
  add_function("rank", {}, kBigint, compute_rank);
  add_function("dense_rank", {}, kBigint, compute_dense_rank);
  add_function("percent_rank", {}, kDouble, compute_percent_rank);
  add_function("cume_dist", {}, kDouble, compute_cumulative_distribution);
  add_function("ntile", {kInteger}, kInteger, compute_bucket_number);
  add_function("first_value", {kAnyElement}, kAnyElement, read_first_value);
  add_function("last_value", {kAnyElement}, kAnyElement, read_last_value);
  add_function("nth_value", {kAnyElement, kInteger}, kAnyElement, read_nth_value);
  for (const auto& [name, compute] : {std::pair("lag", &read_shifted_value<-1>), {"lead", &read_shifted_value<1>}}) {
    add_function(name, {kAnyElement}, kAnyElement, compute);
    add_function(name, {kAnyElement, kInteger}, kAnyElement, compute);
    add_function(name, {kAnyCompatible, kInteger, kAnyCompatible}, kAnyCompatible, compute);
  }
}

}  // namespace sidedb
