#include "sql/functions/domain_functions.h"

#include "sql/parser/quoting.h"

namespace sidedb {
namespace {

Result<Value> check_domain_value(const FunctionCall& call) {
  if (call.arguments[1].is_null() || call.arguments[1].get_boolean()) return call.arguments[0];
  const std::string domain_name = quote_identifier(call.get_string(3));
  const std::string_view constraint_name = call.get_string(4);
  Error error = constraint_name.empty()
                    ? make_error(ErrorCode::kNotNullViolation, "domain {} does not allow null values", domain_name)
                    : make_error(ErrorCode::kCheckViolation, R"(value for domain {} violates check constraint "{}")",
                                 domain_name, constraint_name);
  error.fields = {{'s', std::string(call.get_string(2))}, {'d', std::string(call.get_string(3))}};
  if (!constraint_name.empty()) error.fields.emplace_back('n', constraint_name);
  return error;
}

}  // namespace

void register_domain_functions(FunctionRegistry& registry) {
  using enum TypeId;
  registry.add_function({kCheckDomainFunction,
                         {kAnyType, kBoolean, kText, kText, kText},
                         kAnyType,
                         check_domain_value,
                         Function::kAcceptsNull});
}

}  // namespace sidedb
