#include "primary/publish/holder_drain.h"

#include <absl/strings/escaping.h>

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kFirstHold = 4ms;
constexpr Duration kHoldBudget = 2s;
constexpr size_t kMaximumReportedHolders = 5;

using Holders = std::vector<StagedPublish::Holder>;

Error make_blocked_error(const OpenLoad& load, const Holders& holders, const Catalog& catalog) {
  Error error = make_error(ErrorCode::kLockNotAvailable,
                           "the publish of load \"{}\" is blocked by {} transaction(s) with a lock on its keys",
                           load.begin.label, holders.size());
  for (const auto& holder : std::span(holders).first(std::min(holders.size(), kMaximumReportedHolders))) {
    error.message += fmt::format("; transaction {} holds encoded key \\x{} of table \"{}\"", holder.transaction,
                                 absl::BytesToHexString(holder.key.substr(0, 32)),
                                 catalog.find_table(catalog.find_map(holder.table)->table)->name);
  }
  return error;
}

// Waits until the transactions that are holders now have ended, without delaying any other. Returns those that remain
// at deadline.
Task<Holders> wait_for_current_holders(StagedPublish& publish, TimePoint deadline) {
  Holders remaining = publish.list_holders();
  while (!remaining.empty() && get_monotonic_time() < deadline && publish.check_cancellation()) {
    co_await sleep_for(kPollInterval);
    const Holders current = publish.list_holders();
    std::erase_if(remaining, [&](const StagedPublish::Holder& holder) {
      return !std::ranges::binary_search(current, holder.transaction, {}, &StagedPublish::Holder::transaction);
    });
  }
  co_return remaining;
}

// Holds back new transactions until there is no holder. Returns false, in kTracking again, after hold.
Task<Result<bool>> try_close_within(StagedPublish& publish, const WaitGraph& wait_graph, Duration hold) {
  const TimePoint deadline = get_monotonic_time() + hold;
  SIDEDB_CO_TRY(publish.set_phase(PublishPhase::kHolding));
  while (!publish.try_close()) {
    if (get_monotonic_time() >= deadline) {
      SIDEDB_CO_TRY(publish.set_phase(PublishPhase::kTracking));
      co_return false;
    }
    // A holder that waits for a transaction that is held back could not end.
    std::vector<TransactionId> holders;
    for (const StagedPublish::Holder& holder : publish.list_holders()) holders.push_back(holder.transaction);
    publish.admit_waiters(wait_graph.list_transitive_blockers(std::move(holders)));
    co_await publish.wait_for_holders(kPollInterval);
  }
  co_return true;
}

}  // namespace

Task<Status> drain_holders(StagedPublish& publish, const WaitGraph& wait_graph, const Catalog& catalog,
                           TimePoint deadline) {
  Duration hold = kFirstHold / 2;
  for (Duration budget = kHoldBudget;; budget -= hold) {
    const TimePoint start_time = get_monotonic_time();
    const Holders remaining = co_await wait_for_current_holders(publish, deadline);
    SIDEDB_CO_TRY(publish.check_cancellation());
    if (!remaining.empty()) co_return make_blocked_error(publish.get_load(), remaining, catalog);
    // The time that the earlier holders needed is an estimate for the present ones, unless one was an outlier.
    hold = std::min(std::clamp(2 * (get_monotonic_time() - start_time), 2 * hold, 8 * hold), budget);
    SIDEDB_CO_ASSIGN(const bool is_closed, co_await try_close_within(publish, wait_graph, hold));
    if (is_closed) co_return Ok{};
    if (hold == budget || get_monotonic_time() >= deadline) {
      co_return make_blocked_error(publish.get_load(), publish.list_holders(), catalog);
    }
    // Lets the transactions that were held back catch up.
    co_await sleep_for(2 * hold);
  }
}

}  // namespace sidedb
