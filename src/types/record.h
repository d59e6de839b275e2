// Values of type record, which name and type their own fields. The Value is encoded as an array (types/array.h): the
// nesting depth, and then the name, the type and the value of each field. It is never stored.
#pragma once

#include "types/array.h"
#include "types/text_format.h"

namespace sidedb {

// The type of the whole row of a table or view is a record whose modifier is the negated OID of the row type.
// That of a function's OUT parameters has the negated OID of the function.
constexpr SqlType make_row_type(uint32_t oid) { return {TypeId::kRecord, -static_cast<int32_t>(oid)}; }
constexpr bool is_row_type(SqlType type) { return type.id == TypeId::kRecord && type.modifier < -1; }
// The OID and the modifier that clients see. The modifier of a record is internal.
constexpr SqlType get_external_type(SqlType type) {
  if (is_row_type(type) && -type.modifier % kOidsPerObject != 0) return {static_cast<TypeId>(-type.modifier)};
  return type.id == TypeId::kRecord || type.modifier < -1 ? SqlType{type.id} : type;
}

struct RecordField {
  std::string_view name;
  TypeId type = TypeId::kUnspecified;
  Value value;
};

// kProgramLimitExceeded if the text form could be too long, because each level of nesting doubles its quotes.
Result<Value> make_record(std::span<const RecordField> fields);
// Calls visit_field(name, type, cell) for each field of record, which is not NULL.
void visit_record_cells(const Value& record, auto visit_field) {
  ArrayReader reader(record.get_string());
  reader.read_cell();
  while (!reader.is_at_end()) {
    const std::string_view name = reader.read_cell().bytes;
    const auto type = static_cast<TypeId>(reader.read_cell().integer);
    visit_field(name, type, reader.read_cell());
  }
}
// The names view record, which is not NULL.
std::vector<RecordField> list_record_fields(const Value& record);

void append_text_record(std::string& output, const Value& record, const TextOptions& options);
void append_binary_record(std::string& output, const Value& record);

}  // namespace sidedb
