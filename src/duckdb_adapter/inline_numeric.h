// A Numeric within the state of an aggregate, so that DuckDB counts it and spills it. DuckDB aligns a state to 8 bytes
// only, and moves it bytewise. A coefficient of more than 38 digits is in a StatePool instead.
#pragma once

#include <duckdb/function/aggregate_state.hpp>

#include "types/numeric.h"

namespace sidedb {

class [[gnu::packed, gnu::aligned(8)]] InlineNumeric {
 public:
  // Call it last, and for only one of the copies, which share the value. DuckDB's templates allow no destructor.
  void destroy_value() const;

  Numeric get_value() const;
  // data.bind_data is a PoolReference, or null outside a hash aggregate, where every state is destroyed.
  void add_value(const Numeric& value, const duckdb::AggregateInputData& data);

 private:
  Int128 coefficient_ = 0;        // only its sign if magnitude_ is set
  uint8_t* magnitude_ = nullptr;  // of a large coefficient, the least significant byte first
  uint32_t magnitude_bytes_ = 0;
  int32_t scale_ = 0;
  bool is_nan_ = false;
};

}  // namespace sidedb
