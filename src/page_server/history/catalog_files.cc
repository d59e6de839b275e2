#include "page_server/history/catalog_files.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace sidedb {
namespace {

constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kMaintenanceRetryDelay = 1s;
// The changes in a file take at least this much, and as much as the whole catalog with which it starts.
constexpr uint64_t kMinimumPartBytes = 64 << 10;
// The minimum also grows with the number of files, which each checkpoint lists.
constexpr uint64_t kPartBytesPerFile = 4 << 10;
// A read applies the changes of a file, so it ends at this size unless the minimum is greater.
constexpr uint64_t kTargetPartBytes = 1 << 20;

std::string format_file_name(uint64_t checksum) { return fmt::format("{:016x}", checksum); }

}  // namespace

std::string CatalogFiles::get_path(uint64_t checksum) const {
  return fmt::format("{}/{}", directory_.get_catalog_directory(), format_file_name(checksum));
}

Task<> CatalogFiles::maintain_files(std::function<void()> request_checkpoint) {
  for (;;) {
    Status status = co_await remove_unused_files();
    const Result<bool> has_moved = co_await move_oldest_part();
    if (has_moved && *has_moved) {
      request_checkpoint();
      co_await yield_to_loop();
      continue;
    }
    if (!has_moved) status = has_moved.get_error();
    if (!status) spdlog::debug("cannot maintain the files of old catalogs: {}", status.get_error());
    const Duration delay = status ? kMaintenanceInterval : kMaintenanceRetryDelay;
    co_await sleep_for(delay);
  }
}

Task<> CatalogFiles::scrub_files() {
  for (;;) {
    co_await sleep_for(std::chrono::milliseconds(store_.get_config().settings.scrub_interval_ms));
    for (const std::vector files = store_.get_catalog_history().get_files(); const CatalogHistoryFile& file : files) {
      std::ignore = co_await read_file(file);
      co_await sleep_for(kMaintenanceInterval);
    }
  }
}

Task<Result<bool>> CatalogFiles::move_oldest_part() {
  CatalogHistory& history = store_.get_catalog_history();
  const uint64_t minimum_bytes =
      std::max({kMinimumPartBytes, catalog_bytes_, history.get_files().size() * kPartBytesPerFile});
  const std::optional<Lsn> end_lsn = history.find_part_end(store_.get_retention().get_window_begin(), minimum_bytes,
                                                           std::max(minimum_bytes, kTargetPartBytes));
  if (!end_lsn) co_return false;
  const LsnRange positions{history.get_begin_lsn(), *end_lsn};
  if (!store_.are_catalogs_collected(positions))
    SIDEDB_CO_TRY(co_await write_part({positions, history.make_stored_history(*end_lsn)}));
  history.release_memory_before(*end_lsn);
  co_return true;
}

Task<Status> CatalogFiles::write_part(CatalogHistoryPart part) {
  CatalogHistory& history = store_.get_catalog_history();
  const Lsn begin_lsn = history.get_begin_lsn();
  const Semaphore::Permit permit = co_await directory_mutex_.acquire();
  CatalogHistoryFile file{part.positions};
  uint64_t catalog_bytes = 0;
  const Status status = co_await run_blocking(pool_, [&]() -> Status {
    const std::string payload = serialize(part.history);
    file.checksum = compute_checksum(payload);
    catalog_bytes = file.size_bytes = payload.size();
    for (const auto& [lsn, changes] : part.history.changes) catalog_bytes -= changes.size();
    return write_metadata_file(directory_.get_file_system(), get_path(file.checksum), kPageServerFormatVersion,
                               payload);
  });
  if (!status) {
    present_checksums_.reset();
    co_return status;
  }
  if (present_checksums_) present_checksums_->insert(file.checksum);
  catalog_bytes_ = catalog_bytes;
  if (history.get_begin_lsn() != begin_lsn)
    co_return make_error(ErrorCode::kPreconditionFailed, "the catalog history no longer begins at LSN {}", begin_lsn);
  history.add_file(file);
  co_return Ok{};
}

