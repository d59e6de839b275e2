// Walks a parse tree through its protobuf descriptors, so that no node type is left out.
#pragma once

#include <absl/functional/function_ref.h>

#include "sql/parser/parse_tree.h"

namespace sidedb {

// Calls edit_message for root and every message below it, children before their parent, until one call fails.
Status edit_messages(ProtobufCMessage& root, absl::FunctionRef<Status(ProtobufCMessage&)> edit_message);

// Replaces each location field of root and the messages below it. A location is a byte offset, or -1.
void map_locations(ProtobufCMessage& root, absl::FunctionRef<int32_t(int32_t)> map_location);

}  // namespace sidedb
