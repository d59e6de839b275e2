#include "scan/batch_fetcher.h"

#include <absl/container/flat_hash_set.h>

#include <list>

#include "scan/batch_queue.h"
#include "storage/cache/chunk_cache.h"

namespace sidedb {
namespace {

constexpr size_t kBatchesPerRequest = 2;
// A scan that joins the steps of others queues up to this many times its own read-ahead.
constexpr size_t kSharedReadAheadFactor = 4;
// A step's first request chooses where it ends. The others may be this much larger, so that they get as far.
constexpr uint32_t kJoinedBatchFactor = 2;
// While page servers filter the rows, a batch covers this many times the stored bytes.
constexpr uint32_t kFilteredBatchFactor = 4;
constexpr uint64_t kMaximumSparseRowCount = 32;
// Bounds the work of choosing a step.
constexpr size_t kMaximumCandidateRanges = 32;

// Everything but the queue and the atomic fields belongs to the loop.
struct Scan {
  Scan(const TableScan& scan, ScanSchedule unread_ranges)
      : table(scan.table), request(scan.request), schedule(std::move(unread_ranges)), queue(scan.batch_bytes) {}

  size_t count_common_columns(const Scan& other) const {
    return std::ranges::count_if(
        request.columns, [&](ColumnId column) { return std::ranges::count(other.request.columns, column) > 0; });
  }
  // Whether it gains about as much from the other scan's batches as it may wait for them.
  bool needs_most_columns_of(const Scan& other) const {
    return 2 * other.count_common_columns(*this) > other.request.columns.size();
  }
  void forget_taken_batches() {
    const auto count = static_cast<ptrdiff_t>(taken_batch_count.exchange(0));
    queued_ranges.erase(queued_ranges.begin(), queued_ranges.begin() + count);
  }

  const MapId table;
  const ScanRequest request;
  ScanSchedule schedule;
  BatchQueue queue;
  std::vector<KeyRange> queued_ranges;  // of the batches in queue, after forget_taken_batches()
  std::atomic<size_t> taken_batch_count = 0;
  std::atomic<bool> waits_for_reader = false;  // it has unread keys, so the next reader of a batch must wake the loop
  size_t step_count = 0;
  size_t own_step_count = 0;  // those of its steps that count toward its read-ahead
  bool has_ended = false;     // it has failed, or its reader is gone

  // These three describe its latest batch.
  DictionaryMap dictionaries;
  bool is_filtered = false;  // the server sent its matches as rows, so there were no chunks to share
  bool has_sparse_matches = false;

  ChunkCache::User cache_user{request.columns};
};
using ScanPointer = std::shared_ptr<Scan>;

// Counts the bytes of one step in ScanMetrics::scan_buffer_bytes until all its batches are destroyed.
class BufferReservation {
 public:
  explicit BufferReservation(ScanMetrics& metrics) : metrics_(metrics) {}
  BufferReservation(const BufferReservation&) = delete;
  ~BufferReservation() { metrics_.scan_buffer_bytes -= size_bytes_; }

  void add_bytes(uint64_t size_bytes) {
    size_bytes_ += size_bytes;
    metrics_.scan_buffer_bytes += size_bytes;
  }

 private:
  ScanMetrics& metrics_;
  uint64_t size_bytes_ = 0;
};

struct Step {
  struct Member {
    ScanPointer scan;
    UnreadRange unread;  // taken from the scan's schedule
    bool counts_as_own = false;
    std::optional<TimePoint> start_time;  // of its request
    bool is_canceled = false;             // its keys have returned to the schedule, so its batch is dropped
  };

  const NodeName& get_server() const { return shard->replicas[replica_index]; }

