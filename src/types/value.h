// Value: one owned SQL value. It does not record its SQL type, only the representation that the type implies:
//
//   integer   boolean (0 or 1), smallint, integer, bigint, oid, xid, date, time, timestamp(tz) (types/datetime.h)
//   float     double precision; real, widened exactly
//   numeric   numeric
//   interval  interval
//   string    text, varchar, char (padded), unknown, bytea, uuid (16 bytes), jsonb (canonical text), json, name,
//             "char" (at most one byte), arrays (types/array.h), regclass and the like (types/object_reference.h)
#pragma once

#include <string>
#include <variant>

#include "types/datetime.h"
#include "types/numeric.h"
#include "types/sql_type.h"

namespace sidedb {

class Value {
 public:
  // NULL.
  Value() = default;
  static Value make_boolean(bool value) { return make_integer(value ? 1 : 0); }
  static Value make_integer(int64_t value) { return Value(value); }
  static Value make_float(double value) { return Value(value); }
  static Value make_numeric(Numeric value) { return Value(std::move(value)); }
  static Value make_interval(Interval value) { return Value(value); }
  static Value make_string(std::string value) { return Value(std::move(value)); }

  bool is_null() const { return state_.index() == 0; }

  // These abort if the value has another representation.
  bool get_boolean() const { return get_integer() != 0; }
  int64_t get_integer() const { return get_alternative<int64_t>(); }
  double get_float() const { return get_alternative<double>(); }
  const Numeric& get_numeric() const { return get_alternative<Numeric>(); }
  const Interval& get_interval() const { return get_alternative<Interval>(); }
  const std::string& get_string() const { return get_alternative<std::string>(); }

  // The size of the object and of the string that it owns.
  size_t get_memory_bytes() const {
    const auto* string = std::get_if<std::string>(&state_);
    return sizeof(Value) + (string == nullptr ? 0 : string->size());
  }

  // By representation, so NULL equals NULL. SQL's comparison is compare_values().
  bool operator==(const Value&) const = default;
  // Unlike ==, it tells 1.0 from 1.00 and 0 from -0, and finds a NaN identical to itself.
  bool is_identical_to(const Value& other) const;

 private:
  template <typename T>
  explicit Value(T value) : state_(std::in_place_type<T>, std::move(value)) {}

  template <typename T>
  const T& get_alternative() const {
    const T* alternative = std::get_if<T>(&state_);
    SIDEDB_CHECK(alternative != nullptr);
    return *alternative;
  }

  std::variant<std::monostate, int64_t, double, Numeric, Interval, std::string> state_;
};

// The ascending order of two values of type. NULL equals NULL and is greatest; NaN is next. Strings compare bytewise
// (the C collation), char without its trailing spaces.
std::weak_ordering compare_values(TypeId type, const Value& left, const Value& right);

constexpr bool is_in_integer_range(TypeId type, Int128 value) {
  if (type == TypeId::kSmallint) return value == static_cast<int16_t>(value);
  return type == TypeId::kInteger ? value == static_cast<int32_t>(value) : value == static_cast<int64_t>(value);
}

// kNumericValueOutOfRange ("smallint out of range") unless value fits the integer type.
Status check_integer_range(TypeId type, Int128 value);

}  // namespace sidedb
