#include "bulk_load/formats/parquet/thrift.h"

#include <algorithm>

namespace sidedb {
namespace {

using enum ThriftType;

constexpr int kMaximumDepth = 32;
constexpr size_t kMaximumStructFields = 256;
constexpr uint64_t kMaximumListSize = uint64_t{1} << 20;
// In the upper half of a list's first byte: a varint with the size follows.
constexpr uint8_t kLongListSize = 15;

ThriftType get_type(uint8_t byte) { return static_cast<ThriftType>(byte & 0xf); }

// In a container a boolean takes a byte, whereas a field has its value in its type.
ThriftType get_element_type(uint8_t byte) {
  return get_type(byte) == kTrue || get_type(byte) == kFalse ? kInt8 : get_type(byte);
}

std::pair<ThriftType, uint64_t> read_list_header(ByteReader& reader) {
  const auto byte = reader.read_fixed<uint8_t>();
  const uint64_t size = byte >> 4 == kLongListSize ? reader.read_varint() : byte >> 4;
  if (size > kMaximumListSize) reader.set_failed();
  return {get_element_type(byte), size};
}

// The bytes that reader has consumed since they remained.
std::string_view get_consumed_bytes(std::string_view remained, const ByteReader& reader) {
  return remained.substr(0, remained.size() - reader.get_remaining().size());
}

void append_field_header(std::string& output, int64_t id, ThriftType type) {
  append_fixed(output, type);
  append_varint(output, encode_zigzag(id));
}

}  // namespace

void ThriftStruct::skip_value(ByteReader& reader, ThriftType type, int depth) {
  if (depth > kMaximumDepth || type == kStop || type > kStruct) {
    reader.set_failed();
  } else if (type == kInt8 || type == kDouble) {
    reader.read_bytes(type == kInt8 ? 1 : sizeof(double));
  } else if (type == kInt16 || type == kInt32 || type == kInt64) {
    reader.read_varint();
  } else if (type == kBinary) {
    reader.read_length_prefixed();
  } else if (type == kList || type == kSet) {
    const auto [element_type, size] = read_list_header(reader);
    for (uint64_t i = 0; i < size && !reader.has_failed(); ++i) skip_value(reader, element_type, depth + 1);
  } else if (type == kMap) {
    const uint64_t size = reader.read_varint();
    const uint8_t types = size == 0 ? 0 : reader.read_fixed<uint8_t>();
    for (uint64_t i = 0; i < size && !reader.has_failed(); ++i) {
      skip_value(reader, get_element_type(types >> 4), depth + 1);
      skip_value(reader, get_element_type(types), depth + 1);
    }
  } else if (type == kStruct) {
    read_fields(reader, depth + 1, nullptr);
  }
}

void ThriftStruct::read_fields(ByteReader& reader, int depth, std::vector<Field>* fields) {
  int16_t id = 0;
  for (size_t field_count = 0; const auto byte = reader.read_fixed<uint8_t>(); ++field_count) {
    if (field_count == kMaximumStructFields) return reader.set_failed();
    id = static_cast<int16_t>(byte >> 4 == 0 ? decode_zigzag(reader.read_varint()) : id + (byte >> 4));
    const std::string_view remained = reader.get_remaining();
    skip_value(reader, get_type(byte), depth);
    if (fields != nullptr) fields->push_back({id, get_type(byte), get_consumed_bytes(remained, reader)});
  }
}

ThriftStruct ThriftStruct::read_struct(ByteReader& reader) {
  ThriftStruct result;
  read_fields(reader, 0, &result.fields_);
  return result;
}

ThriftStruct ThriftStruct::parse_element(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_struct(reader);
}

const ThriftStruct::Field* ThriftStruct::find_field(int64_t id) const {
  const auto field = std::ranges::find(fields_, id, &Field::id);
  return field == fields_.end() ? nullptr : &*field;
}

std::optional<int64_t> ThriftStruct::find_integer(int64_t id) const {
  const Field* field = find_field(id);
  if (field == nullptr || field->type > kInt64) return std::nullopt;
  if (field->type <= kFalse) return field->type == kTrue;
  ByteReader reader(field->bytes);
  return field->type == kInt8 ? reader.read_fixed<int8_t>() : decode_zigzag(reader.read_varint());
}

std::optional<std::string_view> ThriftStruct::find_string(int64_t id) const {
  const Field* field = find_field(id);
  if (field == nullptr || field->type != kBinary) return std::nullopt;
  return ByteReader(field->bytes).read_length_prefixed();
}

std::optional<ThriftStruct> ThriftStruct::find_struct(int64_t id) const {
  const Field* field = find_field(id);
  if (field == nullptr || field->type != kStruct) return std::nullopt;
  return parse_element(field->bytes);
}

std::string_view ThriftStruct::find_bytes(int64_t id) const {
  const Field* field = find_field(id);
  return field == nullptr ? std::string_view() : field->bytes;
}

std::vector<std::string_view> ThriftStruct::list_elements(int64_t id) const {
  const Field* field = find_field(id);
  if (field == nullptr || field->type != kList) return {};
  ByteReader reader(field->bytes);
  const auto [element_type, size] = read_list_header(reader);
  std::vector<std::string_view> elements;
  while (element_type == kStruct && elements.size() < size) {
    const std::string_view remained = reader.get_remaining();
    skip_value(reader, kStruct, 0);
    elements.push_back(get_consumed_bytes(remained, reader));
  }
  return elements;
}

void append_thrift_integer(std::string& output, int64_t id, ThriftType type, int64_t value) {
  append_field_header(output, id, type);
  append_varint(output, encode_zigzag(value));
}

void append_thrift_string(std::string& output, int64_t id, std::string_view text) {
  append_field_header(output, id, kBinary);
  append_length_prefixed(output, text);
}

void append_thrift_structs(std::string& output, int64_t id, size_t struct_count, std::string_view encoded_structs) {
  append_thrift_list(output, id, kStruct, struct_count, encoded_structs);
}

void append_thrift_list(std::string& output, int64_t id, ThriftType type, size_t size, std::string_view elements) {
  append_field_header(output, id, kList);
  append_fixed<uint8_t>(output, kLongListSize << 4 | static_cast<uint8_t>(type));
  append_varint(output, size);
  output += elements;
}

void append_thrift_boolean(std::string& output, int64_t id, bool value) {
  append_field_header(output, id, value ? kTrue : kFalse);
}

void append_thrift_struct(std::string& output, int64_t id, std::string_view fields) {
  append_field_header(output, id, kStruct);
  end_thrift_struct(output += fields);
}

void end_thrift_struct(std::string& output) { append_fixed(output, kStop); }

}  // namespace sidedb