  KeyRange range;
  std::shared_ptr<const ScannedShard> shard;
  uint32_t replica_index = 0;
  ScanPointer first_scan;
  std::list<Member> members;  // those without a response
  bool has_end = false;       // a response has decided where the step ends
  std::set<ColumnId> requested_columns;
  std::set<ColumnId> received_columns;
  std::vector<ScanBatchPointer> batches;  // they keep their chunks alive for the other members
  absl::flat_hash_set<const ChunkSpan*> counted_spans;
  std::shared_ptr<BufferReservation> reservation;
};
using StepPointer = std::shared_ptr<Step>;
using MemberIterator = std::list<Step::Member>::iterator;

struct FetchedBatch {
  ScanBatchPointer batch;
  std::string resume_key;
  uint64_t received_bytes = 0;
  uint64_t row_count = 0;
};

class SharingBatchFetcher final : public BatchFetcher {
 public:
  SharingBatchFetcher(PageClient& page_client, ScanMetrics& metrics, const FetchLimits& limits, HostLookup get_host)
      : page_client_(page_client),
        metrics_(metrics),
        limits_(limits),
        cache_(limits.cache_bytes),
        servers_(std::move(get_host)) {}

  std::unique_ptr<BatchStream> start_scan(const ShardMap& shards, const TableScan& table_scan) override {
    std::vector<KeyRange> ranges = table_scan.ranges;
    for (KeyRange& range : ranges) range = intersect_ranges(range, table_scan.request.range);
    const auto scan = std::make_shared<Scan>(table_scan, ScanSchedule(shards, ranges));
    loop_.post([this, scan] {
      scans_.push_back(scan);
      advance_scan(scan);
    });
    return std::make_unique<Reader>(*this, scan);
  }

 private:
  class ScanKeys final : public UnreadKeys {
   public:
    ScanKeys(SharingBatchFetcher& fetcher, ScanPointer scan) : fetcher_(fetcher), scan_(std::move(scan)) {}

    std::vector<KeyRange> list_ranges() override {
      if (scan_->has_ended) return {};
      const KeyRange all_keys;
      std::vector<KeyRange> ranges = scan_->schedule.list_unread_parts({&all_keys, 1}, SIZE_MAX);
      for (const Step::Member* member : list_members()) ranges.push_back(member->unread.range);
      scan_->forget_taken_batches();
      ranges.insert(ranges.end(), scan_->queued_ranges.begin(), scan_->queued_ranges.end());
      return ranges;
    }

    bool has_backlog() override {
      scan_->forget_taken_batches();
      return scan_->queued_ranges.size() >= fetcher_.limits_.request_count;
    }

    std::vector<KeyRange> remove_ranges(std::span<const KeyRange> ranges) override {
      if (scan_->has_ended) return {};
      const auto is_affected = [&](const KeyRange& range) {
        return std::ranges::any_of(ranges, [&](const KeyRange& other) { return other.overlaps(range); });
      };
      for (Step::Member* member : list_members()) {
        member->is_canceled = is_affected(member->unread.range);
        if (member->is_canceled) scan_->schedule.return_range(member->unread);
      }
      std::vector<KeyRange> removed_ranges = scan_->schedule.list_unread_parts(ranges, SIZE_MAX);
      for (const KeyRange& range : removed_ranges) scan_->schedule.take_range(range);
      // Readers take batches from the front meanwhile, so only the ends of the two lists correspond.
      auto queued_range = scan_->queued_ranges.end();
      scan_->queue.remove_batches([&] {
        if (!is_affected(*--queued_range)) return false;
        removed_ranges.push_back(std::move(*queued_range));
        queued_range = scan_->queued_ranges.erase(queued_range);
        return true;
      });
      fetcher_.advance_scan(scan_);
      return removed_ranges;
    }

   private:
    std::vector<Step::Member*> list_members() const {
      std::vector<Step::Member*> members;
      for (const StepPointer& step : fetcher_.steps_) {
        for (Step::Member& member : step->members) {
          if (member.scan == scan_ && !member.is_canceled) members.push_back(&member);
        }
      }
      return members;
    }

    SharingBatchFetcher& fetcher_;
    ScanPointer scan_;
  };

  class Reader final : public BatchStream {
   public:
    Reader(SharingBatchFetcher& fetcher, ScanPointer scan) : fetcher_(fetcher), scan_(std::move(scan)) {}
    Reader(const Reader&) = delete;
    ~Reader() override {
      fetcher_.loop_.post([&fetcher = fetcher_, scan = scan_] {
        fetcher.end_scan(scan, {ErrorCode::kQueryCanceled, "the scan was abandoned"});
      });
    }

