#include "page_server/reports/row_distribution.h"

#include <algorithm>

namespace sidedb {

Result<std::vector<MapSamplePoint>> list_row_points(const ShardView& view, const KeyRange& range) {
  std::vector<RunPointer> runs = view.runs;
  std::ranges::stable_sort(runs, std::greater(),
                           [&](const RunPointer& run) { return estimate_run_size(*run, range).row_count; });
  std::vector<MapSamplePoint> points;
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    for (const SegmentPointer& file : (*run)->find_segments(range)) {
      SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
      const std::vector<StripeMetadata>& stripes = segment->get_metadata().stripes;
      for (size_t stripe = 0; stripe < stripes.size(); ++stripe) {
        const std::string& key = stripes[stripe].first_key;
        const auto has_key = [&](const RunPointer& larger_run) { return larger_run->find_segment(key) != nullptr; };
        if (!range.contains(key) || std::any_of(runs.begin(), run, has_key)) continue;
        points.push_back({key, segment->get_first_row(segment->get_first_page(stripe + 1)) -
                                   segment->get_first_row(segment->get_first_page(stripe))});
      }
    }
  }
  std::ranges::sort(points, {}, &MapSamplePoint::key);
  return points;
}

}  // namespace sidedb
