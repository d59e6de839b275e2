#include "sql/functions/function_records.h"

#include "catalog/user_object_lookup.h"
#include "sql/functions/record_functions.h"
#include "sql/functions/set_returning_functions.h"
#include "sql/parser/parse_nodes.h"
#include "types/record.h"

namespace sidedb {
namespace {

// A modifier is the position of the function's name in the registry, followed by this many bits for the call's type.
constexpr int kTypeBitCount = 16;

std::vector<ResultColumn> list_function_columns(const Function& function, TypeId call_type) {
  std::vector<ResultColumn> columns = function.set_returning->columns;
  for (ResultColumn& column : columns) {
    if (is_polymorphic_type(column.type.id)) column.type = {call_type};
  }
  return columns;
}

Result<Value> get_record_field(const FunctionCall& call) {
  std::vector<RecordField> fields = list_record_fields(call.arguments[0]);
  const int64_t index = call.get_string(2).empty()
                            ? call.get_integer(1)
                            : std::ranges::find(fields, call.get_string(2), &RecordField::name) - fields.begin();
  // The recursive term of a WITH query can supply other records than those that gave the column its type.
  if (index >= std::ssize(fields) || fields[index].type != call.get_result_type())
    return Error{ErrorCode::kDatatypeMismatch, "cannot select a field from records with different column types"};
  return std::move(fields[index].value);
}

}  // namespace

std::vector<ResultColumn> list_named_columns(const Expression& call) {
  return is_set_returning_call(call) ? list_function_columns(*call.function, call.type.id)
                                     : std::vector<ResultColumn>();
}

ExpressionPointer make_set_call_result(const Expression& call, size_t first_slot) {
  const std::vector<ResultColumn> columns = list_named_columns(call);
  if (columns.empty() || (columns.size() == 1 && !is_row_type(call.type)))
    return make_slot_reference(call.type, first_slot);
  ExpressionList arguments;
  for (const ResultColumn& column : columns) {
    arguments.push_back(make_constant({TypeId::kText}, Value::make_string(column.name)));
    arguments.push_back(make_slot_reference(column.type, first_slot++));
  }
  const FunctionRegistry& registry = FunctionRegistry::get_instance();
  const auto& overloads = registry.get_all_overloads();
  const auto position = static_cast<int32_t>(std::distance(overloads.begin(), overloads.find(call.function->name)));
  // The slots are NULL after the last row, while other calls have more.
  arguments = {make_call(registry.get_function(kRowFunction), std::move(arguments)),
               make_constant({TypeId::kBoolean}, Value::make_boolean(true))};
  return make_expression(
      {.kind = ExpressionKind::kCall,
       .type = is_row_type(call.type)
                   ? call.type
                   : SqlType{TypeId::kRecord, position << kTypeBitCount | static_cast<int32_t>(call.type.id)},
       .arguments = std::move(arguments),
       .function = &registry.get_function(kJoinedRowFunction)});
}

CatalogRelation find_row_type_relation(const Catalog& catalog, SqlType type) {
  if (!is_row_type(type) || std::cmp_less(-type.modifier, kFirstUserOid)) return {};
  return find_relation(catalog, ObjectId((-type.modifier - kFirstUserOid) / kOidsPerObject));
}

std::vector<ResultColumn> list_row_type_columns(const Catalog& catalog, SqlType type) {
  std::vector<ResultColumn> columns;
  if (!is_row_type(type) || std::cmp_less(-type.modifier, kFirstUserOid)) return columns;
  if (const UserObjectPointer object = find_user_object(catalog, -type.modifier);
      object && object->get_routine() != nullptr) {
    for (const RoutineParameter& parameter : object->get_routine()->parameters) {
      if (parameter.is_output())
        columns.push_back(
            {parameter.name.empty() ? fmt::format("column{}", columns.size() + 1) : parameter.name, parameter.type});
    }
    return columns;
  }
  const CatalogRelation relation = find_row_type_relation(catalog, type);
  if (!relation.table && !relation.view) return columns;
  for (const Column& column : relation.view ? relation.view->columns : relation.table->columns)
    columns.push_back({column.name, column.get_collated_type(), 0, static_cast<uint16_t>(column.id.value)});
  return columns;
}

Result<std::vector<ResultColumn>> list_record_columns(const Catalog& catalog, SqlType record_type) {
  if (std::vector<ResultColumn> columns = list_row_type_columns(catalog, record_type); !columns.empty()) return columns;
  const auto [type, modifier, collation] = record_type;
  if (type != TypeId::kRecord || modifier < 0) return make_unsupported_error("field selection from this value");
  const auto overloads =
      std::next(FunctionRegistry::get_instance().get_all_overloads().begin(), modifier >> kTypeBitCount);
  return list_function_columns(overloads->second.front(), static_cast<TypeId>(modifier % (1 << kTypeBitCount)));
}

Result<ExpressionPointer> select_record_field(const Catalog& catalog, ExpressionPointer record, std::string_view name) {
  SIDEDB_ASSIGN(const std::vector<ResultColumn> columns, list_record_columns(catalog, record->type));
  const auto column = std::ranges::find(columns, name, &ResultColumn::name);
  if (column == columns.end())
    return make_error(ErrorCode::kUndefinedColumn, "could not identify column \"{}\" in record data type", name);
  static const Function selection{
      "FIELD", {TypeId::kRecord, TypeId::kInteger, TypeId::kText}, kAnyType, get_record_field};
  ExpressionPointer index = make_constant({TypeId::kInteger}, Value::make_integer(column - columns.begin()));
  // A field of a row in a view has the position that it had when the view was created, so a row type's is found by
  // name.
  ExpressionPointer field_name =
      make_constant({TypeId::kText}, Value::make_string(is_row_type(record->type) ? column->name : ""));
  return make_expression({.kind = ExpressionKind::kCall,
                          .type = column->type,
                          .arguments = {std::move(record), std::move(index), std::move(field_name)},
                          .function = &selection});
}

}  // namespace sidedb
