#include "log_node/routed_tail.h"

#include "catalog/transaction_part.h"

namespace sidedb {
namespace {

// A reader that is further behind catches up by itself, because no other needs the same records.
constexpr uint64_t kMaximumLagBytes = 1 << 20;
constexpr uint64_t kMaximumRetainedBytes = 8 << 20;

}  // namespace

void RoutedTail::set_filters(std::span<const FilterPointer> filters) {
  const auto routes = std::make_shared<Routes>();
  std::map<MapId, std::vector<RangeRouter::Route>> routes_by_map;
  for (uint32_t i = 0; i < filters.size(); ++i) {
    routes->reader_indexes.emplace(filters[i], i);
    for (const auto& [map, range] : *filters[i]) routes_by_map[map].push_back({range, i});
  }
  for (const auto& [map, map_routes] : routes_by_map) routes->routers.emplace(map, map_routes);
  const std::scoped_lock lock(mutex_);
  routes_ = routes;
}

bool RoutedTail::route_record(Lsn lsn, const LogRecord& record, std::vector<Mutation>& mutations, Span& span) {
  if (!record.catalog_changes.empty() || parse_transaction_part(record, lsn)) return false;
  mutations.clear();
  MutationReader reader(record.mutations);
  for (Mutation mutation; reader.read_next(mutation);) mutations.push_back(mutation);
  if (reader.has_failed()) return false;
  for (const Mutation& mutation : mutations) {
    const auto router = span.routes->routers.find(mutation.map);
    if (router == span.routes->routers.end()) continue;
    for (const uint32_t reader_index : router->second.find_destinations(mutation.key)) {
      std::vector<FilteredRecord>& records = span.records[reader_index];
      if (records.empty() || records.back().lsn != lsn) records.push_back({lsn});
      append_mutation(records.back().mutations, mutation);
      span.size_bytes += sizeof(FilteredRecord) + mutation.key.size() + mutation.row.size();
    }
  }
  span.end_lsn = lsn;
  return span.size_bytes < kMaximumRetainedBytes;
}

Task<Status> RoutedTail::route_new_records(FilterPointer filter, Lsn from_lsn, Lsn commit_lsn) {
  const Semaphore::Permit permit = co_await routing_mutex_.acquire();
  Span span;
  {
    const std::scoped_lock lock(mutex_);
    span.routes = routes_;
    span.begin_lsn = span.end_lsn = spans_.empty() ? from_lsn : std::max(from_lsn, spans_.back().end_lsn);
  }
  if (span.begin_lsn >= commit_lsn || !span.routes->reader_indexes.contains(filter)) co_return Ok{};
  span.records.resize(span.routes->reader_indexes.size());
  span.size_bytes = sizeof(Span) + span.records.size() * sizeof(std::vector<FilteredRecord>);
  std::vector<Mutation> mutations;
  const auto add_record = [&](Lsn lsn, const LogRecord& record) { return route_record(lsn, record, mutations, span); };
  SIDEDB_CO_TRY(co_await scanner_.scan_records(span.begin_lsn, add_record));
  if (span.end_lsn == span.begin_lsn) co_return Ok{};

  const std::scoped_lock lock(mutex_);
  // Spans of earlier routes would keep those in memory.
  for (; !spans_.empty() && (size_bytes_ > kMaximumRetainedBytes || spans_.front().routes != span.routes);
       spans_.pop_front())
    size_bytes_ -= spans_.front().size_bytes;
  size_bytes_ += spans_.emplace_back(std::move(span)).size_bytes;
  co_return Ok{};
}

Task<LogBatch> RoutedTail::read_batch(FilterPointer filter, Lsn from_lsn, Lsn commit_lsn) {
  LogBatch batch{.end_lsn = from_lsn};
  if (from_lsn >= commit_lsn || commit_lsn.value - from_lsn.value > kMaximumLagBytes) co_return batch;
  // The routing may be far ahead of from_lsn. If its error concerns this reader, the caller's own read repeats it.
  std::ignore = co_await route_new_records(filter, from_lsn, commit_lsn);
  const std::scoped_lock lock(mutex_);
  for (auto span = std::ranges::upper_bound(spans_, from_lsn, {}, &Span::end_lsn);
       span != spans_.end() && span->begin_lsn <= batch.end_lsn && span->routes->reader_indexes.contains(filter);
       ++span) {
    std::ranges::copy_if(span->records[span->routes->reader_indexes.at(filter)], std::back_inserter(batch.records),
                         [&](const FilteredRecord& record) { return record.lsn > from_lsn; });
    batch.end_lsn = span->end_lsn;
  }
  co_return batch;
}

}  // namespace sidedb
