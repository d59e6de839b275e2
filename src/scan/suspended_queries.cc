#include "scan/suspended_queries.h"

namespace sidedb {
namespace {

constexpr Duration kMeasurementInterval = 200ms;

}  // namespace

// One query alone always fits. What it holds beyond its maximum stays within the limit of the running queries.
SuspendedQueries::SuspendedQueries(MemoryPool& pool, uint64_t memory_bytes)
    : maximum_query_bytes_(memory_bytes / 4 * 3), account_(pool) {}

Status SuspendedQueries::add_query(RunningQuery& query) {
  if (charges_.contains(&query)) return Ok{};
  if (charges_.empty()) start_timer();
  measure_query(query);
  return account_.confirm_revocation() ? Status(abort_query(query)) : Ok{};
}

void SuspendedQueries::measure_query(RunningQuery& query) {
  std::ignore = charges_[&query].set_bytes(account_, query.transfer_memory(maximum_query_bytes_));
}

Error SuspendedQueries::abort_query(RunningQuery& query) {
  Error error = account_.make_revocation_error();
  error.hint = "Keep fewer cursors open, or raise memory_bytes of the scan workers.";
  query.abort_query(error);
  remove_query(query);
  return error;
}

void SuspendedQueries::start_timer() {
  timer_.start_timer(kMeasurementInterval, [this] {
    for (const auto& [query, charge] : charges_) measure_query(*query);
    const auto get_size = [](const auto& entry) { return entry.second.get_size_bytes(); };
    while (!charges_.empty() && account_.confirm_revocation())
      abort_query(*std::ranges::max_element(charges_, {}, get_size)->first);
    if (!charges_.empty()) start_timer();
  });
}

}  // namespace sidedb
