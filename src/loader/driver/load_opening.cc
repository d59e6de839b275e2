#include "loader/driver/load_opening.h"

#include <absl/time/time.h>

#include "controller/messages.h"

namespace sidedb {
namespace {

constexpr Duration kLabelPollInterval = 200ms;
constexpr Duration kCatalogPollInterval = 1s;
constexpr Duration kAdmissionTimeout = 5s;
constexpr uint64_t kRenewalsPerLease = 5;
constexpr size_t kLargeLoadLoaderCount = 16;

Result<LoadResult> check_published_input(const PublishedLoad& published, const std::string& label,
                                         std::span<const ListedFile> files) {
  if (published.input_fingerprint == compute_input_fingerprint(files)) {
    return LoadResult{LoadState::kAlreadyPublished, published.row_count, published.publish_lsn};
  }
  Error error = make_error(ErrorCode::kDuplicateObject,
                           "label \"{}\" was already published at LSN {}, from different input or into other tables",
                           label, published.publish_lsn);
  error.hint = "A label applies only once. Give this load a new label.";
  return error;
}

// The same text is valid input for timestamptz, timestamp and date.
std::string format_current_timestamp() {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", absl::FromChrono(get_environment().get_wall_time()),
                          absl::UTCTimeZone());
}

// Small loads start at different loaders, so that concurrent ones spread over all of them. The large loads of a table
// use the same loaders, whose memory the previous one has mapped.
std::shared_ptr<LoaderPool> create_loader_pool(const ClusterConfig& cluster, const LoadPlan& plan) {
  std::vector<const NodeConfig*> loaders = cluster.list_nodes(Role::kLoader);
  const uint64_t first_loader = plan.loader_count >= kLargeLoadLoaderCount
                                    ? compute_checksum(plan.tables.front().table->name)
                                    : get_environment().draw_random();
  std::ranges::rotate(loaders, loaders.begin() + static_cast<ptrdiff_t>(first_loader % loaders.size()));
  return std::make_shared<LoaderPool>(std::move(loaders), plan.loader_count);
}

}  // namespace

Task<Result<std::optional<LoadResult>>> open_load(LoadContext& context) {
  ClusterClients& clients = context.resources.clients;
  const ClusterConfig& cluster = clients.get_cluster();
  const LoadOptions& options = context.options;
  SIDEDB_CO_ASSIGN(const auto files, co_await list_input_files(cluster, context.resources.file_pool, options));
  const uint64_t driver_token = get_environment().draw_random();
  const TimePoint admission_deadline = get_monotonic_time() + kAdmissionTimeout;

  while (true) {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await clients.read_latest_catalog());
    if (const PublishedLoad* published = catalog->find_published_load(options.label)) {
      SIDEDB_CO_ASSIGN(const LoadResult result, check_published_input(*published, options.label, files));
      co_return result;
    }
    SIDEDB_CO_TRY(context.check_is_running());
    const OpenLoad* open = catalog->find_open_load(options.label);
    const bool is_own_load = open != nullptr && open->begin.driver_token == driver_token;
    if (is_own_load) context.load = open->id;
    // A change of a table aborts its open loads, so a catalog that has the load has its final schemas.
    SIDEDB_CO_ASSIGN(context.plan, plan_splits(cluster, *catalog, options, files, format_current_timestamp()));

    if (is_own_load) {
      context.loaders = create_loader_pool(cluster, context.plan);
      context.enter_phase(LoadPhase::kPlanning);
      co_return std::nullopt;
    }
    if (open != nullptr) {
      context.enter_phase(LoadPhase::kWaitingForLabel);
      context.progress.delay_reason = fmt::format("another run has label \"{}\" open", options.label);
      co_await sleep_for(kLabelPollInterval);
      continue;
    }
    BeginLoad begin{options.label, context.plan.list_tables(), options.policy, options.since_lsn, driver_token};
    const Result<ProposalResult> result = co_await clients.propose_change(std::move(begin));
    if (result.has_error(ErrorCode::kInsufficientResources) && get_monotonic_time() < admission_deadline) {
      context.progress.delay_reason = result.get_error().message;
      co_await sleep_for(kLabelPollInterval);
      continue;
    }
    // After these two errors the catalog shows whose label it is; a repeated proposal may have met its own first.
    if (!result.has_error(ErrorCode::kObjectInUse) && !result.has_error(ErrorCode::kDuplicateObject)) {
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
