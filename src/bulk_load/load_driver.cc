#include "bulk_load/load_driver.h"

#include "bulk_load/driver/extract_position.h"
#include "bulk_load/driver/file_source.h"
#include "bulk_load/driver/load_opening.h"
#include "bulk_load/driver/planning_stage.h"
#include "bulk_load/driver/publish_stage.h"
#include "bulk_load/driver/resumption.h"
#include "bulk_load/input/value_spelling.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

constexpr size_t kFileThreadCount = 4;
constexpr uint64_t kStreamingMemoryBytes = uint64_t{256} << 20;
constexpr Duration kProgressInterval = 100ms;
constexpr Duration kReleaseTimeout = 100ms;

Status check_read_options(const ReadOptions& options) {
  if (const char delimiter = options.delimiter.value_or(','); !is_valid_delimiter(delimiter)) {
    return make_error(ErrorCode::kInvalidParameterValue, "{:?} cannot be a delimiter", delimiter);
  }
  SIDEDB_TRY(check_encoding_name(options.encoding));
  return check_value_format(options.value_format);
}

Status check_options(const LoadOptions& options) {
  if (options.label.empty() || options.label.size() > kMaximumLabelBytes) {
    return make_error(ErrorCode::kInvalidParameterValue, "the label has {} bytes; it must have 1 to {}",
                      options.label.size(), kMaximumLabelBytes);
  }
  if ((options.since_lsn || options.since_unix_microseconds) && options.policy != ConflictPolicy::kKeepNewer) {
    return make_error(ErrorCode::kInvalidParameterValue, "--since requires --on-conflict keep-newer");
  }
  if (options.ambiguity_policy != AmbiguityPolicy::kRefuse && options.policy != ConflictPolicy::kKeepNewer) {
    return make_error(ErrorCode::kInvalidParameterValue, "--on-ambiguous requires --on-conflict keep-newer");
  }
  if (options.mode != LoadMode::kUpsert && options.policy == ConflictPolicy::kFail) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--on-conflict fail requires --mode upsert: the other modes change existing rows");
  }
  if (options.mode == LoadMode::kReplaceTable && options.policy == ConflictPolicy::kKeepNewer) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--mode replace-table keeps no row, so it excludes --on-conflict keep-newer");
  }
  // A source of the cluster's own rows knows its position.
  if (options.policy == ConflictPolicy::kKeepNewer && !options.source && !options.since_lsn &&
      !options.since_unix_microseconds) {
    return make_missing_since_error("--on-conflict keep-newer", "--since");
  }
  if (options.maximum_error_count > kMaximumRejectedRecordCount) {
    return make_error(ErrorCode::kInvalidParameterValue, "--max-errors {} exceeds the limit of {}",
                      options.maximum_error_count, kMaximumRejectedRecordCount);
  }
  if (options.maximum_error_count > 0 && options.mode == LoadMode::kReplaceTable) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--mode replace-table would delete the rows of skipped records, so it excludes --max-errors");
  }
  return check_read_options(options.read_options);
}

Task<Result<LoadResult>> run_stages(std::shared_ptr<LoadContext> context) {
  SIDEDB_CO_ASSIGN(const std::optional<LoadResult> earlier_result, co_await open_load(*context));
  if (earlier_result) co_return *earlier_result;
  spawn(renew_load_lease(context));
  spawn(watch_catalog(context));
  SIDEDB_CO_TRY(co_await context->source->plan_splits(*context));
  SIDEDB_CO_ASSIGN(std::shared_ptr<BuildStage> build_stage, co_await resume_build_stage(*context));
  if (!build_stage) {
    SIDEDB_CO_TRY(co_await assign_sequence_values(*context));
    SIDEDB_CO_TRY(co_await choose_partitions(*context));
    build_stage = std::make_shared<BuildStage>(*context);
  }
  context->enter_phase(LoadPhase::kMapping);
  // A checkpoint has no rejected records.
  if (context->options.resume_window > 0ms && context->options.get_collected_error_count() == 0)
    spawn(save_checkpoints(context, build_stage));
  co_return co_await build_and_publish(*context, *build_stage);
}

Task<> run_stages_to_end(std::shared_ptr<LoadContext> context) { context->end_load(co_await run_stages(context)); }

