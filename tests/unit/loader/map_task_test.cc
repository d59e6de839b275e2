#include "loader/worker/map_task.h"

#include "bulk_load/input/key_sampler.h"
#include "bulk_load/input/record_encoder.h"
#include "common/serialization.h"
#include "loader/worker/shuffle_block.h"
#include "loader_fixture.h"

namespace sidedb {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class MapTaskTest : public LoaderFixture {
 protected:
  FileSplit make_split(std::string_view text) {
    auto file = std::make_shared<InputFile>(*describe_file(write_file("input.csv", text)));
    return {file, {0, file->data_end, file->data_end}, *bind_header(*file, table, {})};
  }

  MapOutput map_split(const FileSplit& split, PartitionBoundaries boundaries = {{}, {}}) {
    const TablePlan plan{std::move(boundaries)};
    return *run_map_task({}, &plan, split, *open_file(split.file->path));
  }

  // "line offset: message" of the first invalid record.
  std::string get_record_error(std::string_view text) {
    const std::optional<RecordError> error = map_split(make_split(text)).result.record_error;
    return error ? fmt::format("{}: {}", error->line_offset, error->error.message) : "";
  }

  // "key at line offset" of each row.
  std::vector<std::string> list_rows(std::string_view block) const {
    const std::string entries = *decode_shuffle_block(block);
    std::vector<std::string> rows;
    for (ByteReader reader(entries); !reader.is_at_end();) {
      const ShuffleEntry entry = read_shuffle_entry(reader);
      rows.push_back(fmt::format("{} at {}", format_primary_key(*table, entry.row), entry.origin.line_offset));
    }
    return rows;
  }

