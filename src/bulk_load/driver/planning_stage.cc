#include "bulk_load/driver/planning_stage.h"

#include "bulk_load/driver/map_stage.h"
#include "protocol/controller_messages.h"
#include "protocol/page_server_messages.h"
#include "storage/encoding/shared_symbols.h"

namespace sidedb {
namespace {

// A smaller input is not sampled: each map gets one segment, whatever the number of its shards.
constexpr uint64_t kMinimumSampledInputBytes = uint64_t{1} << 20;
constexpr uint64_t kProbesPerPartition = 32;
// The rows from which a table's shared symbols are trained come from at most this many splits, and total this size.
constexpr uint64_t kMaximumRowSampleSplits = 64;
constexpr uint64_t kRowSampleBytes = uint64_t{2} << 20;
constexpr uint64_t kMaximumControllerSampleSize = 65'536;
constexpr uint64_t kSortBytesPerStoredByte = 4;
constexpr Duration kPrepareShardsTimeout = 30s;
constexpr Duration kSharedSymbolsTimeout = 1s;
constexpr Duration kControllerSearchTimeout = 2s;
constexpr Duration kSequenceLockRetryInterval = 100ms;

// Calls visit(SequenceValues&, record count) for each column of each split that takes sequence values.
void visit_sequence_columns(LoadPlan& plan, const auto& visit) {
  for (PlannedSplit& split : plan.splits) {
    for (SequenceValues& values : split.sequence_values) visit(values, *split.maximum_record_count);
  }
}

// Like nextval(), it waits for a transaction that changes the sequence.
Task<Result<SequenceValues>> reserve_values(LoadContext& context, SequenceId id, uint64_t count) {
  if (count == 0) co_return SequenceValues{id};
  while (true) {
    const Result<ProposalResult> result =
        co_await context.resources.clients.propose_change(ReserveSequenceValues{id, count});
    if (result) co_return SequenceValues{id, result->first_sequence_value, result->sequence_increment};
    if (!result.has_error(ErrorCode::kLockNotAvailable)) co_return result.get_error();
    co_await sleep_for(kSequenceLockRetryInterval);
    SIDEDB_CO_TRY(context.check_is_running());
  }
}

// A split whose loader fails is left out: the sample affects only the balance of the partitions.
Task<Status> add_split_sample(LoadContext& context, size_t split_index, uint64_t row_bytes, TableSample& table_sample,
                              std::vector<std::string>& rows) {
  const uint64_t probe_count =
      1 + kProbesPerPartition * context.plan.splits[split_index].input_bytes / context.plan.partition_bytes;
  const SampleSize size{static_cast<uint32_t>(probe_count), row_bytes};
  Result<SplitSample> sample = co_await context.source->sample_split(context, split_index, size);
  if (!sample) co_return LoaderPool::is_task_retryable(sample.get_error().code) ? Status(Ok{}) : sample.get_error();

  context.progress.estimated_row_count += sample->estimated_row_count;
  std::ranges::move(sample->rows, std::back_inserter(rows));
  for (size_t i = 0; i < std::min(table_sample.size(), sample->keys.size()); ++i) {
    for (SampledKey& key : sample->keys[i]) key.split = split_index;
    std::ranges::move(sample->keys[i], std::back_inserter(table_sample[i]));
  }
  co_return Ok{};
}

// Empty after a failure, which only makes a later compaction encode the load's strings again.
Task<CodedColumns> read_current_symbols(ClusterClients& clients, MapId table) {
  const ShardMap* map = clients.get_cached_catalog()->find_map(table);
  if (map == nullptr) co_return {};
  const Result<const NodeConfig*> server = clients.get_cluster().get_node(map->shards.front().replicas.front());
  if (!server) co_return {};
  RpcChannel channel((*server)->get_rpc_address());
  const auto dictionaries = co_await channel.call(GetSharedSymbols{table}, kSharedSymbolsTimeout);
  if (!dictionaries) co_return {};
  const Result<CodedColumns> columns = parse_shared_dictionaries(*dictionaries);
  co_return columns ? *columns : CodedColumns();
}

Task<> train_table_symbols(LoadContext& context, PlannedTable& planned, std::span<const std::string> rows) {
  const CodedColumns current = co_await read_current_symbols(context.resources.clients, planned.table->id);
  planned.shared.shared_dictionaries =
      co_await run_blocking(context.resources.file_pool, [&] { return train_shared_dictionaries(rows, current); });
  // The report of a duplicate key reads the key columns from a shuffled row.
  std::erase_if(planned.shared.shared_dictionaries, [&](const StoredDictionary& dictionary) {
    return std::ranges::count(planned.table->primary_key, dictionary.column, &KeyColumn::column) > 0;
  });
}

// Also sets the table's shared_dictionaries, if it will have several partitions.
Task<Status> sample_table(LoadContext& context, size_t table_index, TableSample& sample) {
  LoadPlan& plan = context.plan;
  PlannedTable& table = plan.tables[table_index];
  sample.resize(1 + table.table->indexes.size());
  if (table.input_bytes < std::min(kMinimumSampledInputBytes, plan.partition_bytes)) co_return Ok{};

  std::vector<size_t> splits;
  for (size_t i = 0; i < plan.splits.size(); ++i) {
    if (plan.splits[i].table_index == table_index) splits.push_back(i);
  }
  const size_t row_stride = splits.size() / kMaximumRowSampleSplits + 1;
  std::vector<std::string> rows;
  std::vector<Task<Status>> tasks;
  for (size_t i = 0; i < splits.size(); ++i) {
    const bool samples_rows = table.input_bytes > plan.partition_bytes && i % row_stride == 0;
    const uint64_t row_bytes = samples_rows ? kRowSampleBytes * row_stride / splits.size() : 0;
    tasks.push_back(add_split_sample(context, splits[i], row_bytes, sample, rows));
  }
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(tasks)));
  for (std::vector<SampledKey>& keys : sample) std::ranges::stable_sort(keys, {}, &SampledKey::key);
  if (!rows.empty()) co_await train_table_symbols(context, table, rows);
  co_return Ok{};
}

