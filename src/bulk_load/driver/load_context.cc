#include "bulk_load/driver/load_context.h"

namespace sidedb {
namespace {

constexpr size_t kLargeLoadLoaderCount = 16;

Task<Ok> end_load_on_error(LoadContext& context, Task<Status> task) {
  if (const Status status = co_await task; !status) context.end_load(status.get_error());
  co_return Ok{};
}

}  // namespace

// Small loads start at different loaders, so that concurrent ones spread over all of them. The large loads of a table
// use the same loaders, whose memory the previous one has mapped. The rerun of a published load binds no tables.
void LoadContext::use_loaders(size_t loader_count) {
  if (loaders) return loaders->set_preferred_count(loader_count);
  std::vector<const NodeConfig*> nodes = loader_nodes;
  const uint64_t first_loader = loader_count >= kLargeLoadLoaderCount && !plan.tables.empty()
                                    ? compute_checksum(plan.tables.front().table->name)
                                    : get_environment().draw_random();
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(first_loader % nodes.size()));
  loaders = std::make_shared<LoaderPool>(std::move(nodes), loader_count);
  if (has_ended) loaders->close();
}

uint64_t LoadContext::choose_task_sizes() {
  const uint64_t split_bytes = sidedb::choose_task_sizes(plan, loader_nodes, options);
  use_loaders(plan.loader_count);
  return split_bytes;
}

Task<Status> run_load_tasks(LoadContext& context, std::vector<Task<Status>> tasks) {
  std::vector<Task<Ok>> guarded_tasks;
  guarded_tasks.reserve(tasks.size());
  for (Task<Status>& task : tasks) guarded_tasks.push_back(end_load_on_error(context, std::move(task)));
  co_await wait_for_all(std::move(guarded_tasks));
  co_return context.check_is_running();
}

}  // namespace sidedb
