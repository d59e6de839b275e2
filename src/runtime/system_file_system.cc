// POSIX files.
#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <mutex>

#include "runtime/bulk_pacing.h"
#include "runtime/descriptor_cache.h"
#include "runtime/disk_stalls.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/file_release.h"
#include "runtime/file_system.h"
#include "runtime/open_file_limit.h"
#include "runtime/paced_writeback.h"
#include "runtime/scheduler_statistics.h"
#include "runtime/system_clock.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

Status check_file_operation(std::error_code error, std::string_view operation, const std::string& path) {
  if (!error) return Ok{};
  ErrorCode code = ErrorCode::kIoError;
  if (error.value() == ENOENT || error.value() == ENOTDIR) code = ErrorCode::kUndefinedFile;
  if (error.value() == ENOSPC || error.value() == EDQUOT) code = ErrorCode::kDiskFull;
  if (error.value() == EMFILE || error.value() == ENFILE) code = ErrorCode::kInsufficientResources;
  return make_error(code, "cannot {} {}: {}", operation, path, error.message());
}

Status check_system_call(int64_t result, std::string_view operation, const std::string& path) {
  return check_file_operation({result < 0 ? errno : 0, std::generic_category()}, operation, path);
}

// For an operation that only reads. EIO is an unreadable sector; ext4 and XFS report a wrong checksum in their own
// metadata as EBADMSG, and an inconsistent structure as EUCLEAN.
Status check_read(int error_number, std::string_view operation, const std::string& path) {
  const std::error_code error(error_number, std::generic_category());
  if (error_number != EIO && error_number != EBADMSG && error_number != EUCLEAN) {
    return check_file_operation(error, operation, path);
  }
  return Error{ErrorCode::kDataCorrupted, fmt::format("cannot {} {}: {}", operation, path, error.message()), path};
}

// Adds the time of its existence to counter, if transactions wait for the calling thread.
class ForegroundRequest {
 public:
  explicit ForegroundRequest(DelayCounter& counter) : counter_(is_interactive_thread() ? &counter : nullptr) {}
  ForegroundRequest(const ForegroundRequest&) = delete;
  ~ForegroundRequest() {
    if (counter_ != nullptr) counter_->add_delay(read_system_clock() - start_time_);
  }

 private:
  DelayCounter* const counter_;
  const TimePoint start_time_ = read_system_clock();
};

