#include "storage/cache/metadata_cache.h"

#include "storage/segment/segment.h"

namespace sidedb {

MetadataCache::Slot::~Slot() {
  const std::unique_ptr<const LoadedSegment> segment(segment_.load());
  if (segment) cache_.size_bytes_ -= (*segment)->get_memory_bytes();
}

LoadedSegment MetadataCache::Slot::find_segment() const {
  ++reader_count_;
  const LoadedSegment* segment = segment_;
  LoadedSegment copy = segment != nullptr ? *segment : nullptr;
  --reader_count_;
  return copy;
}

LoadedSegment MetadataCache::insert_segment(const std::shared_ptr<Slot>& slot, LoadedSegment segment) {
  ++miss_count_;
  std::vector<EvictedSegment> unread_segments;  // destroyed outside the lock
  const std::scoped_lock lock(mutex_);
  if (LoadedSegment existing = slot->find_segment()) return existing;
  size_bytes_ += segment->get_memory_bytes();
  evict_segments();
  slot->segment_ = new LoadedSegment(segment);
  loaded_slots_.push_back(slot);
  if (loaded_slots_.size() > cleanup_size_) {
    std::erase_if(loaded_slots_, [](const std::weak_ptr<Slot>& other) { return other.expired(); });
    cleanup_size_ = 2 * loaded_slots_.size();
  }
  for (EvictedSegment& evicted : std::exchange(evicted_segments_, {}))
    (evicted.slot->reader_count_ == 0 ? unread_segments : evicted_segments_).push_back(std::move(evicted));
  return segment;
}

void MetadataCache::evict_segments() {
  // Readers could otherwise mark each slot again before its second turn.
  size_t remaining_chance_count = loaded_slots_.size();
  for (; size_bytes_ > capacity_bytes_ && !loaded_slots_.empty(); loaded_slots_.pop_front()) {
    std::shared_ptr<Slot> slot = loaded_slots_.front().lock();
    if (!slot) continue;
    if (slot->is_used_.exchange(false) && remaining_chance_count > 0) {
      --remaining_chance_count;
      loaded_slots_.push_back(slot);
      continue;
    }
    std::unique_ptr<const LoadedSegment> segment(slot->segment_.exchange(nullptr));
    size_bytes_ -= (*segment)->get_memory_bytes();
    evicted_segments_.push_back({std::move(slot), std::move(segment)});
  }
}

}  // namespace sidedb
