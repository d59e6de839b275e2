#include "log_node/subscription_table.h"

#include "log_client/batch_interval.h"

namespace sidedb {
namespace {

constexpr Duration kPollTimeout = 500ms;
constexpr Duration kSubscriptionTimeout = 5s;
constexpr size_t kMaximumSubscriptions = 4096;
// A repair changes many filters per second. A reader with a new one is served by itself until the next update.
constexpr Duration kRouteUpdateInterval = 500ms;

bool selects_all_maps(const std::vector<MapRange>& filter) {
  return filter.size() == 1 && filter.front().map == kAllMapsWithTimes;
}

bool passes_filter(const std::vector<MapRange>& filter, const Mutation& mutation) {
  const auto next = std::ranges::upper_bound(filter, std::pair(mutation.map, mutation.key), {}, [](const auto& item) {
    return std::pair(item.map, std::string_view(item.range.begin));
  });
  return next != filter.begin() && std::prev(next)->map == mutation.map &&
         std::prev(next)->range.is_before_end(mutation.key);
}

std::string filter_mutations(const std::vector<MapRange>& filter, std::string_view mutations) {
  std::string selected;
  MutationReader reader(mutations);
  for (Mutation mutation; reader.read_next(mutation);) {
    if (passes_filter(filter, mutation)) append_mutation(selected, mutation);
  }
  // The reader must see malformed bytes, not a record without them.
  return reader.has_failed() ? std::string(mutations) : selected;
}

}  // namespace

Result<SubscriptionTable::Subscription> SubscriptionTable::update_subscription(ReadLogBatch& request) {
  const TimePoint now = get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  if (now >= next_expiration_time_) {
    are_routes_outdated_ |= 0 < std::erase_if(subscriptions_, [now](const auto& item) {
                              return now - item.second.request_time > kSubscriptionTimeout;
                            });
    next_expiration_time_ = now + kSubscriptionTimeout;
  }
  if (subscriptions_.size() >= kMaximumSubscriptions && !subscriptions_.contains(request.reader_id)) {
    return make_error(ErrorCode::kTooManyConnections, "the log node already serves {} readers", kMaximumSubscriptions);
  }
  Subscription& subscription = subscriptions_[request.reader_id];
  subscription.request_time = now;
  if (request.filter) {
    subscription.filter_version = request.filter_version;
    subscription.filter = std::make_shared<Filter>(*std::move(request.filter));
    are_routes_outdated_ = true;
  }
  update_routes(now);
  if (!subscription.filter || subscription.filter_version != request.filter_version) {
    return make_error(ErrorCode::kUndefinedObject, "filter_version {} is unknown", request.filter_version);
  }
  return subscription;
}

void SubscriptionTable::update_routes(TimePoint now) {
  if (!are_routes_outdated_ || now < next_routing_time_) return;
  are_routes_outdated_ = false;
  next_routing_time_ = now + kRouteUpdateInterval;
  std::vector<FilterPointer> filters;
  for (const auto& [reader_id, subscription] : subscriptions_) {
    if (subscription.filter && !selects_all_maps(*subscription.filter)) filters.push_back(subscription.filter);
  }
  row_reader_count_ = std::ranges::count_if(filters, [](const FilterPointer& filter) { return !filter->empty(); });
  // A single reader shares nothing, and would only have its records copied once more.
  if (filters.size() == 1) filters.clear();
  tail_.set_filters(filters);
}

void SubscriptionTable::delay_next_batch(uint64_t reader_id) {
  const std::scoped_lock lock(mutex_);
  const auto subscription = subscriptions_.find(reader_id);
  if (subscription == subscriptions_.end()) return;
  subscription->second.next_batch_time = get_monotonic_time() + compute_batch_interval(row_reader_count_);
}

Task<Result<LogBatchResponse>> SubscriptionTable::filter_records(const Filter& filter, Lsn from_lsn) {
  LogBatch batch;
  std::optional<LargeTransaction> transaction;
  Lsn final_record_start_lsn;
  const bool selects_all = selects_all_maps(filter);
  const auto add_record = [&](Lsn lsn, const LogRecord& record) {
    batch.catalog_changes = record.catalog_changes;
    if (const std::optional<TransactionPart> part = parse_transaction_part(record, lsn)) {
      if (!part->is_final || part->offset == 0) return true;
      transaction = {part->start_lsn, lsn, part->offset, selects_all ? record.unix_microseconds : 0};
      final_record_start_lsn = Lsn(lsn.value - record.size);
      return false;
    }
    if (selects_all) {
      batch.records.push_back({lsn, std::string(record.mutations), record.unix_microseconds});
      return record.catalog_changes.empty();
    }
    std::string mutations =
        record.catalog_changes.empty() ? filter_mutations(filter, record.mutations) : std::string(record.mutations);
    if (!mutations.empty()) batch.records.push_back({lsn, std::move(mutations)});
    return record.catalog_changes.empty();
  };
  SIDEDB_CO_ASSIGN(batch.end_lsn, co_await scanner_.scan_records(from_lsn, add_record));
  if (transaction && final_record_start_lsn > from_lsn) {
    // A large transaction gets a batch of its own, so that the records before it are applied without waiting for it.
    batch.end_lsn = final_record_start_lsn;
    batch.catalog_changes.clear();
    transaction.reset();
  }
  if (transaction) SIDEDB_CO_TRY(store_.find_position(transaction->start_lsn));  // its first part may be truncated
  co_return LogBatchResponse{std::move(batch), transaction};
}

Task<Result<TransactionSlice>> SubscriptionTable::read_slice(ReadTransactionSlice request) {
  const LogPosition end{request.end_term, request.transaction.end_lsn};
  co_await store_.get_commit_watermark().wait_until(end.lsn, kPollTimeout);
  SIDEDB_CO_ASSIGN(const bool has_position, store_.has_committed(end));
  if (!has_position) co_return make_error(ErrorCode::kUnavailable, "the log node has not committed LSN {}", end.lsn);
  SIDEDB_CO_ASSIGN(const auto slice, co_await slicer_.read_slice(request.transaction, request.cursor));
  if (selects_all_maps(request.filter)) co_return *slice;
  co_return TransactionSlice{filter_mutations(request.filter, slice->mutations), slice->next_cursor};
}

Task<Result<LogBatchResponse>> SubscriptionTable::read_batch(ReadLogBatch request) {
  SIDEDB_CO_ASSIGN(const Subscription subscription, update_subscription(request));
  if (const TimePoint now = get_monotonic_time(); now < subscription.next_batch_time) {
    co_await sleep_for(subscription.next_batch_time - now);
  }
  LsnWatermark& commit_watermark = store_.get_commit_watermark();
  co_await commit_watermark.wait_until(std::max(Lsn(request.from_lsn.value + 1), request.position.lsn), kPollTimeout);
  SIDEDB_CO_ASSIGN(const bool has_position, store_.has_committed(request.position));
  if (!has_position) co_return LogBatchResponse{{.end_lsn = request.from_lsn}};

  const Lsn commit_lsn = commit_watermark.get_lsn();
  LogBatchResponse response{{.end_lsn = request.from_lsn}};
  LogBatch& batch = response.batch;
  if (!selects_all_maps(*subscription.filter)) {
    batch = co_await tail_.read_batch(subscription.filter, request.from_lsn, commit_lsn);
  }
  if (batch.end_lsn == request.from_lsn) {
    SIDEDB_CO_ASSIGN(response, co_await filter_records(*subscription.filter, request.from_lsn));
  }
  if (batch.end_lsn == request.from_lsn) co_return response;
  SIDEDB_CO_ASSIGN(const LogPosition end, store_.find_position(batch.end_lsn));
  batch.end_term = end.term;
  if (batch.end_lsn >= commit_lsn) delay_next_batch(request.reader_id);
  co_return response;
}

}  // namespace sidedb
