#include "storage/encoding/packed_integers.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/vectorization.h"

namespace sidedb {
namespace {

// The first byte holds the width and two flags. One unaligned 8-byte load must cover a value, so widths above
// kMaximumPackedWidth become 64, which is stored as kFullWidthCode.
constexpr uint32_t kMaximumPackedWidth = 56;
constexpr uint8_t kFullWidthCode = 0x3f;
constexpr uint8_t kHasDivisor = 0x40;
constexpr uint8_t kHasSlope = 0x80;
constexpr size_t kMaximumUnpackedCount = 1024;
constexpr size_t kMinimumUnpackedSumCount = 64;
// A selection of fewer than one in this many rows locates its values instead of unpacking all.
constexpr size_t kSparseSelectionRatio = 8;

IntegerRange find_residual_range(std::span<const int64_t> values, int64_t slope) {
  return run_vectorized([=] {
    int64_t minimum = INT64_MAX;
    int64_t maximum = INT64_MIN;
    int64_t line = 0;
    for (const int64_t value : values) {
      minimum = std::min(minimum, value - line);
      maximum = std::max(maximum, value - line);
      line += slope;
    }
    return IntegerRange{minimum, maximum};
  });
}

// Divides by a shift and a multiplication by the inverse of the divisor's odd part modulo 2^64.
class ExactDivisor {
 public:
  explicit ExactDivisor(uint64_t divisor) : shift_(std::countr_zero(divisor)), maximum_quotient_(UINT64_MAX / divisor) {
    const uint64_t odd_part = inverse_ = divisor >> shift_;
    for (int correct_bits = 3; correct_bits < 64; correct_bits *= 2) inverse_ *= 2 - odd_part * inverse_;
  }

  // value is a multiple of the divisor.
  uint64_t divide_value(uint64_t value) const { return (value >> shift_) * inverse_; }
  // The multiplication permutes all values, and maps the multiples to the smallest results.
  bool divides_value(uint64_t value) const { return std::rotr(value * inverse_, shift_) <= maximum_quotient_; }

