#include "loader/driver/load_context.h"

namespace sidedb {
namespace {

Task<Ok> end_load_on_error(LoadContext& context, Task<Status> task) {
  if (const Status status = co_await task; !status) context.end_load(status.get_error());
  co_return Ok{};
}

}  // namespace

Task<Status> run_load_tasks(LoadContext& context, std::vector<Task<Status>> tasks) {
  std::vector<Task<Ok>> guarded_tasks;
  guarded_tasks.reserve(tasks.size());
  for (Task<Status>& task : tasks) guarded_tasks.push_back(end_load_on_error(context, std::move(task)));
  co_await wait_for_all(std::move(guarded_tasks));
  co_return context.check_is_running();
}

}  // namespace sidedb
