#include "log_node/flush_mark.h"

#include <spdlog/spdlog.h>

namespace sidedb {

// File layout: u64 checksum of the payload, the length-prefixed payload, and zeros up to kBlockSize. The payload is
// shorter than a sector, so a power loss leaves either the old or the new one.

FlushMark::FlushMark(FileSystem& file_system, const std::string& directory)
    : file_system_(file_system), mark_path_(directory + "/flush-mark") {}

Result<std::string> FlushMark::read_payload() const {
  SIDEDB_ASSIGN(const auto file, file_system_.open_file(mark_path_, OpenMode::kRead, Caching::kBuffered));
  std::string contents(kBlockSize, '\0');
  SIDEDB_TRY(file->read(0, contents));
  ByteReader reader(contents);
  const auto checksum = reader.read_fixed<uint64_t>();
  const std::string_view payload = reader.read_length_prefixed();
  if (reader.has_failed() || checksum != compute_checksum(payload)) {
    return make_error(ErrorCode::kDataCorrupted, "{} has a wrong checksum", mark_path_);
  }
  return std::string(payload);
}

Result<FlushRecord> FlushMark::read_record() {
  SIDEDB_ASSIGN(const std::string payload, read_payload());
  SIDEDB_ASSIGN(record_, deserialize_intact_file<FlushRecord>(payload, mark_path_));
  SIDEDB_ASSIGN(file_, file_system_.open_file(mark_path_, OpenMode::kReadWrite, Caching::kBuffered));
  return record_;
}

Result<std::optional<FlushRecord>> FlushMark::recover_record() {
  const std::scoped_lock lock(mutex_);
  Result<FlushRecord> recovered = read_record();
  if (recovered) return std::optional(*std::move(recovered));
  if (recovered.has_error(ErrorCode::kDataCorrupted)) {
    spdlog::error("the log's flush mark is damaged: {}", recovered.get_error());
  } else if (!recovered.has_error(ErrorCode::kUndefinedFile)) {
    return recovered.get_error();
  }
  return std::optional<FlushRecord>();
}

Status FlushMark::create_files() {
  SIDEDB_TRY(replace_file(file_system_, mark_path_, std::string(kBlockSize, '\0')));
  SIDEDB_ASSIGN(file_, file_system_.open_file(mark_path_, OpenMode::kReadWrite, Caching::kBuffered));
  return Ok{};
}

Status FlushMark::update_record(absl::FunctionRef<void(FlushRecord&)> change_record) {
  const std::scoped_lock lock(mutex_);
  change_record(record_);
  if (!file_) SIDEDB_TRY(create_files());
  std::string payload = serialize(record_);
  if (payload == written_payload_) return Ok{};
  std::string contents;
  append_fixed(contents, compute_checksum(payload));
  append_length_prefixed(contents, payload);
  contents.resize(kBlockSize);  // a whole page is written without being read first
  SIDEDB_TRY(file_->write(0, contents));
  written_payload_ = std::move(payload);
  needs_sync_ = true;
  return Ok{};
}

Status FlushMark::repair_file() {
  {
    const std::scoped_lock lock(mutex_);
    if (written_payload_.empty()) return Ok{};
    const Result<std::string> payload = read_payload();
    if (payload && *payload == written_payload_) return Ok{};
    if (payload.has_error(ErrorCode::kInsufficientResources)) return payload.get_error();
    spdlog::error("{} is missing, damaged or outdated; writing it again", mark_path_);
    file_.reset();
    written_payload_.clear();
  }
  SIDEDB_TRY(update_record([](FlushRecord&) {}));
  return sync_record();
}

Status FlushMark::sync_record() {
  const std::scoped_lock sync_lock(sync_mutex_);
  std::shared_ptr<File> file;
  {
    const std::scoped_lock lock(mutex_);
    if (!file_ || !std::exchange(needs_sync_, false)) return Ok{};
    file = file_;
  }
  // After a failed sync the contents of the file are unknown, so the error is never kDiskFull.
  if (const Status synced = file->sync(); !synced) return Error{ErrorCode::kIoError, synced.get_error().message};
  return Ok{};
}

}  // namespace sidedb
