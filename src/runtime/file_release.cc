#include "runtime/file_release.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>

#include <condition_variable>
#include <csignal>
#include <list>
#include <mutex>
#include <thread>

#include "runtime/open_file_limit.h"
#include "runtime/system_clock.h"
#include "runtime/token_bucket.h"

namespace sidedb {
namespace {

constexpr off_t kStepBytes = off_t{1} << 20;
// A longer step has waited for other requests.
constexpr Duration kMaximumStepCost = 4ms;
constexpr Duration kPollInterval = 100ms;
// The share of the disk's time. It grows by 1 for each kBacklogBytes that wait, which bounds the unreleased space.
constexpr double kMinimumShare = 0.25;
constexpr double kBacklogBytes = uint64_t{4} << 30;

struct RemovedFile {
  FileDescriptor descriptor;
  struct stat attributes;
};

enum class FileUse : uint8_t { kNone, kOpenElsewhere, kUnknown };

// Linux grants a write lease only on a file that has no other open file description, in any process.
FileUse find_other_use(const RemovedFile& file) {
  if (fcntl(file.descriptor.get_number(), F_SETLEASE, F_WRLCK) != 0) {
    return errno == EAGAIN ? FileUse::kOpenElsewhere : FileUse::kUnknown;
  }
  fcntl(file.descriptor.get_number(), F_SETLEASE, F_UNLCK);
  return FileUse::kNone;
}

class FileReleaser {
 public:
  FileReleaser() {
    // Linux sends it if another process opens a file while find_other_use() has its lease.
    std::signal(SIGIO, SIG_IGN);
    std::thread([this] { release_files(); }).detach();
  }

  void add_file(RemovedFile file) {
    const std::scoped_lock lock(mutex_);
    if (file_count_ >= get_released_descriptor_limit()) return;
    ++file_count_;
    new_files_.push_back(std::move(file));
    file_added_.notify_one();
  }

 private:
  void release_files() {
    pthread_setname_np(pthread_self(), "file-release");
    for (std::list<RemovedFile> open_files;;) {
      if (!open_files.empty()) std::this_thread::sleep_for(kPollInterval);
      {
        std::unique_lock lock(mutex_);
        file_added_.wait(lock, [&] { return !new_files_.empty() || !open_files.empty(); });
        open_files.splice(open_files.end(), new_files_);
      }
      std::list<RemovedFile> closed_files;
      off_t backlog_bytes = 0;
      for (auto file = open_files.begin(); file != open_files.end();) {
        const auto current = file++;
        const FileUse use = find_other_use(*current);
        if (use == FileUse::kUnknown) {
          open_files.erase(current);  // its last reader frees it
          --file_count_;
        }
        if (use != FileUse::kNone) continue;
        backlog_bytes += current->attributes.st_size;
        closed_files.splice(closed_files.end(), open_files, current);
      }
      for (; !closed_files.empty(); closed_files.pop_front(), --file_count_) {
        truncate_file(closed_files.front(), kMinimumShare + backlog_bytes / kBacklogBytes);
      }
    }
  }

  static void truncate_file(const RemovedFile& file, double share) {
    // The tokens are nanoseconds of the disk's time, and all processes of the disk share them.
    TokenBucket& bucket = TokenBucketTable::open_table(fmt::format("release-{}", file.attributes.st_dev)).get_bucket(0);
    const TokenRate rate{share * Duration(1s).count()};
    for (off_t size = file.attributes.st_size - kStepBytes; size > 0; size -= kStepBytes) {
      const TimePoint start_time = read_system_clock();
      if (ftruncate(file.descriptor.get_number(), size) != 0) return;  // closing it frees the rest
      const TimePoint now = read_system_clock();
      const int64_t ticket =
          bucket.take_ticket({}, std::min<Duration>(now - start_time, kMaximumStepCost).count(), rate, now);
      for (Duration wait; (wait = bucket.estimate_wait({}, ticket, rate, read_system_clock())) > 0s;) {
        std::this_thread::sleep_for(wait);
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable file_added_;
  std::list<RemovedFile> new_files_;
  std::atomic<int> file_count_ = 0;  // added, and not yet closed
};

}  // namespace

void release_file_gradually(FileDescriptor file) {
  struct stat attributes{};
  // A file with another hard link is still in use.
  if (fstat(file.get_number(), &attributes) != 0 || attributes.st_nlink > 0 || attributes.st_size <= kStepBytes) return;
  static auto* const releaser = new FileReleaser();
  releaser->add_file({std::move(file), attributes});
}

}  // namespace sidedb
