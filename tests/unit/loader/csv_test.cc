#include <random>

#include "bulk_load/formats/text_split.h"
#include "loader_fixture.h"
#include "records/csv_tokenizer.h"

namespace sidedb {
namespace {

using Record = std::vector<std::optional<std::string>>;
using Records = std::vector<Record>;

Result<Records> tokenize_text(std::string text, bool has_crlf_terminator = false) {
  Records records;
  CsvTokenizer tokenizer(TextSyntax{.has_crlf_terminator = has_crlf_terminator});
  for (tokenizer.start_text(text); !tokenizer.is_at_end();) {
    SIDEDB_ASSIGN(const auto fields, tokenizer.read_record());
    Record& record = records.emplace_back();
    for (const TextField& field : fields) {
      record.push_back(field.is_null ? std::nullopt : std::optional<std::string>(field.text));
    }
  }
  return records;
}

// Fields full of delimiters, quotes and line terminators, quoted whole or from the middle.
std::pair<std::string, Records> generate_csv(uint64_t seed, size_t record_count, bool has_crlf_terminator) {
  std::mt19937_64 random(seed);
  std::string text = "a,b,c";
  Records records(record_count);
  for (Record& record : records) {
    text += has_crlf_terminator ? "\r\n" : "\n";
    for (size_t i = 0; i < 3; ++i) {
      if (i > 0) text += ',';
      std::optional<std::string>& field = record.emplace_back();
      if (random() % 6 == 0) continue;
      field = std::string(random() % 8 == 0 ? 2 : 0, 'p');
      text += *field + '"';
      for (size_t size = random() % 40; size > 0; --size) {
        *field += "xy ,\"\n\r"[random() % 7];
        text.append(field->back() == '"' ? 2 : 1, field->back());
      }
      text += '"';
    }
  }
  return {text, records};
}

TEST(CsvTokenizerTest, FollowsPostgresqlQuotingRules) {
  EXPECT_EQ(*tokenize_text("a,,\"\", b \n"), (Records{{"a", std::nullopt, "", " b "}}));
  EXPECT_EQ(*tokenize_text("\"a\"\"b\",\"\"\"\",x\"y,\"z\n"), (Records{{"a\"b", "\"", "xy,z"}}));
  EXPECT_EQ(*tokenize_text("\"a\r\nb\",\r\n\\N,NULL", true), (Records{{"a\r\nb", std::nullopt}, {"\\N", "NULL"}}));
  EXPECT_EQ(*tokenize_text("a,"), (Records{{"a", std::nullopt}}));
  EXPECT_EQ(*tokenize_text(""), Records{});
}

TEST(CsvTokenizerTest, RejectsMalformedText) {
  EXPECT_THAT(tokenize_text("a,\"b\nc"), fails_with(ErrorCode::kBadCopyFileFormat, "unterminated"));
  EXPECT_THAT(tokenize_text("a\rb\n"), fails_with(ErrorCode::kBadCopyFileFormat, "carriage return"));
  EXPECT_THAT(tokenize_text("a\nb\r\n"), fails_with(ErrorCode::kBadCopyFileFormat, "carriage return"));
  EXPECT_THAT(tokenize_text("a\r\nb\n", true), fails_with(ErrorCode::kBadCopyFileFormat, "newline"));
  EXPECT_THAT(tokenize_text("a\r"), fails_with(ErrorCode::kBadCopyFileFormat, "carriage return"));
}

TEST(CsvTokenizerTest, CountsQuotedLines) {
  std::string text = "\"a\nb\nc\"\nd\n";
  CsvTokenizer tokenizer(TextSyntax{});
  tokenizer.start_text(text);
  ASSERT_TRUE(tokenizer.read_record());
  EXPECT_EQ(tokenizer.get_line_offset(), 3);
}

TEST(CsvTokenizerTest, QuotesAndEscapesWorkAtEveryOffsetOfABlock) {
  for (const char escape : {'"', '\\'}) {
    for (size_t size = 1; size < 200; ++size) {
      const std::string padding(size, 'x');
      std::string text = fmt::format("{0},\"{0}{1}\",\n{0}\",\"{0}\"\n{0}", padding, escape);
      CsvTokenizer tokenizer(TextSyntax{.escape = escape});
      tokenizer.start_text(text);
      std::vector<std::string> values;
      while (!tokenizer.is_at_end()) {
        const Result<std::span<const TextField>> fields = tokenizer.read_record();
        ASSERT_TRUE(fields) << size;
        for (const TextField& field : *fields) values.emplace_back(field.text);
      }
      EXPECT_EQ(values, (std::vector{padding, fmt::format("{0}\",\n{0}", padding), padding, padding}));
      EXPECT_EQ(tokenizer.get_line_offset(), 2);
    }
  }
}

TEST(CsvTokenizerTest, ReadsGeneratedRecords) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    auto [text, records] = generate_csv(seed, seed % 20, seed % 3 == 0);
    records.insert(records.begin(), {"a", "b", "c"});
    ASSERT_EQ(*tokenize_text(text, seed % 3 == 0), records) << "seed " << seed;
  }
}

