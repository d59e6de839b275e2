#include "storage/segment/segment_file.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumOutlinePages = 64;

SegmentOutline make_outline(const Segment& segment) {
  const SegmentMetadata& metadata = segment.get_metadata();
  SegmentOutline outline{segment.get_summary(),    segment.get_format_version(), metadata.key_count,
                         metadata.tombstone_count, metadata.superseded_bytes,    metadata.minimum_stamp,
                         metadata.maximum_stamp,   metadata.minimum_visibility,  metadata.maximum_visibility};
  outline.superseded_lifetimes = metadata.superseded_lifetimes;
  const size_t page_count = metadata.pages.size();
  const size_t stride = (page_count + kMaximumOutlinePages - 1) / kMaximumOutlinePages;
  for (size_t i = 0; i < page_count; ++i) {
    const PageMetadata& page = metadata.pages[i];
    outline.largest_page_bytes = std::max(outline.largest_page_bytes, page.end_offset - segment.get_page_offset(i));
    if ((page_count - 1 - i) % stride == 0) outline.pages.push_back({page.end_offset, page.end_row, page.last_key});
  }
  return outline;
}

}  // namespace

SegmentFile::SegmentFile(std::string path, std::unique_ptr<File> file, PageCache& cache)
    : path_(std::move(path)),
      file_(std::move(file)),
      cache_(cache),
      id_(cache.next_segment_id++),
      slot_(std::make_shared<MetadataCache::Slot>(cache.metadata)) {}

Result<std::shared_ptr<SegmentFile>> SegmentFile::open_path(FileSystem& file_system, const std::string& path,
                                                            PageCache& cache) {
  SIDEDB_ASSIGN(std::unique_ptr<File> file, file_system.open_file(path, OpenMode::kRead, Caching::kDirect));
  return std::shared_ptr<SegmentFile>(new SegmentFile(path, std::move(file), cache));
}

Result<SegmentPointer> SegmentFile::open_file(FileSystem& file_system, const std::string& path, PageCache& cache) {
  SIDEDB_ASSIGN(std::shared_ptr<SegmentFile> file, open_path(file_system, path, cache));
  SIDEDB_ASSIGN(LoadedSegment segment, Segment::read_footer(path, file->file_, file->id_, cache));
  file->outline_ = make_outline(*segment);
  cache.metadata.insert_segment(file->slot_, std::move(segment));
  return file;
}

Result<SegmentPointer> SegmentFile::open_with_outline(FileSystem& file_system, const std::string& path,
                                                      PageCache& cache, SegmentOutline outline) {
  SIDEDB_ASSIGN(std::shared_ptr<SegmentFile> file, open_path(file_system, path, cache));
  file->outline_ = std::move(outline);
  SIDEDB_ASSIGN(const uint64_t size_bytes, file->file_->get_size());
  SIDEDB_TRY(file->check_identity(size_bytes, 0));
  return file;
}

Status SegmentFile::check_identity(uint64_t size_bytes, uint64_t footer_hash) const {
  const SegmentSummary& summary = get_summary();
  if (summary.size_bytes == size_bytes && (footer_hash == 0 || summary.footer_hash == footer_hash)) return Ok{};
  return make_corrupt_segment_error(path_, "the file has the contents of another segment");
}

Result<LoadedSegment> SegmentFile::read_uncached_segment() const {
  SIDEDB_ASSIGN(LoadedSegment segment, Segment::read_footer(path_, file_, id_, cache_));
  SIDEDB_TRY(check_identity(segment->get_summary().size_bytes, segment->get_summary().footer_hash));
  return segment;
}

LoadedSegment SegmentFile::find_loaded_segment() const {
  LoadedSegment segment = slot_->find_segment();
  if (segment) slot_->mark_as_used();
  return segment;
}

Result<LoadedSegment> SegmentFile::load_segment() const {
  if (LoadedSegment segment = find_loaded_segment()) return segment;
  SIDEDB_ASSIGN(LoadedSegment segment, read_uncached_segment());
  return cache_.metadata.insert_segment(slot_, std::move(segment));
}

Status SegmentFile::verify_contents() const {
  LoadedSegment segment = peek_loaded_segment();
  if (!segment) {
    SIDEDB_ASSIGN(segment, read_uncached_segment());
  }
  return segment->verify_contents();
}

Result<LoadedSegment> PageLoader::load_segment(const SegmentFile& file) const {
  if (may_block_) return file.load_segment();
  if (LoadedSegment segment = file.find_loaded_segment()) return segment;
  return make_error(ErrorCode::kProgramLimitExceeded, "the footer of {} is not cached", file.get_path());
}

}  // namespace sidedb
