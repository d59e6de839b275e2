#include "statistics/table_sampling.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "runtime/future.h"
#include "sql/rows/row_builder.h"

namespace sidedb {
namespace {

constexpr uint32_t kHistogramSize = 256;
constexpr size_t kMaximumHistogramKeyBytes = 128;
// With fewer points, the sample of stripes is repeated by pages.
constexpr size_t kMinimumPointCount = 64;
// A map of up to this many entries is read whole. Otherwise so many are read, in kSampledRunCount runs.
constexpr uint32_t kSampledEntryCount = 512;
constexpr uint32_t kSampledRunCount = 16;

// Consecutive entries of a map.
using SampledRun = std::vector<KeyedVersion>;

// The Haas-Stokes estimator, for frequencies in a sample of sample_size of row_count rows.
double estimate_distinct_values(const auto& frequencies, double sample_size, double row_count) {
  const auto value_count = static_cast<double>(frequencies.size());
  const auto single_count = std::ranges::count_if(frequencies, [](const auto& entry) { return entry.second == 1; });
  if (sample_size >= row_count || frequencies.empty()) return value_count;
  return sample_size * value_count / (sample_size - static_cast<double>(single_count) * (1 - sample_size / row_count));
}

std::string_view extract_key_prefix(std::string_view key, std::span<const KeyCodec::Part> parts) {
  size_t size = 0;
  for (const KeyCodec::Part& part : parts)
    size += get_key_part_size(key.substr(size), part.format).value_or(key.size() - size);
  return key.substr(0, size);
}

// Neighboring entries show how often the value changes. If it hardly does, the histogram has most values.
double estimate_entries_per_value(const KeyStatistics& statistics, std::span<const SampledRun> runs,
                                  std::span<const KeyCodec::Part> parts) {
  constexpr double kMinimumChangeCount = 4;
  double entry_count = 0;
  double change_count = 0;
  for (const SampledRun& run : runs) {
    entry_count += static_cast<double>(run.size());
    for (size_t i = 1; i < run.size(); ++i)
      change_count += extract_key_prefix(run[i].key, parts) != extract_key_prefix(run[i - 1].key, parts) ? 1 : 0;
  }
  if (entry_count >= statistics.entry_count) return entry_count / (change_count + 1);
  const double pair_count = entry_count - static_cast<double>(runs.size());
  if (change_count >= kMinimumChangeCount) return pair_count / change_count;
  absl::flat_hash_map<std::string_view, size_t> frequencies;
  for (const std::string& key : statistics.histogram) ++frequencies[extract_key_prefix(key, parts)];
  const auto sample_size = static_cast<double>(statistics.histogram.size());
  const double value_count = estimate_distinct_values(frequencies, sample_size, statistics.entry_count);
  return std::max(statistics.entry_count / std::max(value_count, 1.0), pair_count / (change_count + 1));
}

// Neighboring rows often share values, so each run counts a value once. Zero if the column's type has no key encoding.
double estimate_column_values(const Column& column, std::span<const std::vector<Cell>> runs, double row_count) {
  if (!is_key_type(column.type.id)) return 0;
  absl::flat_hash_map<std::string, size_t> frequencies;
  double sampled_row_count = 0;
  double sampled_value_count = 0;
  for (const std::vector<Cell>& run : runs) {
    std::set<std::string> values;
    for (const Cell& cell : run) {
      std::string value;
      append_key_part(value, {column.type, true}, cell);
      values.insert(value.substr(0, kMaximumHistogramKeyBytes));
    }
    for (const std::string& value : values) ++frequencies[value];
    sampled_row_count += static_cast<double>(run.size());
    sampled_value_count += static_cast<double>(values.size());
  }
  return estimate_distinct_values(frequencies, sampled_value_count,
                                  row_count * sampled_value_count / std::max(sampled_row_count, 1.0));
}

Result<std::vector<double>> estimate_table_values(const Table& table, const TableCodec& codec,
                                                  std::span<const SampledRun> runs, double row_count) {
  std::vector<std::vector<std::vector<Cell>>> columns(table.columns.size());  // by column, then by run
  std::vector<Cell> cells(table.columns.size());
  for (const SampledRun& run : runs) {
    for (auto& column : columns) column.emplace_back();
    for (const KeyedVersion& entry : run) {
      SIDEDB_TRY(codec.decode_row(entry.version.row, cells));
      for (size_t i = 0; i < cells.size(); ++i) columns[i].back().push_back(cells[i]);
    }
  }
  std::vector<double> value_counts(columns.size());
  for (size_t i = 0; i < columns.size(); ++i)
    value_counts[i] = estimate_column_values(table.columns[i], columns[i], row_count);
  return value_counts;
}

class MapSampler {
 public:
  MapSampler(PageClient& page_client, MapId map, Lsn lsn) : page_client_(page_client), map_(map), lsn_(lsn) {}

