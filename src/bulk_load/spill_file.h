// An append-only temporary file. It has no name, so it disappears with its object or its process.
#pragma once

#include <atomic>
#include <mutex>

#include "runtime/file_system.h"

namespace sidedb {

struct FileExtent {
  uint64_t offset = 0;
  uint64_t size = 0;
};

class SpillFile;

// Where spill files are created. Thread-safe; it outlives them.
struct SpillDirectory {
  FileSystem& file_system;
  const std::string path;
  const uint64_t reserved_disk_bytes = 0;  // left free for other roles on the same disk
  const Caching caching = Caching::kDirect;
  const std::string name_prefix;            // distinguishes the processes that share path
  std::atomic<uint64_t> file_count = 0;     // created so far
  std::atomic<uint64_t> written_bytes = 0;  // so far
  std::atomic<uint64_t> used_bytes = 0;     // by the open files
  std::mutex mutex;
  std::vector<std::weak_ptr<SpillFile>> appendable_files;  // under mutex: see SpoolWriter
};

// All methods block. One thread at a time may append and flush, while any number read flushed extents.
class SpillFile {
 public:
  static Result<std::unique_ptr<SpillFile>> create(SpillDirectory& directory);
  SpillFile(SpillDirectory& directory, std::unique_ptr<File> file);
  SpillFile(const SpillFile&) = delete;
  ~SpillFile();

  // kDiskFull once the disk has less than reserved_disk_bytes free.
  Result<FileExtent> append(std::string_view bytes);
  Status flush();
  // Flushes, and frees the write buffer until the next append().
  Status close_for_writing();
  uint64_t get_flushed_bytes() const { return flushed_bytes_; }

  // The bytes of each extent. Neighbouring extents share one read.
  Result<std::vector<std::string>> read_extents(std::span<const FileExtent> extents) const;
  // Fills buffer.
  Status read_bytes(uint64_t offset, std::span<char> buffer) const;

 private:
  SpillDirectory& directory_;
  std::unique_ptr<File> file_;
  AlignedBuffer buffer_;
  size_t buffered_bytes_ = 0;
  uint64_t flushed_bytes_ = 0;
};

}  // namespace sidedb
