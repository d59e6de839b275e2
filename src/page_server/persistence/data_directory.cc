#include "page_server/persistence/data_directory.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

namespace sidedb {

std::string make_object_file_name(LoadId load, const ObjectName& name) {
  return fmt::format("load-{}-{}-{}-{}.segment", load, name.task, name.attempt, name.sequence);
}

std::string make_manifest_file_name(LoadId load, uint64_t manifest_hash) {
  return fmt::format("load-{}-{:016x}.manifest", load, manifest_hash);
}

LoadId parse_load_id(std::string_view file_name) {
  uint64_t value = 0;
  const bool is_load_file =
      absl::ConsumePrefix(&file_name, "load-") && absl::SimpleAtoi(file_name.substr(0, file_name.find('-')), &value);
  return is_load_file ? LoadId(value) : LoadId();
}

bool is_segment_file_name(std::string_view file_name) {
  return absl::ConsumeSuffix(&file_name, ".segment") && std::ranges::all_of(file_name, [](char character) {
           return absl::ascii_isalnum(character) || character == '-';
         });
}

DataDirectory::DataDirectory(Environment& environment, const NodeConfig& config)
    : environment_(environment),
      config_(config),
      segment_directory_(config.data_directory + "/segments"),
      file_system_(environment),
      page_cache_(config.settings.cache_bytes) {
  // Scan workers cache chunks by segment id, across servers and restarts.
  page_cache_.next_segment_id = get_environment().draw_random();
  page_cache_.metadata.set_capacity(get_reserved_metadata_bytes() + config.settings.cache_bytes / 2);
}

uint64_t DataDirectory::count_borrowed_cache_bytes() const {
  const uint64_t size_bytes = page_cache_.metadata.get_size_bytes();
  return size_bytes - std::min(size_bytes, get_reserved_metadata_bytes());
}

Result<std::vector<std::string>> DataDirectory::open_directory() {
  SIDEDB_TRY(file_system_.create_directories(config_.data_directory));
  SIDEDB_TRY(check_identity());
  SIDEDB_TRY(file_system_.create_directories(segment_directory_));
  SIDEDB_TRY(file_system_.create_directories(get_catalog_directory()));
  // A killed process may have left names that are not durable yet, and this one acknowledges what it finds.
  SIDEDB_TRY(sync_segment_directory());
  SIDEDB_TRY(file_system_.sync_directory(config_.data_directory));
  SIDEDB_ASSIGN(std::vector<std::string> file_names, file_system_.list_directory(segment_directory_));
  const auto temporary_names =
      std::ranges::stable_partition(file_names, [](const std::string& name) { return !name.ends_with(".tmp"); });
  SIDEDB_TRY(remove_files({temporary_names.begin(), temporary_names.end()}));
  file_names.erase(temporary_names.begin(), temporary_names.end());
  return file_names;
}

Status DataDirectory::check_identity() {
  const std::string path = config_.data_directory + "/identity";
  const Result<std::string> identity = read_metadata_file(file_system_, path, kPageServerFormatVersion);
  // A corrupt file does not stop the server: the checkpoint names its owner too.
  if (identity.has_error(ErrorCode::kUndefinedFile) || identity.has_error(ErrorCode::kDataCorrupted)) {
    return write_metadata_file(file_system_, path, kPageServerFormatVersion, config_.name);
  }
  SIDEDB_TRY(identity);
  return check_owner(*identity);
}

Status DataDirectory::check_owner(const NodeName& owner) const {
  if (owner == config_.name) return Ok{};
  return make_error(ErrorCode::kConfigFileError, "data_directory {} belongs to page server {}, not to page server {}",
                    config_.data_directory, owner, config_.name);
}

Result<SegmentPointer> DataDirectory::open_segment(std::string_view file_name) {
  return SegmentFile::open_file(file_system_, get_path(file_name), page_cache_);
}

Result<SegmentPointer> DataDirectory::open_stored_segment(const StoredSegment& stored) {
  SIDEDB_ASSIGN(SegmentPointer segment, open_segment(stored.file_name));
  SIDEDB_TRY(segment->check_identity(stored.size_bytes, stored.footer_hash));
  return segment;
}

Status DataDirectory::verify_segment(const SegmentFile& segment) {
  SIDEDB_ASSIGN(const SegmentPointer reopened,
                SegmentFile::open_with_outline(file_system_, segment.get_path(), page_cache_, segment.get_outline()));
  return reopened->verify_contents();
}

Result<SortedRun> DataDirectory::write_run(const ShardView& inputs, const ShardView& others,
                                           const RetentionHorizons& horizons) {
  return write_segments([&](SegmentBuilder& builder) { return merge_versions(inputs, others, horizons, builder); });
}

Result<SortedRun> DataDirectory::write_segments(absl::FunctionRef<Status(SegmentBuilder&)> append_versions) {
  RunFiles files(*this);
  SegmentBuilder builder(files.get_sink());
  return files.open_run(append_versions(builder));
}

Status DataDirectory::remove_files(const std::vector<std::string>& file_names) {
  Status last_error = Ok{};
  for (const std::string& file_name : file_names) {
    if (Status status = file_system_.remove_path(get_path(file_name)); !status) last_error = std::move(status);
  }
  return last_error;
}

Status DataDirectory::check_writability() {
  const std::string path = get_path("probe.tmp");
  SIDEDB_ASSIGN(const auto file, file_system_.open_file(path, OpenMode::kCreate, Caching::kDirect));
  const AlignedBuffer block(kBlockSize);
  std::ranges::fill(block.get_span(), 0);
  SIDEDB_TRY(file->write(0, block.get_view()));
  return file_system_.remove_path(path);
}

Status DataDirectory::check_free_space(uint64_t required_bytes) {
  SIDEDB_ASSIGN(const uint64_t free_bytes, file_system_.get_free_bytes(segment_directory_));
  if (free_bytes < required_bytes) {
    return make_error(ErrorCode::kDiskFull, "page server {} has {} free bytes in {} and requires {}", config_.name,
                      free_bytes, config_.data_directory, required_bytes);
  }
  return Ok{};
}

Result<uint64_t> DataDirectory::measure_rewrite_space() {
  SIDEDB_ASSIGN(const uint64_t free_bytes, file_system_.get_free_bytes(segment_directory_));
  return free_bytes - std::min(free_bytes, config_.settings.memory_bytes);
}

RunFiles::RunFiles(DataDirectory& directory)
    : directory_(directory), sink_(directory.get_file_system(), [this] {
        return directory_.get_path(file_names_.emplace_back(directory_.make_run_file_name()));
      }) {}

Result<SortedRun> RunFiles::open_run(const Status& write_status) {
  Result<SortedRun> result = [&]() -> Result<SortedRun> {
    SIDEDB_TRY(write_status);
    SortedRun run;
    for (const SegmentSummary& summary : sink_.get_summaries()) {
      const StoredSegment written{file_names_[run.segments.size()], summary.size_bytes, summary.footer_hash};
      SIDEDB_ASSIGN(run.segments.emplace_back(), directory_.open_stored_segment(written));
    }
    return run;
  }();
  if (!result) SIDEDB_TRY(directory_.remove_files(file_names_));
  return result;
}

}  // namespace sidedb