Task<Result<LoadResult>> wait_for_outcome(LoadContext& context) {
  while (true) {
    if (auto outcome = co_await context.outcome.wait_for(kProgressInterval)) co_return *std::move(outcome);
    if (context.options.is_canceled != nullptr && *context.options.is_canceled) {
      context.end_load(make_error(ErrorCode::kLoadAborted, "load \"{}\" was canceled", context.options.label));
    }
    context.report_progress();
  }
}

// A loader that does not get the request frees the load's data by itself.
Task<Ok> release_loaders(LoadContext& context) {
  RpcChannelPool channels;
  std::vector<Task<Status>> releases;
  for (const NodeConfig* loader : context.loaders->close()) {
    releases.push_back(
        channels.get_channel(loader->get_bulk_address()).call(ReleaseLoad{context.load}, kReleaseTimeout));
  }
  co_await wait_for_all(std::move(releases));
  co_return Ok{};
}

// The load's outcome according to its label, or nullopt if it has not been published.
Task<Result<std::optional<LoadResult>>> read_published_outcome(LoadContext& context) {
  ClusterClients& clients = context.resources.clients;
  SIDEDB_CO_TRY(co_await clients.read_latest_catalog());
  SIDEDB_CO_ASSIGN(const LabelPage labels, co_await clients.read_labels(context.options.label, 1));
  const PublishedLoad* published = labels.find_load(context.options.label);
  if (published == nullptr || published->id != context.load) co_return std::nullopt;
  // After a takeover two drivers have the same load, and their inputs may differ.
  if (published->identity != context.identity) {
    co_return make_error(ErrorCode::kOutcomeUnknown, "another run has published it");
  }
  co_return LoadResult{LoadState::kPublished, published->row_count, published->publish_lsn};
}

// Replaces result by what the label tells, unless both say that the load was not published.
Task<Result<LoadResult>> confirm_outcome(LoadContext& context, Result<LoadResult> result) {
  const Result<std::optional<LoadResult>> outcome = co_await read_published_outcome(context);
  if (outcome && *outcome) co_return **outcome;
  const CatalogPointer catalog = context.resources.clients.get_cached_catalog();
  if (outcome && result) {
    // An accepted loss has removed the publish record, or only the label if the log has moved forward.
    if (catalog->find_recent_publish(context.load) != nullptr) co_return result;
    result = make_error(ErrorCode::kOutcomeUnknown, "the log has lost its publish record");
  } else if (outcome && catalog->find_open_load(context.load) == nullptr) {
    co_return result;
  }
  Error error = make_error(ErrorCode::kOutcomeUnknown, "load \"{}\" may or may not be published: {}",
                           context.options.label, outcome ? result.get_error().message : outcome.get_error().message);
  error.hint = "Run it again with the same label: it applies at most once.";
  co_return error;
}

// DDL aborts the loads of its table, and their running tasks then fail in many ways.
Task<Result<bool>> has_changed_table(LoadContext& context) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await context.resources.clients.read_latest_catalog());
  co_return std::ranges::any_of(context.plan.list_tables(), [&](MapId id) {
    const std::shared_ptr<const Table> table = catalog->find_table(id);
    return !table || table->schema_lsn.value > context.load.value;
  });
}

// Closes a load that is not known to be published. An abort excludes a publish that is still under way.
Task<Result<LoadResult>> abort_unless_published(LoadContext& context, Result<LoadResult> result) {
  const Result<ProposalResult> abort = co_await context.resources.clients.propose_change(AbortLoad{context.load});
  if (abort || result) co_return result;
  if (abort.has_error(ErrorCode::kLoadAborted) && !is_retryable(result.get_error().code)) {
    const Result<bool> is_changed = co_await has_changed_table(context);
    if (is_changed && *is_changed) result = context.make_aborted_error();
  }
  if (!context.has_proposed_publish) co_return result;
  co_return co_await confirm_outcome(context, std::move(result));
}

