#include "page_server/transfer/segment_receiver.h"

namespace sidedb {
namespace {

constexpr uint32_t kMaximumPartCount = 1 << 16;

}  // namespace

Status SegmentReceiver::write_part(uint32_t part_index, std::string_view bytes) {
  if (part_index >= kMaximumPartCount || bytes.empty() || bytes.size() > kUploadPartBytes ||
      bytes.size() % kBlockSize != 0) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "part_index {} with {} bytes is invalid: a segment has at most {} parts, each a multiple of {} "
                      "bytes and at most {} bytes",
                      part_index, bytes.size(), kMaximumPartCount, kBlockSize, kUploadPartBytes);
  }
  if (received_parts_.contains(part_index)) return Ok{};
  SIDEDB_TRY(directory_.check_free_space(reserved_bytes_ + bytes.size()));
  if (!file_) {
    SIDEDB_ASSIGN(file_, directory_.get_file_system().open_file(directory_.get_path(temporary_name_), OpenMode::kCreate,
                                                                Caching::kDirect));
  }
  const AlignedBuffer buffer(bytes.size());
  std::ranges::copy(bytes, buffer.get_span().begin());
  SIDEDB_TRY(file_->write(uint64_t{part_index} * kUploadPartBytes, buffer.get_view()));
  received_parts_.insert(part_index);
  received_bytes_ += bytes.size();
  if (part_index == checksummed_part_count_) {
    checksum_ = extend_object_checksum(checksum_, bytes);
    page_verifier_.append_bytes(bytes);
    ++checksummed_part_count_;
  }
  return Ok{};
}

Result<SegmentPointer> SegmentReceiver::finish_segment(const StoredSegment& stored, const LoadObject* object) {
  const auto& [file_name, size_bytes, footer_hash] = stored;
  if (!file_ || received_bytes_ < size_bytes) {
    return make_error(ErrorCode::kUnavailable, "only {} of the {} bytes of {} were received; upload it again",
                      received_bytes_, size_bytes, file_name);
  }
  if (const Status status = verify_file(stored, object); !status) {
    SIDEDB_TRY(discard_parts());
    return make_error(status.get_error().code, "{} failed verification: {}", file_name, status.get_error().message);
  }
  SIDEDB_TRY(file_->sync());
  const Status rename_status =
      directory_.get_file_system().rename_file(directory_.get_path(temporary_name_), directory_.get_path(file_name));
  SIDEDB_TRY(discard_parts());
  SIDEDB_TRY(rename_status);
  SIDEDB_TRY(directory_.sync_segment_directory());
  return directory_.open_stored_segment(stored);
}

Status SegmentReceiver::verify_file(const StoredSegment& stored, const LoadObject* object) {
  const uint64_t size_bytes = stored.size_bytes;
  SIDEDB_ASSIGN(const uint64_t file_bytes, file_->get_size());
  if (file_bytes != size_bytes || received_bytes_ != size_bytes) {
    return make_error(ErrorCode::kDataCorrupted, "it has {} bytes instead of {}", file_bytes, size_bytes);
  }
  SIDEDB_ASSIGN(const SegmentPointer segment, directory_.open_segment(temporary_name_));
  SIDEDB_TRY(segment->check_identity(size_bytes, stored.footer_hash));
  if (object) {
    for (; checksummed_part_count_ < received_parts_.size(); ++checksummed_part_count_) {
      SIDEDB_ASSIGN(const std::string part, read_file_part(*file_, checksummed_part_count_));
      checksum_ = extend_object_checksum(checksum_, part);
    }
    if (checksum_ != object->checksum) {
      return make_error(ErrorCode::kDataCorrupted, "its checksum is {:x} instead of {:x}", checksum_, object->checksum);
    }
    SIDEDB_TRY(check_object_summary(*segment, *object));
    SIDEDB_ASSIGN(const LoadedSegment loaded, segment->load_segment());
    if (page_verifier_.has_verified_pages(loaded->get_metadata())) return Ok{};
  }
  return segment->verify_contents();
}

Status SegmentReceiver::discard_parts() {
  file_.reset();
  received_parts_.clear();
  // Assigning an empty verifier would keep the capacity of its buffer, which is as large as a part.
  std::ignore = std::exchange(page_verifier_, {});
  received_bytes_ = checksum_ = checksummed_part_count_ = 0;
  return directory_.remove_files({temporary_name_});
}

Status check_object_summary(const SegmentFile& segment, const LoadObject& object) {
  const SegmentSummary& summary = segment.get_summary();
  if (summary.size_bytes == object.size_bytes && summary.range == object.range &&
      summary.row_count == object.row_count) {
    return segment.check_identity(object.size_bytes, object.footer_hash);
  }
  return make_error(ErrorCode::kDataCorrupted,
                    "an object of task {} does not have the size_bytes, range and row_count of its description",
                    object.name.task);
}

Result<std::string> read_file_part(File& file, uint32_t part_index) {
  // A request's turn on the disk is as long as its size asks for, however few bytes the file has.
  const uint64_t offset = uint64_t{part_index} * kUploadPartBytes;
  SIDEDB_ASSIGN(const uint64_t file_bytes, file.get_size());
  const AlignedBuffer buffer(std::min<uint64_t>(kUploadPartBytes, file_bytes - std::min(file_bytes, offset)));
  SIDEDB_ASSIGN(const size_t size, file.read(offset, buffer.get_span()));
  return std::string(buffer.get_view().substr(0, size));
}

}  // namespace sidedb
