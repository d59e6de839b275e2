#include "scan/first_row_query.h"

#include "pgwire/message_io.h"
#include "scan/running_query.h"

namespace sidedb {
namespace {

// A snapshot's rows under other definitions of their tables.
class RedefinedTables final : public TableSource {
 public:
  RedefinedTables(SnapshotPointer snapshot, std::span<const Table> tables) : snapshot_(std::move(snapshot)) {
    catalog_.maps = snapshot_->get_catalog().maps;
    catalog_.character_rules = snapshot_->get_catalog().character_rules;
    for (const Table& table : tables) {
      catalog_.tables[table.id] = std::make_shared<Table>(table);
      for (const UserObjectPointer& object : table.environment.objects) catalog_.user_objects[object->id] = object;
    }
  }

  Lsn get_lsn() const override { return snapshot_->get_lsn(); }
  const Catalog& get_catalog() const override { return catalog_; }
  uint64_t estimate_row_count(MapId table) const override { return snapshot_->estimate_row_count(table); }
  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override {
    return snapshot_->start_scan(std::move(scan));
  }

 private:
  SnapshotPointer snapshot_;
  Catalog catalog_;
};

TextRow decode_data_row(std::string_view message) {
  ByteReader reader(message.substr(sizeof(char) + sizeof(int32_t)));
  TextRow row(read_big_endian<uint16_t>(reader));
  for (std::optional<std::string>& value : row) {
    if (const auto size = read_big_endian<int32_t>(reader); size != kNullLength) value = reader.read_bytes(size);
  }
  return row;
}

Result<FindFirstRow::Response> fetch_first_row(Query& query) {
  SIDEDB_ASSIGN(const QueryDescription description, query.describe({}));
  SIDEDB_TRY(query.start({}, {}));
  const std::vector formats(description.columns.size(), WireFormat::kText);
  while (true) {
    SIDEDB_ASSIGN(const EncodedRows rows, query.fetch_rows({description.columns, formats}, 1));
    if (rows.row_count > 0) return std::optional(decode_data_row(rows.messages));
    if (rows.is_last) return std::nullopt;
  }
}

}  // namespace

Task<Result<FindFirstRow::Response>> find_first_row(ScanServices services, FindFirstRow request) {
  SIDEDB_CO_ASSIGN(const auto tree, ParseTree::parse(request.query));
  if (tree->get_statement_count() != 1) co_return Error{ErrorCode::kSyntaxError, "query must have one statement"};
  SIDEDB_CO_TRY(check_is_query(tree->get_statement(0)));
  SIDEDB_CO_ASSIGN(const TimeZone time_zone, load_time_zone(request.time_zone_name));
  SIDEDB_CO_ASSIGN(const SnapshotPointer snapshot,
                   co_await services.snapshots.pin_snapshot(request.lsn, /*is_recent=*/false));
  for (const Table& table : request.tables) {
    if (snapshot->get_catalog().find_map(table.id) != nullptr) continue;
    co_return make_error(ErrorCode::kUndefinedTable, "map {} does not exist at LSN {}", table.id, request.lsn);
  }
  if (request.tables.size() > 1) co_await services.snapshots.refresh_row_counts(snapshot->get_catalog());
  const Semaphore::Permit thread = co_await services.query_threads.acquire();
  QueryRequest query_request{tree,
                             std::make_shared<RedefinedTables>(snapshot, request.tables),
                             {time_zone, request.extra_float_digits, request.has_iso_intervals}};
  query_request.get_setting = [](std::string_view name) -> Result<std::string> {
    return make_error(ErrorCode::kFeatureNotSupported, "only the session has the value of parameter \"{}\"", name);
  };
  RunningQuery query(services.engine.create_query(std::move(query_request)), services.query_pool, services.metrics);
  co_return co_await query.run_call(fetch_first_row);
}

}  // namespace sidedb
