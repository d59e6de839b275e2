#include "bulk_load/driver/load_opening.h"

#include "bulk_load/driver/extract_position.h"
#include "bulk_load/driver/input_source.h"
#include "protocol/controller_messages.h"
#include "types/datetime.h"

namespace sidedb {
namespace {

constexpr Duration kLabelPollInterval = 200ms;
constexpr Duration kCatalogPollInterval = 1s;
constexpr Duration kAdmissionTimeout = 5s;
constexpr uint64_t kRenewalsPerLease = 5;
// Each driver of a load numbers its attempts in a range of its own, so that their outputs cannot collide.
constexpr int kAttemptBits = 24;
constexpr uint32_t kMaximumResumeCount = UINT32_MAX >> kAttemptBits;

// An expired label may have been published, and no longer tells.
Status check_label_is_not_expired(const std::string& label, const LabelPage& labels) {
  if (!is_generated_label(label) || label > labels.last_expired_label) return Ok{};
  Error error =
      make_error(ErrorCode::kDuplicateObject,
                 "label \"{}\" was generated more than {} days ago and has expired, so it is not known whether "
                 "it was published",
                 label, kGeneratedLabelRetention.count());
  error.hint = "Check the tables, and give this load a new label if it is missing.";
  return error;
}

Status bind_tables(LoadContext& context, const Catalog& catalog) {
  SIDEDB_ASSIGN(const auto tables, context.source->bind_tables(context, catalog));
  context.plan.tables.clear();
  for (const std::shared_ptr<const Table>& table : tables) context.plan.tables.push_back({table});
  return Ok{};
}

GenerationSeed draw_generation_seed(LoadId load) {
  Environment& environment = get_environment();
  return {load,
          convert_wall_time_to_timestamp(environment.get_wall_time()),
          {environment.draw_random(), environment.draw_random()}};
}

uint64_t compute_command_hash(const LoadOptions& options, uint64_t input_fingerprint) {
  std::string description;
  const auto append_fields = [&](const auto&... fields) { (append_serialized(description, fields), ...); };
  append_fields(options.read_options, options.mode, options.policy, options.keeps_last_duplicate, options.since_lsn,
                options.since_unix_microseconds, options.ambiguity_policy, options.is_on_workers);
  return compute_checksum(description, input_fingerprint);
}

Task<Result<ProposalResult>> propose_begin(LoadContext& context, const LabelPage& labels) {
  const LoadOptions& options = context.options;
  BeginLoad begin{.label = options.label,
                  .tables = context.plan.list_tables(),
                  .policy = options.policy,
                  .driver_token = context.driver_token,
                  .mode = options.mode,
                  .resume_window_ms = static_cast<uint64_t>(options.resume_window.count()),
                  .label_check_term = labels.term,
                  .time_zone = options.read_options.value_format.time_zone};
  begin.reverted_label = options.reverted_label;
  begin.snapshot_lsn = options.snapshot_lsn;
  begin.is_corrected = options.is_corrected;
  begin.statement = options.statement;
  SIDEDB_CO_TRY(co_await describe_extract(context, begin));
  co_return co_await context.resources.clients.propose_change(std::move(begin));
}

// If the lease of another driver's load has lapsed, proposes to resume it, or to abort it if it is of another command.
// The next catalog shows whether that has succeeded.
Task<> take_over_if_lapsed(LoadContext& context, const OpenLoad& open) {
  ClusterClients& clients = context.resources.clients;
  const auto lapsed =
      co_await clients.get_controller().call(GetLapsedLoad{open.id}, kCatalogPollInterval, kCatalogPollInterval);
  if (!lapsed || !*lapsed || context.has_ended) co_return;
  Result<LoadCheckpoint> checkpoint = deserialize<LoadCheckpoint>(**lapsed);
  CatalogChange change = AbortLoad{open.id};
  if (checkpoint && checkpoint->command_hash == context.command_hash && open.resume_count < kMaximumResumeCount &&
      open.begin.tables == context.plan.list_tables()) {
    context.earlier_checkpoint = *std::move(checkpoint);
    change = ResumeLoad{open.id, open.begin.driver_token, context.driver_token};
  }
  std::ignore = co_await clients.propose_change(std::move(change));
}

}  // namespace

Task<Result<std::optional<LoadResult>>> open_load(LoadContext& context) {
  ClusterClients& clients = context.resources.clients;
  const LoadOptions& options = context.options;
  // Loaders that the cluster file lacks may have input too.
  if (options.is_on_workers) SIDEDB_CO_TRY(co_await clients.read_latest_catalog());
  SIDEDB_CO_ASSIGN(context.plan.input_fingerprint, co_await context.source->list_input(context));
  context.driver_token = get_environment().draw_random();
  context.command_hash = compute_command_hash(options, context.plan.input_fingerprint);
  const TimePoint admission_deadline = get_monotonic_time() + kAdmissionTimeout;

  while (true) {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await clients.read_latest_catalog());
    context.loader_nodes = context.source->list_usable_loaders(clients.get_cluster());
    const OpenLoad* open = catalog->find_open_load(options.label);
    LabelPage labels;
    if (open == nullptr) {
      SIDEDB_CO_ASSIGN(labels, co_await clients.read_labels(options.label, 1));
    }
    if (const PublishedLoad* published = labels.find_load(options.label)) {
      SIDEDB_CO_TRY(co_await context.source->check_published_load(context, *catalog, *published));
      co_return LoadResult{LoadState::kAlreadyPublished, published->row_count, published->publish_lsn};
    }
    SIDEDB_CO_TRY(check_label_is_not_expired(options.label, labels));
    SIDEDB_CO_TRY(context.check_is_running());
    const bool is_own_load = open != nullptr && open->begin.driver_token == context.driver_token;
    if (is_own_load) context.load = open->id;
    // A change of a table aborts its open loads, so a catalog that has the load has its final schemas.
    SIDEDB_CO_TRY(bind_tables(context, *catalog));
    if (context.loader_nodes.empty())
      co_return make_error(ErrorCode::kConfigFileError, "the cluster has no active loader");

    if (is_own_load) {
      if (open->resume_count == 0) context.earlier_checkpoint.reset();
      context.first_attempt = open->resume_count << kAttemptBits;
      context.plan.seed = draw_generation_seed(context.load);
      context.plan.seed.statement = options.statement;
      context.plan.schema_version = catalog->schema_version;
      context.enter_phase(LoadPhase::kPlanning);
      co_return std::nullopt;
    }
    if (open != nullptr) {
      context.enter_phase(LoadPhase::kWaitingForLabel);
      context.progress.delay_reason = fmt::format("another run has label \"{}\" open", options.label);
      co_await take_over_if_lapsed(context, *open);
      co_await sleep_for(kLabelPollInterval);
      continue;
    }
    const Result<ProposalResult> result = co_await propose_begin(context, labels);
    if (result.has_error(ErrorCode::kInsufficientResources) && get_monotonic_time() < admission_deadline) {
      context.progress.delay_reason = result.get_error().message;
      co_await sleep_for(kLabelPollInterval);
      continue;
    }
    // A TRUNCATE or other DDL has replaced a table since it was bound.
    if (result.has_error(ErrorCode::kUndefinedTable)) co_return context.make_aborted_error();
    // After these errors the catalog shows whose label it is; a repeated proposal may have met its own first.
    if (!result.has_error(ErrorCode::kObjectInUse) && !result.has_error(ErrorCode::kDuplicateObject) &&
        !result.has_error(ErrorCode::kPreconditionFailed)) {
      SIDEDB_CO_TRY(result);
    }
  }
}

Task<> renew_load_lease(std::shared_ptr<LoadContext> context) {
  ClusterClients& clients = context->resources.clients;
  const std::vector<const NodeConfig*> controllers = clients.get_cluster().list_nodes(Role::kController);
  if (controllers.empty()) co_return;
  const Duration interval = Duration(1ms) * controllers.front()->settings.load_lease_ms / kRenewalsPerLease;
  for (co_await sleep_for(interval); !context->has_ended; co_await sleep_for(interval)) {
    std::ignore = co_await clients.get_controller().call(RenewLoadLease{context->load}, interval, interval);
  }
}

Task<> watch_catalog(std::shared_ptr<LoadContext> context) {
  for (co_await sleep_for(kCatalogPollInterval); !context->has_ended; co_await sleep_for(kCatalogPollInterval)) {
    const Result<CatalogPointer> catalog = co_await context->resources.clients.read_latest_catalog();
    if (catalog && !context->check_is_open(**catalog)) break;
  }
}

}  // namespace sidedb
