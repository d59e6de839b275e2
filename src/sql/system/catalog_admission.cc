#include "sql/system/catalog_admission.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"
#include "runtime/synchronization.h"

namespace sidedb {
namespace {

constexpr uint64_t kPermitsPerLoop = 4;
// A statement that waits for its client or for a lock keeps its permit only this long.
constexpr Duration kPermitTimeout = 500ms;
constexpr Duration kInterruptCheckInterval = 100ms;

absl::NoDestructor<WeakCache<const EventLoop*, Semaphore>> loop_semaphores;

struct Admission {
  Admission() = default;
  Admission(const Admission&) = delete;
  ~Admission() { statement_end.set_value({}); }

  bool is_requested = false;
  Future<> statement_end;
};

Task<> hold_permit(Future<> admission, Future<> statement_end) {
  const std::shared_ptr<Semaphore> semaphore = loop_semaphores->find_or_create_value(
      &get_current_loop(), [] { return std::make_shared<Semaphore>(kPermitsPerLoop); });
  const Semaphore::Permit permit = co_await semaphore->acquire();
  admission.set_value({});
  co_await statement_end.wait_for(kPermitTimeout);
}

}  // namespace

Task<Status> admit_catalog_statement(ExecutionContext& context) {
  static const char state_owner = 0;
  auto& state = context.get_node_state<Admission>(&state_owner);
  // The statements of a routine would queue again for each row of a caller that has a permit.
  if (std::exchange(state.is_requested, true) || context.session->call_depth > 0) co_return Ok{};
  const Future<> admission;
  spawn(hold_permit(admission, state.statement_end));
  while (!admission.is_ready()) {
    co_await admission.wait_for(kInterruptCheckInterval);
    if (context.session->interruption) co_return *context.session->interruption;
  }
  co_return Ok{};
}

}  // namespace sidedb
