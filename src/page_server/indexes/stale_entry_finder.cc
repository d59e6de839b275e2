#include "page_server/indexes/stale_entry_finder.h"

#include <set>

#include "runtime/bulk_pacing.h"
#include "storage/encoding/key_order.h"
#include "storage/shard/version_cursor.h"

namespace sidedb {
namespace {

uint64_t count_versions(std::span<const ShardView> replicas) {
  uint64_t version_count = 0;
  for (const ShardView& replica : replicas) version_count += estimate_view_size(replica).row_count;
  return version_count;
}

// prefixes ascends. The search has no unpredictable branch.
size_t count_prefixes_up_to(const std::vector<uint64_t>& prefixes, uint64_t limit) {
  const uint64_t* first = prefixes.data();
  for (size_t count = prefixes.size(); count > 1; count -= count / 2)
    first += first[count / 2] <= limit ? count / 2 : 0;
  return first - prefixes.data() + (*first <= limit);
}

}  // namespace

uint64_t StaleEntryFinder::compute_partition_count(std::span<const ShardView> replicas, uint64_t memory_bytes) {
  return count_versions(replicas) * kBloomBitsPerKey / 8 / std::max<uint64_t>(memory_bytes, 1) + 1;
}

StaleEntryFinder::StaleEntryFinder(const Table& table, size_t index_position, std::vector<ShardView> replicas, Lsn lsn,
                                   KeyPartition partition)
    : codec_(table),
      absent_cells_(table.columns.size()),
      index_codec_(table, table.indexes[index_position]),
      starts_with_column_(table.indexes[index_position].columns.front().expression.empty()),
      replicas_(std::move(replicas)),
      lsn_(lsn),
      partition_(partition),
      current_keys_(KeyFilter::make_bloom_filter(count_versions(replicas_) / partition.count)),
      row_counts_(replicas_.size()) {
  std::set<ColumnId> columns;
  for (const KeyColumn& part : table.primary_key) columns.insert(part.column);
  for (const ColumnId column : table.indexes[index_position].list_read_columns()) columns.insert(column);
  scan_columns_.assign(columns.begin(), columns.end());
  for (const ColumnId column : columns) column_indexes_.push_back(table.get_column_index(column));
  if (starts_with_column_) {
    first_scan_column_ =
        std::ranges::find(scan_columns_, table.indexes[index_position].columns.front().column) - scan_columns_.begin();
  }
  for (const ShardView& replica : replicas_) {
    begin_prefixes_.push_back(get_sort_prefix(replica.range.begin));
    end_prefixes_.push_back(replica.range.end.empty() ? UINT64_MAX : get_sort_prefix(replica.range.end));
  }
}

void StaleEntryFinder::KeyBatch::add_key(std::string_view key) {
  bytes_ += key;
  end_offsets_.push_back(bytes_.size());
}

std::span<const std::string_view> StaleEntryFinder::KeyBatch::list_keys() {
  keys_.clear();
  for (size_t begin = 0; const size_t end : end_offsets_) {
    keys_.emplace_back(&bytes_[begin], end - begin);
    begin = end;
  }
  return keys_;
}

void StaleEntryFinder::KeyBatch::clear_keys() {
  bytes_.clear();
  end_offsets_.clear();
}

Cell StaleEntryFinder::get_cell(const DecodedColumn& column, size_t scan_column, size_t row) const {
  return column.kinds[row] == CellKind::kAbsent ? absent_cells_[column_indexes_[scan_column]] : column.get_cell(row);
}

void StaleEntryFinder::select_rows(const DecodedColumn& first_column, size_t row_count,
                                   std::vector<uint32_t>& rows) const {
  const KeyPartFormat& format = index_codec_.get_key_codec().get_parts().front().format;
  rows.resize(row_count);
  size_t selected_count = 0;
  std::string part;
  for (size_t row = 0; row < row_count; ++row) {
    const Cell cell = get_cell(first_column, first_scan_column_, row);
    bool is_selected = true;  // so that the codec reports a forbidden NULL
    if (starts_with_column_ && (format.is_nullable || !is_null_cell(cell))) {
      part.clear();
      append_key_part(part, format, cell);
      // The bounds of the entry's prefix, whatever follows the part.
      const uint64_t minimum = get_sort_prefix(part);
      const uint64_t maximum = part.size() < sizeof(uint64_t) ? minimum | UINT64_MAX >> 8 * part.size() : minimum;
      // A replica overlaps them if more replicas begin before their end than end before their begin.
      is_selected = count_prefixes_up_to(begin_prefixes_, maximum) >
                    (minimum == 0 ? 0 : count_prefixes_up_to(end_prefixes_, minimum - 1));
    }
    rows[selected_count] = row;
    selected_count += is_selected;
  }
  rows.resize(selected_count);
}

Status StaleEntryFinder::add_rows(const ScanBatch& batch) {
  SIDEDB_TRY(codec_.decode_row({}, absent_cells_));
  std::vector<Cell> cells = absent_cells_;
  std::vector<DecodedColumn> columns(scan_columns_.size());
  std::vector<uint32_t> rows;
  LocatedRows located_rows;
  KeyBatch keys;
  std::string primary_key;
  std::string index_key;
  for (size_t block = 0; block < batch.get_block_count(); ++block) {
    pace_bulk_thread();
    SIDEDB_TRY(batch.decode_column(block, first_scan_column_, columns[first_scan_column_]));
    select_rows(columns[first_scan_column_], batch.get_row_count(block), rows);
    if (rows.empty()) continue;
    batch.locate_rows(block, rows, located_rows);
    for (size_t i = 0; i < columns.size(); ++i) SIDEDB_TRY(batch.decode_rows(located_rows, i, columns[i]));
    for (size_t row = 0; row < rows.size(); ++row) {
      for (size_t i = 0; i < columns.size(); ++i) cells[column_indexes_[i]] = get_cell(columns[i], i, row);
      primary_key.clear();
      index_key.clear();
      SIDEDB_TRY(codec_.append_primary_key(primary_key, cells));
      SIDEDB_TRY(index_codec_.append_entry(index_key, cells, primary_key));
      if (!index_key.empty()) add_current_key(index_key, keys);
    }
    current_keys_.add_bloom_keys(keys.list_keys());
    keys.clear_keys();
  }
  return Ok{};
}

void StaleEntryFinder::add_current_key(std::string_view key, KeyBatch& batch) {
  const auto replica = std::ranges::partition_point(replicas_, [&](const ShardView& view) {
    return !view.range.end.empty() && compare_keys(key, view.range.end) >= 0;
  });
  if (replica == replicas_.end() || compare_keys(key, replica->range.begin) < 0 || !partition_.contains(key)) return;
  batch.add_key(key);
  ++row_counts_[replica - replicas_.begin()];
}

Result<uint64_t> StaleEntryFinder::judge_entries(KeyBatch& entries, const std::vector<bool>& are_removable,
                                                 SegmentBuilder& output) const {
  const std::span<const std::string_view> keys = entries.list_keys();
  std::array<bool, kRowsPerPacingCall> are_current{};
  current_keys_.test_bloom_keys(keys, are_current);
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!are_current[i] && are_removable[i]) SIDEDB_TRY(output.append_row(keys[i], VersionKind::kTombstone, {}, {}));
  }
  return std::ranges::count(are_current, true);
}

