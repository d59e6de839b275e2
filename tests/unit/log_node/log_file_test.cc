#include "log_node/log_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "entry_builder.h"
#include "log_node/extent_index.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MemoryFile : public File {
 public:
  explicit MemoryFile(std::string& contents) : contents_(contents) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    EXPECT_EQ(offset % kBlockSize + buffer.size() % kBlockSize, 0);
    if (offset <= unreadable_offset && unreadable_offset - offset < buffer.size()) {
      return make_error(ErrorCode::kDataCorrupted, "Input/output error");
    }
    return contents_.copy(buffer.data(), buffer.size(), offset);
  }
  Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) override { co_return read(offset, buffer); }
  Status write(uint64_t offset, std::string_view bytes) override {
    contents_.replace(offset, bytes.size(), bytes);
    return Ok{};
  }
  Status sync() override { return Ok{}; }
  Status truncate(uint64_t size) override {
    contents_.resize(size);
    return Ok{};
  }
  Result<uint64_t> get_size() override { return contents_.size(); }

  uint64_t unreadable_offset = std::numeric_limits<uint64_t>::max();

 private:
  std::string& contents_;
};

class LogFileTest : public testing::Test {
 protected:
  // Writes one entry of term 1 up to each of end_lsns.
  void write_entries(const std::vector<uint64_t>& end_lsns) {
    LogEntries entries;
    for (const uint64_t lsn : end_lsns)
      entries.push_back(make_entry(std::exchange(end, make_position(1, lsn)), make_position(1, lsn)));
    write_batch(entries);
  }

  void write_batch(const LogEntries& entries) {
    AlignedBuffer buffer;
    const std::string_view bytes = encode_log_write(entries, file->name.salt, write_offset, buffer);
    ASSERT_TRUE(file->file->write(write_offset, bytes));
    write_offset += bytes.size();
  }

  std::vector<uint64_t> scan_end_lsns() const {
    std::vector<uint64_t> lsns;
    EXPECT_TRUE(scan_log_file(*file, 0, contents.size(), [&](const ScannedEntry& scanned) {
      const LogEntry& entry = scanned.entry;
      EXPECT_EQ(entry.bytes, make_entry(entry.get_start(), entry.get_end())->bytes);
      lsns.push_back(entry.get_end().lsn.value);
    }));
    return lsns;
  }

  ScanSummary summarize_file() const {
    return *scan_log_file(*file, 0, contents.size(), [](const ScannedEntry&) {});
  }

  ExtentIndex build_index() const {
    ExtentIndex index;
    EXPECT_TRUE(scan_log_file(*file, 0, contents.size(), [&](const ScannedEntry& scanned) {
      index.add_entry(scanned.entry, file, scanned.offset);
    }));
    return index;
  }

  std::string contents;
  std::shared_ptr<LogFile> file = std::make_shared<LogFile>(LogFileName{1, 42}, std::make_unique<MemoryFile>(contents));
  uint64_t write_offset = 0;
  LogPosition end;
};

TEST_F(LogFileTest, ReadsEntriesOfEverySizeAcrossScanWindows) {
  std::mt19937_64 random(1);
  std::vector<uint64_t> expected_lsns;
  while (contents.size() < (size_t{10} << 20)) {
    const uint64_t first_lsn = end.lsn.value + 1 + random() % 5000;
    const std::vector<uint64_t> lsns{first_lsn, first_lsn + kMaximumLogEntryBytes};
    write_entries(lsns);
    expected_lsns.insert(expected_lsns.end(), lsns.begin(), lsns.end());
  }
  EXPECT_EQ(scan_end_lsns(), expected_lsns);
}

TEST_F(LogFileTest, NeverRewritesABlock) {
  write_entries({10});
  const std::string first_write = contents;
  write_entries({20});
  EXPECT_EQ(first_write.size(), kBlockSize);
  EXPECT_TRUE(contents.starts_with(first_write));
}

TEST_F(LogFileTest, IgnoresTheContentsOfARecycledFile) {
  for (const uint64_t lsn : {10, 20, 30}) write_entries({lsn});
  file->name.salt = 43;
  EXPECT_THAT(scan_end_lsns(), IsEmpty());
  write_offset = 0;
  write_entries({40});
  EXPECT_THAT(scan_end_lsns(), ElementsAre(40));
}

TEST_F(LogFileTest, IgnoresAnEntryAtAnotherOffset) {
  write_entries({10});
  contents += contents;
  EXPECT_THAT(scan_end_lsns(), ElementsAre(10));
}