  const std::vector<SampledRun>& get_runs() const { return runs_; }

  Task<Result<KeyStatistics>> sample_keys(const KeyCodec& codec) {
    KeyStatistics statistics;
    SIDEDB_CO_ASSIGN(std::vector<MapSamplePoint> points, co_await read_points(SampledItems::kRows));
    statistics.entry_count = sum_row_counts(points);
    if (statistics.entry_count <= kSampledEntryCount) {
      SIDEDB_CO_TRY(co_await read_run("", kSampledEntryCount));
      statistics.entry_count = static_cast<double>(runs_[0].size());
      points.clear();
      for (const KeyedVersion& entry : runs_[0]) points.push_back({entry.key, 1});
    } else if (points.size() < kMinimumPointCount) {
      SIDEDB_CO_ASSIGN(points, co_await read_points(SampledItems::kVersions));
    }
    statistics.histogram = make_histogram(points);
    const size_t run_count = runs_.empty() ? std::min<size_t>(kSampledRunCount, statistics.histogram.size()) : 0;
    for (size_t i = 0; i < run_count; ++i) {
      const std::string& key = statistics.histogram[i * statistics.histogram.size() / run_count];
      SIDEDB_CO_TRY(co_await read_run(key, kSampledEntryCount / kSampledRunCount));
    }
    for (size_t i = 1; i <= codec.get_parts().size(); ++i)
      statistics.entries_per_value.push_back(estimate_entries_per_value(statistics, runs_, codec.get_parts().first(i)));
    co_return statistics;
  }

 private:
  static double sum_row_counts(std::span<const MapSamplePoint> points) {
    double row_count = 0;
    for (const MapSamplePoint& point : points) row_count += static_cast<double>(point.row_count);
    return row_count;
  }

  // It uses each point at most once, since a repeated key would look like a frequent value.
  static std::vector<std::string> make_histogram(std::span<const MapSamplePoint> points) {
    const double bucket_size = sum_row_counts(points) / kHistogramSize;
    std::vector<std::string> histogram;
    double row_count = bucket_size;
    for (const MapSamplePoint& point : points) {
      if (row_count >= bucket_size) {
        histogram.push_back(point.key.substr(0, kMaximumHistogramKeyBytes));
        row_count = std::min(row_count - bucket_size, bucket_size);
      }
      row_count += static_cast<double>(point.row_count);
    }
    return histogram;
  }

  Task<Result<std::vector<MapSamplePoint>>> read_points(SampledItems items) {
    std::vector<MapSamplePoint> points;
    for (std::optional<KeyRange> range = KeyRange(); range;) {
      SampleMap request{map_, *std::move(range), lsn_, kHistogramSize, items};
      SIDEDB_CO_ASSIGN(MapSample sample, co_await page_client_.sample_map(std::move(request)));
      std::ranges::move(sample.points, std::back_inserter(points));
      range = std::move(sample.remaining);
    }
    co_return points;
  }

  Task<Status> read_run(std::string first_key, uint32_t row_limit) {
    ReadRange request{map_, {std::move(first_key), ""}, {lsn_, lsn_}, Direction::kForward, row_limit};
    SIDEDB_CO_ASSIGN(RangeReadResult result, co_await page_client_.read_range(std::move(request)));
    runs_.push_back(std::move(result.rows));
    co_return Ok{};
  }

  PageClient& page_client_;
  MapId map_;
  Lsn lsn_;
  std::vector<SampledRun> runs_;
};

}  // namespace

Task<Result<TableStatistics>> sample_table(PageClient& page_client, const Table& table, Lsn lsn) {
  const RowBuilder codec(table);
  std::deque<MapSampler> samplers;
  std::vector<Task<Result<KeyStatistics>>> tasks;
  tasks.push_back(samplers.emplace_back(page_client, table.id, lsn).sample_keys(codec.get_primary_key_codec()));
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    MapSampler& sampler = samplers.emplace_back(page_client, table.indexes[i].id, lsn);
    tasks.push_back(sampler.sample_keys(codec.get_index_codec(i).get_key_codec()));
  }
  std::vector<Result<KeyStatistics>> keys = co_await wait_for_all(std::move(tasks));
  TableStatistics statistics;
  SIDEDB_CO_ASSIGN(statistics.primary_key, std::move(keys[0]));
  for (Result<KeyStatistics>& index : std::span(keys).subspan(1)) {
    SIDEDB_CO_ASSIGN(statistics.indexes.emplace_back(), std::move(index));
  }
  SIDEDB_CO_ASSIGN(statistics.distinct_value_counts,
                   estimate_table_values(table, codec, samplers[0].get_runs(), statistics.get_row_count()));
  co_return statistics;
}

}  // namespace sidedb
