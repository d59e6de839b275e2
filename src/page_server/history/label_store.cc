#include "page_server/history/label_store.h"

#include <spdlog/spdlog.h>

namespace sidedb {
namespace {

constexpr size_t kMaximumRecentLabelCount = 256;
constexpr uint32_t kLabelsPerRequest = 10'000;
constexpr Duration kLogRequestTimeout = 2s;
constexpr Duration kPollInterval = 200ms;

LsnRange get_positions_after(Lsn lsn) { return {Lsn(lsn.value + 1), Lsn::get_maximum()}; }

// Returns the number of erased labels.
size_t erase_labels_after(LoadsByLabel& loads, Lsn lsn) {
  return std::erase_if(loads, [&](const auto& entry) { return entry.second.publish_lsn > lsn; });
}

// Keeps the greatest expired label, from which the log learns Catalog::last_expired_label.
void erase_expired_labels(LoadsByLabel& loads, int64_t unix_microseconds) {
  const std::string first_kept_label =
      format_generated_label(unix_microseconds - std::chrono::microseconds(kGeneratedLabelRetention).count(), 0);
  std::vector<std::string> expired_labels;
  for (const auto& [label, load] : loads) {
    if (label < first_kept_label && load.identity && is_generated_label(label)) expired_labels.push_back(label);
  }
  for (size_t i = 0; i + 1 < expired_labels.size(); ++i) loads.erase(expired_labels[i]);
}

}  // namespace

template <typename T>
Result<T> LabelStore::read_file(const std::string& path) {
  SIDEDB_ASSIGN(const std::string payload,
                read_metadata_file(directory_.get_file_system(), path, kPageServerFormatVersion));
  return deserialize<T>(payload);
}

Status LabelStore::write_file(const std::string& path, const auto& value) {
  return write_metadata_file(directory_.get_file_system(), path, kPageServerFormatVersion, serialize(value));
}

Result<LoadsByLabel> LabelStore::read_older_labels(bool has_older_file) {
  return has_older_file ? read_file<LoadsByLabel>(get_older_path()) : LoadsByLabel();
}

Status LabelStore::recover_labels() {
  const Lsn position = store_.get_catalog_position();
  Result<RecentLabels> recent = read_file<RecentLabels>(get_recent_path());
  Result<LoadsByLabel> older = recent ? read_older_labels(recent->has_older_file) : recent.get_error();
  if (older.has_error(ErrorCode::kUndefinedFile) || older.has_error(ErrorCode::kDataCorrupted)) {
    record_skipped_log(position);
    return Ok{};
  }
  SIDEDB_TRY(older);
  if (erase_labels_after(*older, position) > 0 && !write_file(get_older_path(), *older)) {
    record_skipped_log(position);  // a server must start on a full disk
    return Ok{};
  }
  recent_ = *std::move(recent);
  is_modified_ = erase_labels_after(recent_.labels.loads, position) > 0;
  const std::vector<RecentPublish>& publishes = store_.get_catalog_history().get_latest_catalog()->recent_publishes;
  recent_.labels.positions.add_range(get_positions_after(publishes.empty() ? Lsn() : publishes.back().publish_lsn));
  return Ok{};
}

void LabelStore::record_publish(const Catalog& catalog, std::span<const CatalogChange> changes, Lsn record_lsn) {
  Catalog copy = catalog;
  copy.omits_labels = false;
  const CatalogPointer next = *copy.apply(changes, record_lsn);
  recent_.labels.loads.insert(next->published_loads.begin(), next->published_loads.end());
  recent_.labels.loads.insert(next->expiring_loads.begin(), next->expiring_loads.end());
  is_modified_ = true;
}

void LabelStore::record_skipped_log(Lsn lsn) {
  recent_ = {.labels = {.positions = {{get_positions_after(lsn)}}}};
  is_modified_ = true;
  ++skip_count_;
}

Task<Status> LabelStore::write_labels() {
  const Semaphore::Permit permit = co_await file_mutex_.acquire();
  if (!is_modified_) co_return Ok{};
  if (recent_.labels.loads.size() > kMaximumRecentLabelCount) {
    const RecentLabels moved = recent_;
    const uint64_t skip_count = skip_count_;
    const CatalogPointer catalog = store_.get_view()->catalog;
    const Status status = co_await run_blocking(pool_, [&]() -> Status {
      SIDEDB_ASSIGN(LoadsByLabel older, read_older_labels(moved.has_older_file));
      older.insert(moved.labels.loads.begin(), moved.labels.loads.end());
      if (!catalog->recorded_times.empty()) erase_expired_labels(older, catalog->recorded_times.rbegin()->second);
      return write_file(get_older_path(), older);
    });
    if (status.has_error(ErrorCode::kUndefinedFile) || status.has_error(ErrorCode::kDataCorrupted)) {
      record_skipped_log(store_.get_catalog_position());
    } else if (!status) {
      co_return status;
    } else if (skip_count == skip_count_) {
      for (const auto& [label, load] : moved.labels.loads) recent_.labels.loads.erase(label);
      recent_.has_older_file = true;
    }
  }
  RecentLabels stored = recent_;
  stored.labels.positions.remove_range(get_positions_after(store_.get_catalog_position()));
  is_modified_ = false;
  const Status status = co_await run_blocking(pool_, [&] { return write_file(get_recent_path(), stored); });
  if (!status) is_modified_ = true;
  co_return status;
}

Task<> LabelStore::copy_missing_labels(std::unique_ptr<LogReader> log_reader) {
  for (;; co_await sleep_for(kPollInterval)) {
    if (recent_.labels.positions.contains_range(get_positions_after(Lsn()))) continue;
    Status status = co_await copy_labels(*log_reader);
    if (status) status = co_await write_labels();
    if (!status) spdlog::debug("cannot copy the labels of loads: {}", status.get_error());
  }
}

Task<Status> LabelStore::copy_labels(LogReader& log_reader) {
  const Lsn position = store_.get_catalog_position();
  const uint64_t skip_count = skip_count_;
  LoadsByLabel loads;
  for (bool has_more = true; has_more;) {
    std::string first_label = loads.empty() ? "" : loads.rbegin()->first + '\0';
    SIDEDB_CO_ASSIGN(LabelPage page, co_await log_reader.read_labels(position, std::move(first_label),
                                                                     kLabelsPerRequest, kLogRequestTimeout));
    has_more = !page.loads.empty();
    loads.merge(page.loads);
  }
  erase_labels_after(loads, position);
  const Semaphore::Permit permit = co_await file_mutex_.acquire();
  if (skip_count != skip_count_) co_return Ok{};
  // write_labels() may have moved later labels to the file since position.
  const bool has_older_file = recent_.has_older_file;
  SIDEDB_CO_TRY(co_await run_blocking(pool_, [&]() -> Status {
    SIDEDB_ASSIGN(LoadsByLabel older, read_older_labels(has_older_file));
    loads.merge(older);
    return write_file(get_older_path(), loads);
  }));
  if (skip_count != skip_count_) co_return Ok{};
  recent_.has_older_file = true;
  recent_.labels.positions.add_range(get_positions_after(Lsn()));
  is_modified_ = true;
  co_return Ok{};
}

Task<Result<StoredLabels>> LabelStore::read_stored_labels(ReadStoredLabels request) {
  const Semaphore::Permit permit = co_await file_mutex_.acquire();
  RecentLabels recent = recent_;
  StoredLabels& labels = recent.labels;
  labels.positions.remove_range(get_positions_after(store_.get_catalog_position()));
  labels.positions.remove_range({Lsn(), request.positions.begin});
  labels.positions.remove_range({request.positions.end, Lsn::get_maximum()});
  SIDEDB_CO_ASSIGN(LoadsByLabel older,
                   co_await run_blocking(pool_, [&] { return read_older_labels(recent.has_older_file); }));
  labels.loads.merge(older);
  std::erase_if(labels.loads, [&](const auto& entry) { return !labels.positions.contains(entry.second.publish_lsn); });
  co_return std::move(labels);
}

}  // namespace sidedb
