#include "duckdb_adapter/inline_numeric.h"

#include <absl/base/no_destructor.h>

#include <cstring>
#include <span>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/state_pool.h"
#include "types/numeric_access.h"

namespace sidedb {

void InlineNumeric::destroy_value() const {
  if (magnitude_ != nullptr) StatePool::free_block(magnitude_);
}

Numeric InlineNumeric::get_value() const {
  if (is_nan_) return Numeric::make_nan();
  if (magnitude_ == nullptr) return Numeric(coefficient_, scale_);
  LargeInteger magnitude;
  import_bits(magnitude, magnitude_, magnitude_ + magnitude_bytes_, /*chunk_size=*/0, /*msv_first=*/false);
  return NumericAccess::make_numeric(coefficient_ < 0 ? -magnitude : std::move(magnitude), scale_);
}

void InlineNumeric::add_value(const Numeric& value, const duckdb::AggregateInputData& data) {
  const Numeric sum = get_or_throw(add_numerics(get_value(), value));
  is_nan_ = sum.is_nan();
  scale_ = sum.get_scale();
  const std::optional<Int128> small_coefficient = NumericAccess::get_small_coefficient(sum, scale_);
  if (small_coefficient && magnitude_ == nullptr) {
    coefficient_ = *small_coefficient;
    return;
  }
  const LargeInteger coefficient = NumericAccess::get_large_coefficient(sum, scale_);
  const std::span limbs(coefficient.backend().limbs(), coefficient.backend().size());
  if (limbs.size_bytes() != magnitude_bytes_) {
    static absl::NoDestructor<StatePool> process_pool;
    StatePool& pool = data.bind_data ? *data.bind_data->Cast<PoolReference>().pool : *process_pool;
    void* const block = pool.allocate_block(limbs.size_bytes());
    destroy_value();
    magnitude_ = static_cast<uint8_t*>(block);
    magnitude_bytes_ = limbs.size_bytes();
  }
  std::memcpy(magnitude_, limbs.data(), limbs.size_bytes());
  coefficient_ = coefficient.sign();
}

}  // namespace sidedb
