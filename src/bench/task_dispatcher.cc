#include "bench/task_dispatcher.h"

#include "bulk_load/driver/loader_pool.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr uint64_t kRowsPerFile = 250'000;
constexpr uint64_t kMinimumRowsPerPart = 100'000;
constexpr uint64_t kPartsPerThread = 3;
constexpr size_t kMaximumAttemptCount = 8;

// Records the first error in status, and does not start after one.
template <typename Request>
Task<Ok> run_with_retries(LoaderPool& pool, const Request& request, const std::vector<NodeName>& candidates,
                          const auto& add_response, Status& status) {
  for (size_t attempt = 1; status; ++attempt) {
    const Result<LoaderPool::Slot> slot = co_await pool.acquire_slot(candidates);
    if (status && !slot) status = slot.get_error();
    if (!status) break;
    const auto response = co_await pool.call(LoaderPool::get_loader(*slot), request);
    if (response) {
      add_response(*response);
      break;
    }
    const bool is_final = attempt == kMaximumAttemptCount || !LoaderPool::is_task_retryable(response.get_error().code);
    if (status && is_final) status = response.get_error();
  }
  co_return Ok{};
}

}  // namespace

TaskDispatcher::TaskDispatcher(const ClusterConfig& cluster, EventLoop& loop)
    : loop_(loop), loaders_(cluster.list_nodes(Role::kLoader)) {
  for (const NodeConfig* loader : loaders_) {
    if (loader->import_directories.empty()) continue;
    loaders_by_disk_[{loader->host, loader->import_directories.front()}].push_back(loader->name);
  }
}

template <typename Request>
Status TaskDispatcher::run_tasks(const std::vector<Assignment<Request>>& assignments, const auto& add_response) {
  return run_synchronously(loop_, [&]() -> Task<Status> {
    const auto pool = std::make_shared<LoaderPool>(loaders_, loaders_.size());
    Status status = Ok{};
    std::vector<Task<Ok>> tasks;
    tasks.reserve(assignments.size());
    for (const auto& [request, candidates] : assignments) {
      tasks.push_back(run_with_retries(*pool, request, candidates, add_response, status));
    }
    co_await wait_for_all(std::move(tasks));
    pool->close();
    co_return status;
  });
}

template <typename Request>
Status TaskDispatcher::run_on_each_disk(const Request& request, const auto& add_response) {
  std::vector<Assignment<Request>> assignments;
  assignments.reserve(loaders_by_disk_.size());
  for (const auto& [disk, loaders] : loaders_by_disk_) assignments.push_back({request, loaders});
  return run_tasks(assignments, add_response);
}

std::vector<Part> TaskDispatcher::divide_keys(uint64_t table_rows) const {
  uint64_t thread_count = 1;
  for (const NodeConfig* loader : loaders_) thread_count += loader->settings.thread_count;
  const uint64_t key_count = ShipmentSet{table_rows}.get_key_count();
  std::vector<Part> parts(
      1 + key_count / std::clamp(key_count / thread_count / kPartsPerThread, kMinimumRowsPerPart, kMaximumRowsPerPart));
  for (size_t i = 0; i < parts.size(); ++i) parts[i] = {i, parts.size()};
  return parts;
}

Status TaskDispatcher::write_input(const std::optional<ShipmentSet>& shipments, Part batch) {
  // Each disk gets a file, because a load refuses an empty import directory. It reads equal copies of a file once.
  if (!shipments) return run_on_each_disk(WriteNightInput{}, [](Ok) {});
  size_t loader_count = 0;
  for (const auto& [disk, loaders] : loaders_by_disk_) loader_count += loaders.size();
  std::vector<Assignment<WriteNightInput>> assignments;
  for (const auto& [disk, loaders] : loaders_by_disk_) {
    const uint64_t row_count = shipments->get_row_count() / batch.count * loaders.size() / loader_count;
    assignments.insert(assignments.end(), 1 + row_count / kRowsPerFile, {{shipments}, loaders});
  }
  for (uint64_t index = 0; index < assignments.size(); ++index) {
    assignments[index].request.part = {batch.index * assignments.size() + index, batch.count * assignments.size()};
  }
  return run_tasks(assignments, [](Ok) {});
}

Status TaskDispatcher::remove_input() {
  return run_on_each_disk(RemoveNightInput{}, [](Ok) {});
}

Result<BaseTotals> TaskDispatcher::compute_base_totals(const ShipmentSet& last_refresh) {
  std::vector<Assignment<ComputeBaseTotals>> assignments;
  for (const Part part : divide_keys(last_refresh.table_rows)) assignments.push_back({{last_refresh, part}});
  BaseTotals totals;
  SIDEDB_TRY(run_tasks(assignments, [&](const BaseTotals& part_totals) { totals.add_totals(part_totals); }));
  return totals;
}

Result<TableChecksum> TaskDispatcher::checksum_shipments(uint64_t table_rows) {
  std::vector<Assignment<ChecksumShipments>> assignments{{{table_rows, std::nullopt}}};
  for (const Part part : divide_keys(table_rows)) assignments.push_back({{table_rows, part}});
  TableChecksum checksum;
  SIDEDB_TRY(run_tasks(assignments, [&](const TableChecksum& part_checksum) { checksum.add_checksum(part_checksum); }));
  return checksum;
}

Result<double> TaskDispatcher::measure_bandwidth(const MeasureBandwidth& request) {
  double total_rate = 0;
  SIDEDB_TRY(run_on_each_disk(request, [&](double rate) { total_rate += rate; }));
  return total_rate;
}

}  // namespace sidedb