class SystemFile final : public File {
 public:
  SystemFile(int descriptor, std::string path, Caching caching)
      : descriptor_(descriptor), path_(std::move(path)), caching_(caching) {}
  SystemFile(const SystemFile&) = delete;
  ~SystemFile() override { close(descriptor_); }

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    size_t total = 0;
    while (total < buffer.size()) {
      const ssize_t size = transfer_bytes(buffer.size() - total, [&](size_t request_bytes) {
        const PendingDiskCall call;
        return TEMP_FAILURE_RETRY(pread(descriptor_, &buffer[total], request_bytes, offset + total));
      });
      if (size < 0) return check_read(errno, "read", path_).get_error();
      total += size;
      // A direct read cannot continue at the unaligned end of a file.
      if (size == 0 || (caching_ == Caching::kDirect && total % kBlockSize != 0)) break;
    }
    return total;
  }

  Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) override {
    const ForegroundRequest request(foreground_disk_reads);
    DiskReadQueue& queue = get_current_epoll_loop().get_disk_read_queue();
    const int64_t size = co_await queue.read(descriptor_, offset, buffer);
    if (size >= 0) co_return size;
    co_return check_read(static_cast<int>(-size), "read", path_).get_error();
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    const ForegroundRequest request(foreground_disk_writes);
    while (!bytes.empty()) {
      const ssize_t size = transfer_bytes(bytes.size(), [&](size_t request_bytes) {
        const PendingDiskCall call;
        return TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), request_bytes, offset));
      });
      SIDEDB_TRY(check_system_call(size, "write", path_));
      if (caching_ == Caching::kWriteThrough) SIDEDB_TRY(write_back_range(offset, size));
      bytes.remove_prefix(size);
      offset += size;
    }
    return Ok{};
  }

  Status sync() override {
    const ForegroundRequest request(foreground_disk_writes);
    const PendingDiskCall call;
    return check_system_call(fdatasync(descriptor_), "sync", path_);
  }
  Status sync_with_metadata() {
    const PendingDiskCall call;
    return check_system_call(fsync(descriptor_), "sync", path_);
  }
  Status truncate(uint64_t size) override { return check_system_call(ftruncate(descriptor_, size), "truncate", path_); }

  Result<int64_t> get_modification_time() override {
    struct stat attributes{};
    SIDEDB_TRY(check_system_call(fstat(descriptor_, &attributes), "read the attributes of", path_));
    return attributes.st_mtim.tv_sec * 1'000'000'000 + attributes.st_mtim.tv_nsec;
  }

  Result<uint64_t> get_size() override {
    struct stat attributes{};
    SIDEDB_TRY(check_system_call(fstat(descriptor_, &attributes), "stat", path_));
    return attributes.st_size;
  }

 private:
  Status write_back_range(uint64_t offset, size_t size) {
    static std::mutex mutex;
    const std::scoped_lock lock(mutex);
    return check_system_call(sync_file_range(descriptor_, offset, size, kWriteBackAndWait), "write", path_);
  }

  // Calls transfer once, for up to size bytes. On a bulk thread, a direct request first waits for its turn. A buffered
  // one usually takes only CPU time.
  ssize_t transfer_bytes(size_t size, absl::FunctionRef<ssize_t(size_t)> transfer) {
    pace_bulk_thread();
    if (caching_ != Caching::kDirect || !is_paced_thread()) return transfer(size);
    size = std::min(size, BulkDiskRequest::kMaximumBytes);
    const BulkDiskRequest request(get_disk_buckets(), size);
    return transfer(size);
  }

  TokenBucketTable& get_disk_buckets() {
    if (disk_buckets_ == nullptr) {
      struct stat attributes{};
      fstat(descriptor_, &attributes);
      disk_buckets_ = &TokenBucketTable::open_disk_table(attributes.st_dev);
    }
    return *disk_buckets_;
  }

  std::atomic<TokenBucketTable*> disk_buckets_ = nullptr;
  int descriptor_;
  std::string path_;
  Caching caching_;
};

int convert_open_mode(OpenMode mode) {
  return O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR) | (is_creating_mode(mode) ? O_CREAT | O_TRUNC : 0);
}

mode_t get_creation_permissions(OpenMode mode) { return mode == OpenMode::kCreateShared ? 0666 : 0600; }

class SystemFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode, Caching caching) override {
    int flags = convert_open_mode(mode);
    if (caching == Caching::kDirect) flags |= O_DIRECT;
    const PendingDiskCall call;
    const int descriptor = open(path.c_str(), flags, get_creation_permissions(mode));
    if (descriptor < 0 && !is_creating_mode(mode)) return check_read(errno, "open", path).get_error();
    SIDEDB_TRY(check_system_call(descriptor, "open", path));
    return std::make_unique<SystemFile>(descriptor, path, caching);
  }

  Result<std::unique_ptr<File>> open_file_without_links(const std::string& path, OpenMode mode) override {
    const std::filesystem::path components = path;
    std::unique_ptr<File> file;  // owns descriptor
    int descriptor = AT_FDCWD;
    for (auto name = components.begin(); name != components.end(); ++name) {
      const bool is_last = std::next(name) == components.end();
      // Without O_NONBLOCK, a named pipe would wait for a writer.
      const int flags = is_last ? convert_open_mode(mode) | O_NONBLOCK : O_CLOEXEC | O_PATH;
      descriptor = openat(descriptor, name->c_str(), flags | O_NOFOLLOW, get_creation_permissions(mode));
      struct stat attributes{};
      if (descriptor >= 0 || errno != ELOOP) {
        SIDEDB_TRY(check_system_call(descriptor, "open", path));
        file = std::make_unique<SystemFile>(descriptor, path, Caching::kBuffered);
        SIDEDB_TRY(check_system_call(fstat(descriptor, &attributes), "read the attributes of", path));
      }
      if (is_last ? !S_ISREG(attributes.st_mode) : S_ISLNK(attributes.st_mode)) {
        return make_error(ErrorCode::kInsufficientPrivilege, "{} is not a regular file, or has a symbolic link", path);
      }
    }
    if (!file) return make_error(ErrorCode::kUndefinedFile, "cannot open an empty path");
    return file;
  }

  Status create_directories(const std::string& path) override {
    std::error_code error;
    if (std::filesystem::is_directory(path, error)) return Ok{};
    const std::string parent = std::filesystem::absolute(path).parent_path();
    SIDEDB_TRY(create_directories(parent));
    std::filesystem::create_directory(path, error);
    SIDEDB_TRY(check_file_operation(error, "create directory", path));
    return sync_directory(parent);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::error_code error;
    std::vector<std::string> names;
    for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    SIDEDB_TRY(check_file_operation(error, "list", path));
    std::ranges::sort(names);
    return names;
  }

  Status rename_file(const std::string& source, const std::string& destination) override {
    return check_system_call(rename(source.c_str(), destination.c_str()), "rename", source);
  }

  // NFS has hard links but no RENAME_NOREPLACE. Some FUSE file systems have neither.
  Result<bool> rename_file_without_replacing(const std::string& source, const std::string& destination) override {
    if (renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), RENAME_NOREPLACE) == 0) return true;
    if (errno != EEXIST && link(source.c_str(), destination.c_str()) == 0) {
      SIDEDB_TRY(check_system_call(unlink(source.c_str()), "remove", source));
      return true;
    }
    if (errno == EEXIST) return false;
    return FileSystem::rename_file_without_replacing(source, destination);
  }

  Status remove_path(const std::string& path) override {
    FileDescriptor file(open(path.c_str(), O_CLOEXEC | O_WRONLY | O_NOFOLLOW | O_NONBLOCK));
    std::error_code error;
    std::filesystem::remove_all(path, error);
    if (file.is_open()) release_file_gradually(std::move(file));
    return check_file_operation(error, "remove", path);
  }

  Status sync_directory(const std::string& path) override {
    const int descriptor = open(path.c_str(), O_CLOEXEC | O_RDONLY | O_DIRECTORY);
    SIDEDB_TRY(check_system_call(descriptor, "open", path));
    return SystemFile(descriptor, path, Caching::kBuffered).sync_with_metadata();
  }

  Result<uint64_t> get_free_bytes(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    SIDEDB_TRY(check_file_operation(error, "measure the free space of", path));
    return space.available;
  }

  Result<FileStamp> get_file_stamp(const std::string& path) override {
    struct statx attributes{};
    SIDEDB_TRY(check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME | STATX_CTIME, &attributes),
                                 "read the attributes of", path));
    const auto count_nanoseconds = [](statx_timestamp time) -> uint64_t {
      return time.tv_sec * 1'000'000'000 + time.tv_nsec;
    };
    const bool has_birth_time = (attributes.stx_mask & STATX_BTIME) != 0;
    return FileStamp{attributes.stx_ino, has_birth_time ? count_nanoseconds(attributes.stx_btime) : 0,
                     count_nanoseconds(attributes.stx_ctime)};
  }

  Result<std::string> resolve_path(const std::string& path) override {
    std::error_code error;
    std::string resolved_path = std::filesystem::canonical(path, error);
    SIDEDB_TRY(check_file_operation(error, "resolve", path));
    return resolved_path;
  }
};

}  // namespace

FileSystem& get_system_file_system() {
  // Never destroyed, because static objects may have open files.
  static auto* const file_system = new DescriptorCache(*new SystemFileSystem(), get_cached_descriptor_limit());
  return *file_system;
}

}  // namespace sidedb
