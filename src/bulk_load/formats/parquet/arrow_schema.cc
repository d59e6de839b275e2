#include "bulk_load/formats/parquet/arrow_schema.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "common/bytes.h"

namespace sidedb {
namespace {

// The slots and enumerators of Arrow's Message.fbs and Schema.fbs.
constexpr int kMessageHeaderSlot = 2;
constexpr int kSchemaFieldsSlot = 1;
constexpr int kFieldNameSlot = 0;
constexpr int kFieldTypeIdSlot = 2;
constexpr int kFieldTypeSlot = 3;
constexpr int kFieldChildrenSlot = 5;
constexpr int kDurationUnitSlot = 0;
constexpr int kTimestampZoneSlot = 1;
constexpr uint8_t kTimestampTypeId = 10;
constexpr uint8_t kDurationTypeId = 18;
constexpr uint16_t kMillisecondUnit = 1;  // the default; each further unit has three more digits
constexpr uint16_t kNanosecondUnit = 3;

constexpr int kMaximumDepth = 128;

// Reads a FlatBuffer, whose objects are named by their offsets. Offset zero stands for a missing object.
class SchemaReader {
 public:
  explicit SchemaReader(std::string_view buffer) : buffer_(buffer), unread_bytes_(buffer.size()) {}

  std::optional<ArrowColumns> read_columns() {
    ArrowColumns columns;
    const uint64_t schema = find_object(read_scalar<uint32_t>(0), kMessageHeaderSlot);
    for (const uint64_t field : list_tables(schema, kSchemaFieldsSlot)) {
      add_leaves(field, 0, columns.emplace(read_string(field, kFieldNameSlot), std::vector<ArrowLeaf>())->second);
    }
    return has_failed_ ? std::nullopt : std::optional(std::move(columns));
  }

 private:
  void add_leaves(uint64_t field, int depth, std::vector<ArrowLeaf>& leaves) {
    has_failed_ |= depth > kMaximumDepth;
    const std::vector<uint64_t> children = list_tables(field, kFieldChildrenSlot);
    for (const uint64_t child : children) add_leaves(child, depth + 1, leaves);
    if (!children.empty()) return;
    ArrowLeaf& leaf = leaves.emplace_back();
    const auto type_id = read_slot<uint8_t>(field, kFieldTypeIdSlot, 0);
    const uint64_t type = find_object(field, kFieldTypeSlot);
    if (type_id == kTimestampTypeId) leaf.time_zone = read_string(type, kTimestampZoneSlot);
    leaf.is_local_timestamp = type_id == kTimestampTypeId && leaf.time_zone.empty();
    if (type_id != kDurationTypeId) return;
    const uint16_t unit = read_slot(type, kDurationUnitSlot, kMillisecondUnit);
    has_failed_ |= unit > kNanosecondUnit;
    leaf.duration_digits = 3 * unit;
  }

  template <typename T>
  T read_scalar(uint64_t offset) {
    has_failed_ |= offset > buffer_.size() || buffer_.size() - offset < sizeof(T);
    return has_failed_ ? 0 : load_fixed<T>(buffer_.data() + offset);
  }

  uint64_t find_slot(uint64_t table, int slot) {
    if (table == 0) return 0;
    const uint64_t vtable = table - read_scalar<int32_t>(table);
    const uint64_t entry = sizeof(uint16_t) * (2 + slot);
    const uint16_t distance = entry < read_scalar<uint16_t>(vtable) ? read_scalar<uint16_t>(vtable + entry) : 0;
    return distance == 0 ? 0 : table + distance;
  }

  template <typename T>
  T read_slot(uint64_t table, int slot, T default_value) {
    const uint64_t offset = find_slot(table, slot);
    return offset == 0 ? default_value : read_scalar<T>(offset);
  }

  uint64_t find_object(uint64_t table, int slot) {
    return find_slot(table, slot) + read_slot<uint32_t>(table, slot, 0);
  }

  uint64_t read_length(uint64_t vector) { return vector == 0 ? 0 : read_scalar<uint32_t>(vector); }

  // Objects may be shared, so a small buffer could describe a huge schema. This bounds the work by its size.
  bool try_to_consume(uint64_t size_bytes) {
    has_failed_ |= size_bytes > std::exchange(unread_bytes_, unread_bytes_ - size_bytes);
    return !has_failed_;
  }

  std::string_view read_string(uint64_t table, int slot) {
    const uint64_t string = find_object(table, slot);
    const uint64_t length = read_length(string);
    return try_to_consume(length) ? buffer_.substr(string + sizeof(uint32_t), length) : "";
  }

  std::vector<uint64_t> list_tables(uint64_t table, int slot) {
    const uint64_t vector = find_object(table, slot);
    const uint64_t length = read_length(vector);
    std::vector<uint64_t> tables;
    for (uint64_t i = 1; i <= length && try_to_consume(sizeof(uint32_t)); ++i) {
      const uint64_t element = vector + i * sizeof(uint32_t);
      tables.push_back(element + read_scalar<uint32_t>(element));
    }
    return tables;
  }

  const std::string_view buffer_;
  uint64_t unread_bytes_;
  bool has_failed_ = false;
};

}  // namespace

std::optional<ArrowColumns> parse_arrow_schema(std::string_view text) {
  std::string message;
  if (!absl::Base64Unescape(text, &message)) return std::nullopt;
  // The message's size precedes it, after a continuation marker since Arrow 0.15.
  ByteReader reader(message);
  if (reader.read_fixed<uint32_t>() == UINT32_MAX) reader.read_fixed<uint32_t>();
  return SchemaReader(reader.get_remaining()).read_columns();
}

}  // namespace sidedb
