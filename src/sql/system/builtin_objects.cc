#include "sql/system/builtin_objects.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

namespace sidedb {
namespace {

using enum TypeId;

constexpr OperatorClass kOperatorClasses[] = {{1978, kInteger},
                                              {1979, kSmallint},
                                              {1981, kOid},
                                              {3122, kDate},
                                              {3123, kDouble},
                                              {3124, kBigint},
                                              {3125, kNumeric},
                                              {3126, kText},
                                              {3127, kTimestampTz},
                                              {3128, kTimestamp},
                                              {10000, kAnyArray},
                                              {10003, kBoolean},
                                              {10004, kChar},
                                              {10006, kBytea},
                                              {10007, kInternalChar},
                                              {10012, kReal},
                                              {10028, kName},
                                              {10022, kInterval},
                                              {10038, kTime},
                                              {10065, kUuid},
                                              {10015, kInet},
                                              {10069, kAnyEnum},
                                              {10088, kJsonb},
                                              // Under the C collation they order strings as the default classes do.
                                              {4217, kText, "text_pattern_ops"},
                                              {4218, kText, "varchar_pattern_ops"},
                                              {4219, kChar, "bpchar_pattern_ops"},
                                              {10044, kText, "varchar_ops"}};

bool is_plain_array_type(TypeId type) { return is_array_type(type) && !is_vector_type(type); }

bool is_callable_by_name(const Function& function) {
  const bool is_implemented = function.compute != nullptr || function.compute_asynchronously != nullptr ||
                              function.aggregate || function.set_returning;
  return is_implemented && !function.is_unicode_variant() && absl::ascii_islower(function.name.front());
}

}  // namespace

TypeProperties get_type_properties(TypeId type) {
  if (is_plain_array_type(type)) {
    const TypeProperties element = get_type_properties(get_element_type(type));
    return {false, element.alignment == 'd' ? 'd' : 'i', 'x', element.collation};
  }
  const int16_t size = get_type_size(type);
  TypeProperties properties{.is_by_value = size > 0 && size <= 8};
  if (size == 1 || type == kName || type == kUuid || type == kUnknown) properties.alignment = 'c';
  if (size == 2) properties.alignment = 's';
  if (size == 8 || type == kInterval || type == kAclItem || type == kRecord) properties.alignment = 'd';
  if (size == -1 && !is_vector_type(type)) properties.storage = type == kNumeric || is_network_type(type) ? 'm' : 'x';
  if (is_string_type(type) || type == kNodeTree)
    properties.collation = type == kName ? kCCollationOid : kDefaultCollationOid;
  return properties;
}

std::span<const OperatorClass> list_operator_classes() { return kOperatorClasses; }

std::string OperatorClass::get_name() const {
  if (!special_name.empty()) return std::string(special_name);
  return fmt::format("{}_ops", type == kAnyArray ? "array" : type == kAnyEnum ? "enum" : get_catalog_type_name(type));
}

uint32_t get_operator_class_oid(TypeId type, std::string_view name) {
  const TypeId input_type = is_array_type(type)  ? kAnyArray
                            : is_enum_type(type) ? kAnyEnum
                            : type == kVarchar   ? kText
                            : type == kCidr      ? kInet
                                                 : type;
  const auto* found = std::ranges::find_if(kOperatorClasses, [&](const OperatorClass& candidate) {
    if (name.empty()) return candidate.type == input_type;
    return candidate.get_name() == name &&
           (candidate.type == input_type || (!candidate.special_name.empty() && is_string_type(type)));
  });
  return found == std::end(kOperatorClasses) ? 0 : found->oid;
}

std::span<const Function> list_procedures() {
  static std::set<std::string> conversion_names;
  static const std::vector<Function> procedures = [] {
    std::vector<Function> result;
    for (const auto& [name, overloads] : FunctionRegistry::get_instance().get_all_overloads())
      std::ranges::copy_if(overloads, std::back_inserter(result), is_callable_by_name);
    std::vector<TypeId> types = list_types();
    types.push_back(static_cast<TypeId>(kFirstUserOid));  // for all enums
    for (const TypeId type : types) {
      const auto add_conversion = [&](std::string_view suffix, TypeId source, TypeId target) {
        const auto [name, is_new] = conversion_names.insert(get_conversion_function_name(type, suffix));
        if (is_new) result.push_back({*name, {source}, target});
        if (is_new && *name == "array_in") result.back().parameter_types = {source, kOid, kInteger};
      };
      const TypeId value_type = is_plain_array_type(type) ? kAnyArray : is_enum_type(type) ? kAnyEnum : type;
      add_conversion("in", kCStringType, value_type);
      add_conversion("out", value_type, kText);
      add_conversion("recv", kBytea, value_type);
      add_conversion("send", value_type, kBytea);
    }
    std::ranges::stable_sort(result, {}, &Function::name);
    return result;
  }();
  return procedures;
}

std::span<const Function> find_procedures(std::string_view name) {
  return std::ranges::equal_range(list_procedures(), name, {}, &Function::name);
}

std::string get_conversion_function_name(TypeId type, std::string_view suffix) {
  if (is_plain_array_type(type)) return fmt::format("array_{}", suffix);
  const bool has_underscore = is_datetime_type(type) || is_enum_type(type) || is_network_type(type) ||
                              is_json_type(type) || type == kTime || type == kInterval || type == kNumeric ||
                              type == kUuid || type == kRecord || type == kVoid || type == kNodeTree;
  return fmt::format("{}{}{}", get_catalog_type_name(type), has_underscore ? "_" : "", suffix);
}

}  // namespace sidedb
