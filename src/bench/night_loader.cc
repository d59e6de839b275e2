#include "bench/night_loader.h"

#include <thread>

#include "bench/sql_connection.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr const char* kSchema =
#include "booking_schema.inc"
    ;
// Its presence shows that the benchmark owns the workload's tables.
constexpr std::string_view kMarkerSequence = "sidedb_booking_night";
constexpr uint64_t kBatchRowsPerDisk = 10'000'000;
constexpr size_t kMaximumLoadAttemptCount = 7;
constexpr auto kLoadRetryDelay = 3s;

std::string format_refresh_name(uint64_t refresh_id) { return fmt::format("refresh-{}", refresh_id); }

}  // namespace

NightLoader::NightLoader(NightState& night, const ClusterConfig& cluster, EventLoop& loop, LoadDriver& driver,
                         TaskDispatcher& dispatcher, bool limits_input_disk, ShowProgress show_progress)
    : night_(night),
      cluster_(cluster),
      loop_(loop),
      driver_(driver),
      dispatcher_(dispatcher),
      limits_input_disk_(limits_input_disk),
      show_progress_(std::move(show_progress)),
      run_name_(fmt::format("booking-night-{:08x}", static_cast<uint32_t>(loop.get_environment().draw_random()))) {}

NightLoader::~NightLoader() {
  if (has_input_files_) std::ignore = dispatcher_.remove_input();
}

Status NightLoader::create_tables() {
  if (dispatcher_.count_input_disks() == 0) {
    return make_error(ErrorCode::kConfigFileError, "the benchmark needs a loader with import_directories");
  }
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

Status NightLoader::write_files(const std::string& name, const ShipmentSet& shipments, Part batch) {
  show_progress_(fmt::format("generating {}", name), "");
  return dispatcher_.write_input(shipments, batch);
}

Result<LoadResult> NightLoader::run_load_with_retries(const LoadOptions& options) {
  for (size_t attempt = 1;; ++attempt) {
    Result<LoadResult> result = run_synchronously(loop_, [&] { return driver_.run_load(options); });
    if (result || attempt == kMaximumLoadAttemptCount || !is_retryable(result.get_error().code)) return result;
    failures_.add_problem(result.get_error().message);
    show_progress_(fmt::format("repeating the load {}: {}", options.label, result.get_error().message), "");
    std::this_thread::sleep_for(attempt * kLoadRetryDelay);
  }
}

Result<LoadRecord> NightLoader::load_files(const std::string& name, const std::optional<ShipmentSet>& shipments) {
  const uint64_t refresh_id = shipments ? shipments->refresh_id : 0;
  LoadRecord record{.begin_time = night_.get_time()};
  LoadPhase phase = LoadPhase::kPlanning;
  double report_time = record.begin_time;
  const auto enter_phase = [&](LoadPhase next_phase) {
    const double previous_time = std::exchange(report_time, night_.get_time());
    record.phases_by_end_time[report_time] = phase;
    record.phase_seconds[std::exchange(phase, next_phase)] += report_time - previous_time;
  };
  LoadOptions options{.inputs = {{shipments ? "shipments" : "voyages", {get_input_directory(shipments) + "/*.csv"}}},
                      .label = fmt::format("{}-{}", run_name_, name),
                      .policy = refresh_id == 0 ? ConflictPolicy::kFail : ConflictPolicy::kReplace,
                      .is_on_workers = true};
  options.report_progress = [&](const LoadProgress& progress) {
    enter_phase(progress.phase);
    // The driver reports a phase before it acts in it, so no reader can see the load before this point.
    if (progress.phase == LoadPhase::kPublishing && record.publish.begin_time == 0) {
      record.publish.begin_time = night_.get_time();
      night_.sent_writes.set_refresh_count(refresh_id);
    }
    const uint64_t done_percent = 50 * (progress.mapped_row_count + progress.built_row_count) /
                                  std::max<uint64_t>(1, progress.estimated_row_count);
    show_progress_(fmt::format("loading {}: {}", name, kPhaseNames.lower_bound(progress.phase)->second),
                   fmt::format("{}% {}", std::min<uint64_t>(done_percent, 100), progress.delay_reason));
  };
  SIDEDB_ASSIGN(const LoadResult result, run_load_with_retries(options));
  record.publish.end_time = night_.get_time();
  night_.acknowledged_writes.set_refresh_count(refresh_id);
  enter_phase(phase);
  record.row_count = result.row_count;
  record.state = result.state;
  record.publish_lsn = result.publish_lsn;
  return record;
}

Result<double> NightLoader::load_initial_rows() {
  has_input_files_ = true;
  SIDEDB_TRY(dispatcher_.remove_input());
  SIDEDB_TRY(dispatcher_.write_input(std::nullopt));
  SIDEDB_TRY(load_files("voyages", std::nullopt));
  const ShipmentSet shipments{night_.table_rows};
  double load_seconds = 0;
  uint64_t batch_rows = kBatchRowsPerDisk * dispatcher_.count_input_disks();
  if (limits_input_disk_) batch_rows = std::min(batch_rows, ShipmentSet{night_.table_rows, 1}.get_row_count());
  for (Part batch{0, 1 + (night_.table_rows - 1) / batch_rows}; batch.index < batch.count; ++batch.index) {
    const std::string name = fmt::format("batch-{}-of-{}", batch.index + 1, batch.count);
    SIDEDB_TRY(write_files(name, shipments, batch));
    SIDEDB_ASSIGN(const LoadRecord record, load_files(name, shipments));
    load_seconds += record.get_seconds();
    SIDEDB_TRY(dispatcher_.remove_input());
  }
  return load_seconds;
}

Status NightLoader::write_refresh_files() {
  for (uint64_t refresh_id = 1; refresh_id <= (limits_input_disk_ ? 1 : night_.refresh_count); ++refresh_id) {
    SIDEDB_TRY(write_files(format_refresh_name(refresh_id), {night_.table_rows, refresh_id}, {}));
  }
  return Ok{};
}

Result<LoadRecord> NightLoader::load_refresh(uint64_t refresh_id) {
  const ShipmentSet shipments{night_.table_rows, refresh_id};
  if (limits_input_disk_ && refresh_id > 1) {
    SIDEDB_TRY(verify_published_once());
    SIDEDB_TRY(dispatcher_.remove_input());
    SIDEDB_TRY(write_files(format_refresh_name(refresh_id), shipments, {}));
  }
  SIDEDB_ASSIGN(LoadRecord record, load_files(format_refresh_name(refresh_id), shipments));
  unverified_publish_lsns_[refresh_id] = record.publish_lsn;
  return record;
}

Status NightLoader::verify_published_once() {
  for (const auto& [refresh_id, publish_lsn] : std::exchange(unverified_publish_lsns_, {})) {
    SIDEDB_ASSIGN(const LoadRecord second_run,
                  load_files(format_refresh_name(refresh_id), ShipmentSet{night_.table_rows, refresh_id}));
    if (second_run.state != LoadState::kAlreadyPublished || second_run.publish_lsn != publish_lsn) {
      night_.wrong_answers.add_problem(fmt::format("refresh {} was published at LSN {} and again at LSN {}", refresh_id,
                                                   publish_lsn, second_run.publish_lsn));
    }
  }
  return Ok{};
}

}  // namespace sidedb
