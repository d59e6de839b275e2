// The values of regclass, regtype and the like: an OID together with the name that is printed for it, so that output
// needs no catalog. Input and casts know only one of the two; the binder passes their results to
// kResolveObjectFunction, which looks up the other. The Value is a string of the big-endian OID and the name.
#pragma once

#include "types/big_endian.h"
#include "types/value.h"

namespace sidedb {

struct ObjectReference {
  uint32_t oid = 0;       // 0 with a name: not looked up yet
  std::string_view name;  // empty: not looked up yet, or no object has the OID
};

inline Value make_object_reference(const ObjectReference& reference) {
  std::string bytes;
  append_big_endian(bytes, reference.oid);
  return Value::make_string(bytes.append(reference.name));
}

// The result views value, which is not NULL.
inline ObjectReference get_object_reference(const Value& value) {
  const std::string_view bytes = value.get_string();
  return {load_big_endian<uint32_t>(bytes.data()), bytes.substr(sizeof(uint32_t))};
}

}  // namespace sidedb
