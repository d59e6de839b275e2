#include "unit/primary/fake_cluster.h"

#include "catalog/transaction_part.h"

namespace sidedb {
namespace {

constexpr Duration kMaximumDelay = 400us;

RowVersion find_winner(const std::vector<RowVersion>& versions, Lsn lsn) {
  const RowVersion* winner = nullptr;
  for (const RowVersion& version : versions) {
    if (version.stamp.is_visible_at(lsn) && (winner == nullptr || version.stamp > winner->stamp)) winner = &version;
  }
  return winner != nullptr ? *winner : RowVersion{};
}

}  // namespace

uint64_t draw_below(uint64_t limit) { return get_environment().draw_random() % limit; }

Task<> sleep_randomly(Duration limit) { return sleep_for(Duration(draw_below(limit.count()))); }

class FakeCluster::Client final : public PageClient {
 public:
  explicit Client(FakeCluster& cluster) : cluster_(cluster) {}

  Task<Result<RowReadResult>> read_row(RowRead read) override {
    ++cluster_.row_read_count;
    SIDEDB_CO_ASSIGN(const Lsn lsn, co_await wait_for_position(read.position));
    RowReadResult result;
    if (!read.is_staged_only) result.version = cluster_.get_version(read.map, read.key, lsn);
    if (read.staged_load) {
      SIDEDB_CO_ASSIGN(result.staged_version, read_staged_row(read.staged_load, read.map, read.key));
    }
    co_await delay_response();
    co_return result;
  }

  Task<Result<RangeReadResult>> export_rows(ExportRows /*request*/) override { abort_process("unexpected call"); }
  Task<Result<MapSample>> sample_map(SampleMap request) override {
    co_return MapSample{{{.row_count = cluster_.list_versions(request.map, request.range, request.lsn).size()}}};
  }
  Task<Result<PreviewBatch>> preview_load(PreviewLoad request) override {
    SIDEDB_CHECK(request.rows == PreviewRows::kStaged);
    co_await delay_response();
    const std::scoped_lock lock(cluster_.mutex_);
    const auto load = cluster_.state_.staged_loads.find(request.source.load);
    if (load == cluster_.state_.staged_loads.end()) co_return make_error(ErrorCode::kLoadNotSealed, "not staged");
    PreviewBatch batch;
    for (const auto& [key, row] : load->second[request.map]) {
      const auto contains_key = [&](const KeyRange& range) { return range.contains(key); };
      if (std::ranges::any_of(request.ranges, contains_key)) batch.rows.push_back({key, row});
    }
    co_return batch;
  }
  Task<Result<DuplicateSearch>> find_duplicate_entry(FindDuplicateEntry /*request*/) override {
    abort_process("unexpected call");
  }
  // Segments have up to 16 keys.
  Task<Result<GetLoadKeyFilters::Response>> get_load_key_filters(GetLoadKeyFilters request) override {
    co_await delay_response();
    const std::scoped_lock lock(cluster_.mutex_);
    const auto load = cluster_.state_.staged_loads.find(request.load);
    if (load == cluster_.state_.staged_loads.end() || !cluster_.sends_key_filters) {
      co_return make_error(ErrorCode::kLoadNotSealed, "not staged");
    }
    GetLoadKeyFilters::Response segments;
    for (const auto& [key, row] : load->second[request.map]) {
      if (segments.empty() || segments.back().row_count == 16)
        segments.push_back({{key}, 0, KeyFilter::make_bloom_filter(16)});
      segments.back().range.end = make_next_key(key);
      ++segments.back().row_count;
      segments.back().filter.add_bloom_keys(std::array{std::string_view(key)});
    }
    co_return segments;
  }
  Task<Result<ProbeLoad::Response>> probe_load(ProbeLoad probe) override {
    ProbeLoad::Response versions;
    for (const std::string& key : probe.keys) {
      SIDEDB_CO_ASSIGN(std::optional<RowVersion> version, read_staged_row(probe.load, probe.map, key));
      const bool passes_key_filter = version || draw_below(8) == 0;
      versions.push_back(probe.reads_pages ? ProbeResult{true, std::move(version)} : ProbeResult{!passes_key_filter});
      if (draw_below(16) == 0) break;
    }
    co_await delay_response();
    co_return versions;
  }

