// Coded strings, from training through segments and compactions.
#include "storage/encoding/shared_symbols.h"

#include <random>

#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

constexpr ColumnId kTextColumn{1};
constexpr uint64_t kRowCount = 20'000;
using TextGenerator = std::function<std::optional<std::string>(uint64_t)>;

std::optional<std::string> make_optional_address(uint64_t key) {
  if (key % 11 == 0) return std::nullopt;
  return key % 13 == 0 ? "" : make_address(key);
}

std::optional<std::string> make_other_text(uint64_t key) {
  return fmt::format("ORDER={:x};STATE=PENDING;WAREHOUSE=ZONE_{:x}", key * 7919, key % 31);
}

std::optional<std::string> make_random_bytes(uint64_t key) {
  std::mt19937_64 random(key);
  std::string bytes(random() % 40, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

std::string make_text_row(const std::optional<std::string>& text) {
  return make_row({text ? Cell::make_bytes(*text) : Cell::make_null()});
}

class SharedSymbolsTest : public StorageTest {
 public:
  SharedSymbolsTest() {
    std::vector<std::string> rows;
    for (uint64_t key = 0; key < kRowCount; key += 5) rows.push_back(make_text_row(make_optional_address(key)));
    coded_columns = *parse_shared_dictionaries(train_shared_dictionaries(rows));
  }

  // Adds a run of every step-th key, built from coded strings or with symbols of its own.
  void add_run(uint64_t step, const TextGenerator& make_text, bool is_coded, CodedColumns suggested_symbols = {}) {
    MemorySink sink;
    SegmentBuilder builder(sink, {.target_segment_bytes = 128 << 10, .copies = {.maximum_bytes_per_row = 0}});
    builder.suggest_symbols(std::move(suggested_symbols));
    if (is_coded) builder.set_coded_columns(coded_columns);
    for (uint64_t key = 0; key < kRowCount; key += step) {
      std::optional<std::string> text = expected_texts[key] = make_text(key);
      if (is_coded && text) text = std::string(coded_columns.at(0).encoder->encode_string(*text));
      ASSERT_TRUE(builder.append_row(make_integer_key(key), VersionKind::kRow, {}, make_text_row(text)));
    }
    ASSERT_TRUE(builder.finish());
    view.runs.push_back(open_run(sink, make_stamp(view.runs.size() + 1)));
  }

  // Returns true if the result has the shared symbols.
  bool merge_runs() {
    view.runs = {merge_view(view, {}, {Lsn::get_maximum()})};
    const Dictionary* dictionary = load_first_segment(view.runs[0])->find_dictionary(kTextColumn);
    return dictionary != nullptr && dictionary->get_id() == coded_columns.at(0).dictionary->get_id();
  }

  void expect_rows() {
    const std::vector<KeyedVersion> rows = *read_all_rows(view);
    ASSERT_EQ(rows.size(), expected_texts.size());
    for (const auto& [key, text] : expected_texts) ASSERT_EQ(rows[key].version.row, make_text_row(text)) << key;
  }

  CodedColumns coded_columns;
  ShardView view;
  std::map<uint64_t, std::optional<std::string>> expected_texts;
};

TEST_F(SharedSymbolsTest, StripeBoundsAreThoseOfTheDecodedStrings) {
  add_run(1, make_optional_address, /*is_coded=*/true);
  add_run(1, [](uint64_t key) { return make_address(key); }, /*is_coded=*/true);
  expect_rows();
  for (const SegmentPointer& file : view.runs[1]->segments) {
    const LoadedSegment segment = *file->load_segment();
    const uint64_t first_key = __builtin_bswap64(load_fixed<uint64_t>(segment->get_summary().range.begin.data()));
    const ColumnStatistics& statistics = segment->get_metadata().stripes[0].columns.at(0);
    std::vector<uint64_t> prefixes(segment->get_first_row(segment->get_first_page(1)));
    for (size_t row = 0; row < prefixes.size(); ++row) prefixes[row] = get_sort_prefix(make_address(first_key + row));
    EXPECT_EQ(statistics.minimum, std::ranges::min(prefixes));
    EXPECT_EQ(statistics.maximum, std::ranges::max(prefixes));
  }
}

TEST_F(SharedSymbolsTest, StringsThatTheSymbolsWouldExpandAreStoredPlain) {
  add_run(1, make_random_bytes, /*is_coded=*/true);
  expect_rows();
  EXPECT_LT(estimate_view_size(view).size_bytes, kRowCount * 28);  // 20 bytes each, and 30 as codes
  merge_runs();
  expect_rows();
}

TEST_F(SharedSymbolsTest, CompactionKeepsSymbolsThatSuitTheNewRows) {
  add_run(1, make_optional_address, /*is_coded=*/true);
  add_run(5, [](uint64_t key) { return make_optional_address(key + 1); }, /*is_coded=*/false);
  add_run(501, make_random_bytes, /*is_coded=*/false);
  add_run(97, [](uint64_t) { return "a dictionary value"; }, /*is_coded=*/false);
  EXPECT_TRUE(merge_runs());
  expect_rows();
}

TEST_F(SharedSymbolsTest, CompactionTrainsNewSymbolsForDifferentText) {
  add_run(1, make_optional_address, /*is_coded=*/true);
  add_run(3, make_other_text, /*is_coded=*/false);
  EXPECT_FALSE(merge_runs());
  expect_rows();
}

TEST_F(SharedSymbolsTest, TrainingKeepsCurrentSymbolsOnlyForSimilarText) {
  const auto keeps_symbols = [&](const TextGenerator& make_text) {
    std::vector<std::string> rows;
    for (uint64_t key = 1; key < kRowCount; key += 7) rows.push_back(make_text_row(make_text(key)));
    return train_shared_dictionaries(rows, coded_columns).at(0).bytes == coded_columns.at(0).dictionary->get_bytes();
  };
  EXPECT_TRUE(keeps_symbols(make_optional_address));
  EXPECT_FALSE(keeps_symbols(make_other_text));
}

TEST_F(SharedSymbolsTest, MergeThatKeepsFewRowsOfEachPageCopiesTheirStrings) {
  add_run(1, make_optional_address, /*is_coded=*/true);
  std::vector<KeyedVersion> tombstones;
  for (uint64_t key = 0; key < kRowCount; ++key) {
    if (key % 100 == 0) continue;
    tombstones.push_back(make_tombstone(key, make_stamp(9)));
  }
  options.target_page_bytes = 1 << 10;
  merge_runs();
  view.runs.push_back(build_run(tombstones));
  options.target_page_bytes = 16 << 10;
  view.runs = {merge_view(view, {}, {Lsn::get_maximum(), Lsn::get_maximum()})};
  const std::vector<KeyedVersion> rows = *read_all_rows(view);
  ASSERT_EQ(rows.size(), kRowCount / 100);
  for (size_t i = 0; i < rows.size(); ++i) ASSERT_EQ(rows[i].version.row, make_text_row(expected_texts[i * 100]));
}

TEST_F(SharedSymbolsTest, SuggestedSymbolsAreAdoptedOnlyForSimilarText) {
  add_run(1, make_optional_address, /*is_coded=*/true);
  const auto adopts_symbols = [&](const TextGenerator& make_text) {
    add_run(1, make_text, /*is_coded=*/false, find_current_symbols({{}, {}, {view.runs[0]}}));
    expect_rows();
    return load_first_segment(view.runs.back())->find_dictionary(kTextColumn)->get_id() ==
           coded_columns.at(0).dictionary->get_id();
  };
  EXPECT_TRUE(adopts_symbols([](uint64_t key) { return make_optional_address(key + 1); }));
  EXPECT_FALSE(adopts_symbols(make_other_text));
}

TEST_F(SharedSymbolsTest, RowsMayHoldTheIndexesOfSharedValues) {
  const std::vector<std::string> sample(9, make_text_row("shared"));
  MemorySink sink;
  SegmentBuilder builder(sink);
  builder.set_coded_columns(*parse_shared_dictionaries(train_shared_dictionaries(sample)));
  for (uint64_t key = 0; key < kRowCount; ++key) {
    // The other values overflow the dictionary.
    expected_texts[key] = key % 2 == 0 ? "shared" : make_optional_address(key);
    const std::string row = key % 2 == 0 ? make_row({Cell::make_integer(0)}) : make_text_row(expected_texts[key]);
    ASSERT_TRUE(builder.append_row(make_integer_key(key), VersionKind::kRow, {}, row));
  }
  ASSERT_TRUE(builder.finish());
  view.runs.push_back(open_run(sink, make_stamp(1)));
  expect_rows();
  EXPECT_FALSE(
      builder.append_row(make_integer_key(kRowCount), VersionKind::kRow, {}, make_row({Cell::make_integer(1)})));
}

TEST_F(SharedSymbolsTest, InvalidDictionariesAreRefused) {
  const std::string symbols(coded_columns.at(0).dictionary->get_bytes());
  const std::string_view values[] = {"value"};
  const std::vector<StoredDictionary> invalid_lists[] = {{{kTextColumn, "\xff"}},
                                                         {{kTextColumn, Dictionary::serialize_entries(values, values)}},
                                                         {{kTextColumn, Dictionary::serialize_entries({}, {})}},
                                                         {{kKeyColumn, symbols}},
                                                         {{kTextColumn, symbols}, {kTextColumn, symbols}}};
  for (const auto& dictionaries : invalid_lists) {
    EXPECT_TRUE(parse_shared_dictionaries(dictionaries).has_error(ErrorCode::kDataCorrupted));
  }
}

}  // namespace
}  // namespace sidedb
