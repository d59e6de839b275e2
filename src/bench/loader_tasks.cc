#include "bench/loader_tasks.h"

#include <absl/strings/str_cat.h>

#include <filesystem>
#include <random>

#include "runtime/file_system.h"
#include "runtime/node.h"

namespace sidedb {
namespace {

constexpr uint64_t kMaximumPartCount = 10'000'000;
constexpr uint64_t kCsvBytesPerRow = 500;
constexpr size_t kTransfersPerServer = 2;
constexpr Duration kTransferTimeout = 30s;

Status check_part(const ShipmentSet& set, uint64_t row_count, Part part) {
  if (set.table_rows > 0 && set.table_rows <= kMaximumTableRows && set.refresh_id <= kMaximumRefreshId &&
      part.index < part.count && part.count <= kMaximumPartCount && row_count / part.count <= kMaximumRowsPerPart) {
    return Ok{};
  }
  return make_error(ErrorCode::kProtocolViolation, "part {} of {} is invalid for refresh {} of a table of {} rows",
                    part.index, part.count, set.refresh_id, set.table_rows);
}

// Refuses a path whose existing part has a symbolic link below the import directory.
Result<std::string> get_import_path(const NodeConfig& loader, const std::filesystem::path& relative_path) {
  if (loader.import_directories.empty()) {
    return make_error(ErrorCode::kConfigFileError, "{} has no import_directories", loader.name);
  }
  FileSystem& file_system = get_environment().get_file_system();
  SIDEDB_TRY(file_system.create_directories(loader.import_directories.front()));
  SIDEDB_ASSIGN(std::string path, file_system.resolve_path(loader.import_directories.front()));
  for (const std::filesystem::path& name : relative_path) {
    path = std::filesystem::path(path) / name;
    if (const Result<std::string> resolved_path = file_system.resolve_path(path);
        resolved_path && *resolved_path != path) {
      return make_error(ErrorCode::kInsufficientPrivilege, "{} is a symbolic link", path);
    }
  }
  return path;
}

Status run_task(const ClusterConfig&, const NodeConfig& loader, const WriteNightInput& request) {
  const auto& [shipments, part] = request;
  const ShipmentSet set = shipments.value_or(ShipmentSet{kVoyageCount});
  SIDEDB_TRY(check_part(set, set.get_row_count(), part));
  FileSystem& file_system = get_environment().get_file_system();
  SIDEDB_ASSIGN(const std::string directory, get_import_path(loader, get_input_directory(shipments)));
  SIDEDB_TRY(file_system.create_directories(directory));
  SIDEDB_ASSIGN(const uint64_t free_bytes, file_system.get_free_bytes(directory));
  if (free_bytes < loader.settings.reserved_disk_bytes + set.get_row_count() / part.count * kCsvBytesPerRow) {
    return make_error(ErrorCode::kDiskFull, "{} has only {} bytes free for the benchmark's input in {}", loader.name,
                      free_bytes, directory);
  }
  SIDEDB_ASSIGN(const auto file, file_system.open_file_without_links(fmt::format("{}/{:07}.csv", directory, part.index),
                                                                     OpenMode::kCreate));
  uint64_t size = 0;
  const CsvSink sink = [&](std::string_view piece) {
    return file->write(std::exchange(size, size + piece.size()), piece);
  };
  SIDEDB_TRY(shipments ? write_shipments_csv(set, part.index, part.count, sink) : write_voyages_csv(sink));
  // Otherwise the kernel would write the file back during a measurement, and stall the log if it shares the disk.
  return file->sync();
}

Status run_task(const ClusterConfig&, const NodeConfig& loader, const RemoveNightInput&) {
  SIDEDB_ASSIGN(const std::string directory, get_import_path(loader, kNightInputDirectory));
  return get_environment().get_file_system().remove_path(directory);
}

Result<BaseTotals> run_task(const ClusterConfig&, const NodeConfig&, const ComputeBaseTotals& request) {
  const auto& [set, part] = request;
  SIDEDB_TRY(check_part(set, set.get_key_count(), part));
  return compute_base_totals(set.table_rows, set.refresh_id, part);
}

// Lists all scan workers, and those on the loader's host first, because the rows are several times larger as text.
Result<std::string> format_nearest_scan_url(const ClusterConfig& cluster, const NodeConfig& loader) {
  ClusterConfig workers{.credentials_directory = cluster.credentials_directory};
  for (const NodeConfig* worker : cluster.list_nodes(Role::kScanWorker)) workers.nodes.push_back(*worker);
  if (workers.nodes.empty()) return make_error(ErrorCode::kConfigFileError, "the cluster has no scan worker");
  std::ranges::shuffle(workers.nodes, std::mt19937_64(get_environment().draw_random()));
  std::ranges::partition(workers.nodes, [&](const NodeConfig& worker) { return worker.host == loader.host; });
  return workers.format_scan_url();
}

Result<TableChecksum> run_task(const ClusterConfig& cluster, const NodeConfig& loader,
                               const ChecksumShipments& request) {
  const ShipmentSet set{request.table_rows};
  const uint64_t key_count = set.get_key_count();
  std::string sql = "SELECT * FROM shipments WHERE shipment_id ";
  if (const std::optional<Part>& part = request.part) {
    SIDEDB_TRY(check_part(set, key_count, *part));
    absl::StrAppend(&sql, "<= ", part->get_end(key_count));
    if (part->index > 0) absl::StrAppend(&sql, " AND shipment_id > ", part->get_begin(key_count));
  } else {
    absl::StrAppend(&sql, "> ", key_count);
  }
  SIDEDB_ASSIGN(const std::string url, format_nearest_scan_url(cluster, loader));
  TableChecksum checksum;
  SIDEDB_TRY(execute_sql(url, sql, [&](const SqlRow& row) -> Status {
    checksum.add_result_row(row, !request.part);
    return Ok{};
  }));
  return checksum;
}

Task<Status> transfer_until(Address server, const Echo& request, TimePoint end_time, uint64_t& byte_count) {
  RpcChannel channel(std::move(server));
  for (;;) {
    SIDEDB_CO_ASSIGN(const EchoResponse response, co_await channel.call(request, kTransferTimeout));
    if (get_monotonic_time() > end_time) co_return Ok{};
    byte_count += request.filler.size() + response.filler.size();
  }
}

Task<Result<double>> measure_bandwidth(const ClusterConfig& cluster, MeasureBandwidth request) {
  const uint64_t duration_ms = std::clamp<uint64_t>(request.duration_ms, 1, kMaximumTransferMilliseconds);
  const TimePoint end_time = get_monotonic_time() + duration_ms * 1ms;
  const Echo echo = request.is_upload ? Echo{std::string(kMaximumEchoBytes, '\0')} : Echo{"", kMaximumEchoBytes};
  uint64_t byte_count = 0;
  std::vector<Task<Status>> transfers;
  for (const NodeConfig* server : cluster.list_nodes(Role::kPageServer)) {
    for (size_t i = 0; i < kTransfersPerServer; ++i) {
      transfers.push_back(transfer_until(server->get_bulk_address(), echo, end_time, byte_count));
    }
  }
  const std::vector<Status> statuses = co_await wait_for_all(std::move(transfers));
  for (const Status& status : statuses) SIDEDB_CO_TRY(status);
  co_return byte_count * 1e3 / duration_ms;
}

template <typename Request>
void add_task_handler(const ClusterConfig& cluster, const NodeConfig& loader, RpcServer& server, Executor& pool) {
  server.add_handler<Request>([&cluster, &loader, &pool](Request request) {
    return run_blocking(pool, [&cluster, &loader, request] { return run_task(cluster, loader, request); });
  });
}

}  // namespace

std::string get_input_directory(const std::optional<ShipmentSet>& shipments) {
  return shipments ? fmt::format("{}/shipments-{}", kNightInputDirectory, shipments->refresh_id)
                   : fmt::format("{}/voyages", kNightInputDirectory);
}

void add_benchmark_handlers(const ClusterConfig& cluster, const NodeConfig& loader, RpcServer& server, Executor& pool) {
  add_task_handler<WriteNightInput>(cluster, loader, server, pool);
  add_task_handler<RemoveNightInput>(cluster, loader, server, pool);
  add_task_handler<ComputeBaseTotals>(cluster, loader, server, pool);
  add_task_handler<ChecksumShipments>(cluster, loader, server, pool);
  server.add_handler<MeasureBandwidth>([&cluster](auto request) { return measure_bandwidth(cluster, request); });
}

}  // namespace sidedb