 private:
  int shift_;
  uint64_t maximum_quotient_;
  uint64_t inverse_ = 0;
};

// The greatest common divisor of the differences between values and range.minimum. The range's extent is not zero.
uint64_t find_divisor(std::span<const int64_t> values, IntegerRange range) {
  uint64_t divisor = range.get_extent();
  for (auto next = values.begin(); divisor > 1;) {
    const auto get_difference = [&](int64_t value) { return static_cast<uint64_t>(value) - range.minimum; };
    next = std::find_if_not(next, values.end(), [&, exact = ExactDivisor(divisor)](int64_t value) {
      return exact.divides_value(get_difference(value));
    });
    if (next == values.end()) break;
    divisor = std::gcd(divisor, get_difference(*next) % divisor);
  }
  return divisor;
}

// Replaces each value with (value - minimum) / divisor, which has no remainder.
void reduce_values(std::span<int64_t> values, uint64_t minimum, uint64_t divisor) {
  run_vectorized([=, exact = ExactDivisor(divisor)] {
    for (int64_t& value : values) value = static_cast<int64_t>(exact.divide_value(value - minimum));
  });
}

// Replaces each two words of word_bits bits with one, and returns the results. An odd last word stays as it is.
std::span<int64_t> join_pairs(std::span<int64_t> words, uint32_t word_bits) {
  constexpr size_t kGroupSize = 16;
  const auto join_pair = [=](size_t pair) { return words[2 * pair] | words[2 * pair + 1] << word_bits; };
  const size_t pair_count = words.size() / 2;
  size_t pair = 0;
  for (; pair + kGroupSize <= pair_count; pair += kGroupSize) {
    int64_t group[kGroupSize];  // the compiler does not vectorize a loop whose output overlaps its input
    for (size_t i = 0; i < kGroupSize; ++i) group[i] = join_pair(pair + i);
    std::ranges::copy(group, &words[pair]);
  }
  for (; pair < pair_count; ++pair) words[pair] = join_pair(pair);
  if (words.size() % 2 != 0) words[pair_count] = words.back();
  return words.first(words.size() - pair_count);
}

// Packs values[i] - base - slope * i, and overwrites values.
void append_bits(std::string& output, std::span<int64_t> values, uint64_t base, uint64_t slope, uint32_t width) {
  const size_t begin = output.size();
  const size_t size = (values.size() * width + 7) / 8;
  // Neighbours are joined in vectors while the result fits into a word, which shortens the serial loop below.
  uint32_t word_bits = width;
  const std::span<const int64_t> words = run_vectorized([&word_bits, values, base, slope] {
    std::span<int64_t> joined = values;
    if (base != 0 || slope != 0) {
      for (uint64_t line = base; int64_t& value : joined) value = value - std::exchange(line, line + slope);
    }
    for (; word_bits * 2 <= kMaximumPackedWidth && joined.size() > 1; word_bits *= 2) {
      joined = join_pairs(joined, word_bits);
    }
    return joined;
  });
  output.resize(begin + size + sizeof(uint64_t));
  char* position = output.data() + begin;
  uint64_t pending = 0;
  uint32_t pending_bits = 0;
  for (const uint64_t word : words) {
    pending |= word << pending_bits;
    store_fixed(position, pending);
    pending_bits += word_bits;
    position += pending_bits / 8;
    pending = word_bits == 64 ? 0 : pending >> (pending_bits & 56);
    pending_bits %= 8;
  }
  output.resize(begin + size);
}

}  // namespace

IntegerRange append_packed_integers(std::string& output, std::span<int64_t> values) {
  const IntegerRange range = find_residual_range(values, 0);
  const uint64_t divisor = range.get_extent() <= 1 ? 1 : find_divisor(values, range);
  if (range.get_extent() != 0) reduce_values(values, range.minimum, divisor);
  uint32_t width = std::bit_width(range.get_extent() / divisor);

  // A line through the first and the last value is tried if they span at least half of the range.
  int64_t slope = 0;
  int64_t intercept = 0;
  if (width > kMaximumPackedWidth) {
    width = 64;
  } else if (width > 1 &&
             static_cast<uint64_t>(std::abs(values.back() - values.front())) > range.get_extent() / divisor / 2) {
    const int64_t candidate = (values.back() - values.front()) / static_cast<int64_t>(values.size() - 1);
    const IntegerRange residuals = find_residual_range(values, candidate);
    if (const uint32_t residual_width = std::bit_width(residuals.get_extent()); residual_width < width) {
      width = residual_width;
      slope = candidate;
      intercept = residuals.minimum;
    }
  }

  output.push_back(static_cast<char>((width == 64 ? kFullWidthCode : width) | (divisor != 1 ? kHasDivisor : 0) |
                                     (slope != 0 ? kHasSlope : 0)));
  append_varint(output, encode_zigzag(static_cast<int64_t>(range.minimum + divisor * intercept)));
  if (divisor != 1) append_varint(output, divisor);
  if (slope != 0) append_varint(output, encode_zigzag(slope));
  if (width != 0) append_bits(output, values, intercept, slope, width);
  return range;
}

PackedIntegers::PackedIntegers(int64_t constant) : base_(constant) {
  static constexpr char kPadding[sizeof(uint64_t)] = {};
  data_ = kPadding;
}

PackedIntegers::PackedIntegers(ByteReader& header_reader, ByteReader& bit_reader, size_t first_index, size_t count) {
  const auto header = header_reader.read_fixed<uint8_t>();
  width_ = header & kFullWidthCode;
  if (width_ > kMaximumPackedWidth) width_ = 64;
  mask_ = width_ == 64 ? UINT64_MAX : (uint64_t{1} << width_) - 1;
  base_ = decode_zigzag(header_reader.read_varint());
  if ((header & kHasDivisor) != 0) divisor_ = header_reader.read_varint();
  if ((header & kHasSlope) != 0) slope_ = divisor_ * decode_zigzag(header_reader.read_varint());
  base_ += slope_ * first_index;
  first_bit_ = first_index * width_ % 8;
  data_ = bit_reader.read_bytes((first_bit_ + count * width_ + 7) / 8).data();
}

uint32_t PackedIntegers::sum_values(size_t count) const {
  if (count >= kMinimumUnpackedSumCount && count <= kMaximumUnpackedCount) {
    uint32_t values[kMaximumUnpackedCount];
    decode_values({nullptr, count}, values);
    return std::reduce(values, values + count);
  }
  uint64_t packed_sum = 0;
  for (size_t i = 0; i < count; ++i) packed_sum += get_packed_value(i);
  return base_ * count + slope_ * (count * (count - 1) / 2) + divisor_ * packed_sum;
}

template <typename Output>
void PackedIntegers::decode_into(RowSelection rows, Output* output) const {
  const PackedIntegers array = *this;  // a local copy cannot alias output, so it stays in registers
  if (rows.count == 0) return;
  const size_t end_row = rows.get_row(rows.count - 1) + 1;
  if (width_ == 0 && rows.indexes == nullptr) {
    for (uint64_t i = 0, value = array.base_; i < rows.count; ++i, value += array.slope_)
      output[i] = static_cast<Output>(value);
  } else if (is_constant()) {
    std::fill_n(output, rows.count, static_cast<Output>(base_));
  } else if (slope_ == 0 && width_ <= kMaximumNarrowWidth && first_bit_ == 0 && end_row <= kMaximumUnpackedCount &&
             has_fast_avx512()) {
    unpack_scaled_values(data_, width_, rows.indexes, rows.count, base_, divisor_, output);
  } else if (width_ == 0 || width_ > kMaximumNarrowWidth || first_bit_ != 0 ||
             end_row > std::min(kMaximumUnpackedCount, rows.count * kSparseSelectionRatio)) {
    for (size_t i = 0; i < rows.count; ++i) output[i] = static_cast<Output>(array.get_value(rows.get_row(i)));
  } else {
    uint32_t packed[kMaximumUnpackedCount + kSelectionPadding];
    unpack_narrow_values(data_, width_, end_row, packed);
    if (rows.indexes != nullptr && slope_ == 0) select_values(packed, std::exchange(rows.indexes, nullptr), rows.count);
    const auto write_values = [&](auto get_value) {
      if (rows.indexes == nullptr) {
        for (size_t row = 0; row < rows.count; ++row) output[row] = static_cast<Output>(get_value(row));
      } else {
        for (size_t i = 0; i < rows.count; ++i) output[i] = static_cast<Output>(get_value(rows.indexes[i]));
      }
    };
    if (array.slope_ != 0) {
      write_values([&](size_t row) { return array.base_ + array.slope_ * row + array.divisor_ * packed[row]; });
    } else if (array.divisor_ != 1) {
      write_values([&](size_t row) { return array.base_ + array.divisor_ * packed[row]; });
    } else {
      write_values([&](size_t row) { return array.base_ + packed[row]; });
    }
  }
}

void PackedIntegers::decode_values(RowSelection rows, int64_t* output) const {
  run_vectorized([&] { decode_into(rows, output); });
}
void PackedIntegers::decode_values(RowSelection rows, uint32_t* output) const {
  run_vectorized([&] { decode_into(rows, output); });
}

}  // namespace sidedb