    std::optional<Result<ScanBatchPointer>> read_batch(Duration timeout) override {
      std::optional<Result<ScanBatchPointer>> batch = scan_->queue.read_batch(timeout);
      if (!batch || !*batch || !**batch) return batch;
      ++scan_->taken_batch_count;
      if (scan_->waits_for_reader.exchange(false))
        fetcher_.loop_.post([&fetcher = fetcher_, scan = scan_] { fetcher.advance_scan(scan); });
      return batch;
    }

    std::shared_ptr<UnreadKeys> find_unread_keys() override { return std::make_shared<ScanKeys>(fetcher_, scan_); }

   private:
    SharingBatchFetcher& fetcher_;
    ScanPointer scan_;
  };

  size_t get_read_ahead() const { return limits_.request_count * kBatchesPerRequest; }

  void end_scan(const ScanPointer& scan, Error error) {
    scan->has_ended = true;
    scan->queue.fail_scan(std::move(error));
    std::erase(scans_, scan);
  }

  // Joins or starts steps until the scan has read enough ahead.
  void advance_scan(const ScanPointer& scan) {
    if (scan->has_ended) return;
    scan->waits_for_reader = true;
    for (const ScanPointer& other : scans_) other->forget_taken_batches();
    while (!scan->schedule.is_empty() && scan->own_step_count < limits_.request_count &&
           scan->own_step_count + scan->queued_ranges.size() < get_read_ahead()) {
      const auto running_step = std::ranges::find_if(steps_, [&](const StepPointer& step) {
        return step->first_scan->table == scan->table && scan->needs_most_columns_of(*step->first_scan) &&
               scan->schedule.find_range(step->range.begin) != nullptr;
      });
      if (running_step != steps_.end()) add_member(**running_step, scan);
      start_requests(running_step != steps_.end() ? *running_step : create_step(scan));
    }
    if (!scan->schedule.is_empty()) return;
    scan->waits_for_reader = false;
    if (scan->step_count == 0) scan->queue.finish_scan();
  }

  bool can_read_further_ahead(const Scan& scan) const {
    const bool has_buffer = metrics_.scan_buffer_bytes < limits_.buffer_bytes;
    return scan.step_count + scan.queued_ranges.size() < get_read_ahead() * (has_buffer ? kSharedReadAheadFactor : 1);
  }

  // Prefers keys whose chunks are in the queues of other scans, then keys that the oldest scans can read too, and then
  // the least busy server.
  KeyRange choose_range(const Scan& scan, std::span<const ScanPointer> related_scans) {
    const KeyRange all_keys;
    std::vector<KeyRange> candidates;
    for (const ScanPointer& other : related_scans) {
      if (!candidates.empty() || !scan.needs_most_columns_of(*other)) continue;
      candidates = scan.schedule.list_unread_parts(other->queued_ranges, 1);
    }
    for (const ScanPointer& other : related_scans) {
      if (!can_read_further_ahead(*other)) continue;
      std::vector<KeyRange> common_ranges =
          candidates.empty()
              ? scan.schedule.list_unread_parts(
                    other->schedule.list_unread_parts({&all_keys, 1}, kMaximumCandidateRanges), kMaximumCandidateRanges)
              : other->schedule.list_unread_parts(candidates, kMaximumCandidateRanges);
      if (!common_ranges.empty()) candidates = std::move(common_ranges);
    }
    if (candidates.empty()) candidates = scan.schedule.list_unread_parts({&all_keys, 1}, kMaximumCandidateRanges);
    return std::ranges::min(candidates, {}, [&](const KeyRange& range) {
      return servers_.count_requests(scan.schedule.find_range(range.begin)->shard->get_server());
    });
  }