TEST_F(LogFileTest, IgnoresTheRestOfATornWrite) {
  write_entries({10});
  // The second entry of this write starts at a block boundary.
  write_entries({10 + kBlockSize - get_stored_size({}), 9000});
  ASSERT_EQ(scan_end_lsns().size(), 3);
  contents.replace(kBlockSize, kBlockSize, kBlockSize, '\0');
  EXPECT_THAT(scan_end_lsns(), ElementsAre(10));
}

TEST_F(LogFileTest, ContinuesAtTheWriteAfterADamagedEntry) {
  for (const uint64_t lsn : {10, 20, 30}) write_entries({lsn});
  for (size_t offset = kBlockSize; offset < kBlockSize + get_stored_size({}) + 10; ++offset) {
    contents[offset] ^= 1;
    EXPECT_THAT(scan_end_lsns(), ElementsAre(10, 30)) << "offset " << offset;
    contents[offset] ^= 1;
  }
}

TEST_F(LogFileTest, ShowsTheLastWriteWhicheverByteIsDamaged) {
  const size_t header_size = get_stored_size({});
  // The trailer shares a block with the entry, barely fits, and needs a block of its own.
  for (const uint64_t size :
       {size_t{10}, kBlockSize - header_size - 24, kBlockSize - header_size - 23, kBlockSize - header_size}) {
    const size_t begin_offset = contents.size();
    write_entries({end.lsn.value + size});
    for (size_t offset = begin_offset; offset < contents.size(); ++offset) {
      contents[offset] ^= 1;
      const std::vector<uint64_t> lsns = scan_end_lsns();
      ASSERT_TRUE(std::ranges::count(lsns, end.lsn.value) > 0 || summarize_file().last_write_end == end) << offset;
      contents[offset] ^= 1;
    }
  }
}

TEST_F(LogFileTest, SkipsAnUnreadableBlockAndReportsItAfterTheLastWrite) {
  for (const uint64_t lsn : {10, 20, 30}) write_entries({lsn});
  uint64_t& unreadable_offset = dynamic_cast<MemoryFile&>(*file->file).unreadable_offset;
  unreadable_offset = kBlockSize;
  EXPECT_THAT(scan_end_lsns(), ElementsAre(10, 30));
  EXPECT_FALSE(summarize_file().has_unreadable_tail);
  unreadable_offset = 2 * kBlockSize;
  EXPECT_THAT(scan_end_lsns(), ElementsAre(10, 20));
  EXPECT_TRUE(summarize_file().has_unreadable_tail);
}

TEST_F(LogFileTest, ReturnsOnlyWrittenEntriesAfterRandomDamage) {
  std::mt19937_64 random(2);
  for (uint64_t lsn = 3000; lsn < 100'000; lsn += 3000) write_entries({lsn - 1000, lsn});
  const std::string intact_contents = contents;
  const std::vector<uint64_t> written_lsns = scan_end_lsns();
  for (int round = 0; round < 500; ++round) {
    contents = intact_contents.substr(0, 1 + random() % intact_contents.size());
    for (int i = 0; i < 20; ++i) contents[random() % contents.size()] = static_cast<char>(random());
    EXPECT_TRUE(std::ranges::includes(written_lsns, scan_end_lsns()));
  }
}

TEST_F(LogFileTest, ReportsADamagedEntryInAnExtentInsteadOfOmittingIt) {
  for (const uint64_t lsn : {10, 20, 30}) write_entries({lsn});
  const LogExtent extent = *build_index().find_extent(Lsn(0));
  ASSERT_EQ(read_extent(extent, Lsn(10))->size(), 2);
  contents[kBlockSize + 50] ^= 1;
  EXPECT_TRUE(read_extent(extent, Lsn(10)).has_error(ErrorCode::kDataCorrupted));
}

TEST_F(LogFileTest, HidesSupersededEntries) {
  write_entries({10, 20, 30});
  write_batch({make_entry(make_position(1, 10), make_position(2, 15))});
  const ExtentIndex index = build_index();
  EXPECT_EQ(read_extent(*index.find_extent(Lsn(0)), Lsn(0))->back()->get_end(), make_position(1, 10));
  EXPECT_EQ(read_extent(*index.find_extent(Lsn(10)), Lsn(10))->back()->get_end(), make_position(2, 15));
  EXPECT_EQ(index.find_extent(Lsn(15)), nullptr);
}

TEST(LogFileName, AcceptsOnlyItsOwnFormat) {
  EXPECT_EQ(parse_log_file_name(format_log_file_name({7, 9}))->salt, 9);
  for (const char* text : {"control", "log-7-9", "log-0000000000000007-0000000000000009.tmp", "log--"}) {
    EXPECT_FALSE(parse_log_file_name(text)) << text;
  }
}

}  // namespace
}  // namespace sidedb
