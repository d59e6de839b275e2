#include "runtime/system_environment.h"
#include "runtime/socket_network.h"
#include "unit/runtime/secret_directory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "common/bytes.h"
#include "runtime/core_affinity.h"
#include "runtime/file_system.h"
#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace sidedb {
namespace {

class SystemEnvironmentTest : public testing::Test {
 protected:
  ~SystemEnvironmentTest() override { environment_->stop(); }

  // An unlinked file in which each block starts with its index.
  static std::unique_ptr<File> create_numbered_file(size_t block_count) {
    const std::string path = fmt::format("{}numbered-blocks-{}", testing::TempDir(), getpid());
    std::unique_ptr<File> file = *get_system_file_system().open_file(path, OpenMode::kCreate, Caching::kDirect);
    EXPECT_TRUE(get_system_file_system().remove_path(path));
    const AlignedBuffer buffer(block_count * kBlockSize);
    std::ranges::fill(buffer.get_span(), 0);
    for (size_t i = 0; i < block_count; ++i) store_fixed(&buffer.get_span()[i * kBlockSize], i);
    EXPECT_TRUE(file->write(0, buffer.get_view()));
    return file;
  }

  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
};

Task<size_t> read_block_index(File& file, size_t block) {
  const AlignedBuffer buffer(kBlockSize);
  EXPECT_EQ(*co_await file.read_async(block * kBlockSize, buffer.get_span()), kBlockSize);
  co_return load_fixed<size_t>(buffer.get_view().data());
}

TEST_F(SystemEnvironmentTest, CompletesMoreConcurrentReadsThanTheKernelQueueHolds) {
  constexpr size_t kBlockCount = 1000;
  const std::unique_ptr<File> file = create_numbered_file(kBlockCount);
  const std::vector<size_t> indexes = run_synchronously(loop_, [&] {
    std::vector<Task<size_t>> reads;
    reads.reserve(kBlockCount);
    for (size_t i = 0; i < kBlockCount; ++i) reads.push_back(read_block_index(*file, i));
    return wait_for_all(std::move(reads));
  });
  for (size_t i = 0; i < kBlockCount; ++i) ASSERT_EQ(indexes[i], i);
}

TEST_F(SystemEnvironmentTest, AsynchronousReadReportsTheEndOfTheFileAndErrors) {
  const std::unique_ptr<File> file = create_numbered_file(2);
  const AlignedBuffer buffer(4 * kBlockSize);
  const auto read_at = [&](uint64_t offset) {
    return run_synchronously(loop_, [&] { return file->read_async(offset, buffer.get_span()); });
  };
  EXPECT_EQ(*read_at(kBlockSize), kBlockSize);
  EXPECT_EQ(*read_at(2 * kBlockSize), 0);
  EXPECT_TRUE(read_at(uint64_t{1} << 63).has_error(ErrorCode::kIoError));
  EXPECT_EQ(*read_at(0), 2 * kBlockSize);
}

// A read of this file at an unmapped address fails with EIO.
TEST_F(SystemEnvironmentTest, ReportsAnUnreadableSectorAsCorruptionOfItsFile) {
  const auto file = *get_system_file_system().open_file("/proc/self/mem", OpenMode::kRead, Caching::kBuffered);
  std::string buffer(1, '\0');
  const Error error = file->read(0, buffer).get_error();
  EXPECT_EQ(error.code, ErrorCode::kDataCorrupted);
  EXPECT_EQ(error.detail, "/proc/self/mem");
}

// Linux sends SIGIO if another process, such as a backup, opens a removed file while the releaser holds its lease.
TEST_F(SystemEnvironmentTest, ReleaseOfARemovedFileIgnoresTheLeaseBreakSignal) {
  const std::string path = fmt::format("{}leased-file-{}", testing::TempDir(), getpid());
  ASSERT_TRUE(replace_file(get_system_file_system(), path, std::string(size_t{4} << 20, 'x')));
  ASSERT_TRUE(get_system_file_system().remove_path(path));
  EXPECT_EQ(std::raise(SIGIO), 0);  // the default action terminates the process
}

TEST_F(SystemEnvironmentTest, RemovedFileStaysWholeWhileItIsOpenAndIsThenReleased) {
  const auto count_removed_files = [] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
      std::error_code error;
      return std::filesystem::read_symlink(entry, error).string().find("removed-blocks") != std::string::npos;
    });
  };
  FileSystem& file_system = get_system_file_system();
  const std::string contents(size_t{4} << 20, 'x');
  const auto create_removed_file = [&](int number) {
    const std::string path = fmt::format("{}removed-blocks-{}-{}", testing::TempDir(), getpid(), number);
    EXPECT_TRUE(replace_file(file_system, path, contents));
    std::unique_ptr<File> file = *file_system.open_file(path, OpenMode::kRead, Caching::kBuffered);
    EXPECT_TRUE(file_system.remove_path(path));
    EXPECT_FALSE(std::filesystem::exists(path));
    return file;
  };
  std::unique_ptr<File> open_file = create_removed_file(1);
  create_removed_file(2);
  // The test's timeout reports a file that is never released. Two descriptors of the open file remain.
  while (count_removed_files() > 2) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(*open_file->get_size(), contents.size());
  open_file.reset();
  while (count_removed_files() > 0) std::this_thread::sleep_for(10ms);
}

