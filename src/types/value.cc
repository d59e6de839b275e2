#include "types/value.h"

#include <bit>
#include <cmath>

#include "types/array.h"
#include "types/jsonb.h"
#include "types/object_reference.h"
#include "types/sort_key.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

std::weak_ordering compare_floats(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) return std::isnan(left) <=> std::isnan(right);
  return std::weak_order(left, right);
}

}  // namespace

void Value::construct_object(const Value& other) {
  if (kind_ == Kind::kString) {
    std::construct_at(&string_, other.string_);
  } else {
    std::construct_at(&numeric_, other.numeric_);
  }
}

void Value::construct_object(Value&& other) noexcept {
  if (kind_ == Kind::kString) {
    std::construct_at(&string_, std::move(other.string_));
  } else {
    std::construct_at(&numeric_, std::move(other.numeric_));
  }
}

void Value::destroy_numeric_or_string() noexcept {
  if (kind_ == Kind::kString) {
    std::destroy_at(&string_);
  } else {
    std::destroy_at(&numeric_);
  }
}

bool Value::operator==(const Value& other) const {
  if (kind_ != other.kind_) return false;
  switch (kind_) {
    case Kind::kInteger:
      return scalar_.integer == other.scalar_.integer;
    case Kind::kFloat:
      return scalar_.number == other.scalar_.number;
    case Kind::kInterval:
      return scalar_.interval == other.scalar_.interval;
    case Kind::kNumeric:
      return numeric_ == other.numeric_;
    case Kind::kString:
      return string_ == other.string_;
    default:
      return true;
  }
}

bool Value::is_identical_to(const Value& other) const {
  if (kind_ != other.kind_) return false;
  if (kind_ == Kind::kFloat) return std::bit_cast<uint64_t>(get_float()) == std::bit_cast<uint64_t>(other.get_float());
  return *this == other && (kind_ != Kind::kNumeric || numeric_.get_scale() == other.numeric_.get_scale());
}

std::weak_ordering compare_values(TypeId type, const Value& left, const Value& right) {
  if (left.is_null() || right.is_null()) return left.is_null() <=> right.is_null();
  if (has_integer_values(type)) return left.get_integer() <=> right.get_integer();
  if (is_float_type(type)) return compare_floats(left.get_float(), right.get_float());
  switch (type) {
    case TypeId::kNumeric:
      return left.get_numeric() <=> right.get_numeric();
    case TypeId::kInterval:
      return compare_intervals(left.get_interval(), right.get_interval());
    case TypeId::kChar:
      return strip_trailing_spaces(left.get_string()) <=> strip_trailing_spaces(right.get_string());
    case TypeId::kJsonb:
      return compare_jsonb(left.get_string(), right.get_string());
    case TypeId::kRecord:
      return build_sort_key(type, left) <=> build_sort_key(type, right);
    default:
      if (is_array_type(type)) return compare_arrays(get_element_type(type), left.get_string(), right.get_string());
      if (is_object_reference_type(type)) return get_object_reference(left).oid <=> get_object_reference(right).oid;
      return left.get_string() <=> right.get_string();
  }
}

Status check_integer_range(TypeId type, Int128 value) {
  if (is_in_integer_range(type, value)) return Ok{};
  return make_error(ErrorCode::kNumericValueOutOfRange, "{} out of range", format_type_name(type));
}

}  // namespace sidedb
