// Building segments and reading them back.
#include <fstream>
#include <random>

#include "storage/segment/segment_file_sink.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

class SegmentTest : public StorageTest {
 public:
  // Row i has the columns 1 to column_count. Checks range reads, scans and a compaction of the resulting run.
  RunPointer check_round_trip(size_t row_count, uint32_t column_count,
                              const std::function<std::string(size_t)>& get_row) {
    std::vector<KeyedVersion> versions(row_count);
    std::vector<std::string> rows(row_count);
    for (size_t i = 0; i < row_count; ++i) {
      rows[i] = get_row(i);
      versions[i] = make_row_version(i, make_stamp(1), rows[i]);
    }
    const ShardView view{{}, {}, {build_run(versions)}};
    EXPECT_TRUE(*read_all_rows(view) == versions);
    EXPECT_TRUE(*read_all_rows({{}, {}, {merge_view(view, {}, {})}}) == versions);
    ScanRequest request{{}, Lsn(1)};
    for (uint32_t column = 1; column <= column_count; ++column) request.columns.emplace_back(column);
    EXPECT_TRUE(*scan_all_rows(view, request) == rows);
    return view.runs[0];
  }
};

TEST_F(SegmentTest, StoresValuesOfSixteenMegabytes) {
  check_round_trip(5, 2, [](size_t i) {
    std::mt19937_64 random(i);
    std::string value;
    while (value.size() < (i % 2 == 0 ? 10 : 16 << 20)) {
      value += i == 1 ? make_address(random() % 1000) : make_integer_key(random());
    }
    return make_row({Cell::make_integer(i), Cell::make_bytes(value)});
  });
}

TEST_F(SegmentTest, CompressesTheTextOfWideTables) {
  constexpr size_t kColumnCount = 200;
  const RunPointer run = check_round_trip(1000, kColumnCount, [](size_t i) {
    const std::string text = make_address(i);
    return make_row(std::vector(kColumnCount, Cell::make_bytes(text)));
  });
  EXPECT_NE(load_first_segment(run)->find_dictionary(ColumnId(kColumnCount))->get_symbol_table(), nullptr);
}

TEST_F(SegmentTest, FallsBackWhenTheDictionaryIsFull) {
  const RunPointer run = check_round_trip(30'000, 1, [](size_t i) {
    return make_row({Cell::make_bytes(make_address(i < 10'000 || i > 25'000 ? i % 10 : i))});
  });
  const Dictionary* dictionary = load_first_segment(run)->find_dictionary(ColumnId(1));
  EXPECT_EQ(dictionary->get_values().size(), Dictionary::kMaximumValueCount);
  EXPECT_NE(dictionary->get_symbol_table(), nullptr);
}

TEST_F(SegmentTest, DistinguishesShortDictionaryValues) {
  // The values of each size share their first and last bytes with those of other sizes.
  check_round_trip(5000, 1, [](size_t i) {
    std::string value(i % 19, 'a');
    if (i % 7 < value.size()) value[value.size() - 1 - i % 7] = static_cast<char>('a' + i % 2);
    return make_row({Cell::make_bytes(value)});
  });
}

TEST_F(SegmentTest, StoresColumnsThatAppearAndDisappear) {
  check_round_trip(40'000, 3, [](size_t i) {
    const std::string text = make_address(i);
    return make_row({i < 12'000 ? Cell::make_integer(i) : Cell{}, i > 20'000 ? Cell::make_bytes(text) : Cell{},
                     i % 5000 == 0 ? Cell::make_bytes("rare") : Cell::make_null()});
  });
}

TEST_F(SegmentTest, EndsSegmentsOnlyBetweenKeys) {
  options = {.target_segment_bytes = 4096, .target_page_bytes = 512};
  std::vector<KeyedVersion> versions;
  for (uint64_t key = 0; key < 5; ++key) {
    for (uint64_t lsn = 1000; lsn > 0; --lsn) {
      versions.push_back(make_row_version(key, make_stamp(lsn), make_row({Cell::make_bytes(make_address(lsn))})));
    }
  }
  const MemorySink sink = build_segments(versions);
  ASSERT_EQ(sink.summaries.size(), 5);
  for (uint64_t key = 0; key < 5; ++key) {
    EXPECT_EQ(sink.summaries[key].row_count, 1000);
    EXPECT_EQ(sink.summaries[key].range, (KeyRange{make_integer_key(key), make_next_key(make_integer_key(key))}));
  }
  EXPECT_EQ(*read_row({{}, {}, {open_run(sink)}}, make_integer_key(3), Lsn(2)), versions[3998].version);
}