Status StaleEntryFinder::write_tombstones(size_t replica_index, SegmentBuilder& output) const {
  SIDEDB_ASSIGN(const auto cursor, VersionCursor::open_cursor(
                                       replicas_[replica_index],
                                       {.access = PageAccess::kStreamed, .minimum_lsn = lsn_, .maximum_lsn = lsn_}));
  uint64_t current_count = 0;
  KeyBatch entries;
  std::vector<bool> are_removable;
  while (cursor->has_next_key()) {
    pace_bulk_thread();
    for (size_t i = 0; i < kRowsPerPacingCall && cursor->has_next_key(); ++i) {
      SIDEDB_TRY(cursor->read_next_key());
      const VersionReference* entry = cursor->find_existing_row(lsn_);
      if (entry == nullptr || !partition_.contains(cursor->get_key())) continue;
      entries.add_key(cursor->get_key());
      // A tombstone at lsn_ would tie with a version at lsn_.
      are_removable.push_back(entry->header.stamp.visibility < lsn_);
    }
    SIDEDB_ASSIGN(const uint64_t count, judge_entries(entries, are_removable, output));
    current_count += count;
    entries.clear_keys();
    are_removable.clear();
  }
  if (current_count < row_counts_[replica_index]) {
    return make_error(ErrorCode::kInternalError, "an index replica has {} current entries for {} rows at LSN {}",
                      current_count, row_counts_[replica_index], lsn_);
  }
  return output.finish();
}

}  // namespace sidedb
