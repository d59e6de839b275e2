// Reads and writes Thrift's compact protocol, in which Parquet stores its footer and its page headers.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace sidedb {

enum class ThriftType : uint8_t {
  kStop,
  kTrue,
  kFalse,
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kDouble,
  kBinary,
  kList,
  kSet,
  kMap,
  kStruct,
};

// Views the encoded bytes. A field of an unexpected type counts as missing.
class ThriftStruct {
 public:
  // Consumes a struct of untrusted bytes. If it is malformed at any depth, reader fails.
  static ThriftStruct read_struct(ByteReader& reader);
  // bytes is an element of list_elements().
  static ThriftStruct parse_element(std::string_view bytes);

  // A boolean is 0 or 1.
  std::optional<int64_t> find_integer(int64_t id) const;
  std::optional<std::string_view> find_string(int64_t id) const;
  std::optional<ThriftStruct> find_struct(int64_t id) const;
  // The encoded value of a field of any type. Empty if it is missing.
  std::string_view find_bytes(int64_t id) const;
  // The encoded elements of a list of structs.
  std::vector<std::string_view> list_elements(int64_t id) const;
  // The id of the field that a union has, or zero.
  int64_t get_union_id() const { return fields_.empty() ? 0 : fields_.front().id; }

 private:
  struct Field {
    int64_t id = 0;
    ThriftType type = ThriftType::kStop;
    std::string_view bytes;
  };

  static void read_fields(ByteReader& reader, int depth, std::vector<Field>* fields);
  static void skip_value(ByteReader& reader, ThriftType type, int depth);
  const Field* find_field(int64_t id) const;

  std::vector<Field> fields_;
};

// These append one field of a struct, which end_thrift_struct() then ends. type is kInt32 or kInt64.
void append_thrift_integer(std::string& output, int64_t id, ThriftType type, int64_t value);
void append_thrift_string(std::string& output, int64_t id, std::string_view text);
void append_thrift_structs(std::string& output, int64_t id, size_t struct_count, std::string_view encoded_structs);
void append_thrift_list(std::string& output, int64_t id, ThriftType type, size_t size, std::string_view elements);
void append_thrift_boolean(std::string& output, int64_t id, bool value);
// It ends the struct of fields.
void append_thrift_struct(std::string& output, int64_t id, std::string_view fields);
void end_thrift_struct(std::string& output);

}  // namespace sidedb
