#include "unit/page_server/fake_log.h"

namespace sidedb {

class FakeLog::Reader : public LogReader {
 public:
  Reader(FakeLog& log, NodeName server) : log_(log), server_(std::move(server)) {}

  Task<Result<Lsn>> read_latest_lsn(Duration /*timeout*/) override { co_return log_.get_end_lsn(); }

  Task<Result<CatalogPointer>> read_catalog(Lsn /*minimum_lsn*/, Duration /*timeout*/) override {
    co_return log_.records_.rbegin()->second.catalog;
  }

  Task<Status> refresh_members(Lsn /*minimum_lsn*/, Duration /*timeout*/) override { co_return Ok{}; }

  Task<Result<PlacementSummary>> summarize_placement(Lsn /*minimum_lsn*/,
                                                     std::map<NodeName, IncompleteReplicas> servers,
                                                     Duration /*timeout*/) override {
    co_return sidedb::summarize_placement(*log_.records_.rbegin()->second.catalog, servers);
  }

  Task<Result<LabelPage>> read_labels(Lsn /*minimum_lsn*/, std::string first_label, uint32_t /*limit*/,
                                      Duration /*timeout*/) override {
    LabelPage page;
    if (const PublishedLoad* load = log_.get_catalog().find_published_load(first_label))
      page.loads[first_label] = *load;
    co_return page;
  }

  Task<Result<LsnBounds>> find_lsn_at_time(Lsn /*minimum_lsn*/, int64_t /*unix_microseconds*/,
                                           Duration /*timeout*/) override {
    co_return Error{ErrorCode::kInternalError, "page servers read no record times"};
  }

  Task<Result<std::pair<Lsn, CatalogPointer>>> read_checkpoint(Duration /*timeout*/) override {
    co_return std::pair(log_.begin_lsn_, log_.records_.at(log_.begin_lsn_).catalog);
  }

  Task<Result<ClusterId>> confirm_follower(FollowerState follower, Duration /*timeout*/) override {
    if (log_.is_unavailable_) co_return Error{ErrorCode::kUnavailable};
    co_return follower.cluster_id;
  }

  void set_filter(std::vector<MapRange> ranges) override { filter_ = std::move(ranges); }

  Task<Result<LogBatch>> read_batch(Lsn from_lsn) override {
    SIDEDB_CHECK(log_.records_.contains(from_lsn), "LSN {} is not a record boundary", from_lsn);
    LogBatch batch{.end_lsn = from_lsn};
    if (log_.is_stalled_[server_] || from_lsn == log_.get_end_lsn()) {
      co_await sleep_for(5ms);
      co_return batch;
    }
    if (from_lsn < log_.begin_lsn_) co_return make_error(ErrorCode::kLogTruncated, "LSN {} was truncated", from_lsn);
    const size_t record_limit = 1 + get_environment().draw_random() % 16;
    auto record = log_.records_.upper_bound(from_lsn);
    for (size_t i = 0; i < record_limit && record != log_.records_.end() && batch.catalog_changes.empty(); ++i) {
      append_filtered_record(record->first, *parse_log_record(record->second.bytes), batch);
      ++record;
    }
    co_await sleep_for(200us);
    co_return batch;
  }

 private:
  void append_filtered_record(Lsn lsn, const LogRecord& record, LogBatch& batch) const {
    batch.end_lsn = lsn;
    batch.catalog_changes = record.catalog_changes;
    FilteredRecord filtered{lsn};
    MutationReader reader(record.mutations);
    for (Mutation mutation; reader.read_next(mutation);) {
      const bool passes_filter = std::ranges::any_of(filter_, [&](const MapRange& range) {
        return range.map == mutation.map && range.range.contains(mutation.key);
      });
      if (passes_filter || !record.catalog_changes.empty()) append_mutation(filtered.mutations, mutation);
    }
    if (!filtered.mutations.empty()) batch.records.push_back(std::move(filtered));
  }

  FakeLog& log_;
  NodeName server_;
  std::vector<MapRange> filter_;
};

Result<Lsn> FakeLog::append_record(const std::vector<CatalogChange>& changes, const std::vector<Mutation>& mutations) {
  Record record{.catalog = records_.rbegin()->second.catalog};
  begin_log_record(record.bytes, changes);
  for (const Mutation& mutation : mutations) append_mutation(record.bytes, mutation);
  finish_log_record(record.bytes);
  const Lsn lsn(get_end_lsn().value + record.bytes.size());
  if (!changes.empty()) {
    SIDEDB_ASSIGN(record.catalog, record.catalog->apply(changes, lsn));
  }
  records_.emplace(lsn, std::move(record));
  return lsn;
}

std::unique_ptr<LogReader> FakeLog::create_reader(const NodeName& server) {
  return std::make_unique<Reader>(*this, server);
}

}  // namespace sidedb
