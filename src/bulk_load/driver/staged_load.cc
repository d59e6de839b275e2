#include "bulk_load/driver/staged_load.h"

#include "bulk_load/driver/load_opening.h"
#include "bulk_load/driver/publish_stage.h"
#include "catalog/extract_order.h"
#include "page_client/manifest_reader.h"

namespace sidedb {
namespace {

constexpr Duration kDriverPollInterval = 200ms;

// Returns a catalog in which the load is closed, or has context's driver.
Task<Result<CatalogPointer>> resume_staged_load(LoadContext& context) {
  ClusterClients& clients = context.resources.clients;
  context.driver_token = get_environment().draw_random() | 1;
  while (true) {
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await clients.read_latest_catalog());
    SIDEDB_CO_TRY(context.check_is_running());
    const OpenLoad* load = catalog->find_open_load(context.staged_load);
    if (load == nullptr || load->begin.driver_token == context.driver_token) co_return catalog;
    if (load->has_driver()) {
      context.enter_phase(LoadPhase::kWaitingForLabel);
      context.progress.delay_reason = fmt::format("another run is publishing load \"{}\"", context.options.label);
      co_await sleep_for(kDriverPollInterval);
      continue;
    }
    const Result<ProposalResult> result =
        co_await clients.propose_change(ResumeLoad{load->id, 0, context.driver_token});
    // After these errors the catalog shows the load's state; a repeated proposal may have met its own first.
    if (!result.has_error(ErrorCode::kObjectInUse) && !result.has_error(ErrorCode::kLoadAborted)) SIDEDB_CO_TRY(result);
  }
}

// The checks of constraints run one task for each shard of a table, and of each index that the load writes.
void plan_checks(LoadContext& context, const Catalog& catalog, const OpenLoad& load, const LoadManifest& manifest) {
  LoadPlan& plan = context.plan;
  for (const MapId table : load.begin.tables) {
    plan.tables.push_back({catalog.find_table(table)});
    for (const MapId map : plan.tables.back().table->list_maps()) {
      if (map != table && !std::ranges::binary_search(manifest.objects, map, {}, &LoadObject::map)) continue;
      for (const Shard& shard : catalog.find_map(map)->shards)
        plan.partitions.push_back({plan.tables.size() - 1, map, shard.range});
    }
  }
  context.use_loaders(std::min(plan.partitions.size(), context.loader_nodes.size()));
}

}  // namespace

LoadOptions add_staged_options(LoadOptions options, const OpenLoad& load) {
  options.mode = load.begin.mode;
  options.policy = load.begin.policy;
  if (load.begin.since_unix_microseconds == kTimeOfLsnExtract) options.since_lsn = load.extract_lsn;
  return options;
}

Task<Result<LoadResult>> run_staged_load(std::shared_ptr<LoadContext> context) {
  const ClusterConfig& cluster = context->resources.clients.get_cluster();
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await resume_staged_load(*context));
  const OpenLoad* load = catalog->find_open_load(context->staged_load);
  if (load == nullptr) co_return context->make_aborted_error();
  context->load = load->id;
  context->identity = load->seal.identity;
  context->plan.input_fingerprint = load->seal.input_fingerprint;
  context->loader_nodes = cluster.list_active_nodes(Role::kLoader);
  if (context->loader_nodes.empty())
    co_return make_error(ErrorCode::kConfigFileError, "the cluster has no active loader");
  spawn(renew_load_lease(context));
  spawn(watch_catalog(context));
  SIDEDB_CO_ASSIGN(LoadManifest manifest, co_await read_load_manifest(cluster, *load));
  SIDEDB_CO_TRY(context->check_is_running());
  plan_checks(*context, *catalog, *load, manifest);
  co_return co_await publish_manifest(*context, std::move(manifest));
}

}  // namespace sidedb
