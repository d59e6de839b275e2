#include "runtime/paced_writeback.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <system_error>

#include "runtime/file_descriptor.h"
#include "runtime/file_system.h"

namespace sidedb {
namespace {

Status write_back_range(const std::string& path, uint64_t offset, uint64_t size_bytes) {
  const auto make_writeback_error = [&] {
    return make_error(ErrorCode::kIoError, "cannot write back {}: {}", path, std::generic_category().message(errno));
  };
  const FileDescriptor file(open(path.c_str(), O_CLOEXEC | O_WRONLY));
  struct stat attributes{};
  if (!file.is_open() || fstat(file.get_number(), &attributes) != 0) return make_writeback_error();
  for (const uint64_t end = offset + size_bytes; offset < end; offset += BulkDiskRequest::kMaximumBytes) {
    const size_t request_bytes = std::min<uint64_t>(end - offset, BulkDiskRequest::kMaximumBytes);
    const BulkDiskRequest request(TokenBucketTable::open_disk_table(attributes.st_dev), request_bytes);
    if (sync_file_range(file.get_number(), offset, request_bytes, kWriteBackAndWait) != 0)
      return make_writeback_error();
  }
  return Ok{};
}

}  // namespace

Status PacedWriteback::run_write(const std::string& path, uint64_t offset, uint64_t size_bytes,
                                 absl::FunctionRef<Status()> write) const {
  // A file's header is smaller, and shares its page with the data after it.
  if (state_ == nullptr || size_bytes < kBlockSize) return write();
  std::optional<PacedJob> job;
  if (!is_paced_thread()) job.emplace(*state_, *executor_);
  SIDEDB_TRY(write());
  if (state_->disk_limit == INFINITY) return Ok{};
  return write_back_range(path, offset, size_bytes);
}

}  // namespace sidedb
