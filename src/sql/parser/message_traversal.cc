#include "sql/parser/message_traversal.h"

#include "common/bytes.h"

namespace sidedb {

Status edit_messages(ProtobufCMessage& root, absl::FunctionRef<Status(ProtobufCMessage&)> edit_message) {
  char* const base = reinterpret_cast<char*>(&root);
  for (const ProtobufCFieldDescriptor& field : std::span(root.descriptor->fields, root.descriptor->n_fields)) {
    const bool is_other_alternative = (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
                                      load_fixed<uint32_t>(base + field.quantifier_offset) != field.id;
    if (field.type != PROTOBUF_C_TYPE_MESSAGE || is_other_alternative) continue;
    std::span children(reinterpret_cast<ProtobufCMessage**>(base + field.offset), 1);
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      children = {*reinterpret_cast<ProtobufCMessage***>(base + field.offset),
                  load_fixed<size_t>(base + field.quantifier_offset)};
    }
    for (ProtobufCMessage* child : children) {
      if (child != nullptr) SIDEDB_TRY(edit_messages(*child, edit_message));
    }
  }
  return edit_message(root);
}

void map_locations(ProtobufCMessage& root, absl::FunctionRef<int32_t(int32_t)> map_location) {
  std::ignore = edit_messages(root, [&](ProtobufCMessage& message) -> Status {
    const ProtobufCFieldDescriptor* field =
        protobuf_c_message_descriptor_get_field_by_name(message.descriptor, "location");
    if (field == nullptr || field->type != PROTOBUF_C_TYPE_INT32) return Ok{};  // that of a tablespace is a path
    int32_t& location = *reinterpret_cast<int32_t*>(reinterpret_cast<char*>(&message) + field->offset);
    location = map_location(location);
    return Ok{};
  });
}

}  // namespace sidedb
