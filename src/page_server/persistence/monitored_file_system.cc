#include "page_server/persistence/monitored_file_system.h"

namespace sidedb {

class MonitoredFileSystem::MonitoredFile : public File {
 public:
  MonitoredFile(MonitoredFileSystem& file_system, std::unique_ptr<File> base)
      : file_system_(file_system), base_(std::move(base)) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    SIDEDB_ASSIGN(const size_t size, base_->read(offset, buffer));
    file_system_.read_bytes_.fetch_add(size, std::memory_order_relaxed);
    return size;
  }

  Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) override {
    SIDEDB_CO_ASSIGN(const size_t size, co_await base_->read_async(offset, buffer));
    file_system_.read_bytes_.fetch_add(size, std::memory_order_relaxed);
    co_return size;
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    const Status status = base_->write(offset, bytes);
    if (status.has_error(ErrorCode::kIoError)) file_system_.has_write_error_ = true;
    SIDEDB_TRY(status);
    file_system_.written_bytes_.fetch_add(bytes.size(), std::memory_order_relaxed);
    return Ok{};
  }

  Status sync() override { return file_system_.check_sync(base_->sync()); }
  Status truncate(uint64_t size) override { return base_->truncate(size); }
  Result<uint64_t> get_size() override { return base_->get_size(); }

 private:
  MonitoredFileSystem& file_system_;
  std::unique_ptr<File> base_;
};

Result<std::unique_ptr<File>> MonitoredFileSystem::open_file(const std::string& path, OpenMode mode, Caching caching) {
  Result<std::unique_ptr<File>> opened = base_.open_file(path, mode, caching);
  if (mode == OpenMode::kCreate && opened.has_error(ErrorCode::kIoError)) has_write_error_ = true;
  SIDEDB_ASSIGN(std::unique_ptr<File> file, std::move(opened));
  return std::make_unique<MonitoredFile>(*this, std::move(file));
}

Status MonitoredFileSystem::check_sync(Status status) {
  // Without a descriptor, the sync has not been attempted.
  if (!status && !status.has_error(ErrorCode::kInsufficientResources)) {
    environment_.terminate_node(fmt::format("sync failed: {}", status.get_error()));
  }
  return status;
}

}  // namespace sidedb