  StepPointer create_step(const ScanPointer& scan) {
    std::vector<ScanPointer> related_scans;
    std::ranges::copy_if(scans_, std::back_inserter(related_scans), [&](const ScanPointer& other) {
      return other != scan && other->table == scan->table && other->count_common_columns(*scan) > 0;
    });
    const auto step = std::make_shared<Step>(choose_range(*scan, related_scans));
    step->shard = scan->schedule.find_range(step->range.begin)->shard;
    step->replica_index = servers_.choose_replica(*step->shard, get_monotonic_time());
    step->first_scan = scan;
    step->reservation = std::make_shared<BufferReservation>(metrics_);
    add_member(*step, scan);
    for (const ScanPointer& other : related_scans) {
      if (can_read_further_ahead(*other) && other->schedule.find_range(step->range.begin)) add_member(*step, other);
    }
    return steps_.emplace_back(step);
  }

  static void add_member(Step& step, const ScanPointer& scan) {
    const bool counts_as_own = scan == step.first_scan || scan->needs_most_columns_of(*step.first_scan);
    step.members.push_back({scan, scan->schedule.take_range(step.range), counts_as_own});
    ++scan->step_count;
    scan->own_step_count += counts_as_own;
  }

  // A member waits until the step has an end, and while another member is receiving one of its columns.
  void start_requests(const StepPointer& step) {
    for (auto member = step->members.begin(); member != step->members.end(); ++member) {
      if (!step->has_end && member != step->members.begin()) return;
      if (member->start_time) continue;
      const Scan& scan = *member->scan;
      if (!scan.is_filtered) {
        const auto is_in_flight = [&](ColumnId column) {
          return step->requested_columns.contains(column) && !step->received_columns.contains(column);
        };
        if (std::ranges::any_of(scan.request.columns, is_in_flight)) continue;
        step->requested_columns.insert(scan.request.columns.begin(), scan.request.columns.end());
      }
      member->start_time = get_monotonic_time();
      servers_.record_start(step->get_server(), *member->start_time);
      // Posted, because a request may end without suspending, and then changes the members.
      spawn_on(loop_, [this, step, member] { return run_member(step, member); });
    }
  }

  Task<Result<FetchedBatch>> fetch_batch(Scan& scan, KeyRange range, const Step& step) {
    if (scan.has_ended) co_return make_error(ErrorCode::kQueryCanceled, "the scan has ended");
    ScanRange message{.map = scan.table,
                      .request = scan.request,
                      .has_sparse_matches = scan.has_sparse_matches,
                      .replica_index = step.replica_index};
    ScanRequest& request = message.request;
    request.range = range;
    request.target_bytes *= (scan.is_filtered ? kFilteredBatchFactor : 1) * (step.has_end ? kJoinedBatchFactor : 1);
    const KnownChunks known_chunks = cache_.find_chunks(scan.table, request);
    DictionaryMap dictionaries = scan.dictionaries;
    declare_known_chunks(known_chunks, dictionaries, request);
    SIDEDB_CO_ASSIGN(ScanResponse response, co_await page_client_.scan_range(std::move(message)));
    FetchedBatch fetched{nullptr, std::move(response.resume_key), response.batch.size()};
    if (!fetched.resume_key.empty()) {
      if (fetched.resume_key <= range.begin || !range.contains(fetched.resume_key)) {
        co_return make_error(ErrorCode::kProtocolViolation, "resume key {:?} is outside the range from {:?} to {:?}",
                             fetched.resume_key, range.begin, range.end);
      }
      range.end = fetched.resume_key;
    }
    SIDEDB_CO_ASSIGN(fetched.batch,
                     ScanBatch::parse_bytes(std::move(response.batch), std::move(dictionaries), known_chunks));
    const ScanBatch& batch = *fetched.batch;
    cache_.remove_segments(scan.table, response.obsolete_segments);
    scan.cache_user.is_alone = std::ranges::count(scans_, scan.table, &Scan::table) == 1;
    cache_.add_batch(scan.table, range, batch, get_monotonic_time(), scan.cache_user);
    for (size_t block = 0; block < batch.get_block_count(); ++block) fetched.row_count += batch.get_row_count(block);
    if (!batch.get_dictionaries().empty()) scan.dictionaries = batch.get_dictionaries();
    scan.is_filtered = !scan.request.bounds.empty() && batch.get_segment_spans().empty();
    scan.has_sparse_matches = scan.is_filtered && fetched.row_count <= kMaximumSparseRowCount;
    metrics_.received_bytes += fetched.received_bytes;
    metrics_.scanned_rows += fetched.row_count;
    metrics_.chunk_cache_bytes = cache_.get_size_bytes();
    co_return fetched;
  }

