#include "bulk_load/spill_file.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "protocol/spill_errors.h"

namespace sidedb {
namespace {

// Small writes keep the device's queue shallow for transactions.
constexpr size_t kWriteBytes = size_t{256} << 10;

}  // namespace

Result<std::unique_ptr<SpillFile>> SpillFile::create(SpillDirectory& directory) {
  SIDEDB_TRY(directory.file_system.create_directories(directory.path));
  const std::string path = fmt::format("{}/{}{}", directory.path, directory.name_prefix, directory.file_count++);
  SIDEDB_ASSIGN(auto file, directory.file_system.open_file(path, OpenMode::kCreate, directory.caching));
  SIDEDB_TRY(directory.file_system.remove_path(path));
  return std::make_unique<SpillFile>(directory, std::move(file));
}

SpillFile::SpillFile(SpillDirectory& directory, std::unique_ptr<File> file)
    : directory_(directory), file_(std::move(file)) {}

SpillFile::~SpillFile() { directory_.used_bytes -= flushed_bytes_; }

Result<FileExtent> SpillFile::append(std::string_view bytes) {
  const FileExtent extent{flushed_bytes_ + buffered_bytes_, bytes.size()};
  if (buffer_.get_view().empty()) buffer_ = AlignedBuffer(kWriteBytes);
  while (!bytes.empty()) {
    const size_t copied_bytes = bytes.copy(buffer_.get_span().data() + buffered_bytes_, kWriteBytes - buffered_bytes_);
    bytes.remove_prefix(copied_bytes);
    buffered_bytes_ += copied_bytes;
    if (buffered_bytes_ == kWriteBytes) SIDEDB_TRY(flush());
  }
  return extent;
}

Status SpillFile::flush() {
  SIDEDB_ASSIGN(const uint64_t free_bytes, directory_.file_system.get_free_bytes(directory_.path));
  if (free_bytes < directory_.reserved_disk_bytes) {
    return add_reason(
        make_error(ErrorCode::kDiskFull, "spill directory {} has {} bytes free; reserved_disk_bytes is {}",
                   directory_.path, free_bytes, directory_.reserved_disk_bytes),
        kSpillDiskFull);
  }
  if (buffered_bytes_ == 0) return Ok{};
  const size_t padded_bytes = round_up_to_block(buffered_bytes_);
  std::memset(buffer_.get_span().data() + buffered_bytes_, 0, padded_bytes - buffered_bytes_);
  SIDEDB_TRY(file_->write(flushed_bytes_, buffer_.get_view().substr(0, padded_bytes)));
  buffered_bytes_ = 0;
  flushed_bytes_ += padded_bytes;
  directory_.written_bytes += padded_bytes;
  directory_.used_bytes += padded_bytes;
  return Ok{};
}

Status SpillFile::close_for_writing() {
  SIDEDB_TRY(flush());
  buffer_ = {};
  return Ok{};
}

Status SpillFile::read_bytes(uint64_t offset, std::span<char> buffer) const {
  if (buffer.empty()) return Ok{};
  const bool is_direct = directory_.caching == Caching::kDirect;
  const size_t skipped_bytes = is_direct ? offset % kBlockSize : 0;
  const AlignedBuffer blocks = is_direct ? AlignedBuffer(skipped_bytes + buffer.size()) : AlignedBuffer();
  SIDEDB_ASSIGN(const size_t size, file_->read(offset - skipped_bytes, is_direct ? blocks.get_span() : buffer));
  if (size < skipped_bytes + buffer.size()) {
    return make_error(ErrorCode::kIoError, "a spill file ends before offset {}", offset + buffer.size());
  }
  if (is_direct) blocks.get_view().copy(buffer.data(), buffer.size(), skipped_bytes);
  return Ok{};
}

Result<std::vector<std::string>> SpillFile::read_extents(std::span<const FileExtent> extents) const {
  std::vector<size_t> order(extents.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return extents[index].offset; });

  std::vector<std::string> contents(extents.size());
  for (size_t first = 0, last = 0; first < order.size(); first = last) {
    const uint64_t begin = round_down_to_block(extents[order[first]].offset);
    uint64_t end = begin + kBlockSize;
    for (; last < order.size() && extents[order[last]].offset <= end; ++last) {
      end = std::max(end, round_up_to_block(extents[order[last]].offset + extents[order[last]].size));
    }
    const AlignedBuffer buffer(end - begin);
    SIDEDB_ASSIGN(const size_t read_bytes, file_->read(begin, buffer.get_span()));
    for (size_t i = first; i < last; ++i) {
      const FileExtent& extent = extents[order[i]];
      if (extent.offset + extent.size > begin + read_bytes) {
        return make_error(ErrorCode::kIoError, "a spill file ends before offset {}", extent.offset + extent.size);
      }
      contents[order[i]] = buffer.get_view().substr(extent.offset - begin, extent.size);
    }
  }
  return contents;
}

}  // namespace sidedb