Task<Result<LoadResult>> run_to_outcome(std::shared_ptr<LoadContext> context) {
  if (!context->source) {
    SIDEDB_CO_ASSIGN(context->source, co_await create_file_source(*context));
  }
  spawn(run_stages_to_end(context));
  Result<LoadResult> result = co_await wait_for_outcome(*context);
  if (context->is_taken_over) {
    if (context->loaders) context->loaders->close();
    co_return result;
  }
  if (context->loaders) co_await release_loaders(*context);
  if (!context->load) co_return result;
  if (!result || result->state != LoadState::kPublished) {
    co_return co_await abort_unless_published(*context, std::move(result));
  }
  // Only a load with a resume window can have had another driver.
  if (context->options.resume_window == 0ms) co_return result;
  co_return co_await confirm_outcome(*context, std::move(result));
}

SpillDirectory make_spool_directory(Environment& environment, std::string path, const Settings* node_settings) {
  FileSystem& file_system = environment.get_file_system();
  std::string name_prefix = fmt::format("sidedb-load-{:016x}-", environment.draw_random());
  if (node_settings != nullptr) {
    return {file_system, std::move(path), node_settings->reserved_disk_bytes, Caching::kDirect, std::move(name_prefix)};
  }
  // A command's temporary directory may be small, or share its disk with a log node.
  const Result<uint64_t> free_bytes = file_system.get_free_bytes(path);
  const uint64_t reserved_bytes = std::min<uint64_t>(Settings().reserved_disk_bytes, free_bytes ? *free_bytes / 4 : 0);
  return {file_system, std::move(path), reserved_bytes, Caching::kWriteThrough, std::move(name_prefix)};
}

class ClusterLoadDriver : public LoadDriver {
 public:
  ClusterLoadDriver(const ClusterConfig& cluster, std::string temporary_directory, const Settings* node_settings,
                    Environment& environment)
      : resources_{ClusterClients(cluster),
                   environment.create_thread_pool("load-file", kFileThreadCount, Priority::kBulk),
                   Semaphore(kStreamingMemoryBytes),
                   make_spool_directory(environment, std::move(temporary_directory), node_settings)} {}

  Task<Result<LoadResult>> run_load(LoadOptions options) override {
    SIDEDB_CO_TRY(check_options(options));
    co_return co_await run_to_outcome(std::make_shared<LoadContext>(resources_, std::move(options)));
  }

  Task<Result<CatalogPointer>> read_latest_catalog() override { return resources_.clients.read_latest_catalog(); }

  Task<Result<std::map<std::string, PublishedLoad>>> list_published_loads(std::optional<std::string> label) override {
    std::map<std::string, PublishedLoad> loads;
    for (std::string first_label = label.value_or("");; first_label = loads.rbegin()->first + '\0') {
      SIDEDB_CO_ASSIGN(LabelPage page, co_await resources_.clients.read_labels(first_label, label ? 1 : UINT32_MAX));
      if (page.loads.empty() || (label && !page.find_load(*label))) co_return loads;
      loads.merge(page.loads);
    }
  }

  Task<Status> abort_load(std::string label) override {
    SIDEDB_CO_ASSIGN(CatalogPointer catalog, co_await read_latest_catalog());
    const OpenLoad* open = catalog->find_open_load(label);
    const bool was_open = open != nullptr;
    if (was_open) {
      const Result<ProposalResult> result = co_await resources_.clients.propose_change(AbortLoad{open->id});
      if (result) co_return Ok{};
      if (!result.has_error(ErrorCode::kLoadAborted)) co_return result.get_error();
      SIDEDB_CO_ASSIGN(catalog, co_await read_latest_catalog());
    }
    SIDEDB_CO_ASSIGN(const LabelPage labels, co_await resources_.clients.read_labels(label, 1));
    if (const PublishedLoad* published = labels.find_load(label)) {
      co_return make_error(ErrorCode::kObjectNotInPrerequisiteState, "load \"{}\" was already published at LSN {}",
                           label, published->publish_lsn);
    }
    if (was_open) co_return Ok{};
    co_return make_error(ErrorCode::kUndefinedObject, "no open load has label \"{}\"", label);
  }

 private:
  DriverResources resources_;
};

}  // namespace

std::unique_ptr<LoadDriver> LoadDriver::create(const ClusterConfig& cluster, std::string temporary_directory,
                                               const Settings* node_settings) {
  return std::make_unique<ClusterLoadDriver>(cluster, std::move(temporary_directory), node_settings, get_environment());
}

std::string generate_load_label() {
  return format_generated_label(get_unix_microseconds(), get_environment().draw_random());
}

}  // namespace sidedb