  // Returns the member's keys from end_key on to its scan. An empty end_key is unbounded.
  static void shorten_range(Step::Member& member, const std::string& end_key) {
    KeyRange& range = member.unread.range;
    if (end_key.empty() || !range.contains(end_key)) return;
    KeyRange remainder{end_key, std::exchange(range.end, end_key)};
    if (!member.is_canceled) member.scan->schedule.return_range({std::move(remainder), member.unread.shard});
  }

  void deliver_batch(Step& step, Step::Member& member, const FetchedBatch& fetched) const {
    shorten_range(member, fetched.resume_key);
    if (!std::exchange(step.has_end, true)) {
      step.range.end = member.unread.range.end;
      for (Step::Member& other : step.members) shorten_range(other, step.range.end);
    }
    if (fetched.row_count == 0 || member.is_canceled) return;
    uint64_t chunk_bytes = 0;
    uint64_t referenced_bytes = 0;  // with the chunks that other members share
    for (const ChunkSpanPointer& span : fetched.batch->get_segment_spans()) {
      referenced_bytes += span->get_size_bytes();
      if (step.counted_spans.insert(span.get()).second) chunk_bytes += span->get_size_bytes();
    }
    step.reservation->add_bytes(std::max(chunk_bytes, fetched.received_bytes));
    step.batches.push_back(fetched.batch);
    const auto owner = std::make_shared<std::pair<ScanBatchPointer, std::shared_ptr<BufferReservation>>>(
        fetched.batch, step.reservation);
    member.scan->forget_taken_batches();
    // FetchLimits::buffer_bytes bounds the batches beyond a scan's own read-ahead, so its query is not charged for
    // them.
    const bool is_charged = member.scan->queued_ranges.size() < get_read_ahead();
    member.scan->queued_ranges.push_back(member.unread.range);
    member.scan->queue.add_batch({owner, fetched.batch.get()},
                                 is_charged ? std::max(referenced_bytes, fetched.received_bytes) : 0);
  }

  Task<> run_member(StepPointer step, MemberIterator member) {
    const ScanPointer scan = member->scan;
    const Result<FetchedBatch> fetched = co_await fetch_batch(*scan, member->unread.range, *step);
    servers_.record_end(step->get_server(), *member->start_time, get_monotonic_time());
    if (fetched) {
      deliver_batch(*step, *member, *fetched);
    } else {
      end_scan(scan, describe_read_failure(fetched.get_error()));
    }
    // After a failure too, so that no member waits for these columns.
    for (const ColumnId column : scan->request.columns) {
      if (step->requested_columns.contains(column)) step->received_columns.insert(column);
    }
    --scan->step_count;
    scan->own_step_count -= member->counts_as_own;
    step->members.erase(member);
    if (step->members.empty()) std::erase(steps_, step);
    start_requests(step);
    advance_scan(scan);
  }

  EventLoop& loop_ = get_current_loop();
  PageClient& page_client_;
  ScanMetrics& metrics_;
  const FetchLimits limits_;
  ChunkCache cache_;
  ServerDelays servers_;
  std::vector<ScanPointer> scans_;  // oldest first
  std::vector<StepPointer> steps_;  // those that have members
};

}  // namespace

std::unique_ptr<BatchFetcher> BatchFetcher::create(PageClient& page_client, ScanMetrics& metrics,
                                                   const FetchLimits& limits, HostLookup get_host) {
  return std::make_unique<SharingBatchFetcher>(page_client, metrics, limits, std::move(get_host));
}

Error describe_read_failure(Error error) {
  error.message = fmt::format("cannot read from the page servers: {}", error.message);
  return error;
}

}  // namespace sidedb
