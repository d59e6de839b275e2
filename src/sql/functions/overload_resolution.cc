#include "sql/functions/overload_resolution.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/functions/postgres_names.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using enum TypeId;
using Candidates = std::vector<const Function*>;

bool is_implicit_cast(TypeId source, TypeId target) { return is_cast_allowed(source, target, CastContext::kImplicit); }

size_t count_matches(const Function& function, std::span<const TypeId> types, bool (*matches)(TypeId, TypeId)) {
  size_t match_count = 0;
  for (size_t i = 0; i < types.size(); ++i) match_count += matches(types[i], function.get_parameter_type(i)) ? 1 : 0;
  return match_count;
}

bool is_any_compatible_type(TypeId type) { return type == kAnyCompatible || type == kAnyCompatibleArray; }

// The element type on which the arguments of polymorphic_type's family agree: kUnknown if none has a type, nullopt if
// they conflict.
std::optional<TypeId> deduce_element_type(const Function& function, std::span<const TypeId> types,
                                          TypeId polymorphic_type) {
  std::vector<TypeId> element_types;
  const bool permits_casts = is_any_compatible_type(polymorphic_type);
  for (size_t i = 0; i < types.size(); ++i) {
    const TypeId parameter = function.get_parameter_type(i);
    if (!is_in_polymorphic_family(parameter, polymorphic_type) || types[i] == kUnknown) continue;
    if (parameter == kAnyEnum && !is_enum_type(types[i])) return std::nullopt;
    const bool expects_array = is_polymorphic_array_type(parameter);
    if (is_array_type(types[i]) ? parameter == kAnyNonArray : expects_array) return std::nullopt;
    element_types.push_back(expects_array ? get_element_type(types[i]) : types[i]);
  }
  if (element_types.empty() && permits_casts) return kText;
  if (element_types.empty() && std::ranges::count(function.parameter_types, kAnyEnum) > 0) return std::nullopt;
  if (element_types.empty()) return kUnknown;
  const Result<TypeId> common_type = select_common_type(element_types, "argument");
  const bool is_consistent = common_type && std::ranges::all_of(element_types, [&](TypeId type) {
                               return permits_casts ? is_implicit_cast(type, *common_type) : type == *common_type;
                             });
  return is_consistent ? std::optional(*common_type) : std::nullopt;
}

bool accepts_arguments(const Function& function, std::span<const TypeId> types) {
  const bool is_variadic = (function.flags & Function::kVariadic) != 0;
  const size_t parameter_count = function.parameter_types.size();
  if (is_variadic ? types.size() < parameter_count : types.size() != parameter_count) return false;
  const auto accepts_type = [](TypeId argument, TypeId parameter) {
    return parameter == kAnyType || is_polymorphic_type(parameter) || is_implicit_cast(argument, parameter);
  };
  return count_matches(function, types, accepts_type) == types.size() &&
         deduce_element_type(function, types, kAnyElement) && deduce_element_type(function, types, kAnyCompatible);
}

void keep_best_candidates(Candidates& candidates, const auto& compute_score) {
  size_t best_score = 0;
  for (const Function* candidate : candidates) best_score = std::max<size_t>(best_score, compute_score(*candidate));
  std::erase_if(candidates, [&](const Function* candidate) { return size_t{compute_score(*candidate)} < best_score; });
}

// Narrows candidates by the categories that they accept for the untyped arguments, if each of those has one category.
void resolve_unknown_arguments(Candidates& candidates, std::span<const TypeId> types) {
  Candidates remaining = candidates;
  for (size_t i = 0; i < types.size(); ++i) {
    if (types[i] != kUnknown) continue;
    const auto get_category = [i](const Function* candidate) {
      return get_type_category(candidate->get_parameter_type(i));
    };
    TypeCategory category = TypeCategory::kString;
    if (std::ranges::count(candidates, category, get_category) == 0) {
      category = get_category(candidates.front());
      if (std::ranges::count(candidates, category, get_category) != std::ssize(candidates)) return;
    }
    const auto is_preferred = [&](const Function* candidate) {
      return get_category(candidate) == category && is_preferred_type(candidate->get_parameter_type(i));
    };
    const bool has_preferred = std::ranges::any_of(candidates, is_preferred);
    std::erase_if(remaining, [&](const Function* candidate) {
      return has_preferred ? !is_preferred(candidate) : get_category(candidate) != category;
    });
  }
  if (!remaining.empty()) candidates = std::move(remaining);
}

// The type of all arguments that have one; otherwise kUnknown.
TypeId find_only_known_type(std::span<const TypeId> types) {
  TypeId known_type = kUnknown;
  for (const TypeId type : types) {
    if (type == kUnknown || type == known_type) continue;
    if (std::exchange(known_type, type) != kUnknown) return kUnknown;
  }
  return known_type;
}

void narrow_candidates(Candidates& candidates, std::span<const TypeId> types, CallSyntax syntax) {
  const std::vector<TypeId> assumed_types(types.size(), find_only_known_type(types));
  if (syntax == CallSyntax::kOperator)
    keep_best_candidates(candidates,
                         [&](const Function& function) { return function.parameter_types == assumed_types; });
  keep_best_candidates(candidates, [&](const Function& candidate) {
    return count_matches(candidate, types, [](TypeId argument, TypeId parameter) { return argument == parameter; });
  });
  keep_best_candidates(candidates, [&](const Function& candidate) {
    return count_matches(candidate, types, [](TypeId argument, TypeId parameter) {
      return argument == parameter ||
             (is_preferred_type(parameter) && get_type_category(argument) == get_type_category(parameter));
    });
  });
  resolve_unknown_arguments(candidates, types);
  keep_best_candidates(candidates,
                       [&](const Function& function) { return accepts_arguments(function, assumed_types); });
}