  Task<Result<RangeReadResult>> read_range(ReadRange read) override {
    SIDEDB_CO_ASSIGN(const Lsn lsn, co_await wait_for_position(read.position));
    std::vector<KeyedVersion> versions = cluster_.list_versions(read.map, read.range, lsn);
    const bool is_forward = read.direction == Direction::kForward;
    if (!is_forward) std::ranges::reverse(versions);
    RangeReadResult result;
    for (KeyedVersion& version : versions) {
      // A shard boundary may end the response anywhere after the first key.
      if (&version != versions.data() && (result.rows.size() == read.row_limit || draw_below(16) == 0)) {
        result.remaining =
            is_forward ? KeyRange{version.key, read.range.end} : KeyRange{read.range.begin, make_next_key(version.key)};
        break;
      }
      if (version.version.kind == VersionKind::kRow) result.rows.push_back(version);
      if (version.version.kind == VersionKind::kTombstone && draw_below(2) == 0)
        result.tombstone_marks.push_back(version.key);
    }
    co_await delay_response();
    co_return result;
  }

  Task<std::map<NodeName, Result<ServerProgress>>> renew_read_lease(RenewReadLease lease, Duration) override {
    co_await sleep_randomly(kMaximumDelay);
    cluster_.read_lease_lsn = lease.lsn;
    const Lsn applied_lsn = cluster_.are_servers_ahead ? Lsn::get_maximum() : cluster_.apply_watermark_.get_lsn();
    std::map<NodeName, Result<ServerProgress>> responses;
    const std::scoped_lock lock(cluster_.mutex_);
    for (const NodeName& server : list_page_servers()) {
      responses.emplace(server, cluster_.state_.stopped_servers.contains(server)
                                    ? make_error(ErrorCode::kUnavailable, "stopped")
                                    : Result<ServerProgress>(ServerProgress{applied_lsn, applied_lsn}));
    }
    co_return responses;
  }

  Task<std::map<NodeName, Result<ServerReport>>> read_server_reports(GetServerReport request,
                                                                     Duration timeout) override {
    std::map<NodeName, Result<ServerReport>> reports;
    const auto responses = co_await renew_read_lease({.lsn = cluster_.read_lease_lsn}, timeout);
    const CatalogPointer catalog = cluster_.get_catalog();
    for (const auto& [server, progress] : responses) {
      if (!progress) continue;
      ServerReport report{*progress};
      for (const auto& [id, map] : catalog->maps) {
        const Shard& shard = map->shards[0];
        if (!shard.has_replica(server)) continue;
        const bool is_complete = cluster_.are_replicas_complete;
        const bool is_verified = is_complete && std::ranges::binary_search(request.shards_to_verify, shard.id);
        report.replicas.push_back(
            {.map = id, .shard = shard.id, .is_complete = is_complete, .is_verified = is_verified});
      }
      reports.emplace(server, std::move(report));
    }
    co_return reports;
  }

  Task<Result<ScanResponse>> scan_range(ScanRange) override { abort_process("the primary must not scan"); }
  Task<Result<std::optional<KeyedVersion>>> find_load_conflict(FindLoadConflict) override {
    abort_process("the primary must not compare a whole load");
  }
  Task<Result<MissingRanges>> confirm_load(NodeName /*server*/, ConfirmLoad /*request*/,
                                           Duration /*timeout*/) override {
    co_return MissingRanges();
  }
  Task<Result<CatalogPointer>> read_catalog_at(Lsn) override { abort_process("the primary has the catalog"); }

 private:
  Result<std::optional<RowVersion>> read_staged_row(LoadId id, MapId map, const std::string& key) {
    const std::scoped_lock lock(cluster_.mutex_);
    const auto load = cluster_.state_.staged_loads.find(id);
    if (load == cluster_.state_.staged_loads.end()) return make_error(ErrorCode::kLoadNotSealed, "not staged");
    const auto& rows = load->second[map];
    if (!rows.contains(key)) return std::nullopt;
    return RowVersion{VersionKind::kRow, {}, rows.at(key)};
  }

  // The position at which the server answers: anywhere from not_modified_since to lsn.
  Task<Result<Lsn>> wait_for_position(ReadPosition position) {
    SIDEDB_CHECK(position.not_modified_since <= position.lsn);
    co_await sleep_randomly(kMaximumDelay);
    if (!co_await cluster_.apply_watermark_.wait_until(position.not_modified_since, 10min)) {
      co_return make_error(ErrorCode::kReplicaBehind, "not applied");
    }
    if (draw_below(2) == 0) co_return position.not_modified_since;
    co_return std::min(position.lsn, cluster_.apply_watermark_.get_lsn());
  }

  Task<> delay_response() const {
    do {
      co_await sleep_randomly(draw_below(50) == 0 ? 20 * kMaximumDelay : kMaximumDelay);
    } while (cluster_.are_reads_paused);
  }

