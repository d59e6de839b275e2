#include "storage/segment/segment_file_sink.h"

namespace sidedb {

Status SegmentFileSink::write_part(uint64_t offset, std::string_view part) {
  if (offset == 0) {
    paths_.push_back(make_path_());
    SIDEDB_ASSIGN(file_, file_system_.open_file(paths_.back(), OpenMode::kCreate, Caching::kDirect));
  }
  return file_->write(offset, part);
}

Status SegmentFileSink::finish_segment(const SegmentSummary& summary) {
  summaries_.push_back(summary);
  return std::exchange(file_, nullptr)->sync();
}

}  // namespace sidedb
