// A SegmentSink that writes local files with direct I/O.
#pragma once

#include <functional>
#include <vector>

#include "runtime/file_system.h"
#include "storage/segment/segment_builder.h"

namespace sidedb {

// Syncs each finished file, but not its directory. After an error the caller removes the files in get_paths().
class SegmentFileSink : public SegmentSink {
 public:
  // make_path is called once per segment.
  SegmentFileSink(FileSystem& file_system, std::function<std::string()> make_path)
      : file_system_(file_system), make_path_(std::move(make_path)) {}

  Status write_part(uint64_t offset, std::string_view part) override;
  Status finish_segment(const SegmentSummary& summary) override;

  // Every file that was started, in key order.
  const std::vector<std::string>& get_paths() const { return paths_; }
  // Of the finished files.
  const std::vector<SegmentSummary>& get_summaries() const { return summaries_; }

 private:
  FileSystem& file_system_;
  std::function<std::string()> make_path_;
  std::vector<std::string> paths_;
  std::vector<SegmentSummary> summaries_;
  std::unique_ptr<File> file_;
};

}  // namespace sidedb
