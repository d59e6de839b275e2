// The loops that scans run on every row, against their definitions.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "storage/encoding/bit_unpacking.h"
#include "storage/encoding/packed_integers.h"
#include "storage/scan/code_set.h"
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

TEST(ScanKernelsTest, PackedIntegersDecodeSelectionsOfEveryDensity) {
  std::mt19937_64 random;
  for (int round = 0; round < 3000; ++round) {
    const uint64_t base = random() >> 2;
    const uint64_t divisor = round % 3 == 0 ? 1 + (random() >> (30 + random() % 34)) : 1;
    std::vector<int64_t> values(1 + random() % 1024);
    for (int64_t& value : values)
      value = static_cast<int64_t>(base + divisor * (random() % (uint64_t{2} << round % 28)));
    std::string bytes;
    std::vector<int64_t> overwritten_values = values;
    append_packed_integers(bytes, overwritten_values);
    std::vector<char> padded_bytes(bytes.size() + sizeof(uint64_t));
    bytes.copy(padded_bytes.data(), bytes.size());
    ByteReader reader({padded_bytes.data(), bytes.size()});
    const PackedIntegers packed(reader, values.size());
    const uint64_t percent = random() % 110;
    std::vector<uint16_t> indexes;
    for (size_t i = 0; i < values.size(); ++i) {
      if (random() % 100 < percent) indexes.push_back(i);
    }
    const RowSelection rows{indexes.size() == values.size() ? nullptr : indexes.data(), indexes.size()};
    std::vector<int64_t> wide_values(rows.count);
    std::vector<uint32_t> narrow_values(rows.count);
    packed.decode_values(rows, wide_values.data());
    packed.decode_values(rows, narrow_values.data());
    for (size_t i = 0; i < rows.count; ++i) {
      ASSERT_EQ(wide_values[i], values[indexes[i]]);
      ASSERT_EQ(narrow_values[i], static_cast<uint32_t>(values[indexes[i]]));
    }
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

TEST(ScanKernelsTest, CodeSetHasExactlyItsCodes) {
  std::mt19937_64 random;
  std::vector<uint32_t> codes(CodeSet::kCodeCount);
  std::iota(codes.begin(), codes.end(), 0);
  std::ranges::shuffle(codes, random);
  for (const uint32_t end_code : {0U, 5U, 1024U, 1025U, CodeSet::kCodeCount}) {
    CodeSet set;
    std::vector<uint8_t> expected_flags;
    for (const uint32_t code : codes) {
      if (expected_flags.emplace_back(code + 1 == end_code || (code < end_code && random() % 2 == 0)))
        set.add_code(code);
    }
    std::vector<uint8_t> flags(codes.size());
    set.test_codes(codes, flags.data());
    EXPECT_EQ(flags, expected_flags) << end_code;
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
    const std::string_view searched = std::string_view(pattern).substr(0, SubstringScreen::kMaximumPatternBytes);
    std::vector<SymbolCodes> strings;
    std::vector<uint8_t> expected_flags;
    for (size_t begin = 0; begin < kCodeCount; ++begin) {
      const size_t end = std::min<size_t>(begin + random() % 12, kCodeCount);
      const std::string_view string(
          text.data() + (std::ranges::lower_bound(code_indexes, begin) - code_indexes.begin()),
          text.data() + (std::ranges::lower_bound(code_indexes, end) - code_indexes.begin()));
      ASSERT_EQ(screen.contains_pattern({packed_codes.data(), begin, end}), string.find(searched) != string.npos);
      // The longer ones span several groups of codes.
      for (const size_t string_end : {end, std::min<size_t>(begin + 28 + begin % 40, kCodeCount)}) {
        strings.push_back({packed_codes.data(), begin, string_end});
        expected_flags.push_back(screen.contains_pattern(strings.back()));
      }
    }
    std::vector<uint8_t> flags(strings.size());
    screen.test_strings(strings, flags.data());
    ASSERT_EQ(flags, expected_flags);
    rejected_count += SubstringScreen(*table, "ac").find_candidate({packed_codes.data(), 0, kCodeCount}) == kCodeCount;
  }
  EXPECT_EQ(rejected_count, 500);
}

}  // namespace
}  // namespace sidedb