std::string format_signature(std::string_view name, std::span<const TypeId> types, CallSyntax syntax) {
  std::vector<std::string> names;
  for (const TypeId type : types) names.push_back(format_type_name(type));
  if (syntax == CallSyntax::kFunction) return fmt::format("function {}({})", name, fmt::join(names, ", "));
  return fmt::format("operator {}{} {}", names.size() == 2 ? names.front() + " " : "", name, names.back());
}

}  // namespace

bool is_in_polymorphic_family(TypeId type, TypeId polymorphic_type) {
  return is_polymorphic_type(type) && is_any_compatible_type(type) == is_any_compatible_type(polymorphic_type);
}

bool is_preferred_type(TypeId type) {
  return type == kDouble || type == kOid || type == kInet || type == kText || type == kTimestampTz ||
         type == kInterval || type == kBoolean;
}

TypeCategory get_type_category(TypeId type) {
  if (is_number_type(type) || type == kOid || is_object_reference_type(type)) return TypeCategory::kNumber;
  if (is_string_type(type)) return TypeCategory::kString;
  if (is_datetime_type(type) || type == kTime) return TypeCategory::kDatetime;
  if (is_array_type(type)) return TypeCategory::kArray;
  if (is_enum_type(type)) return TypeCategory::kEnum;
  if (is_network_type(type)) return TypeCategory::kNetwork;
  if (type == kAnyType || type == kVoid || is_polymorphic_type(type)) return TypeCategory::kPseudo;
  if (type == kInternalChar || type == kNodeTree) return TypeCategory::kInternal;
  if (type == kBoolean) return TypeCategory::kBoolean;
  if (type == kInterval) return TypeCategory::kTimespan;
  return type == kUnknown ? TypeCategory::kUnknown : TypeCategory::kUser;
}

Result<const Function*> resolve_overload(const FunctionRegistry& registry, std::string_view name,
                                         std::span<const TypeId> argument_types, CallSyntax syntax) {
  const auto describe_call = [&] { return format_signature(name, argument_types, syntax); };
  const std::deque<Function>* overloads = registry.find_overloads(name);
  const auto make_undefined_error = [&] {
    return make_error(ErrorCode::kUndefinedFunction, "{} does not exist", describe_call());
  };
  if (overloads == nullptr)
    return is_postgres_function_or_operator(name) ? make_unsupported_error(describe_call()) : make_undefined_error();
  Candidates candidates;
  for (const Function& overload : *overloads) {
    if (!overload.is_unicode_variant() && accepts_arguments(overload, argument_types)) candidates.push_back(&overload);
  }
  if (candidates.empty()) return make_undefined_error();
  narrow_candidates(candidates, argument_types, syntax);
  if (candidates.size() > 1) return make_error(ErrorCode::kAmbiguousFunction, "{} is not unique", describe_call());
  const Function* function = candidates.front();
  if (function->compute == nullptr && function->compute_asynchronously == nullptr && !function->aggregate &&
      !function->set_returning) {
    return make_unsupported_error(describe_call());
  }
  return function;
}

Result<TypeId> resolve_parameter_type(const Function& function, std::span<const TypeId> argument_types, size_t index) {
  const TypeId parameter = function.get_parameter_type(index);
  if (!is_polymorphic_type(parameter)) return parameter;
  if (parameter == kAnyArray && argument_types[index] != kUnknown) return argument_types[index];
  for (size_t i = 0; parameter == kAnyArray && i < argument_types.size(); ++i) {
    if (function.get_parameter_type(i) == kAnyArray && is_vector_type(argument_types[i])) return argument_types[i];
  }
  const TypeId element_type = deduce_element_type(function, argument_types, parameter).value_or(kUnknown);
  if (element_type == kUnknown)
    return Error{ErrorCode::kDatatypeMismatch, "could not determine polymorphic type because input has type unknown"};
  if (is_polymorphic_array_type(function.result_type) && is_in_polymorphic_family(function.result_type, parameter))
    SIDEDB_TRY(resolve_array_type(element_type));
  return is_polymorphic_array_type(parameter) ? resolve_array_type(element_type) : element_type;
}

Result<TypeId> resolve_array_type(TypeId element_type) {
  if (const TypeId type = get_array_type(element_type); type != kUnspecified) return type;
  return make_error(ErrorCode::kUndefinedObject, "could not find array type for data type {}",
                    format_type_name(element_type));
}

Status check_comparable_type(TypeId type) {
  if (type != kVoid && type != kJson && get_element_type(type) != kJson) return Ok{};
  return make_error(ErrorCode::kUndefinedFunction, "could not identify a comparison operator for type {}",
                    format_type_name(type));
}

Result<TypeId> select_common_type(std::span<const TypeId> types, std::string_view construct) {
  TypeId common_type = kUnknown;
  for (const TypeId type : types) {
    if (type == kUnknown || type == common_type) continue;
    if (common_type != kUnknown && get_type_category(type) != get_type_category(common_type)) {
      return make_error(ErrorCode::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                        format_type_name(common_type), format_type_name(type));
    }
    if (common_type == kUnknown || (is_implicit_cast(common_type, type) && !is_implicit_cast(type, common_type)))
      common_type = type;
  }
  for (const TypeId type : types) {
    if (is_implicit_cast(type, common_type)) continue;
    return make_error(ErrorCode::kCannotCoerce, "{} could not convert type {} to {}", construct, format_type_name(type),
                      format_type_name(common_type));
  }
  return common_type == kUnknown ? kText : common_type;
}

}  // namespace sidedb
