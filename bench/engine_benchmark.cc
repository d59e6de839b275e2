// Measures the primary's transaction engine alone: the booking mix without SQL or sockets, on a log and page servers
// that only add a delay. Halfway through it publishes a load with a fifth of the keys. It prints one line per interval.
#include <absl/random/zipf_distribution.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "primary/transaction_engine.h"
#include "runtime/system_environment.h"
#include "types/big_endian.h"

namespace sidedb {
namespace {

constexpr MapId kShipments(1);
constexpr MapId kShipmentsByCustomer(2);
constexpr MapId kVoyages(3);
constexpr MapId kEvents(4);
constexpr size_t kShipmentBytes = 400;
constexpr size_t kSmallRowBytes = 40;
constexpr Duration kCommitDelay = 500us;
constexpr Duration kReadDelay = 200us;

struct Options {
  Settings settings{.thread_count = 8, .cache_bytes = uint64_t{1} << 30};
  uint64_t table_rows = 10'000'000;
  size_t sessions_per_loop = 32;
  size_t interval_ms = 1000;
  size_t interval_count = 16;
};

std::string encode_key(uint64_t number) {
  std::string key;
  append_big_endian(key, number);
  return key;
}

class DelayLog final : public LogWriter {
 public:
  DelayLog() {
    std::vector<CatalogChange> changes = {StartTerm{Term(1), "primary"}};
    for (const Table& table : {Table{.id = kShipments, .name = "shipments", .indexes = {{kShipmentsByCustomer}}},
                               Table{kVoyages, "voyages"}, Table{kEvents, "booking_events"}}) {
      changes.emplace_back(PutTable{table, {"page"}, 1});
    }
    catalog_ = *Catalog().apply(changes, get_end_lsn());
    spawn(commit_records());
  }

  Lsn get_initial_truncation_lsn() const override { return {}; }
  CatalogPointer get_initial_catalog() const override { return catalog_; }
  Lsn append(std::string_view record) override { return Lsn(end_offset_ += record.size()); }
  Lsn get_capacity_lsn() const override { return Lsn::get_maximum(); }
  Lsn get_end_lsn() const override { return Lsn(end_offset_); }
  LsnWatermark& get_commit_watermark() override { return commit_watermark_; }
  bool has_lease() const override { return true; }
  Lsn get_next_round() const override { return Lsn(1); }
  Lsn request_confirmation(Lsn /*round*/, Lsn /*awaited_lsn*/) override { return {}; }
  LsnWatermark& get_confirmation_watermark() override { return get_commit_watermark(); }
  void set_truncation_lsn(Lsn) override {}

 private:
  Task<> commit_records() {
    for (;;) {
      const Lsn lsn = get_end_lsn();
      co_await sleep_for(kCommitDelay);
      commit_watermark_.advance_to(lsn);
    }
  }

  CatalogPointer catalog_;
  std::atomic<uint64_t> end_offset_ = 1;
  LsnWatermark commit_watermark_;
};

// Every key below table_rows has a row, and the load has every fifth.
class DelayPageClient final : public PageClient {
 public:
  DelayPageClient(LogWriter& log, uint64_t table_rows) : log_(log), table_rows_(table_rows) {}

  Task<Result<RowReadResult>> read_row(RowRead read) override {
    co_await sleep_for(kReadDelay);
    RowReadResult result{.version = make_version(read.map)};
    if (read.staged_load) result.staged_version = find_loaded_version(read.key);
    co_return result;
  }

  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad probe) override {
    co_await sleep_for(kReadDelay);
    ProbeLoad::Response versions;
    for (const std::string& key : probe.keys) versions.push_back({true, find_loaded_version(key)});
    co_return versions;
  }