std::optional<PrepareShards> make_shard_request(const ClusterConfig& cluster, MapId map,
                                                std::span<const SampledKey> sorted_keys) {
  const uint64_t added_bytes = sum_represented_bytes(sorted_keys) / kSortBytesPerStoredByte;
  const std::vector<const NodeConfig*> controllers = cluster.list_nodes(Role::kController);
  if (controllers.empty() || added_bytes < controllers.front()->settings.minimum_shard_bytes) return std::nullopt;
  const uint64_t sample_size = std::min<uint64_t>(sorted_keys.size(), kMaximumControllerSampleSize);
  return PrepareShards{map, choose_quantile_keys(sorted_keys, sample_size + 1), added_bytes};
}

// A load is correct on any shard map, so a failure is ignored.
Task<Ok> prepare_shards(ClusterClients& clients, std::vector<PrepareShards> requests) {
  std::vector<Task<Result<Lsn>>> calls;
  calls.reserve(requests.size());
  for (PrepareShards& request : requests) {
    calls.push_back(clients.get_controller().call(std::move(request), kPrepareShardsTimeout, kControllerSearchTimeout));
  }
  co_await wait_for_all(std::move(calls));
  std::ignore = co_await clients.read_latest_catalog();
  co_return Ok{};
}

}  // namespace

Task<Status> assign_sequence_values(LoadContext& context) {
  LoadPlan& plan = context.plan;
  const auto has_sequence_values = [](const PlannedSplit& split) { return !split.sequence_values.empty(); };
  if (std::ranges::none_of(plan.splits, has_sequence_values)) co_return Ok{};
  MapStage counting_stage(context, MapStage::Mode::kCountRecords);
  SIDEDB_CO_TRY(co_await counting_stage.run({}));
  for (size_t i = 0; i < plan.splits.size(); ++i) {
    plan.splits[i].maximum_record_count = counting_stage.get_record_count(i);
  }

  std::map<SequenceId, uint64_t> value_counts;
  visit_sequence_columns(plan, [&](SequenceValues& values, uint64_t count) { value_counts[values.sequence] += count; });
  std::map<SequenceId, SequenceValues> unassigned_values;
  for (const auto& [sequence, count] : value_counts) {
    SIDEDB_CO_ASSIGN(unassigned_values[sequence], co_await reserve_values(context, sequence, count));
  }
  visit_sequence_columns(plan, [&](SequenceValues& values, uint64_t count) {
    SequenceValues& unassigned = unassigned_values[values.sequence];
    values = unassigned;
    unassigned.first_value = unassigned.get_value(count);
  });
  co_return Ok{};
}

Task<Status> choose_partitions(LoadContext& context) {
  std::vector<TableSample> samples(context.plan.tables.size());
  std::vector<Task<Status>> samplings;
  samplings.reserve(samples.size());
  for (size_t i = 0; i < samples.size(); ++i) samplings.push_back(sample_table(context, i, samples[i]));
  SIDEDB_CO_TRY(co_await run_load_tasks(context, std::move(samplings)));

  ClusterClients& clients = context.resources.clients;
  std::vector<PrepareShards> requests;
  for (size_t table_index = 0; table_index < samples.size(); ++table_index) {
    const std::vector<MapId> maps = context.plan.tables[table_index].table->list_maps();
    for (size_t i = 0; i < maps.size(); ++i) {
      if (auto request = make_shard_request(clients.get_cluster(), maps[i], samples[table_index][i])) {
        requests.push_back(*std::move(request));
      }
    }
  }
  if (!requests.empty()) context.shard_preparation = start_task(prepare_shards(clients, std::move(requests)));

  const Catalog& catalog = *clients.get_cached_catalog();
  SIDEDB_CO_TRY(context.check_is_open(catalog));
  plan_partitions(context.plan, catalog, samples);
  co_return Ok{};
}

}  // namespace sidedb
