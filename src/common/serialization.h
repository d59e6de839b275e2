// Binary serialization of messages and stored metadata, derived from their C++ types.
//
// Supported: integers, enums, bool, double, StrongInteger, std::string, std::optional, std::variant, std::pair,
// std::shared_ptr (never null), standard containers, and aggregates of these. An aggregate is stored as its field count
// and its fields in order; missing trailing fields keep their defaults. So a stored type evolves by appending fields,
// enumerators or variant alternatives, never by reordering or removing them. Enum values are not range-checked.
#pragma once

#include <boost/pfr/core.hpp>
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
    append_varint(output, boost::pfr::tuple_size_v<T>);
    boost::pfr::for_each_field(value, [&](const auto& field) { append_serialized(output, field); });
  } else {
    append_varint(output, value.size());
    for (const auto& element : value) append_serialized(output, element);
  }
}

// Reads into a default-constructed value. Malformed input sets reader.has_failed().
template <typename T>
void read_serialized(ByteReader& reader, T& value) {
  using serialization_detail::kIsInstance;
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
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
