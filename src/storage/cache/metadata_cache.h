// Bounds the memory of the parsed footers of a server's segments. See journal/segment-metadata.md.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

namespace sidedb {

class Segment;
using LoadedSegment = std::shared_ptr<const Segment>;

// Thread-safe. A lookup takes no lock, so a preempted bulk thread cannot delay a row read. An evicted segment stays
// valid for those who hold it.
class MetadataCache {
 public:
  // The entry of one segment file. It must not outlive its cache.
  class Slot {
   public:
    explicit Slot(MetadataCache& cache) : cache_(cache) {}
    Slot(const Slot&) = delete;
    ~Slot();

    // Null if the segment is not loaded.
    LoadedSegment find_segment() const;
    // Spares the segment at the next eviction.
    void mark_as_used() {
      if (!is_used_.load(std::memory_order_relaxed)) is_used_.store(true, std::memory_order_relaxed);
    }

   private:
    friend class MetadataCache;

    MetadataCache& cache_;
    std::atomic<const LoadedSegment*> segment_ = nullptr;  // owned
    mutable std::atomic<uint32_t> reader_count_ = 0;       // the threads that may be copying *segment_
    std::atomic<bool> is_used_ = false;
  };

  // Takes effect at the next insertion.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // Returns segment, or the one that another thread has inserted first. It may evict and destroy other segments.
  LoadedSegment insert_segment(const std::shared_ptr<Slot>& slot, LoadedSegment segment);

  uint64_t get_capacity() const { return capacity_bytes_; }
  uint64_t get_size_bytes() const { return size_bytes_; }
  uint64_t get_miss_count() const { return miss_count_; }

 private:
  struct EvictedSegment {
    std::shared_ptr<Slot> slot;
    std::unique_ptr<const LoadedSegment> segment;
  };

  // Requires mutex_.
  void evict_segments();

  std::atomic<uint64_t> capacity_bytes_ = UINT64_MAX;
  std::atomic<uint64_t> size_bytes_ = 0;
  std::atomic<uint64_t> miss_count_ = 0;
  std::mutex mutex_;
  std::deque<std::weak_ptr<Slot>> loaded_slots_;  // a second-chance queue
  size_t cleanup_size_ = 0;                       // above it, expired slots are removed
  std::vector<EvictedSegment> evicted_segments_;  // until their slots have no reader
};

}  // namespace sidedb
