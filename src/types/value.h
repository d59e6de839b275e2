// Value: one owned SQL value. It does not record its SQL type, only the representation that the type implies:
//
//   integer   boolean (0 or 1), smallint, integer, bigint, oid, xid, date, time, timestamp(tz) (types/datetime.h)
//   float     double precision; real, widened exactly
//   numeric   numeric
//   interval  interval
//   string    text, varchar, char (padded), unknown, bytea, uuid (16 bytes), jsonb (canonical text), json, name,
//             "char" (at most one byte), arrays (types/array.h), regclass and the like (types/object_reference.h)
#pragma once

#include <memory>
#include <string>

#include "types/datetime.h"
#include "types/numeric.h"
#include "types/sql_type.h"

namespace sidedb {

class Value {
 public:
  // NULL.
  Value() {}  // NOLINT(modernize-use-equals-default): that would be deleted
  Value(const Value& other) { construct_from(other); }
  Value(Value&& other) noexcept { construct_from(std::move(other)); }
  Value& operator=(const Value& other) {
    if (kind_ != Kind::kString || other.kind_ != Kind::kString) return *this = Value(other);
    string_ = other.string_;  // keeps the buffer
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    if (this == &other) return *this;
    destroy_object();
    construct_from(std::move(other));
    return *this;
  }
  ~Value() { destroy_object(); }

  static Value make_boolean(bool value) { return make_integer(value ? 1 : 0); }
  static Value make_integer(int64_t value) { return Value(value); }
  static Value make_float(double value) { return Value(value); }
  static Value make_numeric(Numeric value) { return Value(std::move(value)); }
  static Value make_interval(Interval value) { return Value(value); }
  static Value make_string(std::string value) { return Value(std::move(value)); }

  bool is_null() const { return kind_ == Kind::kNull; }

  // These abort if the value has another representation.
  bool get_boolean() const { return get_integer() != 0; }
  int64_t get_integer() const { return get_member(Kind::kInteger, scalar_.integer); }
  double get_float() const { return get_member(Kind::kFloat, scalar_.number); }
  const Numeric& get_numeric() const { return get_member(Kind::kNumeric, numeric_); }
  const Interval& get_interval() const { return get_member(Kind::kInterval, scalar_.interval); }
  const std::string& get_string() const { return get_member(Kind::kString, string_); }

  // The size of the object and of the string that it owns.
  size_t get_memory_bytes() const { return sizeof(Value) + (kind_ == Kind::kString ? string_.size() : 0); }

  // By representation, so NULL equals NULL. SQL's comparison is compare_values().
  bool operator==(const Value& other) const;
  // Unlike ==, it tells 1.0 from 1.00 and 0 from -0, and finds a NaN identical to itself.
  bool is_identical_to(const Value& other) const;

 private:
  // std::variant would copy and destroy through a call and a jump table. These take one branch for a scalar.
  enum class Kind : uint8_t { kNull, kInteger, kFloat, kInterval, kNumeric, kString };
  union Scalar {
    int64_t integer = 0;
    double number;
    Interval interval;
  };

  explicit Value(int64_t value) : scalar_{.integer = value}, kind_(Kind::kInteger) {}
  explicit Value(double value) : scalar_{.number = value}, kind_(Kind::kFloat) {}
  explicit Value(Interval value) : scalar_{.interval = value}, kind_(Kind::kInterval) {}
  explicit Value(Numeric&& value) : numeric_(std::move(value)), kind_(Kind::kNumeric) {}
  explicit Value(std::string&& value) : string_(std::move(value)), kind_(Kind::kString) {}

  template <typename T>
  const T& get_member(Kind kind, const T& member) const {
    SIDEDB_CHECK(kind_ == kind);
    return member;  // NOLINT(bugprone-return-const-ref-from-parameter): it is a member
  }

  template <typename ValueReference>
  void construct_from(ValueReference&& other) {
    kind_ = other.kind_;
    if (kind_ < Kind::kNumeric) {
      std::construct_at(&scalar_, other.scalar_);
    } else {
      construct_object(std::forward<ValueReference>(other));
    }
  }
  void construct_object(const Value& other);
  void construct_object(Value&& other) noexcept;
  void destroy_object() {
    if (kind_ >= Kind::kNumeric) destroy_numeric_or_string();
  }
  void destroy_numeric_or_string() noexcept;

  union {
    Scalar scalar_{};
    Numeric numeric_;
    std::string string_;
  };
  Kind kind_ = Kind::kNull;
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