  Task<Result<RangeReadResult>> read_range(ReadRange read) override {
    co_await sleep_for(kReadDelay);
    co_return RangeReadResult{
        {{read.range.end.empty() ? encode_key(table_rows_) : read.range.begin, make_version(read.map)}}};
  }

  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease, Duration) override {
    const Lsn lsn = log_.get_commit_watermark().get_lsn();
    co_return std::map<NodeName, Result<ServerProgress>>{{"page", ServerProgress{lsn, lsn}}};
  }

  Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport, Duration) override {
    abort_process("unused");
  }
  Task<Result<ScanResponse>> scan_range(ScanRange) override { abort_process("unused"); }
  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict) override { abort_process("unused"); }
  Task<Result<RangeReadResult>> export_rows(ExportRows) override { abort_process("unused"); }
  Task<Result<MapSample>> sample_map(SampleMap) override {
    co_return MapSample{{{.row_count = UINT32_MAX}}};  // too many to preload
  }
  Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry) override { abort_process("unused"); }
  Task<Result<GetLoadKeyFilters::Response>> get_load_key_filters(GetLoadKeyFilters /*request*/) override {
    co_return make_error(ErrorCode::kLoadNotSealed, "the simulated load has no key filters");
  }
  Task<Result<PreviewBatch>> preview_load(PreviewLoad) override { abort_process("unused"); }
  Task<Result<MissingRanges>> confirm_load(NodeName /*server*/, ConfirmLoad /*request*/,
                                           Duration /*timeout*/) override {
    co_return MissingRanges();
  }
  Task<Result<CatalogPointer>> read_catalog_at(Lsn) override { abort_process("unused"); }

 private:
  static RowVersion make_version(MapId map) {
    return {VersionKind::kRow, {Lsn(1), Lsn(1)}, std::string(map == kShipments ? kShipmentBytes : kSmallRowBytes, 'x')};
  }

  static std::optional<RowVersion> find_loaded_version(const std::string& key) {
    return load_big_endian<uint64_t>(key.data()) % 5 == 0 ? std::optional(make_version(kShipments)) : std::nullopt;
  }

  LogWriter& log_;
  const uint64_t table_rows_;
};

class BookingClient {
 public:
  BookingClient(TransactionEngine& engine, uint64_t table_rows, std::atomic<uint64_t>& last_id)
      : session_(engine.create_session()), table_rows_(table_rows), last_id_(last_id) {}