  FakeCluster& cluster_;
};

FakeCluster::FakeCluster(const FakeCluster* previous_term) {
  if (previous_term != nullptr) state_ = previous_term->state_;
  const CatalogChange start = StartTerm{Term(state_.catalog->term.value + 1), "primary"};
  std::string record;
  begin_log_record(record, std::span(&start, 1));
  finish_log_record(record);
  commit_watermark_.advance_to(append(record));
  initial_catalog_ = state_.catalog;
  spawn(advance_positions());
}

Task<> FakeCluster::advance_positions() {
  for (;;) {
    const Lsn end_lsn = get_end_lsn();
    const Lsn commit_lsn = commit_watermark_.get_lsn();
    co_await sleep_randomly(5 * kMaximumDelay);
    if (!is_log_paused) commit_watermark_.advance_to(end_lsn);
    if (!is_apply_paused && draw_below(2) == 0) apply_watermark_.advance_to(commit_lsn);
  }
}

Lsn FakeCluster::append(std::string_view record) {
  if (observe_append) observe_append();
  const std::scoped_lock lock(mutex_);
  const Lsn lsn(state_.record_lsns.back().value + record.size());
  state_.record_lsns.push_back(lsn);
  const LogRecord parsed = *parse_log_record(record);
  if (!parsed.catalog_changes.empty()) apply_changes(*parse_catalog_changes(parsed.catalog_changes), lsn);
  std::string mutations(parsed.mutations);
  if (const std::optional<TransactionPart> part = parse_transaction_part(parsed, lsn)) {
    std::string& earlier_parts = state_.transaction_parts[part->start_lsn];
    earlier_parts += part->bytes;
    mutations = part->is_final ? earlier_parts.substr(0, part->offset) : "";
  }
  MutationReader reader(mutations);
  for (Mutation mutation; reader.read_next(mutation);) {
    SIDEDB_CHECK(state_.catalog->find_map(mutation.map) != nullptr);
    state_.versions[mutation.map][std::string(mutation.key)].push_back(
        {mutation.kind, {lsn, lsn}, std::string(mutation.row)});
  }
  return lsn;
}

void FakeCluster::apply_changes(const std::vector<CatalogChange>& changes, Lsn lsn) {
  if (const auto* publish = std::get_if<PublishLoad>(changes.data())) {
    const OpenLoad& load = *state_.catalog->find_open_load(publish->load);
    for (const auto& [map, rows] : state_.staged_loads.at(load.id)) {
      for (const auto& [key, row] : rows) {
        state_.versions[map][key].push_back({VersionKind::kRow, load.get_stamp(map, lsn), row});
      }
    }
  }
  state_.catalog = *state_.catalog->apply(changes, lsn);
}

Lsn FakeCluster::get_end_lsn() const {
  const std::scoped_lock lock(mutex_);
  return state_.record_lsns.back();
}

std::unique_ptr<PageClient> FakeCluster::create_page_client() { return std::make_unique<Client>(*this); }

void FakeCluster::stage_load(LoadId load, LoadRows rows) {
  const std::scoped_lock lock(mutex_);
  state_.staged_loads[load] = std::move(rows);
}

void FakeCluster::remove_staged_load(LoadId load) {
  const std::scoped_lock lock(mutex_);
  state_.staged_loads.erase(load);
}

void FakeCluster::stop_page_server(const NodeName& server) {
  const std::scoped_lock lock(mutex_);
  state_.stopped_servers.insert(server);
}

CatalogPointer FakeCluster::get_catalog() const {
  const std::scoped_lock lock(mutex_);
  return state_.catalog;
}

RowVersion FakeCluster::get_version(MapId map, const std::string& key, Lsn lsn) const {
  const std::vector<KeyedVersion> versions = list_versions(map, {key, make_next_key(key)}, lsn);
  return versions.empty() ? RowVersion{} : versions[0].version;
}

std::vector<KeyedVersion> FakeCluster::list_versions(MapId map, const KeyRange& range, Lsn lsn) const {
  const std::scoped_lock lock(mutex_);
  std::vector<KeyedVersion> winners;
  if (!state_.versions.contains(map)) return winners;
  const auto& keys = state_.versions.at(map);
  for (auto key = keys.lower_bound(range.begin); key != keys.end() && range.is_before_end(key->first); ++key) {
    winners.push_back({key->first, find_winner(key->second, lsn)});
  }
  return winners;
}

std::vector<Lsn> FakeCluster::list_record_lsns(Lsn first_lsn) const {
  const std::scoped_lock lock(mutex_);
  return {std::prev(std::ranges::lower_bound(state_.record_lsns, first_lsn)), state_.record_lsns.end()};
}

}  // namespace sidedb
