#include "sql/functions/overload_resolution.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/parser/parse_nodes.h"

namespace sidedb {
namespace {

using Candidates = std::vector<const Function*>;

// Stands for the category of type. It is the category's preferred type, if it has one.
TypeId get_preferred_type(TypeId type) {
  if (is_number_type(type)) return TypeId::kDouble;
  if (is_string_type(type)) return TypeId::kText;
  return is_datetime_type(type) ? TypeId::kTimestampTz : type;
}

// PostgreSQL's category "U", whose types have no casts between them.
bool is_user_category(TypeId type) { return type == TypeId::kBytea || type == TypeId::kUuid || type == TypeId::kJsonb; }

bool is_implicit_cast(TypeId source, TypeId target) {
  return source == target || target == kAnyType || is_cast_allowed(source, target, CastContext::kImplicit);
}

size_t count_matches(const Function& function, std::span<const TypeId> types, bool (*matches)(TypeId, TypeId)) {
  size_t match_count = 0;
  for (size_t i = 0; i < types.size(); ++i) match_count += matches(types[i], function.get_parameter_type(i)) ? 1 : 0;
  return match_count;
}

bool accepts_arguments(const Function& function, std::span<const TypeId> types) {
  const bool is_variadic = (function.flags & Function::kVariadic) != 0;
  const size_t parameter_count = function.parameter_types.size();
  if (is_variadic ? types.size() < parameter_count : types.size() != parameter_count) return false;
  return count_matches(function, types, is_implicit_cast) == types.size();
}

void keep_best_candidates(Candidates& candidates, const auto& compute_score) {
  size_t best_score = 0;
  for (const Function* candidate : candidates) best_score = std::max<size_t>(best_score, compute_score(*candidate));
  std::erase_if(candidates, [&](const Function* candidate) { return compute_score(*candidate) < best_score; });
}

// Narrows candidates by the categories that they accept for the untyped argument at position.
void resolve_unknown_argument(Candidates& candidates, size_t position) {
  const auto get_category = [&](const Function* candidate) {
    return get_preferred_type(candidate->get_parameter_type(position));
  };
  TypeId category = TypeId::kText;
  if (std::ranges::count(candidates, category, get_category) == 0) {
    category = get_category(candidates.front());
    if (std::cmp_not_equal(std::ranges::count(candidates, category, get_category), candidates.size())) return;
  }
  keep_best_candidates(candidates, [&](const Function& candidate) -> size_t {
    if (get_category(&candidate) != category) return 0;
    return candidate.get_parameter_type(position) == category ? 2 : 1;
  });
}

void narrow_candidates(Candidates& candidates, std::span<const TypeId> types, CallSyntax syntax) {
  if (syntax == CallSyntax::kOperator && types.size() == 2 && std::ranges::count(types, TypeId::kUnknown) == 1) {
    const TypeId known_type = types[0] == TypeId::kUnknown ? types[1] : types[0];
    keep_best_candidates(candidates, [&](const Function& candidate) -> size_t {
      return std::ranges::count(candidate.parameter_types, known_type) == 2 ? 1 : 0;
    });
  }
  keep_best_candidates(candidates, [&](const Function& candidate) {
    return count_matches(candidate, types, [](TypeId argument, TypeId parameter) { return argument == parameter; });
  });
  keep_best_candidates(candidates, [&](const Function& candidate) {
    return count_matches(candidate, types, [](TypeId argument, TypeId parameter) {
      return argument == parameter || get_preferred_type(argument) == parameter;
    });
  });
  for (size_t i = 0; i < types.size(); ++i) {
    if (types[i] == TypeId::kUnknown) resolve_unknown_argument(candidates, i);
  }
}

std::string format_signature(std::string_view name, std::span<const TypeId> types, CallSyntax syntax) {
  std::vector<std::string> names;
  for (const TypeId type : types) names.push_back(format_type_name(type));
  if (syntax == CallSyntax::kFunction) return fmt::format("function {}({})", name, fmt::join(names, ", "));
  return fmt::format("operator {}{} {}", names.size() == 2 ? names.front() + " " : "", name, names.back());
}

}  // namespace

Result<const Function*> resolve_overload(const FunctionRegistry& registry, std::string_view name,
                                         std::span<const TypeId> argument_types, CallSyntax syntax) {
  const auto describe_call = [&] { return format_signature(name, argument_types, syntax); };
  const std::deque<Function>* overloads = registry.find_overloads(name);
  if (overloads == nullptr) return make_unsupported_error(describe_call());
  Candidates candidates;
  for (const Function& overload : *overloads) {
    if (accepts_arguments(overload, argument_types)) candidates.push_back(&overload);
  }
  if (candidates.empty()) return make_error(ErrorCode::kUndefinedFunction, "{} does not exist", describe_call());
  narrow_candidates(candidates, argument_types, syntax);
  if (candidates.size() > 1) return make_error(ErrorCode::kAmbiguousFunction, "{} is not unique", describe_call());
  const Function* function = candidates.front();
  if (function->compute == nullptr && function->compute_asynchronously == nullptr && !function->aggregate) {
    return make_unsupported_error(describe_call());
  }
  return function;
}

Status check_comparable_type(TypeId type) {
  if (type != TypeId::kVoid) return Ok{};
  return Error{ErrorCode::kUndefinedFunction, "could not identify a comparison operator for type void"};
}

Result<TypeId> select_common_type(std::span<const TypeId> types, std::string_view construct) {
  TypeId common_type = TypeId::kUnknown;
  for (const TypeId type : types) {
    if (type == TypeId::kUnknown) continue;
    if (common_type != TypeId::kUnknown && get_preferred_type(type) != get_preferred_type(common_type)) {
      const bool have_same_category = is_user_category(type) && is_user_category(common_type);
      return make_error(have_same_category ? ErrorCode::kCannotCoerce : ErrorCode::kDatatypeMismatch,
                        "{} types {} and {} cannot be matched", construct, format_type_name(common_type),
                        format_type_name(type));
    }
    if (common_type == TypeId::kUnknown ||
        (is_implicit_cast(common_type, type) && !is_implicit_cast(type, common_type))) {
      common_type = type;
    }
  }
  return common_type == TypeId::kUnknown ? TypeId::kText : common_type;
}

}  // namespace sidedb
