#include "storage/cache/chunk_cache.h"

#include <cmath>

namespace sidedb {
namespace {

constexpr Duration kUseHalfLife = 60s;
// A column replaces another if its use count exceeds the other's by this factor and this margin, so that columns that
// are used about equally often do not replace each other.
constexpr double kReplacementFactor = 1.5;
constexpr double kReplacementMargin = 0.6;
// An entry without retained spans is removed below this use count.
constexpr double kMinimumUseCount = 0.25;
constexpr Duration kCleanupInterval = 5s;
// Bounds what one request keeps alive of each column of a segment, relative to ScanRequest::target_bytes.
constexpr uint64_t kKnownBytesFactor = 4;
constexpr uint64_t kSpanOverheadBytes = 256;

double count_half_lives(TimePoint now) { return std::chrono::duration<double>(now.time_since_epoch()) / kUseHalfLife; }
double compute_use_count(double rank, TimePoint now) { return std::exp2(rank - count_half_lives(now)); }

uint64_t get_memory_bytes(const ChunkSpan& span) {
  return span.get_size_bytes() + span.end_offsets.size() * sizeof(uint32_t) + kSpanOverheadBytes;
}

void extend_range(KeyRange& range, const KeyRange& other) {
  if (other.begin < range.begin) range.begin = other.begin;
  if (!range.end.empty() && other.is_before_end(range.end)) range.end = other.end;
}

// The copy does not keep the rest of the batch alive. span is verified.
ChunkSpanPointer copy_span(const ChunkSpan& span) {
  const auto buffer = std::make_shared<const std::string>(span.data, span.get_size_bytes());
  return std::make_shared<const ChunkSpan>(span.id, span.first_page, span.end_offsets, buffer, buffer->data(),
                                           span.dictionary, /*is_verified=*/true);
}

}  // namespace

KnownChunks ChunkCache::find_chunks(MapId map, const ScanRequest& request) {
  KnownChunks chunks;
  for (const ColumnId column : request.columns) {
    const auto end = entries_.upper_bound({map, column, UINT64_MAX});
    for (auto entry = entries_.lower_bound({map, column, 0}); entry != end; ++entry) {
      if (!entry->second.range.overlaps(request.range)) continue;
      std::vector<ChunkSpanPointer> spans;
      uint64_t size_bytes = 0;
      auto& indexed_spans = entry->second.spans;
      for (auto indexed = indexed_spans.begin();
           indexed != indexed_spans.end() && size_bytes < kKnownBytesFactor * request.target_bytes;) {
        ChunkSpanPointer span = indexed->second.range.overlaps(request.range) ? indexed->second.span.lock() : nullptr;
        if (span) size_bytes += spans.emplace_back(std::move(span))->get_size_bytes();
        indexed = indexed->second.span.expired() ? indexed_spans.erase(indexed) : std::next(indexed);
      }
      if (!spans.empty()) chunks.emplace(spans.front()->id, std::move(spans));
    }
  }
  return chunks;
}

void ChunkCache::count_use(const EntryKey& key, Entry& entry, TimePoint now) {
  const bool is_retaining = retaining_entries_.erase({entry.rank, key}) > 0;
  entry.rank = std::log2(compute_use_count(entry.rank, now) + 1) + count_half_lives(now);
  entry.refusal_time.reset();
  entry.previous_use_time = std::exchange(entry.use_time, now);
  if (is_retaining) retaining_entries_.emplace(entry.rank, key);
}

ChunkCache::IndexedSpan* ChunkCache::index_span(Entry& entry, const ChunkSpanPointer& span, const KeyRange& range) {
  auto& spans = entry.spans;
  for (auto next = spans.upper_bound(span->first_page); next != spans.begin();) {
    IndexedSpan& previous = (--next)->second;
    if (previous.end_page < span->get_end_page()) break;
    if (const ChunkSpanPointer other = previous.span.lock()) {
      extend_range(previous.range, range);
      return other == span ? &previous : nullptr;
    }
    next = spans.erase(next);
  }
  KeyRange new_range = range;
  auto next = spans.lower_bound(span->first_page);
  for (; next != spans.end() && next->second.end_page <= span->get_end_page(); next = spans.erase(next)) {
    release_span(entry, next->second);
    extend_range(new_range, next->second.range);
  }
  return &spans.emplace_hint(next, span->first_page, IndexedSpan{span->get_end_page(), std::move(new_range), span})
              ->second;
}

std::optional<ChunkCache::EntryKey> ChunkCache::find_victim(const EntryKey& key, const Entry& entry, const User& user,
                                                            TimePoint now) const {
  const auto& [least_rank, least_used_key] = *retaining_entries_.begin();
  if (compute_use_count(entry.rank, now) > compute_use_count(least_rank, now) * kReplacementFactor + kReplacementMargin)
    return least_used_key;
  if (!user.is_alone) return std::nullopt;
  for (const auto& [rank, other_key] : retaining_entries_) {
    const auto& [map, column, segment_id] = other_key;
    const bool is_scanned = map == std::get<MapId>(key) && std::ranges::count(user.columns, column) > 0;
    if (!is_scanned && entries_.at(other_key).use_time < entry.previous_use_time) return other_key;
  }
  return std::nullopt;
}

void ChunkCache::try_retain_span(const EntryKey& key, Entry& entry, IndexedSpan& indexed, const User& user,
                                 TimePoint now) {
  const ChunkSpanPointer span = indexed.span.lock();
  const bool adds_dictionary = entry.size_bytes == 0 && span->dictionary;
  const uint64_t size_bytes = get_memory_bytes(*span) + (adds_dictionary ? span->dictionary->get_bytes().size() : 0);
  if (size_bytes > capacity_bytes_) return;
  while (size_bytes_ + size_bytes > capacity_bytes_) {
    const std::optional<EntryKey> victim =
        entry.refusal_time == now ? std::nullopt : find_victim(key, entry, user, now);
    if (!victim) {
      entry.refusal_time = now;
      return;
    }
    release_spans(*victim, entries_.at(*victim));
  }
  if (!span->verify_chunks()) return;
  indexed.span = indexed.retained_span = copy_span(*span);
  entry.size_bytes += size_bytes;
  size_bytes_ += size_bytes;
  retaining_entries_.emplace(entry.rank, key);
}

void ChunkCache::release_span(Entry& entry, IndexedSpan& indexed) {
  if (const ChunkSpanPointer span = std::exchange(indexed.retained_span, nullptr)) {
    entry.size_bytes -= get_memory_bytes(*span);
    size_bytes_ -= get_memory_bytes(*span);
  }
}

void ChunkCache::release_spans(const EntryKey& key, Entry& entry) {
  for (auto& [first_page, indexed] : entry.spans) indexed.retained_span = nullptr;
  size_bytes_ -= std::exchange(entry.size_bytes, 0);
  retaining_entries_.erase({entry.rank, key});
}

void ChunkCache::add_batch(MapId map, const KeyRange& range, const ScanBatch& batch, TimePoint now, User& user) {
  if (now >= next_cleanup_time_) remove_unused_entries(now);
  for (const ChunkSpanPointer& span : batch.get_segment_spans()) {
    const EntryKey key{map, span->id.column, span->id.segment_id};
    const auto [position, is_new] = entries_.try_emplace(key);
    Entry& entry = position->second;
    if (user.counted_columns.insert(span->id).second || is_new) count_use(key, entry, now);
    if (is_new) entry.range = range;
    extend_range(entry.range, range);
    IndexedSpan* const indexed = index_span(entry, span, range);
    if (indexed != nullptr && !indexed->retained_span) try_retain_span(key, entry, *indexed, user, now);
  }
}

void ChunkCache::remove_segments(MapId map, std::span<const uint64_t> segment_ids) {
  if (segment_ids.empty()) return;
  const auto end = entries_.upper_bound({map, ColumnId::get_maximum(), UINT64_MAX});
  for (auto entry = entries_.lower_bound({map, ColumnId(), 0}); entry != end;) {
    const bool is_obsolete = std::ranges::count(segment_ids, std::get<uint64_t>(entry->first)) > 0;
    if (is_obsolete) release_spans(entry->first, entry->second);
    entry = is_obsolete ? entries_.erase(entry) : std::next(entry);
  }
}

void ChunkCache::remove_unused_entries(TimePoint now) {
  next_cleanup_time_ = now + kCleanupInterval;
  for (auto& [key, entry] : entries_) {
    absl::erase_if(entry.spans, [](const auto& indexed) { return indexed.second.span.expired(); });
  }
  std::erase_if(entries_, [&](const auto& element) {
    const auto& [key, entry] = element;
    return entry.spans.empty() && compute_use_count(entry.rank, now) < kMinimumUseCount &&
           !retaining_entries_.contains({entry.rank, key});
  });
}

}  // namespace sidedb
