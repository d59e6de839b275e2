#include "sql/executor/statement_admission.h"

namespace sidedb {

bool needs_admission(const ExecutionContext& context, const AdmissionLimits& limits) {
  // The statements of a routine would queue again for each row of a caller that has a permit.
  return context.session->call_depth == 0 && !context.node_states.contains(&limits);
}

Task<Status> admit_statement(ExecutionContext& context, const AdmissionLimits& limits) {
  if (!needs_admission(context, limits)) co_return Ok{};
  const SessionState& session = *context.session;
  auto& ticket = context.get_node_state<std::optional<AdmissionTicket>>(&limits);
  co_await ticket.emplace(limits).wait_for_permit([&] { return session.interruption.has_value(); });
  co_return session.interruption ? Status(*session.interruption) : Ok{};
}

void release_permit(ExecutionContext& context, const AdmissionLimits& limits) {
  if (context.node_states.contains(&limits)) context.get_node_state<std::optional<AdmissionTicket>>(&limits).reset();
}

}  // namespace sidedb
