#include "bulk_load/table_copy_source.h"

#include "bulk_load/driver/input_source.h"
#include "bulk_load/input/row_copier.h"
#include "sql/constraints/violation_errors.h"

namespace sidedb {
namespace {

constexpr size_t kSamplePointCount = 65'536;
constexpr size_t kMinimumPointsPerShard = 128;
// The size of a record is estimated from this many rows at each of this many keys.
constexpr size_t kSizeProbeCount = 8;

class TableCopySource final : public InputSource {
 public:
  explicit TableCopySource(TableCopy copy) : copy_(std::move(copy)) {}

  Task<Result<uint64_t>> list_input(LoadContext& /*context*/) override { co_return copy_.target->id.value; }

  Result<std::vector<std::shared_ptr<const Table>>> bind_tables(LoadContext& /*context*/,
                                                                const Catalog& /*catalog*/) override {
    return std::vector{copy_.target};
  }

  Task<Status> plan_splits(LoadContext& context) override {
    SIDEDB_CO_ASSIGN(std::vector<MapSamplePoint> points, co_await sample_source(context));
    SIDEDB_CO_ASSIGN(const uint64_t record_bytes, co_await estimate_record_bytes(context, points));
    const auto estimate_output_bytes = [&](const MapSamplePoint& point) {
      return std::max(point.row_count * record_bytes, copy_.index ? 0 : point.stored_bytes);
    };
    for (const MapSamplePoint& point : points) context.plan.tables.front().input_bytes += estimate_output_bytes(point);
    const uint64_t split_bytes = context.choose_task_sizes();
    splits_.push_back({copy_, 0, {}, get_lsn(context)});
    for (MapSamplePoint& point : points) {
      if (splits_.back().estimated_output_bytes >= split_bytes && point.key > splits_.back().range.begin) {
        splits_.back().range.end = point.key;
        splits_.push_back({copy_, static_cast<uint32_t>(splits_.size()), {point.key}, get_lsn(context)});
      }
      splits_.back().estimated_row_count += point.row_count;
      splits_.back().estimated_output_bytes += estimate_output_bytes(point);
      splits_.back().sample_keys.push_back(std::move(point.key));
    }
    for (const TableSplit& split : splits_)
      context.plan.splits.push_back({.input_bytes = split.estimated_output_bytes});
    co_return Ok{};
  }

  Task<Result<SplitInput>> make_input(LoadContext& /*context*/, size_t split_index,
                                      std::optional<bool> /*starts_in_quotes*/) override {
    co_return splits_[split_index];
  }

  bool fills_partial_index() const override { return copy_.index && !copy_.index->predicate.empty(); }

  std::string format_origin(size_t /*split_index*/, uint64_t /*line*/) const override {
    return fmt::format("table \"{}\"", copy_.source->name);
  }

  Error describe_duplicate_key(Error /*error*/, std::string_view key_text) const override {
    return make_existing_duplicate_error(*copy_.source, copy_.target->primary_key_name, key_text);
  }

 private:
  static Lsn get_lsn(const LoadContext& context) { return Lsn(context.load.value); }

  Task<Result<std::vector<MapSamplePoint>>> sample_source(LoadContext& context) const {
    ClusterClients& clients = context.resources.clients;
    const ShardMap* map = clients.get_cached_catalog()->find_map(copy_.source->id);
    if (map == nullptr)
      co_return make_error(ErrorCode::kUndefinedTable, "table \"{}\" was dropped", copy_.source->name);
    const auto point_count =
        static_cast<uint32_t>(std::max(kSamplePointCount / map->shards.size(), kMinimumPointsPerShard));
    std::vector<MapSamplePoint> points;
    for (std::optional<KeyRange> range = KeyRange{}; range;) {
      SampleMap request{copy_.source->id, *range, get_lsn(context), point_count};
      SIDEDB_CO_ASSIGN(MapSample sample, co_await clients.get_page_client().sample_map(std::move(request)));
      std::ranges::move(sample.points, std::back_inserter(points));
      range = std::move(sample.remaining);
    }
    co_return points;
  }

  // In all maps of the target.
  Task<Result<uint64_t>> estimate_record_bytes(LoadContext& context, std::span<const MapSamplePoint> points) const {
    std::vector<Task<Result<RangeReadResult>>> reads;
    for (size_t i = 0; i < points.size(); i += points.size() / kSizeProbeCount + 1) {
      reads.push_back(context.resources.clients.get_page_client().export_rows(
          {copy_.source->id, {points[i].key}, get_lsn(context), kSizeProbeCount}));
    }
    RowCopier copier(copy_, {});
    uint64_t total_bytes = 0;
    uint64_t row_count = 0;
    for (const Result<RangeReadResult>& batch : co_await wait_for_all(std::move(reads))) {
      SIDEDB_CO_TRY(batch);
      for (const auto& [key, version] : batch->rows) {
        SIDEDB_CO_TRY(copier.copy_row(key, version.row, row_count++));
        for (size_t i = 0; i < copier.get_keys().size(); ++i) total_bytes += copier.estimate_entry_bytes(i);
      }
    }
    co_return total_bytes / std::max<uint64_t>(row_count, 1) + 1;
  }

  const TableCopy copy_;
  std::vector<TableSplit> splits_;
};

}  // namespace

std::shared_ptr<InputSource> create_table_copy_source(TableCopy copy) {
  return std::make_shared<TableCopySource>(std::move(copy));
}

}  // namespace sidedb
