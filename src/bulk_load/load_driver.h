// The client side of a bulk load: plans it, schedules its tasks on the loaders, then seals and publishes it.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "bulk_load/read_options.h"
#include "catalog/catalog.h"
#include "common/cluster_config.h"
#include "runtime/task.h"

namespace sidedb {

class InputSource;

// Returns the next bytes of a stream, or an empty string at its end. It is called on the driver's loop, before the load
// is opened and never after run_load() has returned. Its error fails the load.
using InputStream = std::function<Task<Result<std::string>>()>;

struct LoadInput {
  std::string table;  // its exact name in the default schema, or else in the spelling of SQL, such as sales."Orders"
  // Paths or s3:// URLs of files or directories. Components may contain the wildcards *, ? and [...]. With
  // LoadOptions::is_on_workers, a relative path is relative to each import directory.
  std::vector<std::string> patterns;
  InputStream read_stream;  // if set, it is read instead of patterns
  std::string stream_name = "standard input";
  std::shared_ptr<const Table> resolved_table;  // optional, with read_stream: table is then not looked up
};

enum class LoadPhase : uint8_t {
  kWaitingForLabel,  // another driver has the label open
  kDecoding,         // streams and encoded files are copied to temporary files
  kPlanning,
  kMapping,
  kBuilding,
  kSealing,
  kPublishing,
};

struct LoadProgress {
  LoadPhase phase = LoadPhase::kPlanning;
  uint64_t estimated_row_count = 0;  // exact after kMapping
  uint64_t mapped_row_count = 0;
  uint64_t built_row_count = 0;
  std::string delay_reason;  // not empty while the load waits for something other than its own work
};

constexpr uint64_t kMaximumRejectedRecordCount = 100'000;
constexpr uint64_t kMaximumListedErrorCount = 100;

struct RejectedRecord {
  std::string location;  // "file, line N", or "file, row N"
  Error error;
};

struct LoadOptions {
  std::vector<LoadInput> inputs;
  ReadOptions read_options;
  std::shared_ptr<InputSource> source;  // if set, it is read instead of inputs; see driver/input_source.h
  std::string label;                    // required; see generate_load_label()
  LoadMode mode = LoadMode::kUpsert;
  ConflictPolicy policy = ConflictPolicy::kFail;   // kFail only with kUpsert; kReplace with kReplaceTable
  bool keeps_last_duplicate = false;               // otherwise a key that occurs twice fails the load
  Lsn since_lsn;                                   // kKeepNewer: the extract position; with source, its begin if zero
  std::optional<int64_t> since_unix_microseconds;  // instead of since_lsn
  AmbiguityPolicy ambiguity_policy = AmbiguityPolicy::kRefuse;
  bool is_on_workers = false;                  // the loaders read the files, from their import directories
  bool is_dry_run = false;                     // runs every check and aborts instead of publishing
  bool allows_empty_input = false;             // kReplaceTable: a table or a stream may have no rows
  std::optional<uint64_t> expected_row_count;  // of all inputs, including repeated keys

  Lsn snapshot_lsn;                        // see BeginLoad; the caller has a read lease for it
  bool is_corrected = false;               // see BeginLoad
  std::string reverted_label;              // see BeginLoad
  std::optional<LoadStatement> statement;  // see BeginLoad

  // If the driver dies, a run of the same command reuses its work until this long after its lease has lapsed.
  std::chrono::milliseconds resume_window{0};

  // Optional. Called on the driver's loop, several times a second and at every change of phase.
  std::function<void(const LoadProgress&)> report_progress;
  // Optional. Called on the driver's loop, with a sentence for the user.
  std::function<void(std::string_view)> report_notice;
  // Optional. Awaited on the driver's loop before each attempt to publish, and again while it returns false. Its error,
  // which is not retryable, aborts the load.
  std::function<Task<Result<bool>>(uint64_t row_count)> confirm_publish;
  // Optional. Any thread or signal handler may set it; the load then aborts with kLoadAborted, unless it has already
  // been published.
  const std::atomic<bool>* is_canceled = nullptr;

  // Zero selects a size from the input's size and the loaders' memory.
  uint64_t split_bytes = 0;      // input bytes per map task
  uint64_t partition_bytes = 0;  // sort memory per build task

  uint64_t maximum_error_count = 0;  // of invalid records, which are skipped
  // Optional. Called on the driver's loop before the publish, with those records in input order. Its error fails the
  // load.
  std::function<Status(std::span<const RejectedRecord>)> report_rejected_records;

  // The number of invalid records after which parsing continues. A dry run lists several.
  uint64_t get_collected_error_count() const {
    return std::max(maximum_error_count, is_dry_run ? kMaximumListedErrorCount - 1 : 0);
  }
};

enum class LoadState : uint8_t { kPublished, kAlreadyPublished, kValidated /* a dry run */ };

struct LoadResult {
  LoadState state = LoadState::kPublished;
  uint64_t row_count = 0;
  Lsn publish_lsn;  // zero for kValidated
};

// Belongs to the event loop that created it and lives as long as its node, like cluster. Loads may run concurrently.
class LoadDriver {
 public:
  virtual ~LoadDriver() = default;
  // Streams and decoded files are kept in nameless files in temporary_directory. On a node, pass its settings: the
  // files then bypass the page cache and leave reserved_disk_bytes free.
  static std::unique_ptr<LoadDriver> create(const ClusterConfig& cluster, std::string temporary_directory = "/tmp",
                                            const Settings* node_settings = nullptr);

  // After an error nothing of the load is visible and its label can be used again, except after kOutcomeUnknown, which
  // a second run under the same label resolves. is_retryable() tells whether a second run may succeed.
  virtual Task<Result<LoadResult>> run_load(LoadOptions options) = 0;

  // A catalog that includes every change acknowledged before this call.
  virtual Task<Result<CatalogPointer>> read_latest_catalog() = 0;
  // By label: all published loads, or the one with label. Requires an earlier read_latest_catalog(), and is at least as
  // new as its result.
  virtual Task<Result<std::map<std::string, PublishedLoad>>> list_published_loads(std::optional<std::string> label) = 0;
  // Aborts the open load with this label. kUndefinedObject if there is none; kObjectNotInPrerequisiteState if it has
  // been published.
  virtual Task<Status> abort_load(std::string label) = 0;
};

// A unique label, which expires after kGeneratedLabelRetention. Call it on an executor.
std::string generate_load_label();

}  // namespace sidedb
