// Files. Every call except File::read_async() blocks, so event loops make them through run_blocking(). All classes are
// thread-safe.
//
// Durability: written bytes survive a power loss only after File::sync(); a created, renamed or removed name only after
// sync_directory().
//
// Errors: a missing file is kUndefinedFile and a full disk kDiskFull. A file or sector that the disk cannot read (EIO)
// is kDataCorrupted, like a wrong checksum, with the file's path in Error::detail. Any other failure is kIoError.
#pragma once

#include <memory>
#include <new>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "runtime/task.h"

namespace sidedb {

// Direct I/O needs offsets, sizes and buffer addresses that are multiples of this.
constexpr size_t kBlockSize = 4096;

constexpr uint64_t round_down_to_block(uint64_t size) { return size / kBlockSize * kBlockSize; }
constexpr uint64_t round_up_to_block(uint64_t size) { return round_down_to_block(size + kBlockSize - 1); }

// Uninitialized memory for direct I/O.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  // size is rounded up to a multiple of kBlockSize.
  explicit AlignedBuffer(size_t size)
      : size_(round_up_to_block(size)), data_(static_cast<char*>(operator new(size_, std::align_val_t{kBlockSize}))) {}

  std::span<char> get_span() const { return {data_.get(), size_}; }
  std::string_view get_view() const { return {data_.get(), size_}; }

 private:
  struct Deleter {
    void operator()(char* data) const { operator delete(data, std::align_val_t{kBlockSize}); }
  };
  size_t size_ = 0;
  std::unique_ptr<char, Deleter> data_;
};

// An open file. It stays readable after its name is removed.
class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than buffer.size() only at the end of the file.
  virtual Result<size_t> read(uint64_t offset, std::span<char> buffer) = 0;
  // As read(), on an event loop, for a file that was opened with Caching::kDirect.
  virtual Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) = 0;
  virtual Status write(uint64_t offset, std::string_view bytes) = 0;
  virtual Status sync() = 0;
  virtual Status truncate(uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
  // In nanoseconds since 1970, or zero if the file has none.
  virtual Result<int64_t> get_modification_time() { return 0; }
};

enum class OpenMode : uint8_t {
  kRead,
  kReadWrite,
  kCreate,        // read-write; replaces the contents of an existing file; a new one has the mode 0600
  kCreateShared,  // as kCreate, with the mode that the umask or a default ACL gives
};
constexpr bool is_creating_mode(OpenMode mode) { return mode == OpenMode::kCreate || mode == OpenMode::kCreateShared; }
// Bulk writes use kDirect: flushing a large page cache stalls the log's fsync on a shared disk.
// kWriteThrough avoids that too, and needs no support from the file system: each write waits until its pages are on the
// disk, though not durably, and only one such write of a process is under way.
enum class Caching : uint8_t { kBuffered, kDirect, kWriteThrough };

// Attributes of a file that no copy of it shares.
struct FileStamp {
  uint64_t inode_number = 0;
  uint64_t birth_time_ns = 0;  // zero if the file system has none
  uint64_t change_time_ns = 0;
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode, Caching caching) = 0;
  // Creates missing parents too, durably.
  virtual Status create_directories(const std::string& path) = 0;
  // The names of the entries, sorted.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status rename_file(const std::string& source, const std::string& destination) = 0;
  // For a file that is not open. Returns false, and keeps source, if destination exists. The default is not atomic.
  virtual Result<bool> rename_file_without_replacing(const std::string& source, const std::string& destination);
  // Removes a file or a directory tree. A missing path is not an error.
  virtual Status remove_path(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  virtual Result<uint64_t> get_free_bytes(const std::string& path) = 0;
  virtual Result<FileStamp> get_file_stamp(const std::string& path) = 0;
  // The absolute path of an existing file or directory, without ".", ".." or symbolic links. The default suits a file
  // system without links and does not check that the path exists.
  virtual Result<std::string> resolve_path(const std::string& path);
  // As open_file() with Caching::kBuffered, for an absolute path in a directory that other users can change. It is
  // kInsufficientPrivilege if a component is a symbolic link or the file is not regular, even if that has just become
  // so.
  virtual Result<std::unique_ptr<File>> open_file_without_links(const std::string& path, OpenMode mode) {
    return open_file(path, mode, Caching::kBuffered);
  }
};

// Replaces the contents of path atomically and durably.
Status replace_file(FileSystem& file_system, const std::string& path, std::string_view contents);

// Like replace_file(), with payload, format_version and a checksum.
Status write_metadata_file(FileSystem& file_system, const std::string& path, uint32_t format_version,
                           std::string_view payload);
// Returns the payload. A bad checksum is kDataCorrupted; a version above format_version is kFeatureNotSupported.
Result<std::string> read_metadata_file(FileSystem& file_system, const std::string& path, uint32_t format_version);

}  // namespace sidedb
