#include <random>

#include "loader/worker/columnar_entries.h"
#include "loader/worker/partition_sorter.h"
#include "loader/worker/shuffle_store.h"
#include "loader_fixture.h"

namespace sidedb {
namespace {

using testing::UnorderedElementsAreArray;

class ShuffleBlockTest : public testing::TestWithParam<ShuffleEncoding> {};

TEST_P(ShuffleBlockTest, KeepsIncompressibleEntries) {
  std::string block;
  append_shuffle_block(block, "entries", GetParam());
  EXPECT_EQ(*decode_shuffle_block(block), "entries");
}

TEST_P(ShuffleBlockTest, DetectsEveryFlippedByteAndTruncation) {
  std::string block;
  append_shuffle_block(block, std::string(300, 'x') + "entries", GetParam());
  EXPECT_EQ(block.size() < 300, GetParam() == ShuffleEncoding::kCompressed);
  ASSERT_EQ(*decode_shuffle_block(block), std::string(300, 'x') + "entries");
  for (size_t i = 0; i < block.size(); ++i) {
    std::string damaged_block = block;
    damaged_block[i] ^= 1;
    EXPECT_TRUE(decode_shuffle_block(damaged_block).has_error(ErrorCode::kDataCorrupted));
    EXPECT_TRUE(decode_shuffle_block(block.substr(0, i)).has_error(ErrorCode::kDataCorrupted));
  }
}

INSTANTIATE_TEST_SUITE_P(Encodings, ShuffleBlockTest,
                         testing::Values(ShuffleEncoding::kCompressed, ShuffleEncoding::kPlain));

// Keys of any size, and rows with integers, coded strings, text and a column of mixed kinds.
std::string make_varied_entries(size_t entry_count) {
  std::mt19937_64 random(entry_count);
  std::string entries;
  for (size_t i = 0; i < entry_count; ++i) {
    std::string codes;
    for (uint64_t count = random() % 6; count > 0; --count) append_fixed<uint16_t>(codes, random() % 4096);
    const std::string text = std::to_string(random());
    const std::array mixed{Cell{}, Cell::make_null(), Cell::make_integer(random()), Cell::make_bytes(text)};
    std::string row;
    RowWriter writer(row);
    writer.append_cell(ColumnId(1), Cell::make_integer(-1'000'000'000 + random() % 100));
    if (i > 300) writer.append_cell(ColumnId(2), Cell::make_bytes(text));
    writer.append_cell(ColumnId(3), Cell::make_bytes(codes));
    writer.append_cell(ColumnId(90), mixed[random() % 4]);
    append_shuffle_entry(entries, {std::string(random() % 12, '\0') + text.substr(random() % 16), row, {7, i}});
  }
  return entries;
}

TEST(ColumnarEntriesTest, RestoresEntriesFromFewerBytes) {
  for (const size_t entry_count : {100, 256, 257, 1000}) {
    const std::string entries = make_varied_entries(entry_count);
    const std::string columnar = encode_columnar_entries(entries).value();
    EXPECT_EQ(decode_columnar_entries(columnar, entries.size()), entries);
    std::string block;
    append_shuffle_block(block, entries, ShuffleEncoding::kCompressed);
    EXPECT_LT(block.size(), entries.size());
    EXPECT_EQ(*decode_shuffle_block(block), entries);
  }
}

TEST(ColumnarEntriesTest, RejectsTruncatedInputAndStaysInsideDamagedInput) {
  const std::string entries = make_varied_entries(20);
  const std::string columnar = encode_columnar_entries(entries).value();
  for (size_t i = 0; i < columnar.size(); ++i) {
    EXPECT_EQ(decode_columnar_entries(columnar.substr(0, i), entries.size()), std::nullopt);
    std::string damaged = columnar;
    damaged[i] = static_cast<char>(~damaged[i]);
    EXPECT_EQ(decode_columnar_entries(damaged, entries.size()).value_or(entries).size(), entries.size());
  }
}

class PartitionSorterTest : public LoaderFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(PartitionSorterTest, ReturnsEveryEntryInKeyOrder) {
  const uint64_t budget_bytes = GetParam();
  SpillDirectory spill_directory{file_system, directory / "spill"};
  PartitionSorter sorter(spill_directory, budget_bytes);
  std::mt19937_64 random(budget_bytes);
  std::vector<std::pair<std::string, std::string>> expected_entries;
  for (int block = 0; block < 100; ++block) {
    std::string entries;
    for (int i = 0; i < 200; ++i) {
      // Keys of zero bytes differ only in their length, and long ones only after their prefix.
      const std::string key =
          std::string(1 + block / 5 + random() % 24, '\0') + std::string(random() % 3, 'a' + random() % 26);
      expected_entries.emplace_back(key, std::string(random() % 200, 'r') + std::to_string(random()));
      append_shuffle_entry(entries, {key, expected_entries.back().second});
    }
    const auto buffer = std::make_shared<const std::string>(std::move(entries));
    ASSERT_TRUE(sorter.add_entries(*buffer, buffer));
  }
  ASSERT_TRUE(sorter.finish());

  std::vector<std::pair<std::string, std::string>> entries;
  while (const ShuffleEntry* entry = *sorter.read_next()) entries.emplace_back(entry->key, entry->row);
  EXPECT_TRUE(std::ranges::is_sorted(entries, {}, [](const auto& entry) { return std::string_view(entry.first); }));
  std::ranges::sort(entries);
  std::ranges::sort(expected_entries);
  EXPECT_EQ(entries, expected_entries);
  EXPECT_EQ(spill_directory.written_bytes > 0, budget_bytes < 2'000'000);
}

INSTANTIATE_TEST_SUITE_P(Budgets, PartitionSorterTest, testing::Values(1, 700'000, 100'000'000));

class ShuffleStoreTest : public LoaderFixture {
 protected:
  static constexpr uint32_t kOutputCount = 12;
  static constexpr uint32_t kPartitionCount = 5;
  static constexpr uint64_t kBudgetBytes = 2'000'000;

  static std::string make_block(uint32_t split, uint32_t partition) {
    return std::string(partition * 50'001, static_cast<char>('a' + split));
  }

  static Task<std::vector<std::string>> read_partition(ShuffleStore& store, LoadId load, uint32_t partition) {
    FetchShuffleBlocks request{load, partition};
    for (uint32_t split = 0; split < kOutputCount; ++split) request.outputs.push_back({split, 0});
    std::vector<std::string> blocks;
    while (!request.outputs.empty()) {
      const ShuffleBlocks response = *co_await store.read_blocks(request);
      ByteReader reader(response.bytes);
      for (const uint64_t size : response.block_sizes) blocks.emplace_back(reader.read_bytes(size));
      request.outputs.erase(request.outputs.begin(), request.outputs.begin() + std::ssize(response.block_sizes));
    }
    co_return blocks;
  }
};

TEST_F(ShuffleStoreTest, ServesResidentAndSpilledBlocksUntilTheLoadIsRemoved) {
  const auto environment = SystemEnvironment::create();
  SpillDirectory spill_directory{file_system, directory / "spill"};
  ShuffleStore store(spill_directory, environment->create_thread_pool("io", 1, Priority::kForeground), kBudgetBytes);
  const LoadId load(7);

  run_synchronously(environment->create_event_loop("test", Priority::kForeground), [&]() -> Task<> {
    std::vector<std::vector<std::string>> expected_blocks(kPartitionCount);
    for (uint32_t split = 0; split < kOutputCount; ++split) {
      MapBlocks blocks;
      for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
        blocks.push_back(expected_blocks[partition].emplace_back(make_block(split, partition)));
      }
      EXPECT_TRUE(co_await store.add_output(load, {split, 0}, std::move(blocks)));
      EXPECT_LE(store.get_resident_bytes(), kBudgetBytes);
    }
    EXPECT_GT(spill_directory.used_bytes, 0);
    EXPECT_TRUE(std::filesystem::is_empty(spill_directory.path));
    for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const std::vector<std::string> blocks = co_await read_partition(store, load, partition);
      EXPECT_THAT(blocks, UnorderedElementsAreArray(expected_blocks[partition]));
    }
    const FetchShuffleBlocks other_attempt{load, 0, {{0, 1}}};
    EXPECT_TRUE((co_await store.read_blocks(other_attempt)).has_error(ErrorCode::kUndefinedObject));

    store.remove_load(load);
    EXPECT_EQ(store.get_resident_bytes(), 0);
    while (spill_directory.used_bytes > 0) co_await sleep_for(1ms);
  });
  environment->stop();
}

TEST_F(ShuffleStoreTest, StaysWithinItsBudgetWhenTheIndexesOfItsSpillsExceedIt) {
  constexpr uint32_t kManyPartitionCount = 3000;
  constexpr uint64_t kSmallBudgetBytes = 200'000;
  const auto make_sparse_block = [](uint32_t split, uint32_t partition) {
    return partition % 7 == 0 || (split + partition) % 3 == 0 ? std::string() : fmt::format("{}/{}", split, partition);
  };
  const auto environment = SystemEnvironment::create();
  SpillDirectory spill_directory{file_system, directory / "spill"};
  ShuffleStore store(spill_directory, environment->create_thread_pool("io", 1, Priority::kForeground),
                     kSmallBudgetBytes);
  const LoadId load(7);

  run_synchronously(environment->create_event_loop("test", Priority::kForeground), [&]() -> Task<> {
    for (uint32_t split = 0; split < kOutputCount; ++split) {
      MapBlocks blocks;
      for (uint32_t partition = 0; partition < kManyPartitionCount; ++partition)
        blocks.push_back(make_sparse_block(split, partition));
      EXPECT_TRUE(co_await store.add_output(load, {split, 0}, std::move(blocks)));
      EXPECT_LE(store.get_resident_bytes(), kSmallBudgetBytes);
    }
    for (const uint32_t partition : {0U, 1U, 1499U, kManyPartitionCount - 1}) {
      std::vector<std::string> expected_blocks(kOutputCount);
      for (uint32_t split = 0; split < kOutputCount; ++split)
        expected_blocks[split] = make_sparse_block(split, partition);
      const std::vector<std::string> blocks = co_await read_partition(store, load, partition);
      EXPECT_EQ(blocks, expected_blocks);
    }
    store.remove_load(load);
    EXPECT_EQ(store.get_resident_bytes(), 0);
    while (spill_directory.used_bytes > 0) co_await sleep_for(1ms);
  });
  environment->stop();
}

}  // namespace
}  // namespace sidedb