struct StreamPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

Task<StreamPair> connect_streams(std::string listening_host = "127.0.0.1") {
  Network& network = get_environment().get_network();
  const std::unique_ptr<Listener> listener = *network.listen({listening_host, 0});
  const Address address{"127.0.0.1", listener->get_port()};
  StreamPair streams;
  streams.client = *co_await network.connect(address, 60s);
  streams.server = *co_await listener->accept(get_current_loop());
  co_return streams;
}

TEST_F(SystemEnvironmentTest, ReportsAnEndOfStreamThatArrivedWithTheLastBytes) {
  ASSERT_TRUE(set_node_credentials(SecretDirectory('a').get_path()));
  // Only the first listener has a Unix socket, so the second connection falls back to TCP.
  for (const char* host : {"127.0.0.1", "0.0.0.0"})
    run_synchronously(loop_, [&]() -> Task<> {
      const StreamPair streams = co_await connect_streams(host);
      EXPECT_TRUE(co_await streams.client->write("last"));
      streams.client->close();
      std::array<char, 16> buffer;
      EXPECT_EQ(*co_await streams.server->read_some(buffer), 4);
      EXPECT_TRUE((co_await streams.server->read_some(buffer)).has_error(ErrorCode::kUnavailable));
    });
  EXPECT_TRUE(set_node_credentials(""));
}

TEST_F(SystemEnvironmentTest, ClosingAStreamFailsItsPendingReadAndWrite) {
  run_synchronously(loop_, []() -> Task<> {
    const StreamPair streams = co_await connect_streams();
    const std::string unsendable_bytes(size_t{64} << 20, 'x');
    std::array<char, 16> buffer;
    const Future<Status> write = start_task(streams.client->write(unsendable_bytes));
    const Future<Result<size_t>> read = start_task(streams.client->read_some(buffer));
    EXPECT_FALSE(write.is_ready());
    streams.client->close();
    EXPECT_TRUE((co_await write).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE((co_await read).has_error(ErrorCode::kUnavailable));
  });
}

TEST_F(SystemEnvironmentTest, RunsTimersAndReadsWhileATaskKeepsYielding) {
  run_synchronously(loop_, []() -> Task<> {
    const StreamPair streams = co_await connect_streams();
    std::array<char, 16> buffer;
    const Future<Result<size_t>> read = start_task(streams.server->read_some(buffer));
    get_current_loop().start_timer(get_monotonic_time() + 1ms, [&] { start_task(streams.client->write("x")); });
    while (!read.is_ready()) co_await yield_to_loop();
    EXPECT_EQ(*co_await read, 1);
  });
}

TEST_F(SystemEnvironmentTest, NotifierKeepsOneNotification) {
  Notifier notifier;
  const auto wait_for = [&](Duration timeout) {
    return run_synchronously(loop_, [&] { return notifier.wait_for(timeout); });
  };
  notifier.notify();
  notifier.notify();
  EXPECT_TRUE(wait_for(1ms));
  EXPECT_FALSE(wait_for(1ms));
  const std::jthread notifying_thread([&] { notifier.notify(); });
  EXPECT_TRUE(wait_for(1h));
}

TEST_F(SystemEnvironmentTest, DedicatesCoresOnlyIfThereIsAboutOnePerLoop) {
  const size_t core_count = count_allowed_cores();
  EXPECT_TRUE(select_allowed_cores(1, core_count).has_error(ErrorCode::kInvalidParameterValue));
  if (core_count < 2) GTEST_SKIP() << "pinning needs two cores";
  std::vector<EventLoop*> loops(core_count + 1);
  for (EventLoop*& loop : loops) loop = &environment_->create_event_loop("pinned", Priority::kForeground);
  const auto count_cores_of_first_loop = [&] {
    return run_synchronously(*loops.front(), []() -> Task<size_t> { co_return count_allowed_cores(); });
  };
  environment_->dedicate_cores(loops);
  EXPECT_EQ(count_cores_of_first_loop(), core_count);
  environment_->dedicate_cores(std::span(loops).first(core_count));
  EXPECT_EQ(count_cores_of_first_loop(), 1);
}

}  // namespace
}  // namespace sidedb
