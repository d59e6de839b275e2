// A Numeric within the state of an aggregate, so that DuckDB counts it and spills it. DuckDB aligns a state to 8 bytes
// only, and moves it bytewise, so each use copies the bytes to an aligned place.
#pragma once

#include <array>
#include <cstring>
#include <memory>

#include "duckdb_adapter/errors.h"
#include "types/numeric.h"

namespace sidedb {

class InlineNumeric {
 public:
  InlineNumeric() { store_bytes(AlignedCopy()); }
  // Call it last, and for only one of the copies, which share the value. DuckDB's templates allow no destructor.
  void destroy_value() const {
    AlignedCopy copy(*this);
    std::destroy_at(&copy.value);
  }

  Numeric get_value() const {
    const AlignedCopy copy(*this);
    return copy.value;
  }
  void add_value(const Numeric& value) {
    AlignedCopy copy(*this);
    copy.value = get_or_throw(add_numerics(copy.value, value));
    store_bytes(copy);
  }

 private:
  // It does not destroy its value, which bytes_ owns.
  union AlignedCopy {
    AlignedCopy() : value() {}
    explicit AlignedCopy(const InlineNumeric& source) : value() {
      std::memcpy(static_cast<void*>(&value), source.bytes_.data(), sizeof value);
    }
    ~AlignedCopy() {}  // NOLINT(modernize-use-equals-default): the default one of this union is deleted

    Numeric value;
  };

  void store_bytes(const AlignedCopy& copy) {
    std::memcpy(bytes_.data(), static_cast<const void*>(&copy.value), bytes_.size());
  }

  std::array<std::byte, sizeof(Numeric)> bytes_{};
};

}  // namespace sidedb