  Task<> run_transaction() {
    session_->begin_transaction();
    const uint64_t choice = random_() % 10;
    if (choice < 7) {
      const std::string read_key = draw_key(table_rows_, 16);
      const std::string updated_key = draw_key(table_rows_, 16);
      session_->prefetch_rows(std::array{RowKey{kShipments, read_key}, RowKey{kShipments, updated_key}});
      co_await begin_statement(kShipments);
      SIDEDB_CHECK(co_await session_->read_row(kShipments, read_key));
      co_await write_row(kShipments, updated_key, /*is_update=*/true);
    } else if (choice < 9) {
      const std::string key = encode_key(++last_id_);
      co_await write_row(kShipments, key, /*is_update=*/false);
      SIDEDB_CHECK(
          session_->write_row(kShipmentsByCustomer, draw_key(table_rows_ / 200, 1) + key + key, RowPointer("")));
    } else {
      co_await begin_statement(kShipments);
      const KeyRange range = make_prefix_range(draw_key(table_rows_ / 200, 1));
      SIDEDB_CHECK(co_await session_->read_range(kShipmentsByCustomer, range, Direction::kBackward, 10));
    }
    if (choice < 9) {
      co_await write_row(kEvents, encode_key(++last_id_), /*is_update=*/false);
      co_await write_row(kVoyages, draw_key(100'000, 32), /*is_update=*/true);
    }
    SIDEDB_CHECK(co_await session_->commit());
    SIDEDB_CHECK(co_await session_->wait_until_durable());
  }

 private:
  // Groups of group_size keys are Zipf-distributed.
  std::string draw_key(uint64_t key_count, uint64_t group_size) {
    const uint64_t group = absl::zipf_distribution<uint64_t>(key_count / group_size - 1, 1.001)(random_);
    return encode_key(group * group_size + random_() % group_size);
  }

  Task<> begin_statement(MapId table) {
    SIDEDB_CHECK(co_await session_->lock_table(table, TableLockMode::kRowExclusive));
    session_->begin_statement();
  }

  Task<> write_row(MapId table, std::string key, bool is_update) {
    co_await begin_statement(table);
    if (is_update) SIDEDB_CHECK(co_await session_->read_row(table, key));
    SIDEDB_CHECK(co_await session_->lock_row(table, key, LockWaitPolicy::kWait, !is_update));
    const size_t row_bytes = table == kShipments ? kShipmentBytes : kSmallRowBytes;
    SIDEDB_CHECK(session_->write_row(table, key, RowPointer(std::string(row_bytes, 'y'))));
  }

  const std::unique_ptr<EngineSession> session_;
  const uint64_t table_rows_;
  std::atomic<uint64_t>& last_id_;
  std::mt19937_64 random_{get_environment().draw_random()};
};

Task<> publish_load(TransactionEngine& engine, uint64_t table_rows) {
  const BeginLoad begin{"refresh", {kShipments}, ConflictPolicy::kReplace};
  const LoadId load((co_await engine.propose_change({begin}))->lsn.value);
  const SealLoad seal{
      .load = load, .prepared_lsn = Lsn(load.value), .key_upper_bounds = {{kShipments, encode_key(table_rows)}}};
  const PublishLoad publish{load, {kShipments}, 0, (co_await engine.propose_change({seal}))->lsn};
  SIDEDB_CHECK(co_await engine.propose_change({publish}));
}

Task<> report_intervals(const Options& options, TransactionEngine& engine) {
  for (size_t interval = 0; interval < options.interval_count; ++interval) {
    if (interval == options.interval_count / 2) spawn(publish_load(engine, options.table_rows));
    const MetricValues before = engine.get_metrics();
    const std::clock_t start_clock = std::clock();
    co_await sleep_for(std::chrono::milliseconds(options.interval_ms));
    const MetricValues after = engine.get_metrics();
    const auto get_increase = [&](const char* name) { return static_cast<double>(after.at(name) - before.at(name)); };
    const double transaction_count = get_increase("transactions");
    fmt::print(
        "{:7.0f} transactions/s  {:5.1f} CPU us and {:5.3f} misses per transaction  {:6.0f} probes  cache {} MiB  "
        "recent {} MiB\n",
        transaction_count * 1000 / options.interval_ms,
        1e6 * (std::clock() - start_clock) / CLOCKS_PER_SEC / transaction_count,
        get_increase("cache_misses") / transaction_count, get_increase("publish_probes"), after.at("cache_bytes") >> 20,
        after.at("recent_version_bytes") >> 20);
    std::fflush(stdout);
  }
}

void run_benchmark(const Options& options) {
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  const ClusterConfig cluster{{{"page", Role::kPageServer}}};
  std::optional<DelayLog> log;
  std::optional<TransactionEngine> engine;
  std::atomic<uint64_t> last_id = options.table_rows;
  run_synchronously(environment->create_event_loop("log", Priority::kForeground), [&]() -> Task<> {
    log.emplace();
    co_return;
  });
  run_synchronously(environment->create_event_loop("maintenance", Priority::kForeground), [&]() -> Task<> {
    engine.emplace(options.settings, *log, cluster, [&](const RoutingCatalogSource&) {
      return std::make_unique<DelayPageClient>(*log, options.table_rows);
    });
    for (size_t i = 0; i < options.settings.thread_count; ++i) {
      EventLoop& loop = environment->create_event_loop("sessions", Priority::kForeground);
      for (size_t j = 0; j < options.sessions_per_loop; ++j) {
        spawn_on(loop, [&]() -> Task<> {
          for (BookingClient client(*engine, options.table_rows, last_id);;) co_await client.run_transaction();
        });
      }
    }
    co_await report_intervals(options, *engine);
  });
  environment->stop();
}

}  // namespace
}  // namespace sidedb

int main(int argument_count, char** arguments) {
  sidedb::Options options;
  CLI::App application("Benchmark of the primary's transaction engine");
  application.add_option("--threads", options.settings.thread_count);
  application.add_option("--cache-bytes", options.settings.cache_bytes);
  application.add_option("--publish-warmup-ms", options.settings.publish_warmup_ms);
  application.add_option("--table-rows", options.table_rows)->check(CLI::Range(1'000ULL, 1ULL << 40));
  application.add_option("--sessions-per-loop", options.sessions_per_loop);
  application.add_option("--interval-ms", options.interval_ms)->check(CLI::PositiveNumber);
  application.add_option("--intervals", options.interval_count);
  CLI11_PARSE(application, argument_count, arguments);
  sidedb::run_benchmark(options);
}
