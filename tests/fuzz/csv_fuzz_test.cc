// Mutated text files with a column of every type, through the header parser, the key sampler and the map task.
#include "bulk_load/input/file_description.h"
#include "bulk_load/input/key_sampler.h"
#include "fuzz/mutator.h"
#include "loader/worker/map_task.h"
#include "types/utf8.h"

namespace sidedb {
namespace {

constexpr const char* kPath = "/input/file.csv";
constexpr size_t kRecordCount = 3;

const std::pair<SqlType, std::string_view> kFields[] = {
    {{TypeId::kBigint}, "-9223372036854775807"},
    {make_string_type(TypeId::kVarchar, 12), "\"é \"\"a\"\",\r\nb\""},
    {make_numeric_type(12, 2), "1234567890.125"},
    {{TypeId::kNumeric}, "1e-30"},
    {make_string_type(TypeId::kChar, 3), "\"\""},
    {{TypeId::kBoolean}, "yes"},
    {{TypeId::kSmallint}, "32767"},
    {{TypeId::kInteger}, ""},
    {{TypeId::kReal}, "3.4e38"},
    {{TypeId::kDouble}, "-Infinity"},
    {{TypeId::kBytea}, "\\x00ff"},
    {{TypeId::kDate}, "2024-02-29"},
    {{TypeId::kTimestamp}, "294276-12-31 23:59:59.999999"},
    {{TypeId::kTimestampTz}, "2024-01-02T03:04:05+05:30"},
    {{TypeId::kUuid}, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
    {{TypeId::kInterval}, "178956970 years 3 days 04:05"},
    {{TypeId::kJsonb}, R"("{""a"": [1.5, null]}")"}};

class CsvFuzzTest : public testing::Test, public FuzzTest {
 protected:
  CsvFuzzTest() {
    std::string header;
    std::string record;
    for (const auto& [type, text] : kFields) {
      const ColumnId id(table->columns.size() + 1);
      table->columns.push_back({id, fmt::format("c{}", id), type, id.value <= 2});
      header += table->columns.back().name + ",";
      record += fmt::format("{},", text);
    }
    header.back() = record.back() = '\n';
    intact_texts = {{FileFormat::kCsv, header}, {FileFormat::kText, "c1\tc2\tc3\tc11\n"}};
    for (size_t i = 0; i < kRecordCount; ++i) {
      intact_texts[FileFormat::kCsv] += record;
      intact_texts[FileFormat::kText] += "1\t\\303\\xa9\\n\t\\N\t\\\\x00\n";
      intact_texts[FileFormat::kJsonLines] +=
          R"({"c1": 1, "c2": "\u00e9\n", "c4": 1e-3, "c6": true, "c8": null, "c17": {"a": [1]}})"
          "\n";
    }
    SIDEDB_CHECK(file_system->create_directories("/input"));
  }

  // Maps the file as two splits, and returns its record count.
  Result<uint64_t> map_file(FileFormat format, std::string_view text) {
    SIDEDB_TRY(replace_file(*file_system, kPath, text));
    SIDEDB_ASSIGN(const auto file, file_system->open_file(kPath, OpenMode::kRead, Caching::kBuffered));
    SIDEDB_ASSIGN(const auto inputs, describe_input_file(*file, kPath, {.format = format}));
    const InputFile& input = inputs.front();
    SIDEDB_ASSIGN(const RowLayout layout, bind_header(input, table, {}));
    FileSplit split{std::make_shared<InputFile>(input), {0, input.data_begin, input.data_end, false}, layout};
    const TablePlan plan{PartitionBoundaries(2)};
    SplitRange& range = split.range;
    uint64_t record_count = 0;
    const uint64_t boundary = input.data_begin + mutator.draw_integer(input.data_end - input.data_begin + 1);
    for (const uint64_t end : {boundary, input.data_end}) {
      range.begin = std::exchange(range.end, end);
      range.starts_at_record = range.begin == input.data_begin;
      if (range.begin == range.end) continue;
      SIDEDB_TRY(sample_split(*file, split, {3}));
      SIDEDB_ASSIGN(SplitText split_text, read_split(*file, input.syntax, range));
      SIDEDB_ASSIGN(const MapOutput output, run_map_task({}, &plan, split, std::move(split_text)));
      const MapResult& result = output.result;
      if (result.record_error) return result.record_error->error;
      record_count += result.record_count;
      range.starts_in_quotes = result.summary.starts_in_quotes != result.summary.has_odd_quote_count;
    }
    return record_count;
  }

  EventQueue events{1};
  SimulatedDisk disk{events};
  std::unique_ptr<FileSystem> file_system = disk.create_file_system([] { return true; });
  std::shared_ptr<Table> table = std::make_shared<Table>(
      Table{.id = MapId(1),
            .name = "items",
            .primary_key = {{ColumnId(1)}, {ColumnId(2)}},
            .indexes = {{MapId(2), "index", {{ColumnId(3), true}, {ColumnId(4), true, true}, {ColumnId(11), true}}}}});
  std::map<FileFormat, std::string> intact_texts;
};

TEST_P(CsvFuzzTest, OutcomeDoesNotDependOnTheSplitBoundary) {
  for (const auto& [format, text] : intact_texts) ASSERT_EQ(*map_file(format, text), kRecordCount);
  for (size_t i = 0; i < 3000; ++i) {
    const auto& [format, intact_text] = *std::next(intact_texts.begin(), i % intact_texts.size());
    std::string text = intact_text;
    mutator.mutate_value(text);
    const auto describe_outcome = [&] {
      const Result<uint64_t> record_count = map_file(format, text);
      return record_count ? std::to_string(*record_count) : record_count.get_error().message;
    };
    const std::string outcome = describe_outcome();
    ASSERT_TRUE(validate_utf8(outcome)) << outcome;
    ASSERT_EQ(outcome, describe_outcome()) << text;
  }
}

SIDEDB_INSTANTIATE_FUZZ_TEST(CsvFuzzTest, 2);

}  // namespace
}  // namespace sidedb
