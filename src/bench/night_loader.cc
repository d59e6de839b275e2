#include "bench/night_loader.h"

#include "bench/parallel.h"
#include "bench/sql_connection.h"
#include "runtime/file_system.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr const char* kSchema =
#include "booking_schema.inc"
    ;
// Its presence shows that the benchmark owns the workload's tables.
constexpr std::string_view kMarkerSequence = "sidedb_booking_night";
constexpr uint64_t kRowsPerBatch = 10'000'000;
constexpr uint64_t kRowsPerFile = 250'000;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) { return (dividend + divisor - 1) / divisor; }

}  // namespace

NightLoader::NightLoader(NightState& night, const ClusterConfig& cluster, EventLoop& loop, LoadDriver& driver,
                         std::function<void(const std::string&)> show_progress)
    : night_(night),
      cluster_(cluster),
      loop_(loop),
      driver_(driver),
      show_progress_(std::move(show_progress)),
      run_name_(fmt::format("booking-night-{:08x}", static_cast<uint32_t>(loop.get_environment().draw_random()))) {}

NightLoader::~NightLoader() {
  if (!input_directory_.empty()) std::ignore = get_system_file_system().remove_path(input_directory_);
}

Status NightLoader::create_tables() {
  const std::vector<const NodeConfig*> loaders = cluster_.list_nodes(Role::kLoader);
  if (loaders.empty() || loaders.front()->import_directories.empty()) {
    return make_error(ErrorCode::kConfigFileError,
                      "the benchmark needs a loader with import_directories on this machine");
  }
  input_directory_ = loaders.front()->import_directories.front() + "/" + run_name_;

  SIDEDB_ASSIGN(const CatalogPointer catalog, run_synchronously(loop_, [&] { return driver_.read_latest_catalog(); }));
  const std::string preamble =
      catalog->find_sequence(kMarkerSequence)
          ? "DROP TABLE IF EXISTS shipments, voyages, booking_events; DROP SEQUENCE IF EXISTS shipment_id_sequence;"
          : fmt::format("CREATE SEQUENCE {};", kMarkerSequence);
  Status status = execute_sql(cluster_.format_primary_url(), preamble + kSchema);
  if (!status.has_error(ErrorCode::kDuplicateTable)) return status;
  Error error = status.get_error();
  error.hint = "The benchmark replaces only tables that it created itself. Drop the others, or use another cluster.";
  return error;
}

Status NightLoader::write_file(const std::string& name, const std::function<Status(const CsvSink&)>& write_csv) const {
  FileSystem& file_system = get_system_file_system();
  const std::string path = input_directory_ + "/" + name;
  SIDEDB_TRY(file_system.create_directories(path.substr(0, path.rfind('/'))));
  SIDEDB_ASSIGN(const auto file, file_system.open_file(path, OpenMode::kCreate, Caching::kBuffered));
  uint64_t size = 0;
  SIDEDB_TRY(
      write_csv([&](std::string_view piece) { return file->write(std::exchange(size, size + piece.size()), piece); }));
  // Otherwise the kernel would write the file back during a measurement, and stall the log if it shares the disk.
  return file->sync();
}

Status NightLoader::write_shipment_files(const std::string& file_set, const ShipmentSet& set, size_t batch_index,
                                         size_t batch_count) const {
  show_progress_(fmt::format("generating {}", file_set));
  const size_t file_count = divide_rounding_up(set.get_row_count(), batch_count * kRowsPerFile);
  return run_in_parallel(file_count, [&](size_t file_index) {
    return write_file(fmt::format("{}/{:05}.csv", file_set, file_index), [&](const CsvSink& sink) {
      return write_shipments_csv(set, batch_index * file_count + file_index, batch_count * file_count, sink);
    });
  });
}

Result<LoadRecord> NightLoader::load_files(const std::string& table, const std::string& file_set, uint64_t refresh_id) {
  LoadRecord record{.begin_time = night_.get_time()};
  LoadOptions options{.inputs = {{table, {fmt::format("{}/{}/*.csv", run_name_, file_set)}}},
                      .label = fmt::format("{}-{}", run_name_, file_set),
                      .policy = refresh_id == 0 ? ConflictPolicy::kFail : ConflictPolicy::kReplace,
                      .is_on_workers = true};
  options.report_progress = [&](const LoadProgress& progress) {
    // The driver reports a phase before it acts in it, so no reader can see the load before this point.
    if (progress.phase == LoadPhase::kPublishing && record.publish.begin_time == 0) {
      record.publish.begin_time = night_.get_time();
      night_.sent_writes.set_refresh_count(refresh_id);
    }
    const uint64_t done_percent = 50 * (progress.mapped_row_count + progress.built_row_count) /
                                  std::max<uint64_t>(1, progress.estimated_row_count);
    show_progress_(
        fmt::format("loading {} {}% {}", file_set, std::min<uint64_t>(done_percent, 100), progress.delay_reason));
  };
  SIDEDB_ASSIGN(const LoadResult result, run_synchronously(loop_, [&] { return driver_.run_load(options); }));
  record.publish.end_time = night_.get_time();
  night_.acknowledged_writes.set_refresh_count(refresh_id);
  record.row_count = result.row_count;
  return record;
}

Result<double> NightLoader::load_initial_rows() {
  SIDEDB_TRY(write_file("voyages/00000.csv", write_voyages_csv));
  SIDEDB_TRY(load_files("voyages", "voyages", 0));
  double load_seconds = 0;
  const size_t batch_count = divide_rounding_up(night_.table_rows, kRowsPerBatch);
  for (size_t batch_index = 0; batch_index < batch_count; ++batch_index) {
    const std::string file_set = fmt::format("batch-{}-of-{}", batch_index + 1, batch_count);
    SIDEDB_TRY(write_shipment_files(file_set, {night_.table_rows, 0}, batch_index, batch_count));
    SIDEDB_ASSIGN(const LoadRecord record, load_files("shipments", file_set, 0));
    load_seconds += record.publish.end_time - record.begin_time;
    SIDEDB_TRY(get_system_file_system().remove_path(input_directory_ + "/" + file_set));
  }
  return load_seconds;
}

Status NightLoader::write_refresh_files() {
  for (uint64_t refresh_id = 1; refresh_id <= night_.refresh_count; ++refresh_id) {
    SIDEDB_TRY(write_shipment_files(fmt::format("refresh-{}", refresh_id), {night_.table_rows, refresh_id}, 0, 1));
  }
  return Ok{};
}

Result<LoadRecord> NightLoader::load_refresh(uint64_t refresh_id) {
  return load_files("shipments", fmt::format("refresh-{}", refresh_id), refresh_id);
}

}  // namespace sidedb
