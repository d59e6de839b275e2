// Packed integers, symbol compression and key filters.
#include <random>

#include "storage/encoding/packed_integers.h"
#include "storage/encoding/symbol_encoder.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

// Returns the encoded size.
size_t check_integer_round_trip(const std::vector<int64_t>& values) {
  std::string bytes;
  std::vector<int64_t> overwritten = values;
  append_packed_integers(bytes, overwritten);
  const std::string padded = bytes + std::string(8, '\xff');
  ByteReader reader(std::string_view(padded).substr(0, bytes.size()));
  const PackedIntegers packed(reader, values.size());
  EXPECT_TRUE(reader.is_at_end() && !reader.has_failed());
  std::vector<int64_t> decoded(values.size());
  packed.decode_values({nullptr, values.size()}, decoded.data());
  EXPECT_EQ(decoded, values);
  for (size_t i = 0; i < values.size(); ++i) {
    const auto index = static_cast<uint16_t>(i);
    packed.decode_values({&index, 1}, decoded.data());
    EXPECT_EQ(decoded[0], values[i]);
  }
  return bytes.size();
}

std::vector<int64_t> generate_integers(size_t count, const std::function<uint64_t(uint64_t)>& get_value) {
  std::vector<int64_t> values(count);
  for (size_t i = 0; i < count; ++i) values[i] = static_cast<int64_t>(get_value(i));
  return values;
}

TEST(PackedIntegersTest, RoundTripsEveryWidthWithDivisorsAndSlopes) {
  std::mt19937_64 random;
  for (int width = 1; width <= 64; ++width) {
    for (const size_t count : {1, 2, 7, 8, 9, 100, 1024}) {
      const uint64_t base = random();
      const uint64_t divisor = std::array<uint64_t, 3>{1, 1000, uint64_t{1} << 40}[random() % 3];
      const uint64_t slope = std::array<uint64_t, 3>{0, random() >> (random() % 64), -random() % 99 - 99}[random() % 3];
      check_integer_round_trip(generate_integers(count, [&](uint64_t) { return base + (random() >> (64 - width)); }));
      check_integer_round_trip(generate_integers(
          count, [&](uint64_t i) { return base + divisor * (slope * i + (random() >> (64 - width))); }));
    }
  }
}

TEST(PackedIntegersTest, RoundTripsExtremeValues) {
  check_integer_round_trip({INT64_MIN, INT64_MAX});
  check_integer_round_trip({INT64_MAX, 0, INT64_MIN, -1});
  check_integer_round_trip({INT64_MIN, INT64_MIN});
  check_integer_round_trip({INT64_MIN, -(int64_t{1} << 62), 0, int64_t{1} << 62});
}

TEST(PackedIntegersTest, RemovesBaseDivisorAndSlope) {
  EXPECT_LE(check_integer_round_trip(std::vector<int64_t>(1000, 7)), 2);
  EXPECT_LE(check_integer_round_trip(generate_integers(1000, [](uint64_t i) { return 1'000'000 - 3 * i; })), 8);
  EXPECT_LE(check_integer_round_trip(generate_integers(1000, [](uint64_t i) { return i * i % 16 * 1'000'000; })), 508);
}

std::vector<std::string> compress_and_decompress(SymbolEncoder& encoder, const std::vector<std::string>& values,
                                                 std::string& codes) {
  std::vector<int64_t> code_counts(values.size());
  encoder.compress_values(std::vector<std::string_view>(values.begin(), values.end()), codes, code_counts);
  const auto table = SymbolTable::create_table(encoder.get_symbols());
  std::vector<std::string> result;
  SymbolCodes range{codes.c_str(), 0, 0};
  for (const int64_t count : code_counts) {
    range = {range.data, range.end, range.end + count};
    std::string& value = result.emplace_back(table->get_decompressed_size(range) + kMaximumSymbolBytes, '\0');
    value.resize(table->decompress_codes(range, value.data()) - value.data());
  }
  return result;
}

TEST(SymbolEncoderTest, CompressesTextAndRoundTripsAnyBytes) {
  std::mt19937_64 random;
  std::vector<std::string> values(3000);
  for (std::string& value : values) value = make_address(random() % 100'000).append(random() % 20, '\0');
  const auto encoder = SymbolEncoder::train_symbols(std::vector<std::string_view>(values.begin(), values.end()));
  ASSERT_NE(encoder, nullptr);
  std::string codes;
  EXPECT_EQ(compress_and_decompress(*encoder, values, codes), values);
  EXPECT_LT(codes.size(), values.size() * 14);

  for (std::string& value : values) {
    value[random() % value.size()] = static_cast<char>(random());
    value.resize(random() % value.size());
  }
  EXPECT_EQ(compress_and_decompress(*encoder, values, codes), values);
}

TEST(SymbolEncoderTest, RejectsRandomBytes) {
  std::mt19937_64 random;
  std::string bytes;
  while (bytes.size() < 100'000) append_fixed(bytes, random());
  EXPECT_EQ(SymbolEncoder::train_symbols(std::vector<std::string_view>{bytes}), nullptr);
}

// Builds a filter of the even numbers, and returns how many of 10,000 odd numbers it may contain.
int count_false_positives(const std::function<std::string(uint64_t)>& make_key, KeyFilter::Type expected_type) {
  KeyFilterBuilder builder;
  for (uint64_t i = 0; i < 20'000; i += 2) builder.add_key(make_key(i));
  const KeyFilter filter = builder.build_filter();
  EXPECT_EQ(filter.type, expected_type);
  int count = 0;
  for (uint64_t i = 0; i < 20'000; i += 2) {
    EXPECT_TRUE(filter.may_contain(make_key(i)));
    count += filter.may_contain(make_key(i + 1));
  }
  return count;
}

TEST(KeyFilterTest, DenseIntegerKeysHaveNoFalsePositives) {
  EXPECT_EQ(count_false_positives(make_integer_key, KeyFilter::Type::kBitmap), 0);
}

TEST(KeyFilterTest, OtherKeysHaveFewFalsePositives) {
  EXPECT_LT(count_false_positives([](uint64_t i) { return make_integer_key(i << 20); }, KeyFilter::Type::kBloom), 200);
  EXPECT_LT(count_false_positives([](uint64_t i) { return fmt::format("key{:06}", i); }, KeyFilter::Type::kBloom), 200);
}

}  // namespace
}  // namespace sidedb
