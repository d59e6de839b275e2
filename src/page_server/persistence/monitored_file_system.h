// The file system as the page server uses it: it counts transferred bytes, and a failed sync terminates the node,
// because the kernel may have dropped the unsynced data and a repeated sync would report success.
#pragma once

#include <atomic>

#include "runtime/environment.h"
#include "runtime/file_system.h"

namespace sidedb {

// Thread-safe. It must outlive the reads and writes of its files.
class MonitoredFileSystem : public FileSystem {
 public:
  explicit MonitoredFileSystem(Environment& environment)
      : environment_(environment), base_(environment.get_file_system()) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode, Caching caching) override;
  Status create_directories(const std::string& path) override { return base_.create_directories(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return base_.list_directory(path);
  }
  Status rename_file(const std::string& source, const std::string& destination) override {
    return base_.rename_file(source, destination);
  }
  Status remove_path(const std::string& path) override { return base_.remove_path(path); }
  Status sync_directory(const std::string& path) override { return check_sync(base_.sync_directory(path)); }
  Result<uint64_t> get_free_bytes(const std::string& path) override { return base_.get_free_bytes(path); }
  Result<FileStamp> get_file_stamp(const std::string& path) override { return base_.get_file_stamp(path); }

  uint64_t get_read_bytes() const { return read_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  // True if the creation of a file or a write has failed with kIoError since the last call.
  bool clear_write_error() { return has_write_error_.exchange(false); }

 private:
  class MonitoredFile;

  Status check_sync(Status status);

  Environment& environment_;
  FileSystem& base_;
  std::atomic<uint64_t> read_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<bool> has_write_error_ = false;
};

}  // namespace sidedb