TEST_F(SegmentTest, SegmentsShareEqualDictionaries) {
  const auto build_segment = [&](uint64_t first_seed) {
    return check_round_trip(100, 1,
                            [&](size_t i) { return make_row({Cell::make_bytes(make_address(first_seed + i % 3))}); })
        ->segments.at(0);
  };
  LoadedSegment first = *build_segment(0)->load_segment();
  const LoadedSegment second = *build_segment(0)->load_segment();
  EXPECT_EQ(first->find_dictionary(ColumnId(1)), second->find_dictionary(ColumnId(1)));
  EXPECT_NE(first->find_dictionary(ColumnId(1)), (*build_segment(1)->load_segment())->find_dictionary(ColumnId(1)));
  first.reset();
  EXPECT_THAT(second->find_dictionary(ColumnId(1))->get_values(), testing::Contains(make_address(0)));
}

TEST_F(SegmentTest, WritesNothingWithoutRows) { EXPECT_THAT(build_segments({}).files, testing::IsEmpty()); }

TEST_F(SegmentTest, RejectsVersionsOutOfOrderAndMalformedRows) {
  const auto append_second_version = [](std::string_view key, uint64_t lsn, std::string_view row) {
    MemorySink sink;
    SegmentBuilder builder(sink);
    *builder.append_row("b", VersionKind::kRow, make_stamp(5), {});
    return builder.append_row(key, VersionKind::kRow, make_stamp(lsn), row);
  };
  EXPECT_TRUE(append_second_version("b", 4, {}));
  EXPECT_TRUE(append_second_version("b", 5, {}).has_error(ErrorCode::kInternalError));
  EXPECT_TRUE(append_second_version("a", 4, {}).has_error(ErrorCode::kInternalError));
  EXPECT_TRUE(append_second_version("c", 5, "\x07\x09truncate").has_error(ErrorCode::kInternalError));
  EXPECT_TRUE(append_second_version("c", 5, "\x05\x01").has_error(ErrorCode::kInternalError));  // column 1 twice
}

TEST_F(SegmentTest, FileSinkWritesFilesAndReportsAFullDisk) {
  const ShardView view{{}, {}, {build_load(0, 50'000, 1, 1)}};
  int file_count = 0;
  const auto write_files = [&](SegmentFileSink& sink) {
    SegmentBuilder builder(sink, {.target_segment_bytes = 300 << 10});
    return merge_versions(view, {}, {}, builder);
  };
  SegmentFileSink sink(*file_system, [&] { return fmt::format("/segments/output{}", ++file_count); });
  ASSERT_TRUE(write_files(sink));
  ASSERT_GT(sink.get_paths().size(), 1);
  auto run = std::make_shared<SortedRun>();
  for (const std::string& path : sink.get_paths())
    run->segments.push_back(*SegmentFile::open_file(*file_system, path, *cache));
  EXPECT_TRUE(*read_all_rows({{}, {}, {run}}) == *read_all_rows(view));

  disk.set_capacity(disk.get_used_bytes() + kSegmentPartBytes);
  EXPECT_TRUE(write_files(sink).has_error(ErrorCode::kDiskFull));
}

// The versions in format_version_1.segment.
std::vector<KeyedVersion> make_format_test_versions() {
  std::vector<KeyedVersion> versions;
  for (uint64_t i = 0; i < 1500; ++i) {
    const std::string text = make_address(i);
    const std::string word = fmt::format("status {}", i % 5);
    const std::string row = make_row({Cell::make_integer(i * i * 1000), Cell::make_bytes(text),
                                      i % 9 == 0 ? Cell::make_null() : Cell::make_bytes(word),
                                      i % 50 == 0 ? Cell::make_bytes(text) : Cell{}, Cell::make_integer(-3 * i)});
    versions.push_back(make_row_version(3 * i, {Lsn(10 + i % 3), Lsn(20)}, row));
    if (i > 1200) versions.back().key += word.substr(0, i % 4);
  }
  return versions;
}

TEST_F(SegmentTest, ReadsFormatVersion1) {
  std::ifstream file(SIDEDB_STORAGE_TEST_DIRECTORY "/format_version_1.segment", std::ios::binary);
  const SegmentPointer segment = *open_segment(std::string(std::istreambuf_iterator(file), {}));
  EXPECT_TRUE(segment->verify_contents());
  const ShardView view{{}, {}, {std::make_shared<SortedRun>(std::vector{segment})}};
  for (const auto& [key, expected] : make_format_test_versions()) ASSERT_EQ(*read_row(view, key, Lsn(20)), expected);

  const ShardView migrated{{}, {}, {merge_view(view, {}, {})}};
  EXPECT_TRUE(view.runs[0]->has_outdated_segment() && !migrated.runs[0]->has_outdated_segment());
  EXPECT_TRUE(*read_all_rows(migrated) == make_format_test_versions());
  const ScanRequest request{{}, Lsn(20), {ColumnId(1), ColumnId(2), ColumnId(3), ColumnId(4), ColumnId(5)}};
  EXPECT_EQ(*scan_all_rows(migrated, request), *scan_all_rows(view, request));
}

}  // namespace
}  // namespace sidedb
