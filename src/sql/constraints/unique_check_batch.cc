#include "sql/constraints/unique_check_batch.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumBatchValues = 128;
constexpr size_t kEntryLimit = 8;

}  // namespace

UniqueCheckBatch::UniqueCheckBatch(const TableConstraints& constraints, ExecutionContext& context)
    : constraints_(constraints), context_(context) {
  for (size_t i = 0; i < constraints.get_table().indexes.size(); ++i) {
    if (constraints.get_table().indexes[i].is_unique) index_positions_.push_back(i);
  }
}

Task<Status> UniqueCheckBatch::add_row(const KeyedRow& row, size_t row_number) {
  if (values_.size() >= kMaximumBatchValues) SIDEDB_CO_TRY(co_await check_rows());
  for (const size_t position : index_positions_) {
    SIDEDB_CO_ASSIGN(std::optional<std::string> prefix,
                     co_await constraints_.lock_unique_value(context_, position, row.row));
    if (!prefix) continue;
    if (!added_prefixes_.emplace(position, *prefix).second)
      co_return constraints_.make_duplicate_error(*context_.session, position, row.row);
    values_.push_back({position, *std::move(prefix), row, row_number});
  }
  co_return Ok{};
}

Task<Status> UniqueCheckBatch::check_rows() {
  const std::vector<AddedValue> values = std::exchange(values_, {});
  added_prefixes_.clear();
  std::vector<bool> has_other_entries(values.size());
  for (const size_t position : index_positions_) {
    std::vector<KeyRange> ranges;
    for (const AddedValue& value : values) {
      if (value.index_position == position) ranges.push_back(make_prefix_range(value.prefix));
    }
    if (ranges.empty()) continue;
    const MapId map = constraints_.get_table().indexes[position].id;
    SIDEDB_CO_ASSIGN(const auto batches, co_await context_.get_engine().read_latest_ranges(map, ranges, kEntryLimit));
    auto batch = batches.begin();
    for (size_t i = 0; i < values.size(); ++i) {
      if (values[i].index_position != position) continue;
      const auto is_other = [&](const KeyedRow& entry) {
        return std::string_view(entry.key).substr(values[i].prefix.size()) != values[i].row.key;
      };
      has_other_entries[i] = batch->remaining || std::ranges::any_of(batch->rows, is_other);
      ++batch;
    }
  }
  for (size_t i = 0; i < values.size(); ++i) {
    if (!has_other_entries[i]) continue;
    const AddedValue& value = values[i];
    const Status status =
        co_await constraints_.check_value_is_unique(context_, value.index_position, value.prefix, value.row);
    if (status) continue;
    Error error = status.get_error();
    error.fields.emplace_back('W', fmt::format("inserted row {}", value.row_number));
    co_return error;
  }
  co_return Ok{};
}

}  // namespace sidedb
