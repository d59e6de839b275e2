#include "page_server/persistence/outline_file.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr Duration kCheckInterval = 5s;
// A smaller footer is read together with its trailer.
constexpr uint64_t kMinimumFooterBytes = 2 * kBlockSize;
// The file is written again once the footers that it lacks are this many times as large as it is.
constexpr uint64_t kUnsavedBytesPerFileByte = 4;

// By footer hash.
std::map<uint64_t, SegmentPointer> list_segments_with_large_footer(const ReplicaStore& store) {
  std::map<uint64_t, SegmentPointer> segments;
  for (const ServerViewPointer view = store.get_view(); const ReplicaPointer& replica : view->replicas) {
    for (const RunPointer& run : replica->contents.runs) {
      for (const SegmentPointer& segment : run->segments) {
        if (segment->get_outline().get_footer_bytes() >= kMinimumFooterBytes)
          segments.emplace(segment->get_summary().footer_hash, segment);
      }
    }
  }
  return segments;
}

Task<> load_footers(ReplicaStore& store, const MetadataCache& cache, Executor& pool) {
  std::vector<std::weak_ptr<const SegmentFile>> segments;
  for (const auto& [footer_hash, segment] : list_segments_with_large_footer(store)) segments.push_back(segment);
  for (const std::weak_ptr<const SegmentFile>& weak_segment : segments) {
    // The rest is left for the footers that reads need.
    if (cache.get_size_bytes() > cache.get_capacity() / 8 * 7) co_return;
    const SegmentPointer segment = weak_segment.lock();
    if (!segment || segment->peek_loaded_segment()) continue;
    const Result<LoadedSegment> loaded = co_await run_blocking(pool, [&] { return segment->load_segment(); });
    if (!loaded) store.report_read_error(loaded.get_error());
  }
}

// Blocks. Returns the size of the file's payload.
Result<uint64_t> write_outline_file(DataDirectory& directory, const std::map<uint64_t, SegmentPointer>& segments) {
  StoredOutlines outlines;
  for (const auto& [footer_hash, segment] : segments) outlines.emplace(footer_hash, segment->get_outline());
  const std::string payload = serialize(outlines);
  SIDEDB_TRY(directory.check_space_for_rewrite(payload.size()));
  SIDEDB_TRY(write_metadata_file(directory.get_file_system(), directory.get_outline_path(), kPageServerFormatVersion,
                                 payload));
  return payload.size();
}

}  // namespace

StoredOutlines read_outline_file(DataDirectory& directory) {
  const Result<std::string> payload =
      read_metadata_file(directory.get_file_system(), directory.get_outline_path(), kPageServerFormatVersion);
  if (!payload) return {};
  Result<StoredOutlines> outlines = deserialize<StoredOutlines>(*payload);
  if (!outlines) return {};
  std::erase_if(*outlines, [](const auto& entry) { return entry.second.pages.empty(); });
  return *std::move(outlines);
}

Task<> maintain_segment_metadata(ReplicaStore& store, DataDirectory& directory, Executor& pool) {
  co_await load_footers(store, directory.get_page_cache().metadata, pool);
  std::set<uint64_t> saved_hashes;
  for (uint64_t file_bytes = 0;;) {
    co_await sleep_for(kCheckInterval);
    const std::map<uint64_t, SegmentPointer> segments = list_segments_with_large_footer(store);
    uint64_t unsaved_bytes = 0;
    for (const auto& [footer_hash, segment] : segments)
      unsaved_bytes += saved_hashes.contains(footer_hash) ? 0 : segment->get_outline().get_footer_bytes();
    if (unsaved_bytes <= file_bytes * kUnsavedBytesPerFileByte) continue;
    const Result<uint64_t> written_bytes =
        co_await run_blocking(pool, [&] { return write_outline_file(directory, segments); });
    if (!written_bytes) {
      spdlog::debug("cannot write {}: {}", directory.get_outline_path(), written_bytes.get_error());
      continue;
    }
    file_bytes = *written_bytes;
    saved_hashes.clear();
    for (const auto& [footer_hash, segment] : segments) saved_hashes.insert(footer_hash);
  }
}

}  // namespace sidedb
