#include "sql/system/overloaded_calls.h"

#include <absl/strings/match.h>

#include "catalog/user_object_lookup.h"
#include "sql/parser/tokens.h"
#include "sql/system/object_lookup.h"
#include "types/oid_qualifier.h"
#include "types/record.h"

namespace sidedb {
namespace {

bool is_overloaded(const Catalog& catalog, const UserObject& function) {
  return std::ranges::any_of(catalog.user_objects, [&](const auto& entry) {
    return entry.first != function.id && entry.second->name == function.name && entry.second->get_routine() != nullptr;
  });
}

class CastInserter {
 public:
  CastInserter(const std::string& text, std::span<const Token> tokens) : text_(text), tokens_(tokens) {}

  // The token at open_index is the call's parenthesis.
  void add_casts(const UserRoutine& routine, size_t open_index) {
    std::vector<const RoutineParameter*> inputs;
    for (const RoutineParameter& parameter : routine.parameters) {
      if (parameter.is_input()) inputs.push_back(&parameter);
    }
    const std::vector<std::pair<size_t, size_t>> arguments = split_arguments(open_index);
    for (size_t position = 0; position < std::min(arguments.size(), inputs.size()); ++position) {
      auto [first, last] = arguments[position];
      const RoutineParameter* parameter = inputs[position];
      const bool passes_array = tokens_[first].kind == PG_QUERY__TOKEN__VARIADIC;
      if (passes_array) ++first;
      if (is_argument_name(first)) {
        const Result<QualifiedName> name = parse_qualified_name(get_text(first));
        const auto named = std::ranges::find(inputs, name ? name->name : "", &RoutineParameter::name);
        if (named == inputs.end()) continue;
        parameter = *named;
        first += 2;
      }
      if (is_polymorphic_type(parameter->type.id) || get_scalar_type(parameter->type.id) == TypeId::kRecord) continue;
      const bool is_collected = parameter->mode == ParameterMode::kVariadic && !passes_array;
      insertions_.emplace(tokens_[first].begin, is_collected ? "VARIADIC ARRAY[" : "(");
      insertions_.emplace(tokens_[is_collected ? arguments.back().second : last].end,
                          (is_collected ? "]::" : ")::") + format_type_with_modifier({parameter->type.id}));
    }
  }

  std::string_view get_text(size_t index) const {
    return std::string_view(text_).substr(tokens_[index].begin, tokens_[index].end - tokens_[index].begin);
  }

  std::string build_text() const {
    std::string text = text_;
    for (const auto& [offset, insertion] : insertions_) text.insert(offset, insertion);
    return text;
  }

 private:
  bool is_argument_name(size_t index) const { return get_text(index + 1) == "=>" || get_text(index + 1) == ":="; }

  // The first and the last token of each.
  std::vector<std::pair<size_t, size_t>> split_arguments(size_t open_index) const {
    std::vector<std::pair<size_t, size_t>> arguments;
    int depth = 1;
    for (size_t first = open_index + 1, i = first; depth > 0 && i < tokens_.size(); ++i) {
      const std::string_view word = get_text(i);
      depth += int{word == "(" || word == "["} - int{word == ")" || word == "]"};
      if (i == first || (depth > 0 && (depth > 1 || word != ","))) continue;
      arguments.emplace_back(first, i - 1);
      first = i + 1;
    }
    return arguments;
  }

  const std::string& text_;
  std::span<const Token> tokens_;
  // By offset, from the end, so that applying one leaves the offsets of the others valid.
  std::map<size_t, std::string, std::greater<>> insertions_;
};

}  // namespace

std::string add_argument_casts(const Catalog& catalog, std::string text) {
  if (!absl::StrContains(text, kOidQualifierPrefix)) return text;
  const Result<std::vector<Token>> tokens = scan_tokens(text);
  if (!tokens) return text;
  CastInserter inserter(text, *tokens);
  for (size_t i = 0; i + 3 < tokens->size(); ++i) {
    const std::optional<uint32_t> oid = parse_oid_qualifier(inserter.get_text(i));
    if (!oid || inserter.get_text(i + 1) != "." || inserter.get_text(i + 3) != "(") continue;
    const UserObjectPointer function = find_user_routine(catalog, *oid);
    if (function && is_overloaded(catalog, *function)) inserter.add_casts(*function->get_routine(), i + 3);
  }
  return inserter.build_text();
}

}  // namespace sidedb
