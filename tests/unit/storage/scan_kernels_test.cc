// The loops that scans run on every row, against their definitions.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "storage/encoding/bit_unpacking.h"
#include "storage/scan/substring_screen.h"

namespace sidedb {
namespace {

TEST(ScanKernelsTest, CompactionAndSelectionKeepTheFlaggedRows) {
  std::mt19937_64 random;
  for (int round = 0; round < 2000; ++round) {
    const uint64_t percent = random() % 110;
    std::vector<uint8_t> flags(1 + random() % 1024);
    std::vector<uint16_t> expected;
    for (size_t i = 0; i < flags.size(); ++i) {
      flags[i] = random() % 100 < percent && i / 100 != 3;
      if (flags[i] != 0) expected.push_back(i);
    }
    std::vector<uint16_t> short_rows(flags.size());
    std::iota(short_rows.begin(), short_rows.end(), 0);
    std::vector<uint32_t> long_rows(short_rows.begin(), short_rows.end());
    std::vector<uint32_t> values = long_rows;
    short_rows.resize(compact_rows(short_rows.data(), flags.data(), flags.size()));
    long_rows.resize(compact_rows(long_rows.data(), flags.data(), flags.size()));
    ASSERT_EQ(short_rows, expected);
    ASSERT_TRUE(std::ranges::equal(long_rows, expected));
    if (expected.empty()) continue;
    values.resize(expected.back() + 1 + kSelectionPadding);
    select_values(values.data(), expected.data(), expected.size());
    ASSERT_TRUE(std::ranges::equal(std::span(values).first(expected.size()), expected));
  }
}

TEST(ScanKernelsTest, AccumulationReportsASumBeyond32Bits) {
  std::mt19937 random;
  for (size_t count = 0; count < 200; ++count) {
    std::vector<uint32_t> values(count);
    std::ranges::generate(values, std::ref(random));
    std::vector<uint32_t> expected(count);
    std::partial_sum(values.begin(), values.end(), expected.begin());
    const uint64_t expected_sum = std::accumulate(values.begin(), values.end(), uint64_t{0});
    ASSERT_EQ(accumulate_values(values.data(), count), expected_sum);
    ASSERT_EQ(values, expected);
  }
}

TEST(ScanKernelsTest, ScreenFindsTheFirstSymbolOfEveryOccurrence) {
  std::mt19937_64 random;
  const auto draw_text = [&](size_t size) {
    std::string text(size, 0);
    for (char& character : text) character = "abdefghijklmnop\xff"[random() % 16];
    return text;
  };
  std::vector<std::string> symbols(kSymbolCodeCount - kSingleByteCodeCount);
  for (std::string& symbol : symbols) symbol = draw_text(2 + random() % (kMaximumSymbolBytes - 1));
  const auto table = SymbolTable::create_table(std::vector<std::string_view>(symbols.begin(), symbols.end()));
  constexpr size_t kCodeCount = 200;
  size_t rejected_count = 0;
  for (int round = 0; round < 500; ++round) {
    std::string packed_codes(kCodeCount * 3 / 2 + sizeof(uint64_t), 0);
    std::string text;
    std::vector<size_t> code_indexes;  // of each byte of text
    for (size_t i = 0; i < kCodeCount; ++i) {
      const size_t code = random() % 3 == 0 ? 'a' + random() % 2 : kSingleByteCodeCount + random() % symbols.size();
      char* const position = &packed_codes[i * 3 / 2];
      store_fixed<uint16_t>(position, load_fixed<uint16_t>(position) | code << i % 2 * 4);
      text += code < kSingleByteCodeCount ? std::string(1, code) : symbols[code - kSingleByteCodeCount];
      code_indexes.resize(text.size(), i);
    }
    const std::string pattern = text.substr(random() % text.size(), 1 + random() % 20);
    const SubstringScreen screen(*table, pattern);
    for (size_t offset = text.find(pattern); offset != std::string::npos; offset = text.find(pattern, offset + 1)) {
      const size_t begin = code_indexes[offset] - random() % (code_indexes[offset] + 1);
      ASSERT_EQ(screen.find_candidate({packed_codes.data(), code_indexes[offset], kCodeCount}), code_indexes[offset]);
      ASSERT_LE(screen.find_candidate({packed_codes.data(), begin, kCodeCount}), code_indexes[offset]);
    }
    rejected_count += SubstringScreen(*table, "ac").find_candidate({packed_codes.data(), 0, kCodeCount}) == kCodeCount;
  }
  EXPECT_EQ(rejected_count, 500);
}

}  // namespace
}  // namespace sidedb
