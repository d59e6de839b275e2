// A scan worker's index of the chunks that it has in memory. Segments are immutable, so an entry is never stale: the
// page server still selects the rows, and leaves out the chunks that the request lists. See journal/chunk-cache.md.
#pragma once

#include <map>
#include <set>

#include "runtime/environment.h"
#include "storage/scan/scan_batch.h"

namespace sidedb {

// It finds the chunks of every batch that is still alive, and retains up to capacity_bytes of them beyond that. Scans
// are cyclic, so recency predicts nothing: a full cache replaces a segment's column only with one that clearly more
// scans have used in the last minutes. A scan that runs alone also replaces the columns that no scan has used since its
// own were last used, so that a repeated query is soon cached. Not thread-safe.
class ChunkCache {
 public:
  // One scan.
  struct User {
    std::vector<ColumnId> columns;
    bool is_alone = false;                      // no other scan of its table is running
    std::set<SegmentColumnId> counted_columns;  // for the cache
  };

  explicit ChunkCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The chunks of the request's columns near the start of its range. The result keeps them through an eviction.
  KnownChunks find_chunks(MapId map, const ScanRequest& request);
  // range holds the batch's keys.
  void add_batch(MapId map, const KeyRange& range, const ScanBatch& batch, TimePoint now, User& user);
  // Takes ScanResponse::obsolete_segments.
  void remove_segments(MapId map, std::span<const uint64_t> segment_ids);

  // Of the retained chunks.
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct IndexedSpan {
    uint32_t end_page = 0;
    KeyRange range;  // contains the ranges of the batches that have used it
    std::weak_ptr<const ChunkSpan> span;
    ChunkSpanPointer retained_span;  // null or equal to span
  };
  // One column of one segment.
  struct Entry {
    absl::btree_map<uint32_t, IndexedSpan> spans;  // by first page; their end pages ascend too
    KeyRange range;                                // contains the ranges of the spans
    uint64_t size_bytes = 0;                       // of the retained spans and their dictionary
    // The logarithm of the decayed number of its scans, extrapolated to the clock's epoch, so that it stays constant.
    double rank = -INFINITY;
    TimePoint use_time = TimePoint::max();  // of its latest scan
    TimePoint previous_use_time;            // the maximum if it has had only one
    std::optional<TimePoint> refusal_time;  // of the latest batch for whose spans there was no victim
  };
  using EntryKey = std::tuple<MapId, ColumnId, uint64_t>;  // ends with the segment id

  void count_use(const EntryKey& key, Entry& entry, TimePoint now);
  // Returns null if a live span has all pages of span, and is not span itself.
  IndexedSpan* index_span(Entry& entry, const ChunkSpanPointer& span, const KeyRange& range);
  std::optional<EntryKey> find_victim(const EntryKey& key, const Entry& entry, const User& user, TimePoint now) const;
  void try_retain_span(const EntryKey& key, Entry& entry, IndexedSpan& indexed, const User& user, TimePoint now);
  void release_span(Entry& entry, IndexedSpan& indexed);
  void release_spans(const EntryKey& key, Entry& entry);
  void remove_unused_entries(TimePoint now);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  TimePoint next_cleanup_time_;
  std::map<EntryKey, Entry> entries_;
  std::set<std::pair<double, EntryKey>> retaining_entries_;  // those that may have retained spans, by rank
};

}  // namespace sidedb
