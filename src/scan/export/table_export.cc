#include "scan/export/table_export.h"

#include "bulk_load/key_spellings.h"
#include "catalog/materialized_view.h"
#include "catalog/name_resolution.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr std::string_view kDeletedColumnName = "_deleted";
// One request serves changed keys that are this close, and skips the rows between distant ones.
constexpr uint64_t kEarlierRowsPerRequest = 256;

// DDL can change the value of every row without writing one.
Status check_definition_is_continued(const Table& table, const QualifiedName& name, const Catalog& earlier_catalog,
                                     Lsn since_lsn) {
  const auto make_refusal = [&](std::string_view change) {
    return Error{
        ErrorCode::kObjectNotInPrerequisiteState,
        fmt::format("table \"{}\" {} after LSN {}, so its changes are incomplete", table.name, change, since_lsn), "",
        "Export the whole table, without --since."};
  };
  const std::shared_ptr<const Table> earlier_table = earlier_catalog.find_table(table.id);
  if (!earlier_table) return make_refusal("was created, truncated or rewritten");
  if (const CatalogRelation earlier = find_relation(earlier_catalog, name); earlier && earlier.table != earlier_table)
    return make_refusal("took the name of another table");
  for (const Column& column : table.columns) {
    const Column* const namesake = earlier_table->find_column(column.name);
    const bool is_new = std::ranges::count(earlier_table->columns, column.id, &Column::id) == 0;
    if (namesake != nullptr ? namesake->id != column.id : is_new && !is_null_cell(column.absent_value.get_cell()))
      return make_refusal(fmt::format("got new values in column \"{}\"", column.name));
  }
  return Ok{};
}

}  // namespace

Task<Result<std::vector<ExportPart>>> plan_table_export(SnapshotSource& snapshots, PlanExport request) {
  const ExportSource& source = request.source;
  if (request.workers.empty()) co_return Error{ErrorCode::kProtocolViolation, "PlanExport has no workers"};
  SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot, co_await snapshots.pin_snapshot(source.lsn, /*is_recent=*/false));
  SIDEDB_CO_ASSIGN(const QualifiedName name, parse_qualified_name(source.table_name));
  SIDEDB_CO_ASSIGN(const std::shared_ptr<const Table> table, resolve_table(snapshot->get_catalog(), name));
  if (table->id != source.table)
    co_return make_error(ErrorCode::kSerializationFailure, "table {} was replaced during the export",
                         source.table_name);
  SIDEDB_CO_TRY(check_is_populated(*table));
  if (source.since_lsn) {
    SIDEDB_CO_ASSIGN(const SnapshotPointer earlier, co_await snapshots.pin_snapshot(source.since_lsn, false));
    SIDEDB_CO_TRY(check_definition_is_continued(*table, name, earlier->get_catalog(), source.since_lsn));
  }
  const ScanUnitsPointer units = co_await snapshots.get_scan_units(*snapshot, source.table, request.workers);
  std::vector<ExportPart> parts;
  for (const ScanUnit& unit : *units) parts.push_back({unit.range, request.workers[unit.workers.front()]});
  co_return parts;
}

Task<Result<EarlierRows>> read_earlier_rows(PageClient& page_client, const Table& table, const ExportSource& source,
                                            std::span<const KeyedVersion> versions) {
  std::vector<ColumnId> key_columns;
  key_columns.reserve(table.primary_key.size());
  for (const KeyColumn& part : table.primary_key) key_columns.push_back(part.column);
  if (!source.since_lsn || !has_key_with_several_spellings(table, key_columns)) co_return EarlierRows();
  const TableCodec codec(table);
  std::vector<Cell> cells(table.columns.size());
  EarlierRows rows(versions.size());
  for (size_t index = 0; index < versions.size();) {
    ExportRows request{
        table.id, {versions[index].key, make_next_key(versions.back().key)}, source.since_lsn, kEarlierRowsPerRequest};
    SIDEDB_CO_ASSIGN(const RangeReadResult batch, co_await page_client.export_rows(std::move(request)));
    for (; index < versions.size() && (!batch.remaining || versions[index].key < batch.remaining->begin); ++index) {
      const auto earlier = std::ranges::lower_bound(batch.rows, versions[index].key, {}, &KeyedVersion::key);
      if (earlier == batch.rows.end() || earlier->key != versions[index].key) continue;
      SIDEDB_CO_TRY(codec.decode_row(earlier->version.row, cells));
      RowWriter writer(rows[index].emplace());
      for (size_t i = 0; i < cells.size(); ++i) {
        if (std::ranges::count(key_columns, table.columns[i].id) > 0) writer.append_cell(table.columns[i].id, cells[i]);
      }
    }
  }
  co_return rows;
}

ExportedRowDecoder::ExportedRowDecoder(const Table& table, bool has_deleted_column)
    : codec_(table), cells_(table.columns.size()), earlier_cells_(table.columns.size()) {
  for (const Column& column : table.columns) columns_.push_back({column.name, column.type});
  if (has_deleted_column) columns_.push_back({std::string(kDeletedColumnName), {TypeId::kBoolean}});
  values_.resize(columns_.size());
}

Status ExportedRowDecoder::write_rows(std::span<const KeyedVersion> versions, const EarlierRows& earlier_rows,
                                      PartWriter& writer) {
  const std::optional<std::string> no_row;
  for (size_t i = 0; i < versions.size(); ++i) {
    if (i % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(write_version(versions[i], earlier_rows.empty() ? no_row : earlier_rows[i], writer));
  }
  return Ok{};
}

Status ExportedRowDecoder::write_version(const KeyedVersion& version, const std::optional<std::string>& earlier_row,
                                         PartWriter& writer) {
  const std::span<const KeyCodec::Part> parts = codec_.get_primary_key_codec().get_parts();
  const bool is_deleted = version.version.kind == VersionKind::kTombstone;
  if (!is_deleted) SIDEDB_TRY(codec_.decode_row(version.version.row, cells_));
  if (earlier_row) {
    SIDEDB_TRY(codec_.decode_row(*earlier_row, earlier_cells_));
    const auto has_same_text = [&](const KeyCodec::Part& part) {
      return cells_[part.column_index] == earlier_cells_[part.column_index];
    };
    if (is_deleted || !std::ranges::all_of(parts, has_same_text)) {
      std::ranges::fill(values_, Value());
      for (const auto& part : parts)
        values_[part.column_index] = convert_cell_to_value(part.format.type, earlier_cells_[part.column_index]);
      SIDEDB_TRY(write_values(/*is_deleted=*/true, writer));
    }
    if (is_deleted) return Ok{};
  }
  if (is_deleted) {
    std::ranges::fill(values_, Value());
    std::string_view key = version.key;
    for (const KeyCodec::Part& part : parts) {
      SIDEDB_ASSIGN(values_[part.column_index], read_key_part(key, part.format));
    }
  } else {
    for (size_t i = 0; i < cells_.size(); ++i) values_[i] = convert_cell_to_value(columns_[i].type, cells_[i]);
  }
  return write_values(is_deleted, writer);
}

Status ExportedRowDecoder::write_values(bool is_deleted, PartWriter& writer) {
  if (values_.size() > cells_.size()) values_.back() = Value::make_boolean(is_deleted);
  return writer.append_row(values_);
}

}  // namespace sidedb
