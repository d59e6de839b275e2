#include "log_node/flush_mark.h"

#include <spdlog/spdlog.h>

#include "common/serialization.h"

namespace sidedb {

// File layout: u64 checksum of the payload, the length-prefixed payload, and zeros up to kBlockSize. The payload is
// shorter than a sector, so a power loss leaves either the old or the new one.

FlushMark::FlushMark(FileSystem& file_system, std::string directory)
    : file_system_(file_system),
      directory_(std::move(directory)),
      mark_path_(directory_ + "/flush-mark"),
      anchor_path_(directory_ + "/anchor") {}

// A restore that creates new files changes the mark's inode. One that overwrites the existing files changes the
// status-change time of the anchor, an empty file that the node never modifies.
Result<uint64_t> FlushMark::compute_directory_stamp() const {
  SIDEDB_ASSIGN(const FileStamp mark, file_system_.get_file_stamp(mark_path_));
  SIDEDB_ASSIGN(const FileStamp anchor, file_system_.get_file_stamp(anchor_path_));
  return compute_checksum(serialize(std::vector{mark.inode_number, mark.birth_time_ns, anchor.change_time_ns}));
}

Result<FlushMark::Recovered> FlushMark::read_record() {
  SIDEDB_ASSIGN(auto file, file_system_.open_file(mark_path_, OpenMode::kReadWrite, Caching::kBuffered));
  std::string contents(kBlockSize, '\0');
  SIDEDB_TRY(file->read(0, contents));
  ByteReader reader(contents);
  const auto checksum = reader.read_fixed<uint64_t>();
  const std::string_view payload = reader.read_length_prefixed();
  if (reader.has_failed() || checksum != compute_checksum(payload)) {
    return make_error(ErrorCode::kDataCorrupted, "{} has a wrong checksum", mark_path_);
  }
  SIDEDB_ASSIGN(record_, deserialize<FlushRecord>(payload));
  const Result<uint64_t> stamp = compute_directory_stamp();
  const bool is_copy = !stamp || *stamp != record_.directory_stamp;
  if (!is_copy) file_ = std::move(file);
  return Recovered{record_, is_copy};
}

Result<std::optional<FlushMark::Recovered>> FlushMark::recover_record() {
  const std::scoped_lock lock(mutex_);
  Result<Recovered> recovered = read_record();
  if (recovered) return std::optional(*std::move(recovered));
  if (recovered.has_error(ErrorCode::kDataCorrupted)) {
    spdlog::error("the log's flush mark is damaged: {}", recovered.get_error());
  } else if (!recovered.has_error(ErrorCode::kUndefinedFile)) {
    return recovered.get_error();
  }
  return std::optional<Recovered>();
}

Status FlushMark::create_files() {
  SIDEDB_TRY(replace_file(file_system_, anchor_path_, ""));
  SIDEDB_TRY(replace_file(file_system_, mark_path_, std::string(kBlockSize, '\0')));
  SIDEDB_ASSIGN(record_.directory_stamp, compute_directory_stamp());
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
