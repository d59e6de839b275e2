#include "bulk_load/input/row_copier.h"

#include "bulk_load/input/record_encoder.h"
#include "bulk_load/memory_budget.h"
#include "sql/binder/bind_context.h"
#include "sql/constraints/violation_errors.h"
#include "sql/executor/execution_context.h"
#include "types/cast.h"

namespace sidedb {

RowCopier::RowCopier(const TableCopy& copy, const GenerationSeed& seed)
    : copy_(copy),
      seed_(seed),
      time_zone_(load_time_zone(copy.time_zone_name)),
      timestamp_(get_current_timestamp()),
      source_codec_(*copy.source),
      builder_(*copy.target),
      cells_(copy.source->columns.size()),
      cast_values_(cells_.size()),
      keys_(1 + copy.target->indexes.size()) {
  if (copy.index) index_codec_.emplace(*copy.source, *copy.index);
}

Status RowCopier::copy_row(std::string_view key, std::string_view row, uint64_t row_index) {
  SIDEDB_TRY(source_codec_.decode_row(row, cells_));
  key_bytes_.clear();
  if (index_codec_) {
    SIDEDB_TRY(index_codec_->append_entry(key_bytes_, cells_, key));
    keys_.front() = key_bytes_;
    return Ok{};
  }
  SIDEDB_TRY(convert_cells());
  primary_key_.clear();
  if (copy_.target->primary_key.empty()) {
    copy_.keeps_hidden_keys ? void(primary_key_ = key) : append_hidden_key(primary_key_, seed_, row_index);
  }
  SIDEDB_TRY(builder_.append_primary_key(primary_key_, cells_));
  key_offsets_.assign(1, 0);
  SIDEDB_TRY(builder_.append_map_keys(key_bytes_, key_offsets_, cells_, primary_key_));
  for (size_t i = 0; i < keys_.size(); ++i)
    keys_[i] = {key_bytes_.data() + key_offsets_[i], key_offsets_[i + 1] - key_offsets_[i]};
  row_.clear();
  builder_.append_row(row_, cells_);
  return Ok{};
}

Status RowCopier::convert_cells() {
  SIDEDB_TRY(time_zone_);
  arena_.clear();
  for (size_t i = 0; i < cells_.size(); ++i) {
    const SqlType source_type = copy_.source->columns[i].type;
    const Column& column = copy_.target->columns[i];
    if (source_type != column.type) {
      // USING may have widened a smallint first, as in flag::int::boolean. That changes no value.
      TypeId cast_source = source_type.id == TypeId::kSmallint ? TypeId::kInteger : source_type.id;
      Value value = convert_cell_to_value(source_type, cells_[i]);
      if (is_enum_type(get_scalar_type(cast_source)) && is_enum_type(get_scalar_type(column.type.id))) {
        SIDEDB_ASSIGN(value, cast_value(std::exchange(cast_source, TypeId::kText), {TypeId::kText}, std::move(value),
                                        CastContext::kExplicit, {}));
      }
      SIDEDB_ASSIGN(
          cast_values_[i],
          cast_value(cast_source, column.type, std::move(value),
                     copy_.is_explicit_cast ? CastContext::kExplicit : CastContext::kAssignment, {*time_zone_}));
      cells_[i] = convert_value_to_cell(column.type, cast_values_[i], arena_);
    }
  }
  SIDEDB_TRY(enum_columns_.resolve_cells(cells_, arena_));
  SIDEDB_TRY(builder_.compute_generated_cells(cells_, arena_));
  for (size_t i = 0; i < cells_.size(); ++i) {
    const Column& column = copy_.target->columns[i];
    if (column.is_not_null && is_null_cell(cells_[i])) return make_existing_null_error(*copy_.source, column);
  }
  if (copy_.target->checks.empty()) return Ok{};
  if (!checks_) {
    SIDEDB_ASSIGN(checks_, CheckEvaluator::create(copy_.target, copy_.target->checks,
                                                  make_load_settings(timestamp_, *time_zone_, std::nullopt)));
  }
  return checks_->check_row(cells_);
}

uint64_t RowCopier::estimate_entry_bytes(size_t map_index) const {
  return kSortBytesPerEntry + keys_[map_index].size() + (map_index == 0 ? row_.size() : 0);
}

}  // namespace sidedb
