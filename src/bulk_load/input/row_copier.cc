#include "bulk_load/input/row_copier.h"

#include "bulk_load/input/record_encoder.h"
#include "bulk_load/memory_budget.h"
#include "sql/constraints/violation_errors.h"
#include "types/cast.h"

namespace sidedb {

RowCopier::RowCopier(const TableCopy& copy, const GenerationSeed& seed)
    : copy_(copy),
      seed_(seed),
      time_zone_(load_time_zone(copy.time_zone_name)),
      source_codec_(*copy.source),
      target_codec_(*copy.target),
      cells_(copy.source->columns.size()),
      cast_values_(cells_.size()),
      key_buffers_(1 + copy.target->indexes.size()) {
  if (copy.index) index_codec_.emplace(*copy.source, copy.index->name, copy.index->columns);
}

Status RowCopier::copy_row(std::string_view key, std::string_view row, uint64_t row_index) {
  SIDEDB_TRY(source_codec_.decode_row(row, cells_));
  for (std::string& buffer : key_buffers_) buffer.clear();
  std::string& first_key = key_buffers_.front();
  if (index_codec_) {
    SIDEDB_TRY(index_codec_->append_key(first_key, cells_));
    first_key += key;
  } else {
    SIDEDB_TRY(cast_cells());
    if (copy_.target->primary_key.empty()) append_hidden_key(first_key, seed_, row_index);
    SIDEDB_TRY(target_codec_.append_primary_key(first_key, cells_));
    for (size_t i = 1; i < key_buffers_.size(); ++i)
      SIDEDB_TRY(target_codec_.append_index_key(key_buffers_[i], i - 1, cells_, first_key));
    row_.clear();
    target_codec_.append_row(row_, cells_);
  }
  keys_.assign(key_buffers_.begin(), key_buffers_.end());
  return Ok{};
}

Status RowCopier::cast_cells() {
  SIDEDB_TRY(time_zone_);
  arena_.clear();
  for (size_t i = 0; i < cells_.size(); ++i) {
    const SqlType source_type = copy_.source->columns[i].type;
    const Column& column = copy_.target->columns[i];
    if (source_type != column.type) {
      // USING may have widened a smallint first, as in flag::int::boolean. That changes no value.
      const TypeId cast_source = source_type.id == TypeId::kSmallint ? TypeId::kInteger : source_type.id;
      SIDEDB_ASSIGN(
          cast_values_[i],
          cast_value(cast_source, column.type, convert_cell_to_value(source_type, cells_[i]),
                     copy_.is_explicit_cast ? CastContext::kExplicit : CastContext::kAssignment, {*time_zone_}));
      cells_[i] = convert_value_to_cell(column.type, cast_values_[i], arena_);
    }
    if (column.is_not_null && is_null_cell(cells_[i])) return make_existing_null_error(*copy_.source, column);
  }
  return Ok{};
}

uint64_t RowCopier::estimate_entry_bytes(size_t map_index) const {
  return kSortBytesPerEntry + keys_[map_index].size() + (map_index == 0 ? row_.size() : 0);
}

}  // namespace sidedb
