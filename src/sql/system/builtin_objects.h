// What pg_catalog reports about the built-in types and functions. Storage properties are PostgreSQL's.
#pragma once

#include "sql/functions/function.h"

namespace sidedb {

constexpr uint32_t kDefaultCollationOid = 100;
constexpr uint32_t kCCollationOid = 950;
constexpr TypeId kCStringType{2275};  // only in the signatures of input functions

// The columns of pg_type and pg_attribute with these names.
struct TypeProperties {
  bool is_by_value = false;
  char alignment = 'i';
  char storage = 'p';
  uint32_t collation = 0;
};
TypeProperties get_type_properties(TypeId type);

struct OperatorClass {
  uint32_t oid = 0;
  TypeId type = TypeId::kUnspecified;
  std::string_view special_name;  // empty for the default class of type

  std::string get_name() const;
};
std::span<const OperatorClass> list_operator_classes();
// The default one if name is empty. Zero if the type has no such class.
uint32_t get_operator_class_oid(TypeId type, std::string_view name = "");

// The rows of pg_proc in name order: the functions that SQL can call, and the names of the types' input and output
// functions. An element's OID is its index plus one.
std::span<const Function> list_procedures();
// The overloads of name within list_procedures().
std::span<const Function> find_procedures(std::string_view name);
inline uint32_t get_procedure_oid(const Function& procedure) { return &procedure - list_procedures().data() + 1; }
// For kAnyType, that of the pseudo-type "any".
constexpr uint32_t get_signature_type_oid(TypeId type) { return type == kAnyType ? 2276 : static_cast<uint32_t>(type); }
// suffix is "in", "out", "recv" or "send".
std::string get_conversion_function_name(TypeId type, std::string_view suffix);

}  // namespace sidedb
