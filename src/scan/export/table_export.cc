#include "scan/export/table_export.h"

#include "catalog/name_resolution.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr std::string_view kDeletedColumnName = "_deleted";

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
  if (source.since_lsn) {
    SIDEDB_CO_ASSIGN(const SnapshotPointer earlier, co_await snapshots.pin_snapshot(source.since_lsn, false));
    SIDEDB_CO_TRY(check_definition_is_continued(*table, name, earlier->get_catalog(), source.since_lsn));
  }
  const ScanUnitsPointer units = co_await snapshots.get_scan_units(*snapshot, source.table, request.workers);
  std::vector<ExportPart> parts;
  for (const ScanUnit& unit : *units) parts.push_back({unit.range, request.workers[unit.workers.front()]});
  co_return parts;
}

ExportedRowDecoder::ExportedRowDecoder(const Table& table, bool has_deleted_column)
    : codec_(table), cells_(table.columns.size()) {
  for (const Column& column : table.columns) columns_.push_back({column.name, column.type});
  if (has_deleted_column) columns_.push_back({std::string(kDeletedColumnName), {TypeId::kBoolean}});
  values_.resize(columns_.size());
}

Status ExportedRowDecoder::write_rows(std::span<const KeyedVersion> versions, PartWriter& writer) {
  for (size_t i = 0; i < versions.size(); ++i) {
    if (i % kRowsPerPacingCall == 0) pace_bulk_thread();
    SIDEDB_TRY(decode_version(versions[i]));
    if (values_.size() > cells_.size())
      values_.back() = Value::make_boolean(versions[i].version.kind == VersionKind::kTombstone);
    SIDEDB_TRY(writer.append_row(values_));
  }
  return Ok{};
}

Status ExportedRowDecoder::decode_version(const KeyedVersion& version) {
  if (version.version.kind != VersionKind::kTombstone) {
    SIDEDB_TRY(codec_.decode_row(version.version.row, cells_));
    for (size_t i = 0; i < cells_.size(); ++i) values_[i] = convert_cell_to_value(columns_[i].type, cells_[i]);
    return Ok{};
  }
  std::ranges::fill(values_, Value());
  std::string_view key = version.key;
  for (const KeyCodec::Part& part : codec_.get_primary_key_codec().get_parts()) {
    SIDEDB_ASSIGN(values_[part.column_index], read_key_part(key, part.format));
  }
  return Ok{};
}

}  // namespace sidedb
