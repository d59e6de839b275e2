#include "duckdb_adapter/distribution/exchange_buffer.h"

#include <duckdb/common/file_system.hpp>

#include "duckdb_adapter/errors.h"

namespace sidedb {
namespace {

// This share of the memory limit is reserved for outputs of up to kSmallOutputBytes, so that the large outputs of other
// queries do not make a small query depend on the disk.
constexpr uint64_t kSmallOutputMemoryDivisor = 8;

}  // namespace

ExchangeBuffer::ExchangeBuffer(ExchangeStorage& storage) : storage_(storage) {}

ExchangeBuffer::~ExchangeBuffer() {
  storage_.memory_bytes -= memory_bytes_;
  if (!file_) return;
  // A worker empties its spill directory when it starts.
  std::ignore = catch_errors([this]() -> Status {
    const std::string path = file_->path;
    file_.reset();
    storage_.file_system.RemoveFile(path);
    return Ok{};
  });
}

bool ExchangeBuffer::try_add_segment(const ExchangeSegment& segment) {
  const uint64_t size_bytes = segment.bytes->size();
  uint64_t limit_bytes = storage_.memory_limit_bytes;
  if (memory_bytes_ + size_bytes > kSmallOutputBytes) limit_bytes -= limit_bytes / kSmallOutputMemoryDivisor;
  if (storage_.memory_bytes.fetch_add(size_bytes) + size_bytes > limit_bytes) {
    storage_.memory_bytes -= size_bytes;
    return false;
  }
  memory_bytes_ += size_bytes;
  add_entry({segment, 0, size_bytes});
  return true;
}

Status ExchangeBuffer::add_segment(const ExchangeSegment& segment) {
  if (try_add_segment(segment)) return Ok{};
  return catch_errors([&]() -> Status {
    if (const std::scoped_lock lock(file_mutex_); !file_) {
      using duckdb::FileFlags;
      file_ = storage_.file_system.OpenFile(
          fmt::format("{}/exchange-{}", storage_.spill_directory, ++storage_.spill_file_count),
          FileFlags::FILE_FLAGS_READ | FileFlags::FILE_FLAGS_WRITE | FileFlags::FILE_FLAGS_FILE_CREATE_NEW);
      has_spilled_ = true;
    }
    const uint64_t size_bytes = segment.bytes->size();
    const uint64_t offset = file_bytes_.fetch_add(size_bytes);
    file_->file_system.Write(*file_, const_cast<char*>(segment.bytes->data()), static_cast<int64_t>(size_bytes),
                             offset);
    add_entry({{segment.bucket, segment.row_count, nullptr, segment.uncompressed_bytes}, offset, size_bytes});
    return Ok{};
  });
}

void ExchangeBuffer::add_entry(Entry entry) {
  const std::scoped_lock lock(mutex_);
  summary_.buckets |= BucketSet{1} << entry.segment.bucket;
  summary_.row_count += entry.segment.row_count;
  summary_.size_bytes += entry.size_bytes;
  summary_.uncompressed_bytes += entry.segment.uncompressed_bytes;
  entries_.push_back(std::move(entry));
}

Result<ExchangeSegments> ExchangeBuffer::read_segments(BucketSet buckets, uint64_t position,
                                                       uint64_t target_bytes) const {
  ExchangeSegments result;
  std::vector<Entry> entries;
  {
    const std::scoped_lock lock(mutex_);
    for (uint64_t size_bytes = 0; position < entries_.size(); ++position) {
      if ((buckets >> entries_[position].segment.bucket & 1) == 0) continue;
      if (size_bytes >= target_bytes) break;
      size_bytes += entries.emplace_back(entries_[position]).size_bytes;
    }
    result.next_position = position;
    result.is_last = position >= entries_.size();
  }
  return catch_errors([&]() -> Result<ExchangeSegments> {
    for (Entry& entry : entries) {
      if (!entry.segment.bytes) {
        auto bytes = std::make_shared<std::string>(entry.size_bytes, '\0');
        file_->file_system.Read(*file_, bytes->data(), static_cast<int64_t>(entry.size_bytes), entry.file_offset);
        entry.segment.bytes = std::move(bytes);
      }
      result.segments.push_back(std::move(entry.segment));
    }
    return std::move(result);
  });
}

ExchangeSummary ExchangeBuffer::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return summary_;
}

}  // namespace sidedb
