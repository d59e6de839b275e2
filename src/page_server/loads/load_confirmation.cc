#include "page_server/loads/load_confirmation.h"

namespace sidedb {
namespace {

constexpr Duration kApplyTimeout = 1s;

// Blocks, but reads nothing.
bool is_segment_verified(DataDirectory& directory, const SegmentFile& segment) {
  const Result<FileStamp> stamp = directory.get_file_system().get_file_stamp(segment.get_path());
  return stamp && directory.get_verified_files().is_verified(get_file_name(segment), *stamp);
}

}  // namespace

Status mark_segment_as_verified(DataDirectory& directory, const SegmentFile& segment) {
  SIDEDB_ASSIGN(const FileStamp stamp, directory.get_file_system().get_file_stamp(segment.get_path()));
  directory.get_verified_files().add_file(get_file_name(segment), stamp);
  return Ok{};
}

Status verify_staged_segment(DataDirectory& directory, const SegmentFile& segment) {
  const std::string file_name = get_file_name(segment);
  // The stamp precedes the reads, so that a concurrent write invalidates it.
  SIDEDB_ASSIGN(const FileStamp stamp, directory.get_file_system().get_file_stamp(segment.get_path()));
  if (directory.get_verified_files().is_verified(file_name, stamp)) return Ok{};
  SIDEDB_TRY(directory.verify_segment(segment));
  directory.get_verified_files().add_file(file_name, stamp);
  return Ok{};
}

Task<Result<MissingRanges>> LoadConfirmationService::confirm_load(ConfirmLoad request) {
  SIDEDB_CO_TRY(co_await store_.wait_until_applied(request.minimum_lsn, kApplyTimeout));
  const ServerViewPointer view = store_.get_view();
  const OpenLoad* load = view->catalog->find_open_load(request.load);
  if (load == nullptr) co_return make_error(ErrorCode::kLoadAborted, "load {} is not open", request.load);
  const PreparedLoadPointer prepared = prepared_loads_.find_manifest(request.load, request.manifest_hash);
  const std::set<std::string> damaged_files = store_.get_damaged_staged_files();
  const auto is_intact = [&](const SegmentPointer& segment) {
    return !damaged_files.contains(get_file_name(*segment)) && is_segment_verified(directory_, *segment);
  };
  const auto can_adopt_load = [&](const Replica& replica) {
    const Result<SortedRun> run = prepared->make_run(replica.map, replica.contents.range, {});
    return run && std::ranges::all_of(run->segments, is_intact);
  };
  co_return co_await run_blocking(pool_, [&] {
    const std::string manifest_path = directory_.get_path(make_manifest_file_name(request.load, request.manifest_hash));
    const bool has_manifest =
        prepared && read_metadata_file(directory_.get_file_system(), manifest_path, kPageServerFormatVersion).is_ok();
    MissingRanges missing_ranges;
    for (const MapId table : load->begin.tables) {
      for (const MapId map : view->catalog->find_table(table)->list_maps()) {
        for (const ReplicaPointer& replica : view->find_overlapping_replicas(map, {})) {
          if (!has_manifest || replica->state == ReplicaState::kIncomplete || !can_adopt_load(*replica))
            missing_ranges[map].push_back(replica->contents.range);
        }
      }
    }
    return missing_ranges;
  });
}

}  // namespace sidedb