// The last checkpoint may still list such a file, but then a restart needs its positions no more than this process.
Task<Status> CatalogFiles::remove_unused_files() {
  const Semaphore::Permit permit = co_await directory_mutex_.acquire();
  std::set<uint64_t> checksums;
  for (const CatalogHistoryFile& file : store_.get_catalog_history().get_files()) checksums.insert(file.checksum);
  if (present_checksums_ == checksums) co_return Ok{};
  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
    FileSystem& file_system = directory_.get_file_system();
    const std::string path = directory_.get_catalog_directory();
    SIDEDB_ASSIGN(const std::vector<std::string> file_names, file_system.list_directory(path));
    std::set<std::string> unused_names(file_names.begin(), file_names.end());
    std::erase_if(checksums, [&](uint64_t checksum) { return unused_names.erase(format_file_name(checksum)) == 0; });
    for (const std::string& name : unused_names) SIDEDB_TRY(file_system.remove_path(fmt::format("{}/{}", path, name)));
    return Ok{};
  }));
  store_.get_catalog_history().discard_files(
      [&](const CatalogHistoryFile& file) { return !checksums.contains(file.checksum); });
  present_checksums_ = std::move(checksums);
  co_return Ok{};
}

Task<Result<StoredCatalogHistory>> CatalogFiles::read_file(CatalogHistoryFile file) {
  const std::string path = get_path(file.checksum);
  Result<StoredCatalogHistory> stored = co_await run_blocking(pool_, [&]() -> Result<StoredCatalogHistory> {
    SIDEDB_ASSIGN(const std::string payload,
                  read_metadata_file(directory_.get_file_system(), path, kPageServerFormatVersion));
    if (compute_checksum(payload) != file.checksum)
      return make_error(ErrorCode::kDataCorrupted, "{} has the contents of another file", path);
    return deserialize<StoredCatalogHistory>(payload);
  });
  if (stored) co_return stored;
  const bool is_lost = stored.has_error(ErrorCode::kDataCorrupted) || stored.has_error(ErrorCode::kUndefinedFile);
  if (is_lost && !store_.get_retention().is_range_collected(file.positions)) {
    spdlog::warn("the catalogs from LSN {} to {} are lost on this server: {}", file.positions.begin, file.positions.end,
                 stored.get_error());
    store_.get_catalog_history().discard_files(
        [&](const CatalogHistoryFile& other) { return other.checksum == file.checksum; });
  }
  co_return make_error(ErrorCode::kWrongServer, "page server {} cannot read its catalogs: {}", store_.get_config().name,
                       stored.get_error());
}

Task<Result<CatalogUpdate>> CatalogFiles::read_update(Lsn known_lsn, Lsn lsn) {
  const CatalogHistory& history = store_.get_catalog_history();
  const auto file = std::ranges::partition_point(
      history.get_files(), [&](const CatalogHistoryFile& other) { return other.positions.end <= lsn; });
  if (file == history.get_files().end() || lsn < file->positions.begin) co_return history.make_update(known_lsn, lsn);
  SIDEDB_CO_ASSIGN(StoredCatalogHistory stored, co_await read_file(*file));
  co_return co_await run_blocking(pool_, [&]() -> Result<CatalogUpdate> {
    stored.remove_changes_after(lsn);
    SIDEDB_ASSIGN(const CatalogHistory part, CatalogHistory::restore(stored));
    return part.make_update(Lsn(), lsn);
  });
}

Task<Result<CatalogHistoryPart>> CatalogFiles::read_last_part(LsnSet positions) {
  const auto find_last_overlap = [&](LsnRange range) {
    const auto next = std::ranges::lower_bound(positions.ranges, range.end, {}, &LsnRange::begin);
    if (next == positions.ranges.begin()) return LsnRange();
    return LsnRange{std::max(range.begin, std::prev(next)->begin), std::min(range.end, std::prev(next)->end)};
  };
  const CatalogHistory& history = store_.get_catalog_history();
  const LsnRange recent = find_last_overlap({history.get_begin_lsn(), Lsn(store_.get_applied_lsn().value + 1)});
  if (!recent.is_empty()) co_return CatalogHistoryPart{recent, history.make_stored_history(recent.end)};
  for (const CatalogHistoryFile& file : std::views::reverse(history.get_files())) {
    const LsnRange overlap = find_last_overlap(file.positions);
    if (overlap.is_empty()) continue;
    SIDEDB_CO_ASSIGN(StoredCatalogHistory stored, co_await read_file(file));
    co_return CatalogHistoryPart{overlap, std::move(stored)};
  }
  co_return make_error(ErrorCode::kWrongServer, "page server {} has none of the requested catalogs",
                       store_.get_config().name);
}

}  // namespace sidedb
