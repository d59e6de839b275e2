#include "log_node/log_directory.h"

#include <spdlog/spdlog.h>

#include <set>

namespace sidedb {
namespace {

// File sizes double from here, so that a new node starts at once and an idle one stays small.
constexpr uint64_t kFirstFileBytes = uint64_t{1} << 20;
// A truncation releases the log of a whole flush interval at once. Each file that is removed instead of recycled costs
// the disk a discard, and later as many zeros. The flush mark must fit the list of these files in one sector.
constexpr size_t kMaximumSpareFiles = 16;
// A log that needs no new file for kIdleTime keeps only kMaximumIdleSpareFiles.
constexpr Duration kIdleTime = 10s;
constexpr size_t kMaximumIdleSpareFiles = 4;
// Preallocation proceeds in small steps with pauses, to keep the device queue short for appends.
constexpr uint64_t kPreallocationStepBytes = uint64_t{256} << 10;
constexpr Duration kPreallocationPause = 1ms;
// Free space, in units of the minimum file size, that log files leave for metadata files. Without a new checkpoint, no
// log file could be released. Extending a file stops earlier, so that a spare file can still replace it.
constexpr uint64_t kPreallocationReserve = 4;
constexpr uint64_t kExtensionReserve = 8;
// The primary admits no transaction into this much. It is for restarts, elections and the catalog changes that let the
// log be truncated.
constexpr uint64_t kRecoveryReserve = 16;

}  // namespace

Status terminate_on_io_error(Status status) {
  if (!status && !status.has_error(ErrorCode::kDiskFull) && !status.has_error(ErrorCode::kInsufficientResources) &&
      !status.has_error(ErrorCode::kUndefinedFile)) {
    get_environment().terminate_node(status.get_error().message);
  }
  return status;
}

LogDirectory::LogDirectory(const NodeConfig& config)
    : path_(config.data_directory),
      maximum_file_bytes_(round_up_to_block(std::max<uint64_t>(config.settings.log_file_bytes, 1))),
      minimum_file_bytes_(std::min(kFirstFileBytes, maximum_file_bytes_)),
      file_system_(get_environment().get_file_system()),
      maintenance_pool_(get_environment().create_thread_pool("log-files", 2, Priority::kForeground)),
      next_file_bytes_(minimum_file_bytes_) {}

Result<std::shared_ptr<const LogFile>> LogDirectory::open_file(LogFileName name, OpenMode mode) {
  SIDEDB_ASSIGN(auto file, file_system_.open_file(get_path(name), mode, Caching::kDirect));
  SIDEDB_ASSIGN(const FileStamp stamp, file_system_.get_file_stamp(get_path(name)));
  return std::make_shared<const LogFile>(LogFile{name, std::move(file), stamp.inode_number});
}

Result<LogDirectory::WriteEvidence> LogDirectory::open_files(
    absl::FunctionRef<void(ScannedEntry, const std::shared_ptr<const LogFile>&)> visit_entry) {
  SIDEDB_TRY(file_system_.create_directories(path_));
  SIDEDB_TRY(file_system_.sync_directory(path_));
  SIDEDB_TRY(measure_free_space());
  WriteEvidence evidence;
  SIDEDB_ASSIGN(evidence.mark, mark_.recover_record());
  std::map<uint64_t, uint64_t> file_sizes;  // by sequence number
  std::set<uint64_t> repeated_sequences;
  SIDEDB_ASSIGN(const auto file_names, file_system_.list_directory(path_));
  for (const std::string& file_name : file_names) {
    const std::optional<LogFileName> name = parse_log_file_name(file_name);
    if (!name) continue;
    next_sequence_ = name->sequence + 1;
    const auto file = open_file(*name, OpenMode::kReadWrite);
    if (file.has_error(ErrorCode::kDataCorrupted)) {
      spdlog::error("ignoring a log file: {}", file.get_error());
      evidence.tail.has_unreadable_tail = true;
      continue;
    }
    SIDEDB_TRY(file);
    SIDEDB_ASSIGN(const uint64_t size, (*file)->file->get_size());
    uint64_t used_size = 0;
    SIDEDB_ASSIGN(const ScanSummary summary, scan_log_file(**file, 0, size, [&](ScannedEntry scanned) {
                    used_size = compute_write_end(scanned);
                    visit_entry(std::move(scanned), *file);
                  }));
    evidence.tail.append_summary(summary);
    if (file_sizes.contains(name->sequence)) repeated_sequences.insert(name->sequence);
    file_sizes[name->sequence] = size;
    if (used_size > 0 && used_size < size && !summary.has_unreadable_tail && is_space_short()) {
      trimmable_files_.push_back({*file, used_size});
    }
    (used_size > 0 ? full_files_ : obsolete_files_).push_back({*file, size});
  }
  if (!evidence.mark) return evidence;
  for (const auto& [sequence, size] : evidence.mark->file_sizes) {
    evidence.lacks_file = evidence.lacks_file || file_sizes[sequence] < size;
  }
  if (evidence.mark->file_sizes.empty()) return evidence;
  // The flush mark durably lists each file before its first write, and always keeps the latest one that has entries.
  const uint64_t last_listed_sequence = std::ranges::max(evidence.mark->file_sizes).first;
  evidence.has_unlisted_file = std::ranges::any_of(full_files_, [&](const AllocatedFile& file) {
    const uint64_t sequence = file.file->name.sequence;
    return sequence > last_listed_sequence || repeated_sequences.contains(sequence);
  });
  return evidence;
}

Task<Status> LogDirectory::update_mark(std::function<void(FlushRecord&)> change_record) {
  co_return terminate_on_io_error(co_await run_blocking(maintenance_pool_, [&]() -> Status {
    SIDEDB_TRY(mark_.update_record(change_record));
    return mark_.sync_record();
  }));
}

Task<Status> LogDirectory::repair_mark() {
  co_return terminate_on_io_error(co_await run_blocking(maintenance_pool_, [this] { return mark_.repair_file(); }));
}

Status LogDirectory::write_payload(std::string_view file_name, std::string_view payload) {
  // A node whose directory was removed must still record the incarnation of a peer that is repaired before it.
  if (has_lost_file_) SIDEDB_TRY(file_system_.create_directories(path_));
  SIDEDB_TRY(write_metadata_file(file_system_, get_path(file_name), kMetadataFormatVersion, payload));
  record_checksum(file_name, payload);
  return Ok{};
}

void LogDirectory::record_checksum(std::string_view file_name, std::string_view payload) {
  const uint64_t checksum = compute_checksum(payload);
  const std::scoped_lock lock(mutex_);
  metadata_checksums_[std::string(file_name)] = checksum;
}

Task<bool> LogDirectory::verify_metadata(std::string_view file_name) {
  const bool is_intact = co_await run_blocking(maintenance_pool_, [&] {
    const Result<std::string> payload = read_metadata_file(file_system_, get_path(file_name), kMetadataFormatVersion);
    const std::optional<uint64_t> checksum = payload ? std::optional(compute_checksum(*payload)) : std::nullopt;
    const std::scoped_lock lock(mutex_);
    const auto expected = metadata_checksums_.find(file_name);
    return expected == metadata_checksums_.end() || expected->second == checksum;
  });
  if (!is_intact) spdlog::error("{} is missing, damaged or outdated; writing it again", get_path(file_name));
  co_return is_intact;
}

bool LogDirectory::is_file_lost(const AllocatedFile& file) const {
  const Result<FileStamp> stamp = file_system_.get_file_stamp(get_path(file.file->name));
  if (!stamp || stamp->inode_number != file.file->inode_number) return true;
  const Result<uint64_t> size = file.file->file->get_size();
  return size && *size < file.size;
}

Task<> LogDirectory::verify_log_files() {
  if (has_lost_file_) co_return;
  const std::vector<AllocatedFile> files = list_files();
  const auto lost_file = co_await run_blocking(maintenance_pool_, [&] {
    return std::ranges::find_if(files, [this](const AllocatedFile& file) { return is_file_lost(file); });
  });
  if (lost_file == files.end()) co_return;
  spdlog::error("{} was removed, replaced or truncated", get_path(lost_file->file->name));
  has_lost_file_ = true;
}

void LogDirectory::set_commit_time(CommitTime commit_time) {
  const std::scoped_lock lock(mutex_);
  commit_time_ = commit_time;
}

Status LogDirectory::mark_files(std::optional<AllocatedFile> new_spare) {
  CommitTime commit_time;
  std::vector<std::pair<uint64_t, uint64_t>> file_sizes;
  const auto add_file = [&](const AllocatedFile& file) {
    file_sizes.emplace_back(file.file->name.sequence, file.size);
  };
  {
    const std::scoped_lock lock(mutex_);
    if (current_file_.file) add_file(current_file_);
    // Its size may include a write that was never durable.
    if (!full_files_.empty()) add_file({full_files_.back().file, kBlockSize});
    std::ranges::for_each(spare_files_, add_file);
    commit_time = commit_time_;
  }
  if (new_spare) add_file(*new_spare);
  SIDEDB_TRY(measure_free_space());
  SIDEDB_TRY(mark_.update_record([&](FlushRecord& record) {
    record.file_sizes = std::move(file_sizes);
    if (const int64_t time = primary_unix_microseconds_) record.primary_unix_microseconds = time;
    if (commit_time.position.lsn) record.commit_time = commit_time;
  }));
  return mark_.sync_record();
}

Status LogDirectory::measure_free_space() {
  SIDEDB_ASSIGN(free_bytes_, file_system_.get_free_bytes(path_));
  return Ok{};
}

Status LogDirectory::check_free_space(uint64_t required_bytes) {
  SIDEDB_TRY(measure_free_space());
  const uint64_t free_bytes = free_bytes_;
  required_bytes += checkpoint_bytes_;
  if (free_bytes >= required_bytes) return Ok{};
  return make_error(ErrorCode::kDiskFull, "{} has {} free bytes; {} are required", path_, free_bytes, required_bytes);
}

Result<LogDirectory::WriteLocation> LogDirectory::write_entries(const LogEntries& entries) {
  if (has_lost_file_) return make_error(ErrorCode::kUndefinedFile, "{} has lost a log file", path_);
  const uint64_t write_bytes = compute_write_size(entries);
  if (write_offset_ + write_bytes > current_file_.size) {
    const std::scoped_lock lock(mutex_);
    if (!spare_files_.empty()) {
      if (current_file_.file) full_files_.push_back(current_file_);
      current_file_ = std::move(spare_files_.front());
      spare_files_.pop_front();
      write_offset_ = 0;
      file_switch_time_ = get_monotonic_time();
      file_switch_.notify();
    }
  }
  if (!current_file_.file) return make_error(ErrorCode::kDiskFull, "{} has no preallocated log file", path_);
  // Without a spare file the current one grows, which is slower than overwriting but faster than waiting.
  const bool extends_file = write_offset_ + write_bytes > current_file_.size;
  if (extends_file) {
    SIDEDB_TRY(terminate_on_io_error(check_free_space(write_bytes + kExtensionReserve * minimum_file_bytes_)));
  }

  WriteLocation location{current_file_.file, write_offset_};
  const std::string_view bytes = encode_log_write(entries, location.file->name.salt, location.offset, write_buffer_);
  SIDEDB_TRY(terminate_on_io_error(location.file->file->write(location.offset, bytes)));
  if (const Status synced = location.file->file->sync(); !synced) {
    get_environment().terminate_node(synced.get_error().message);
    return synced.get_error();
  }
  SIDEDB_TRY(terminate_on_io_error(
      mark_.update_record([&](FlushRecord& record) { record.position = entries.back()->get_boundary(); })));
  // The durable mark has a smaller size for this file, so it would not reveal a truncation that removes this write.
  if (extends_file) SIDEDB_TRY(terminate_on_io_error(mark_.sync_record()));
  const std::scoped_lock lock(mutex_);
  write_offset_ += bytes.size();
  current_file_.size = std::max(current_file_.size, write_offset_);
  return location;
}

Task<Status> LogDirectory::maintain_files(uint64_t first_needed_sequence) {
  if (has_lost_file_) co_return Ok{};  // the directory may be another one now
  bool has_spare_file = false;
  {
    const std::scoped_lock lock(mutex_);
    for (; !full_files_.empty() && full_files_.front().file->name.sequence < first_needed_sequence;
         full_files_.pop_front()) {
      obsolete_files_.push_back(full_files_.front());
    }
    // They leave the flush mark before they are removed.
    for (; spare_files_.size() > get_spare_file_limit(); spare_files_.pop_back()) {
      obsolete_files_.push_back(spare_files_.back());
    }
  }
  SIDEDB_CO_TRY(co_await run_blocking(maintenance_pool_, [this] { return mark_files(); }));
  if (!trimmable_files_.empty())
    SIDEDB_CO_TRY(co_await run_blocking(maintenance_pool_, [this] { return trim_files(); }));
  for (; !obsolete_files_.empty(); obsolete_files_.pop_front()) {
    SIDEDB_CO_TRY(co_await run_blocking(maintenance_pool_, [&] { return release_file(obsolete_files_.front()); }));
  }
  {
    const std::scoped_lock lock(mutex_);
    has_spare_file = !spare_files_.empty();
  }
  if (has_spare_file) co_return Ok{};

  // Files shrink as the disk fills, because a truncation never releases the last one.
  while (next_file_bytes_ > minimum_file_bytes_ &&
         2 * next_file_bytes_ + kRecoveryReserve * minimum_file_bytes_ + checkpoint_bytes_ > free_bytes_) {
    next_file_bytes_ = std::max(round_down_to_block(next_file_bytes_ / 2), minimum_file_bytes_);
  }
  const LogFileName name = allocate_name();
  const Status status = co_await preallocate_file(name, next_file_bytes_);
  next_file_bytes_ = status ? std::min(2 * next_file_bytes_, maximum_file_bytes_) : minimum_file_bytes_;
  if (!status) {
    SIDEDB_CO_TRY(co_await run_blocking(maintenance_pool_, [&] { return file_system_.remove_path(get_path(name)); }));
  }
  co_return status;
}

size_t LogDirectory::get_spare_file_limit() const {
  if (free_bytes_ < checkpoint_bytes_) return 0;
  return get_monotonic_time() < file_switch_time_ + kIdleTime ? kMaximumSpareFiles : kMaximumIdleSpareFiles;
}

bool LogDirectory::is_space_short() const {
  return free_bytes_ < 2 * kRecoveryReserve * minimum_file_bytes_ + checkpoint_bytes_;
}

// Nothing is appended to the files of an earlier process, and by now the flush mark no longer has their sizes.
Status LogDirectory::trim_files() {
  for (const AllocatedFile& trimmed : std::exchange(trimmable_files_, {})) {
    {
      const std::scoped_lock lock(mutex_);
      const auto file = std::ranges::find(full_files_, trimmed.file, &AllocatedFile::file);
      if (file == full_files_.end()) continue;
      file->size = trimmed.size;
    }
    SIDEDB_TRY(trimmed.file->file->truncate(trimmed.size));
  }
  return Ok{};
}

Status LogDirectory::release_file(const AllocatedFile& obsolete) {
  bool is_reusable = obsolete.size >= maximum_file_bytes_ && obsolete.size < 2 * maximum_file_bytes_;
  {
    const std::scoped_lock lock(mutex_);
    is_reusable = is_reusable && spare_files_.size() < get_spare_file_limit();
  }
  const std::string path = get_path(obsolete.file->name);
  if (!is_reusable) return file_system_.remove_path(path);
  const LogFileName name = allocate_name();
  if (!file_system_.rename_file(path, get_path(name))) return file_system_.remove_path(path);
  SIDEDB_ASSIGN(auto file, open_file(name, OpenMode::kReadWrite));
  return add_spare_file({std::move(file), round_down_to_block(obsolete.size)});
}

Task<Status> LogDirectory::preallocate_file(LogFileName name, uint64_t size) {
  SIDEDB_CO_ASSIGN(const auto file,
                   co_await run_blocking(maintenance_pool_, [&]() -> Result<std::shared_ptr<const LogFile>> {
                     SIDEDB_TRY(check_free_space(size + kPreallocationReserve * minimum_file_bytes_));
                     return open_file(name, OpenMode::kCreate);
                   }));
  const AlignedBuffer zeros(std::min(size, kPreallocationStepBytes));
  std::ranges::fill(zeros.get_span(), '\0');
  for (uint64_t offset = 0; offset < size; offset += kPreallocationStepBytes) {
    if (offset > 0) co_await sleep_for(kPreallocationPause);
    SIDEDB_CO_TRY(co_await run_blocking(
        maintenance_pool_, [&] { return file->file->write(offset, zeros.get_view().substr(0, size - offset)); }));
  }
  co_return co_await run_blocking(maintenance_pool_, [&]() -> Status {
    SIDEDB_TRY(file->file->sync());
    return add_spare_file({file, size});
  });
}

Status LogDirectory::add_spare_file(AllocatedFile spare) {
  SIDEDB_TRY(file_system_.sync_directory(path_));
  SIDEDB_TRY(mark_files(spare));
  const std::scoped_lock lock(mutex_);
  spare_files_.push_back(std::move(spare));
  return Ok{};
}

std::vector<LogDirectory::AllocatedFile> LogDirectory::list_files() const {
  const std::scoped_lock lock(mutex_);
  std::vector<AllocatedFile> files(full_files_.begin(), full_files_.end());
  if (current_file_.file) files.push_back(current_file_);
  files.insert(files.end(), spare_files_.begin(), spare_files_.end());
  return files;
}

uint64_t LogDirectory::get_available_bytes() const {
  const std::scoped_lock lock(mutex_);
  uint64_t bytes = free_bytes_ + (current_file_.size - write_offset_);
  for (const AllocatedFile& file : spare_files_) bytes += file.size;
  return bytes - std::min(bytes, kRecoveryReserve * minimum_file_bytes_ + checkpoint_bytes_);
}

uint64_t LogDirectory::get_disk_bytes() const {
  uint64_t bytes = 0;
  for (const AllocatedFile& file : list_files()) bytes += file.size;
  return bytes;
}

}  // namespace sidedb
