#include "primary/publish/holder_drain.h"

#include <absl/strings/escaping.h>

namespace sidedb {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr size_t kMaximumReportedHolders = 5;

using Holder = StagedPublish::Holder;

}  // namespace

Task<Result<bool>> HolderDrain::try_close(absl::FunctionRef<bool()> should_stop) {
  publish_.request_hold();
  while (publish_.get_phase() != PublishPhase::kClosed) {
    SIDEDB_CO_TRY(publish_.check_cancellation());
    if (!publish_.is_hold_pending() || should_stop()) co_return false;
    // A holder that waits for a transaction that is held back could not end.
    publish_.admit_waiters(
        [&](std::vector<TransactionId> holders) { return wait_graph_.list_transitive_blockers(std::move(holders)); });
    SIDEDB_CO_TRY(co_await dismiss_provisional_holders());
    co_await publish_.wait_for_closure(kPollInterval);
  }
  co_return true;
}

Task<Status> HolderDrain::dismiss_provisional_holders() {
  // A younger one is likely to end before its probe.
  const std::vector<Holder> holders = publish_.take_provisional_claims(kPollInterval);
  std::map<MapId, SortedKeys> values;
  for (const Holder& holder : holders) {
    for (const auto& [index, value] : holder.unique_values) values[index].push_back(value);
  }
  std::map<MapId, SortedKeys> entries;
  for (auto& [index, index_values] : values) {
    SIDEDB_CO_ASSIGN(entries[index], co_await checker_.list_staged_entries(index, std::move(index_values)));
  }
  for (const Holder& holder : holders) {
    const auto loaded_value = std::ranges::find_if(holder.unique_values, [&](const auto& value) {
      return !find_keys_with_prefix(entries.at(value.first), value.second).empty();
    });
    if (loaded_value == holder.unique_values.end()) {
      publish_.dismiss_holder(holder);
    } else {
      publish_.confirm_holder(holder.transaction, {ClaimKind::kDefinite, loaded_value->first, loaded_value->second});
    }
  }
  co_return Ok{};
}

Error HolderDrain::make_blocked_error(const Catalog& catalog) const {
  const std::vector<Holder> holders = publish_.list_holders();
  const std::string& label = publish_.get_load().begin.label;
  if (holders.empty()) {
    return make_error(
        ErrorCode::kLockNotAvailable,
        "the publish of load \"{}\" is blocked: in each hold of {} ms, the transactions with a lock on its "
        "keys did not end or could not be checked",
        label, StagedPublish::kMaximumHold / 1ms);
  }
  Error error = make_error(ErrorCode::kLockNotAvailable,
                           "the publish of load \"{}\" is blocked by {} transaction(s) with a lock on its keys", label,
                           holders.size());
  for (const Holder& holder : std::span(holders).first(std::min(holders.size(), kMaximumReportedHolders))) {
    error.message += fmt::format("; transaction {} holds encoded key \\x{} of table \"{}\" for at least {} ms",
                                 holder.transaction, absl::BytesToHexString(holder.key.substr(0, 32)),
                                 catalog.find_table(catalog.find_map(holder.map)->table)->name,
                                 (get_monotonic_time() - holder.start_time) / 1ms);
  }
  if (holders.size() > 1) error.message += "; if such transactions always overlap, see publish_long_hold_ms";
  return error;
}

}  // namespace sidedb
