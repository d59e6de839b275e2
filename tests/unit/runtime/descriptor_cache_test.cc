#include "runtime/descriptor_cache.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <random>
#include <thread>

#include "common/bytes.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr size_t kCapacity = 4;

class DescriptorCacheTest : public testing::Test {
 protected:
  DescriptorCacheTest() { EXPECT_TRUE(cache_.create_directories(directory_)); }
  ~DescriptorCacheTest() override { std::filesystem::remove_all(directory_); }

  std::string get_path(size_t number) const { return fmt::format("{}/{}", directory_, number); }

  // Each file has one block, which starts with its number.
  void create_files(size_t count) {
    while (files_.size() < count) {
      const size_t number = files_.size();
      files_.push_back(*cache_.open_file(get_path(number), OpenMode::kCreate, Caching::kDirect));
      write_number(*files_.back(), number);
    }
  }

  static void write_number(File& file, size_t number) {
    const AlignedBuffer buffer(kBlockSize);
    std::ranges::fill(buffer.get_span(), 0);
    store_fixed(buffer.get_span().data(), number);
    EXPECT_TRUE(file.write(0, buffer.get_view()));
  }

  static Result<size_t> read_number(File& file) {
    const AlignedBuffer buffer(kBlockSize);
    SIDEDB_TRY(file.read(0, buffer.get_span()));
    return load_fixed<size_t>(buffer.get_view().data());
  }

  void expect_own_numbers() {
    for (size_t i = 0; i < files_.size(); ++i) EXPECT_EQ(*read_number(*files_[i]), i);
  }

  size_t count_descriptors() const {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code error;
      return std::filesystem::read_symlink(entry, error).string().starts_with(directory_ + "/");
    });
  }

  const std::string directory_ = fmt::format("{}descriptor-cache-{}", testing::TempDir(), getpid());
  DescriptorCache cache_{get_system_file_system(), kCapacity};
  std::vector<std::unique_ptr<File>> files_;
};

TEST_F(DescriptorCacheTest, ReadsAndWritesMoreFilesThanItHasDescriptors) {
  create_files(50);
  expect_own_numbers();
  write_number(*files_[0], 100);
  EXPECT_TRUE(files_[1]->sync());
  EXPECT_EQ(*read_number(*files_[0]), 100);
  EXPECT_EQ(count_descriptors(), kCapacity);
  files_.clear();
  EXPECT_EQ(count_descriptors(), 0);
}

TEST_F(DescriptorCacheTest, FileWithoutADescriptorSurvivesRenameReplacementAndRemoval) {
  create_files(50);
  ASSERT_TRUE(cache_.rename_file(get_path(1), get_path(2)));
  ASSERT_TRUE(cache_.remove_path(get_path(3)));
  for (int round = 0; round < 2; ++round) expect_own_numbers();
  EXPECT_EQ(count_descriptors(), kCapacity + 2);
}

TEST_F(DescriptorCacheTest, PostponesARemovalThatWouldKeepTooManyDescriptors) {
  create_files(50);
  for (size_t i = 0; i < kCapacity; ++i) ASSERT_TRUE(cache_.remove_path(get_path(i)));
  EXPECT_TRUE(cache_.remove_path(get_path(10)).has_error(ErrorCode::kInsufficientResources));
  expect_own_numbers();
  files_[0].reset();
  EXPECT_TRUE(cache_.remove_path(get_path(10)));
}

TEST_F(DescriptorCacheTest, FileThatHasDisappearedIsCorruptAndCanBeRemoved) {
  create_files(50);
  std::filesystem::remove(get_path(0));
  const Error error = read_number(*files_[0]).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDataCorrupted);
  EXPECT_EQ(error.detail, get_path(0));
  EXPECT_TRUE(cache_.remove_path(get_path(0)));
}

TEST_F(DescriptorCacheTest, ConcurrentReadsGetTheirOwnFileDuringRenames) {
  create_files(12);
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (uint32_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([this, seed] {
      std::mt19937 random(seed);
      for (int i = 0; i < 300; ++i) {
        const size_t number = random() % files_.size();
        EXPECT_EQ(*read_number(*files_[number]), number);
      }
    });
  }
  for (size_t i = 0; i < 120; ++i) EXPECT_TRUE(cache_.rename_file(get_path(i), get_path(i + files_.size())));
}

}  // namespace
}  // namespace sidedb
