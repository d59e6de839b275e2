// Replaces the literals of a statement with parameters, so that statements that differ only in them share a plan.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "types/value.h"

namespace sidedb {

constexpr size_t kMaximumParameterizedQueryBytes = 4096;

struct Literal {
  TypeId type = TypeId::kUnknown;  // integer, bigint or numeric; unknown for a string
  std::string text;
  size_t begin = 0;  // byte offsets in the query
  size_t end = 0;

  bool operator==(const Literal&) const = default;
};

struct ParameterizedQuery {
  std::string text;
  std::vector<Literal> literals;  // the values of $1, $2, ...

  bool operator==(const ParameterizedQuery&) const = default;
};

// The type of a number literal.
TypeId get_number_literal_type(std::string_view text);

// Replaces only literals whose position gives them the meaning of a parameter of their type. The result may still fail
// to bind where the original does not, such as for a type modifier. nullopt if there is nothing to replace, or query
// is long, has parameters, or is not a SELECT, INSERT, UPDATE or DELETE.
std::optional<ParameterizedQuery> extract_literals(std::string_view query);

}  // namespace sidedb
