#include "runtime/admission_ticket.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"
#include "runtime/synchronization.h"

namespace sidedb {
namespace {

absl::NoDestructor<WeakCache<std::pair<const EventLoop*, const AdmissionLimits*>, Semaphore>> semaphores;

Task<> hold_permit(const AdmissionLimits& limits, Future<> admission, Future<> release) {
  const std::shared_ptr<Semaphore> semaphore = semaphores->find_or_create_value(
      {&get_current_loop(), &limits}, [&] { return std::make_shared<Semaphore>(limits.permits_per_loop); });
  const Semaphore::Permit permit = co_await semaphore->acquire();
  admission.set_value({});
  co_await release.wait_for(limits.permit_timeout);
}

}  // namespace

AdmissionTicket::AdmissionTicket(const AdmissionLimits& limits) { spawn(hold_permit(limits, admission_, release_)); }

}  // namespace sidedb
