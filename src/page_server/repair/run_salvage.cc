#include "page_server/repair/run_salvage.h"

#include "page_server/replicas/replica.h"

namespace sidedb {

ReplicaDamage find_damage(DataDirectory& directory, const ShardView& view) {
  ReplicaDamage damage;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& segment : run->segments) {
      if (directory.verify_segment(*segment) && segment->verify_contents()) continue;
      damage.corrupt_segments.push_back(segment);
      if (const Result<LoadedSegment> loaded = segment->load_segment()) {
        std::ranges::move(find_corrupt_ranges(**loaded, view.range), std::back_inserter(damage.corrupt_ranges));
      } else {
        damage.corrupt_ranges.push_back(intersect_ranges(segment->get_summary().range, view.range));
      }
    }
  }
  return damage;
}

Result<std::vector<SortedRun>> rewrite_runs(DataDirectory& directory, const std::vector<RunPointer>& runs,
                                            const KeyRanges& kept_ranges,
                                            absl::FunctionRef<bool(const SegmentPointer&)> needs_rewrite) {
  std::vector<SortedRun> outputs;
  std::vector<std::string> new_file_names;
  for (const RunPointer& run : runs) {
    SortedRun& output = outputs.emplace_back(SortedRun{.load_stamp = run->load_stamp, .kind = run->kind});
    for (const SegmentPointer& segment : run->segments) {
      if (!needs_rewrite(segment)) {
        output.segments.push_back(segment);
        continue;
      }
      const Result<SortedRun> rewritten = directory.write_segments([&](SegmentBuilder& builder) -> Status {
        SIDEDB_TRY(directory.check_space_for_rewrite(segment->get_summary().size_bytes));
        // Nothing is kept of a segment whose footer is unreadable.
        if (!overlaps_any_range(segment->get_summary().range, kept_ranges)) return Ok{};
        SIDEDB_ASSIGN(const LoadedSegment loaded, segment->load_segment());
        SIDEDB_TRY(copy_versions(*loaded, kept_ranges, builder));
        return builder.finish();
      });
      if (!rewritten) {
        SIDEDB_TRY(directory.remove_files(new_file_names));
        return rewritten.get_error();
      }
      for (const SegmentPointer& new_segment : rewritten->segments) {
        new_file_names.push_back(get_file_name(*new_segment));
        output.segments.push_back(new_segment);
      }
    }
  }
  return outputs;
}

}  // namespace sidedb
