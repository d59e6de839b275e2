// Binary serialization of messages and stored metadata, derived from their C++ types.
//
// Supported: integers, enums, bool, double, StrongInteger, std::string, std::optional, std::variant, std::pair,
// std::shared_ptr (never null), standard containers, and aggregates of these. An aggregate is stored as its field count
// and its fields in order, without the trailing fields that have their defaults. So a stored type evolves by appending
// fields, enumerators or variant alternatives, never by reordering or removing them, or by changing a default. An older
// release reads a value unless it uses one of these additions; see common/cluster_version.h.
#pragma once

#include <absl/base/no_destructor.h>

#include <boost/pfr/core.hpp>
#include <cmath>
#include <magic_enum/magic_enum.hpp>
#include <memory>
#include <optional>
#include <utility>
#include <variant>

#include "common/bytes.h"
#include "common/result.h"

namespace sidedb {
namespace serialization_detail {

constexpr size_t kLargeStringBytes = size_t{16} << 10;

template <typename T, template <typename...> class Template>
constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Arguments>
constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
struct ContainerElement {
  using Type = typename T::value_type;
};
template <typename T>
  requires requires { typename T::mapped_type; }
struct ContainerElement<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

// Whether both values have the same serialization. Only default_value may hold a null pointer.
template <typename T>
bool equals_default(const T& value, const T& default_value) {
  if constexpr (std::is_floating_point_v<T>) {
    return value == default_value && std::signbit(value) == std::signbit(default_value);
  } else if constexpr (std::is_scalar_v<T> || std::is_same_v<T, std::string> || requires { typename T::StrongValue; }) {
    return value == default_value;
  } else if constexpr (kIsInstance<T, std::optional> || kIsInstance<T, std::shared_ptr>) {
    return value && default_value ? equals_default(*value, *default_value) : !value && !default_value;
  } else if constexpr (kIsInstance<T, std::variant>) {
    return value.index() == default_value.index() && [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      return (
          (value.index() == Indexes && equals_default(std::get<Indexes>(value), std::get<Indexes>(default_value))) ||
          ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (kIsInstance<T, std::pair>) {
    return equals_default(value.first, default_value.first) && equals_default(value.second, default_value.second);
  } else if constexpr (std::is_aggregate_v<T>) {
    return [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      return (equals_default(boost::pfr::get<Indexes>(value), boost::pfr::get<Indexes>(default_value)) && ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    if (value.size() != default_value.size()) return false;
    auto default_element = default_value.begin();
    for (const auto& element : value) {
      if (!equals_default(element, *default_element)) return false;
      ++default_element;
    }
    return true;
  }
}

// The number of fields up to the last one that differs from its default.
template <typename T>
size_t count_stored_fields(const T& value) {
  constexpr size_t kFieldCount = boost::pfr::tuple_size_v<T>;
  static const absl::NoDestructor<T> kDefaults{T{}};
  size_t field_count = kFieldCount;
  [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
    std::ignore = ((equals_default(boost::pfr::get<kFieldCount - 1 - Indexes>(value),
                                   boost::pfr::get<kFieldCount - 1 - Indexes>(*kDefaults)) &&
                    --field_count > 0) &&
                   ...);
  }(std::make_index_sequence<kFieldCount>());
  return field_count;
}

}  // namespace serialization_detail

template <typename T>
void append_serialized(std::string& output, const T& value) {
  using serialization_detail::kIsInstance;
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    append_varint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    append_varint(output, encode_zigzag(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    append_fixed(output, value);
  } else if constexpr (requires { typename T::StrongValue; }) {
    append_varint(output, value.value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    // Leaves room for the next fields, which would otherwise move a large string again.
    if (value.size() >= serialization_detail::kLargeStringBytes) output.reserve(output.size() + value.size() * 9 / 8);
    append_length_prefixed(output, value);
  } else if constexpr (kIsInstance<T, std::optional>) {
    append_varint(output, value.has_value());
    if (value) append_serialized(output, *value);
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    append_serialized(output, *value);
  } else if constexpr (kIsInstance<T, std::variant>) {
    append_varint(output, value.index());
    std::visit([&](const auto& alternative) { append_serialized(output, alternative); }, value);
  } else if constexpr (kIsInstance<T, std::pair>) {
    append_serialized(output, value.first);
    append_serialized(output, value.second);
  } else if constexpr (std::is_aggregate_v<T>) {
    const size_t field_count = serialization_detail::count_stored_fields(value);
    append_varint(output, field_count);
    boost::pfr::for_each_field(value, [&](const auto& field, size_t index) {
      if (index < field_count) append_serialized(output, field);
    });
  } else {
    append_varint(output, value.size());
    for (const auto& element : value) append_serialized(output, element);
  }
}

// Reads into a default-constructed value. Malformed input sets reader.has_failed().
template <typename T>
void read_serialized(ByteReader& reader, T& value) {
  using serialization_detail::kIsInstance;
  if constexpr (std::is_enum_v<T> && sizeof(T) == 1) {
    const uint64_t number = reader.read_varint();
    value = static_cast<T>(number);
    static_assert(magic_enum::enum_count<T>() > 0 && magic_enum::enum_count<T>() < MAGIC_ENUM_RANGE_MAX,
                  "T must be defined, with enumerators in the range that magic_enum searches");
    if (number > UINT8_MAX || !magic_enum::enum_contains(value)) reader.set_failed();
  } else if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    // The wider enums are PostgreSQL's open sets of SQLSTATEs and type OIDs.
    value = static_cast<T>(reader.read_varint());
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(decode_zigzag(reader.read_varint()));
  } else if constexpr (std::is_floating_point_v<T>) {
    value = reader.read_fixed<T>();
  } else if constexpr (requires { typename T::StrongValue; }) {
    read_serialized(reader, value.value);
  } else if constexpr (std::is_same_v<T, std::string>) {
    value = reader.read_length_prefixed();
  } else if constexpr (kIsInstance<T, std::optional>) {
    value.reset();
    if (reader.read_varint() != 0) read_serialized(reader, value.emplace());
  } else if constexpr (kIsInstance<T, std::shared_ptr>) {
    auto pointee = std::make_shared<std::remove_const_t<typename T::element_type>>();
    read_serialized(reader, *pointee);
    value = std::move(pointee);
  } else if constexpr (kIsInstance<T, std::variant>) {
    const uint64_t index = reader.read_varint();
    if (index >= std::variant_size_v<T>) return reader.set_failed();
    [&]<size_t... Indexes>(std::index_sequence<Indexes...>) {
      ((index == Indexes ? read_serialized(reader, value.template emplace<Indexes>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (kIsInstance<T, std::pair>) {
    read_serialized(reader, value.first);
    read_serialized(reader, value.second);
  } else if constexpr (std::is_aggregate_v<T>) {
    const uint64_t field_count = reader.read_varint();
    if (field_count > boost::pfr::tuple_size_v<T>) return reader.set_failed();
    // An enclosing aggregate may have initialized value with other defaults than those of T.
    if (field_count < boost::pfr::tuple_size_v<T>) value = T{};
    boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
      if (index < field_count) read_serialized(reader, field);
    });
  } else {
    value.clear();
    for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
      typename serialization_detail::ContainerElement<T>::Type element{};
      read_serialized(reader, element);
      value.insert(value.end(), std::move(element));
    }
  }
}

template <typename T>
std::string serialize(const T& value) {
  std::string output;
  append_serialized(output, value);
  return output;
}

template <typename T>
Result<T> deserialize(std::string_view input) {
  ByteReader reader(input);
  T value{};
  read_serialized(reader, value);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kDataCorrupted, "{} serialized bytes are malformed or of a newer format",
                      input.size());
  }
  return value;
}

}  // namespace sidedb