using CsvSplitTest = LoaderFixture;

// The parameter is TextSyntax::has_crlf_terminator.
class CsvTerminatorSplitTest : public LoaderFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(LfAndCrlf, CsvTerminatorSplitTest, testing::Bool());

TEST_P(CsvTerminatorSplitTest, SplitsOfAnySizeCoverEachRecordOnce) {
  const auto [text, expected_records] = generate_csv(1, 60, GetParam());
  const auto file = open_file(write_file("input.csv", text));
  size_t wrong_guess_count = 0;
  for (uint64_t split_bytes = 1; split_bytes < 2 * text.size(); split_bytes += 1 + split_bytes / 8) {
    Records records;
    bool is_in_quotes = false;
    uint64_t line_count = 0;
    for (uint64_t begin = 0; begin < text.size(); begin += split_bytes) {
      SplitRange range{begin, std::min(begin + split_bytes, text.size()), text.size()};
      SplitText split = *read_split(*file, {}, range);
      const SplitSummary first_summary = split.summary;
      if (first_summary.starts_in_quotes != is_in_quotes) {
        ++wrong_guess_count;
        range.starts_in_quotes = is_in_quotes;
        split = *read_split(*file, {}, range);
      }
      std::ranges::move(*tokenize_text(split.bytes.substr(split.records_offset), GetParam()),
                        std::back_inserter(records));
      is_in_quotes ^= first_summary.has_odd_quote_count;
      line_count += first_summary.line_count;
    }
    ASSERT_EQ(records, expected_records) << "split_bytes " << split_bytes;
    ASSERT_EQ(line_count, std::ranges::count(text, '\n'));
  }
  EXPECT_GT(wrong_guess_count, 0);
}

TEST_F(CsvSplitTest, TextSplitsNeverStartAtAnEscapedNewline) {
  const std::string record = "\\\n\\\\\\\na\\\\\\\\\n";
  const std::string text = record + record + record;
  const auto file = open_file(write_file("input.txt", text));
  for (uint64_t split_bytes = 1; split_bytes <= text.size(); ++split_bytes) {
    std::string records;
    for (uint64_t begin = 0; begin < text.size(); begin += split_bytes) {
      const SplitRange range{begin, std::min(begin + split_bytes, text.size()), text.size(), false, begin == 0};
      const SplitText split = *read_split(*file, {FileFormat::kText}, range);
      records += split.bytes.substr(split.records_offset);
      ASSERT_EQ(records.size() % record.size(), 0) << "split_bytes " << split_bytes << ", begin " << begin;
    }
    ASSERT_EQ(records, text);
  }
}

TEST_F(CsvSplitTest, GuessesTheQuoteStateOfConventionalCsv) {
  const std::string text = "a,b\n1,\"x\ny\"\n2,\"say \"\"z\"\" twice\"\n3,\"end\"";
  const auto file = open_file(write_file("input.csv", text));
  for (uint64_t begin = 0; begin + 1 < text.size(); ++begin) {
    const bool is_in_quotes = std::ranges::count(text.substr(0, begin), '"') % 2 == 1;
    EXPECT_EQ(read_split(*file, {}, {begin, begin + 1, text.size()})->summary.starts_in_quotes, is_in_quotes) << begin;
  }
}

TEST_F(CsvSplitTest, ReadsALongRecordUpToTheLimit) {
  const std::string text = "a\n" + std::string(100'000, 'x') + "\ny";
  const auto file = open_file(write_file("input.csv", text));
  const SplitText complete = *read_split(*file, {}, {0, 10, text.size()});
  EXPECT_FALSE(complete.is_truncated);
  EXPECT_EQ(complete.bytes.size(), text.size() - 1);
  EXPECT_TRUE(read_split(*file, {}, {0, 10, text.size()}, 20'000)->is_truncated);
}

TEST_F(CsvSplitTest, ReportsAFileThatHasShrunk) {
  const auto file = open_file(write_file("input.csv", "a\n1\n"));
  EXPECT_THAT(read_split(*file, {}, {0, 10, 10}), fails_with(ErrorCode::kIoError, "ends before"));
}

}  // namespace
}  // namespace sidedb
