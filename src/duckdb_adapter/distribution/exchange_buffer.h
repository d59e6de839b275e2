// The output of one fragment, kept until its consumers have read it. Free of DuckDB's headers.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "common/result.h"

namespace duckdb {
class FileHandle;
class FileSystem;
}  // namespace duckdb

namespace sidedb {

constexpr uint32_t kMaximumBucketCount = 64;
using BucketSet = uint64_t;  // bit i stands for bucket i
constexpr BucketSet kAllBuckets = ~BucketSet{0};
// An output of up to this size returns with the reply to its fragment.
constexpr uint64_t kSmallOutputBytes = uint64_t{128} << 10;

// Encoded rows of one bucket; see chunk_codec.h.
struct ExchangeSegment {
  uint32_t bucket = 0;
  uint64_t row_count = 0;
  std::shared_ptr<const std::string> bytes;
  uint64_t uncompressed_bytes = 0;
};

struct ExchangeSegments {
  std::vector<ExchangeSegment> segments;
  uint64_t next_position = 0;
  bool is_last = false;
};

struct ExchangeSummary {
  BucketSet buckets = 0;  // those that have rows
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
  uint64_t uncompressed_bytes = 0;
};

// Shared by the buffers of one worker, which it outlives.
struct ExchangeStorage {
  duckdb::FileSystem& file_system;
  std::string spill_directory;
  uint64_t memory_limit_bytes = 0;
  std::atomic<uint64_t> memory_bytes = 0;
  std::atomic<uint64_t> spill_file_count = 0;
};

// Segments that exceed the storage's memory limit go to a spill file, which is not durable. Thread-safe. If
// has_spilled(), read_segments() and the destructor block.
class ExchangeBuffer {
 public:
  explicit ExchangeBuffer(ExchangeStorage& storage);
  ~ExchangeBuffer();

  // Returns false, and does nothing, if segment would have to be spilled.
  bool try_add_segment(const ExchangeSegment& segment);
  // May block.
  Status add_segment(const ExchangeSegment& segment);

  // The segments of buckets from position on, until they have target_bytes. The first position is 0.
  Result<ExchangeSegments> read_segments(BucketSet buckets, uint64_t position, uint64_t target_bytes) const;
  ExchangeSummary get_summary() const;
  bool has_spilled() const { return has_spilled_; }

 private:
  struct Entry {
    ExchangeSegment segment;  // without bytes if it is in the file
    uint64_t file_offset = 0;
    uint64_t size_bytes = 0;
  };

  void add_entry(Entry entry);

  ExchangeStorage& storage_;
  std::atomic<uint64_t> memory_bytes_ = 0;
  std::atomic<bool> has_spilled_ = false;
  std::mutex file_mutex_;  // for setting file_
  std::unique_ptr<duckdb::FileHandle> file_;
  std::atomic<uint64_t> file_bytes_ = 0;

  mutable std::mutex mutex_;
  std::vector<Entry> entries_;
  ExchangeSummary summary_;
};

}  // namespace sidedb
