#include "simulation/cluster/stored_pages.h"

#include <spdlog/spdlog.h>

#include "page_server/persistence/server_checkpoint.h"
#include "storage/segment/segment_salvage.h"

namespace sidedb {
namespace {

void append_pages(const StoredReplica& replica, const Segment& segment, std::vector<StoredPage>& pages) {
  for (size_t block = 0; block < segment.get_metadata().blocks.size(); ++block) {
    const KeyRange range = get_block_key_range(segment, block);
    if (!range.overlaps(replica.range)) continue;
    const uint64_t begin = segment.locate_block(block).begin_offset;
    const uint64_t end = segment.locate_block(block).end_offset;
    const uint64_t offset = std::midpoint(begin, end);
    pages.push_back({replica.metadata.map, replica.metadata.shard, range, segment.get_path(), offset,
                     begin <= round_down_to_block(offset) && round_down_to_block(offset) + kBlockSize <= end});
  }
}

}  // namespace

std::vector<StoredPage> list_stored_pages(SimulatedMachine& server) {
  const auto file_system = server.get_disk().create_file_system([] { return false; });
  const Result<std::string> payload = read_metadata_file(*file_system, "/data/checkpoint", kPageServerFormatVersion);
  if (!payload) return {};
  const ServerCheckpoint checkpoint = *deserialize<ServerCheckpoint>(*payload);
  PageCache cache(0);
  std::vector<StoredPage> pages;
  for (const StoredReplica& replica : checkpoint.replicas) {
    if (replica.metadata.drop_lsn) continue;
    for (const StoredRun& run : std::views::reverse(replica.runs)) {
      for (const StoredSegment& stored : run.segments) {
        const auto segment = SegmentFile::open_file(*file_system, "/data/segments/" + stored.file_name, cache);
        if (segment) append_pages(replica, **(*segment)->load_segment(), pages);
      }
    }
  }
  return pages;
}

void corrupt_page(SimulatedMachine& server, const StoredPage& page) {
  spdlog::warn("fault: corrupt page of shard {} in {} on {}", page.shard, page.path, server.get_name());
  if (page.owns_block && page.offset % 2 == 0) return server.get_disk().make_unreadable(page.path, page.offset);
  server.get_disk().corrupt_byte(page.path, page.offset);
}

std::vector<std::pair<StoredPage, StoredPage>> list_disjoint_page_pairs(SimulatedMachine& left,
                                                                        SimulatedMachine& right) {
  const std::vector<StoredPage> right_pages = list_stored_pages(right);
  std::vector<std::pair<StoredPage, StoredPage>> pairs;
  for (const StoredPage& left_page : list_stored_pages(left)) {
    for (const StoredPage& right_page : right_pages) {
      if (left_page.shard == right_page.shard && !left_page.range.overlaps(right_page.range)) {
        pairs.emplace_back(left_page, right_page);
      }
    }
  }
  return pairs;
}

}  // namespace sidedb
