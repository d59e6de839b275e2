// How the binder sees the variables of a routine, or the OLD and NEW rows of a trigger.
#pragma once

#include <span>

#include "sql/expression/expression.h"

namespace sidedb {

class VariableResolver {
 public:
  // Otherwise a name that denotes both a column and a variable is ambiguous.
  explicit VariableResolver(bool prefers_columns) : prefers_columns_(prefers_columns) {}

  bool prefers_columns() const { return prefers_columns_; }
  // Null if parts denote no variable. The name of a numbered parameter is such as "$1".
  virtual Result<ExpressionPointer> bind_variable(std::span<const std::string_view> parts) = 0;
  // The names and values for parts.*; empty unless parts denote a record.
  virtual Result<std::vector<std::pair<std::string, ExpressionPointer>>> bind_fields(
      std::span<const std::string_view> parts) = 0;
  virtual bool has_bound_variables() const = 0;

 protected:
  ~VariableResolver() = default;

 private:
  bool prefers_columns_;
};

}  // namespace sidedb
