// Result<T> and Status: the return types of every operation that can fail. No SideDB code throws; exceptions of
// libraries are converted where the library is called.
#pragma once

#include <fmt/format.h>

#include <memory>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "common/check.h"
#include "common/error_code.h"

namespace sidedb {

struct Error {
  ErrorCode code = ErrorCode::kInternalError;
  std::string message;
  std::string detail;  // optional; the DETAIL field of the PostgreSQL protocol
  std::string hint;    // optional; the HINT field
  // Further fields by their protocol codes, such as 'n' for a constraint's name or 'W' for the context.
  std::vector<std::pair<char, std::string>> fields;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// The value of a successful Status, and the response of a request that returns nothing.
struct Ok {};

template <typename T>
class [[nodiscard]] Result {
 public:
  static_assert(!std::is_same_v<T, Error>);
  using ValueType = T;

  template <typename U = T>
    requires(std::is_convertible_v<U, T> && !std::is_same_v<std::remove_cvref_t<U>, Result> &&
             !std::is_same_v<std::remove_cvref_t<U>, Error>)
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::make_shared<const Error>(std::move(error))) {}

  bool is_ok() const { return state_.index() == 0; }
  explicit operator bool() const { return is_ok(); }
  bool has_error(ErrorCode code) const { return !is_ok() && get_error().code == code; }

  const Error& get_error() const {
    SIDEDB_CHECK(!is_ok());
    return **std::get_if<1>(&state_);
  }

  // Access to the value aborts, with the error's message, if there is none.
  T& operator*() & { return *get_value(*this); }
  const T& operator*() const& { return *get_value(*this); }
  T&& operator*() && { return std::move(*get_value(*this)); }
  T* operator->() { return get_value(*this); }
  const T* operator->() const { return get_value(*this); }

 private:
  static auto* get_value(auto& self) {
    if (!self.is_ok()) [[unlikely]]
      abort_process(self.get_error().message);
    return std::get_if<0>(&self.state_);
  }

  // The error is behind a pointer so that a successful result stays small.
  std::variant<T, std::shared_ptr<const Error>> state_;
};

using Status = Result<Ok>;

}  // namespace sidedb

template <>
struct fmt::formatter<sidedb::Error> : fmt::formatter<std::string_view> {
  auto format(const sidedb::Error& error, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{} ({})", error.message, sidedb::format_sqlstate(error.code));
  }
};

#define SIDEDB_CONCATENATE_TOKENS(left, right) left##right
#define SIDEDB_CONCATENATE(left, right) SIDEDB_CONCATENATE_TOKENS(left, right)
#define SIDEDB_PROPAGATE(return_keyword, ...)                              \
  do {                                                                     \
    if (auto&& sidedb_result = (__VA_ARGS__); !sidedb_result) [[unlikely]] \
      return_keyword sidedb_result.get_error();                            \
  } while (false)
#define SIDEDB_ASSIGN_OR_PROPAGATE(return_keyword, result, target, ...) \
  auto result = (__VA_ARGS__);                                          \
  if (!result) [[unlikely]]                                             \
    return_keyword result.get_error();                                  \
  target = *std::move(result)

// SIDEDB_TRY(expression) returns the expression's error, if it has one. SIDEDB_ASSIGN(auto name, expression) also
// assigns its value. The CO_ forms are for coroutines.
#define SIDEDB_TRY(...) SIDEDB_PROPAGATE(return, __VA_ARGS__)
#define SIDEDB_CO_TRY(...) SIDEDB_PROPAGATE(co_return, __VA_ARGS__)
#define SIDEDB_ASSIGN(target, ...) \
  SIDEDB_ASSIGN_OR_PROPAGATE(return, SIDEDB_CONCATENATE(sidedb_result_, __COUNTER__), target, __VA_ARGS__)
#define SIDEDB_CO_ASSIGN(target, ...) \
  SIDEDB_ASSIGN_OR_PROPAGATE(co_return, SIDEDB_CONCATENATE(sidedb_result_, __COUNTER__), target, __VA_ARGS__)