  std::shared_ptr<Table> table = make_items_table();
};

TEST_F(MapTaskTest, ABoundaryKeyStartsThePartitionAfterIt) {
  std::string boundary;
  append_key_part(boundary, {{TypeId::kBigint}}, Cell::make_integer(5));
  const MapOutput output = map_split(make_split("id,name\n7,\"a\nb\"\n-1,c\n5,d\n4,e\n"), {{boundary}, {}});
  ASSERT_EQ(output.blocks.size(), 3);
  EXPECT_THAT(list_rows(output.blocks[0]), ElementsAre("(id)=(-1) at 3", "(id)=(4) at 5"));
  EXPECT_THAT(list_rows(output.blocks[1]), ElementsAre("(id)=(7) at 1", "(id)=(5) at 4"));
  EXPECT_EQ(output.result.record_count, 4);
  EXPECT_EQ(output.result.partition_sizes[2].entry_count, 4);
}

TEST_F(MapTaskTest, PartitionsKeysWithALongCommonPrefix) {
  const std::string prefix(40, 'p');
  const MapOutput output = map_split(make_split(fmt::format("id,name\n1,{0}a\n2,{0}c\n3,{0}d\n", prefix)),
                                     {{}, {prefix + "b", prefix + "e"}});
  EXPECT_EQ(output.result.partition_sizes[1].entry_count, 1);
  EXPECT_EQ(output.result.partition_sizes[2].entry_count, 2);
  EXPECT_EQ(output.blocks[3], "");
}

TEST_F(MapTaskTest, NumbersRecordsFromTheSequenceRange) {
  table->columns[0].default_value.kind = DefaultKind::kSequence;
  FileSplit split = make_split("name\na\nb\n");
  split.layout.sources[0].sequence_values = {.first_value = 10, .increment = -3};
  EXPECT_THAT(list_rows(map_split(split).blocks[0]), ElementsAre("(id)=(10) at 1", "(id)=(7) at 2"));
}

TEST_F(MapTaskTest, CodesTheRowsButNotTheKeysAndReportsAnErrorInALaterBatch) {
  constexpr size_t kRecordCount = 10'000;
  std::string csv = "id,name\n";
  for (size_t i = 0; i < kRecordCount; ++i) csv += fmt::format("{0},street {0}\n", i);
  const FileSplit split = make_split(csv + "x,invalid\n");
  const std::string_view symbols[] = {"street "};
  const StoredDictionary dictionary{table->columns[1].id, Dictionary::serialize_entries({}, symbols)};
  const CodedColumns coded_columns = *parse_shared_dictionaries({&dictionary, 1});
  SplitText text = *read_split(*open_file(split.file->path), {}, split.range);
  RecordEncoder encoder = *RecordEncoder::create(*split.file, split.layout);
  encoder.start_text(text);
  encoder.set_coded_columns(coded_columns);
  std::vector<Cell> cells(table->columns.size());
  for (size_t i = 0; i < kRecordCount; ++i) {
    ASSERT_TRUE(encoder.has_next_record() && encoder.encode_next_record());
    ASSERT_THAT(encoder.get_keys()[1], HasSubstr(fmt::format("street {}", i)));
    ASSERT_TRUE(TableCodec(*table).decode_row(encoder.get_row(), cells));
    const CodedString name(cells[1].bytes);
    ASSERT_EQ(name.get_code_count(), 1 + std::to_string(i).size());
    ASSERT_EQ(name.load_code(name.end - 1), '0' + i % 10);
  }
  ASSERT_TRUE(encoder.has_next_record());
  EXPECT_FALSE(encoder.encode_next_record());
  EXPECT_EQ(encoder.get_line_offset(), kRecordCount + 1);
}

TEST_F(MapTaskTest, NamesTheLineColumnAndValueOfAnError) {
  EXPECT_THAT(get_record_error("id,name\n1,\"a\nb\"\nx7,c\n"), HasSubstr("3: column \"id\", value \"x7\""));
  EXPECT_THAT(get_record_error("id,name\n1,\n"), HasSubstr("1: column \"name\", value NULL"));
  EXPECT_THAT(get_record_error("id,name\n1,caf\xe9\n"), AllOf(HasSubstr("\"caf\\xe9\""), HasSubstr("UTF8")));
  EXPECT_THAT(get_record_error("id,name\n1\n"), HasSubstr("missing data for column \"name\""));
  EXPECT_THAT(get_record_error("id,name\n1,a,b\n"), HasSubstr("extra data"));
  EXPECT_THAT(get_record_error("id,name\n1,a\n\n \nx,b\n"), HasSubstr("4: column \"id\""));
  EXPECT_THAT(get_record_error("id,name\n1,\"a\n2,b\n"), HasSubstr("1: unterminated"));
  EXPECT_EQ(get_record_error("id,name\n1,\"\"\n\n\n"), "");
}

TEST_F(MapTaskTest, WindowsGiveTheOutputOfTheWholeText) {
  std::string text = "id,name\n";
  for (int id = 0; id < 30'000; ++id) text += fmt::format("{},\"{}\"\n", id, std::string(id % 90, id % 2 ? '\n' : 'x'));
  for (const std::string& csv : {text, fmt::format("{0}x,invalid\n{0}", text)}) {
    const FileSplit split = make_split(csv);
    const MapOutput output = map_split(split);
    const TablePlan plan{PartitionBoundaries(2)};
    const MapOutput expected =
        *run_map_task({}, &plan, split, *read_split(*open_file(split.file->path), {}, split.range));
    EXPECT_EQ(output.result.record_count, 30'000);
    EXPECT_TRUE(serialize(output.result) == serialize(expected.result));
    EXPECT_TRUE(output.blocks == expected.blocks);
  }
}

TEST_F(MapTaskTest, InputChecksumCoversEveryByteThatTheSplitParses) {
  std::string text = "id,name\n";
  for (int id = 0; id < 100; ++id) text += fmt::format("{},{}\n", id, std::string(id == 50 ? 12'000 : 200, 'x'));
  const uint64_t long_name_offset = text.find("\n50,") + 4;
  const auto compute_input_checksum = [&](std::string_view csv) {
    FileSplit split = make_split(csv);
    split.range = {1000, long_name_offset, split.file->data_end, false};
    return map_split(split).result.input_checksum;
  };
  const uint64_t original_checksum = compute_input_checksum(text);
  for (size_t offset = text.find('x', 1300); offset < long_name_offset + 12'000;
       offset = text.find('x', offset + 500)) {
    std::string changed_text = text;
    changed_text[offset] = 'y';
    EXPECT_NE(compute_input_checksum(changed_text), original_checksum) << offset;
  }
}

TEST_F(MapTaskTest, SampleEstimatesTheRowCount) {
  std::string text = "id,name\n";
  for (int id = 100'000; id < 120'000; ++id) text += fmt::format("{},\"line\nbreak\"\n", id);
  const FileSplit split = make_split(text);
  const SplitSample sample = *sample_split(*open_file(split.file->path), split, {200});
  EXPECT_NEAR(sample.estimated_row_count, 20'000, 2'000);
  EXPECT_TRUE(std::ranges::is_sorted(sample.keys[0], {}, &SampledKey::key));
  EXPECT_EQ(sample.keys[1].size(), sample.keys[0].size());
}

}  // namespace
}  // namespace sidedb
