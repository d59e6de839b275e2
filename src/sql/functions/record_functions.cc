#include "sql/functions/record_functions.h"

#include "sql/functions/overload_resolution.h"
#include "sql/parser/parse_nodes.h"
#include "types/record.h"

namespace sidedb {
namespace {

using enum TypeId;

Result<Value> construct_record(const FunctionCall& call) {
  std::vector<RecordField> fields;
  for (size_t i = 0; i < call.arguments.size(); i += 2)
    fields.push_back({call.get_string(i), call.get_argument_type(i + 1), call.arguments[i + 1]});
  return make_record(fields);
}

bool has_only_fields(const Value& record, bool are_null) {
  if (record.is_null()) return are_null;
  return std::ranges::all_of(list_record_fields(record),
                             [&](const RecordField& field) { return field.value.is_null() == are_null; });
}

template <bool kExpectsNull>
Result<Value> test_fields(const FunctionCall& call) {
  return Value::make_boolean(has_only_fields(call.arguments[0], kExpectsNull));
}

Result<Value> nullify_unmatched_row(const FunctionCall& call) {
  if (!has_only_fields(call.arguments[0], true)) return call.arguments[0];
  if (call.arguments[1].get_boolean()) return Value();
  return make_unsupported_error("a whole-row reference to a row of NULLs from an outer join without a NOT NULL column");
}

template <bool (*kAcceptsOrder)(std::partial_ordering) noexcept>
Result<Value> compare_records(const FunctionCall& call) {
  const std::vector<RecordField> left = list_record_fields(call.arguments[0]);
  if (!std::ranges::equal(left, list_record_fields(call.arguments[1]), {}, &RecordField::type, &RecordField::type))
    return Error{ErrorCode::kDatatypeMismatch, "cannot compare records with different column types"};
  for (const RecordField& field : left) SIDEDB_TRY(check_comparable_type(field.type));
  return Value::make_boolean(kAcceptsOrder(compare_values(kRecord, call.arguments[0], call.arguments[1])));
}

}  // namespace

void register_record_functions(FunctionRegistry& registry) {
  registry.add_function(
      {kRowFunction, {kAnyType}, kRecord, construct_record, Function::kAcceptsNull | Function::kStable});
  registry.add_function({kJoinedRowFunction, {kRecord, kBoolean}, kRecord, nullify_unmatched_row});
  registry.add_function({kRowIsNullFunction, {kRecord}, kBoolean, test_fields<true>, Function::kAcceptsNull});
  registry.add_function({kRowIsNotNullFunction, {kRecord}, kBoolean, test_fields<false>, Function::kAcceptsNull});
  for (const auto& [symbol, compare] : {std::pair{"=", &compare_records<std::is_eq>},
                                        {"<>", &compare_records<std::is_neq>},
                                        {"<", &compare_records<std::is_lt>},
                                        {"<=", &compare_records<std::is_lteq>},
                                        {">", &compare_records<std::is_gt>},
                                        {">=", &compare_records<std::is_gteq>}}) {
    registry.add_function({symbol, {kRecord, kRecord}, kBoolean, compare});
  }
}

}  // namespace sidedb
