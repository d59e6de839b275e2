#include "unit/page_server/page_server_cluster.h"

#include "page_server/page_server.h"
#include "storage/scan/scan_batch.h"
#include "storage/segment/segment_builder.h"

namespace sidedb {
namespace {

constexpr ColumnId kKeyCopyColumn{1};
constexpr ColumnId kValueColumn{2};

// Adds each segment to a load as an object.
class LoadSink : public SegmentSink {
 public:
  LoadSink(TestLoad& load, MapId map) : load_(load), map_(map) {}

  Status write_part(uint64_t /*offset*/, std::string_view part) override {
    bytes_ += part;
    checksum_ = extend_object_checksum(checksum_, part);
    return Ok{};
  }

  Status finish_segment(const SegmentSummary& summary) override {
    const ObjectName name{.task = static_cast<uint32_t>(load_.object_bytes.size())};
    load_.manifest.objects.push_back(
        {name, map_, summary.range, summary.row_count, summary.size_bytes, std::exchange(checksum_, 0)});
    load_.object_bytes.push_back(std::exchange(bytes_, {}));
    return Ok{};
  }

 private:
  TestLoad& load_;
  MapId map_;
  std::string bytes_;
  uint64_t checksum_ = 0;
};

std::string encode_row(const Cell& key, const Cell& value) {
  std::string row;
  RowWriter writer(row);
  writer.append_cell(kKeyCopyColumn, key);
  writer.append_cell(kValueColumn, value);
  return row;
}

ClusterConfig make_cluster_config(const Settings& settings, size_t server_count) {
  std::vector<NodeName> names = {kServerA, kServerB, kServerC};
  while (names.size() < server_count) names.push_back(std::to_string(names.size()));
  ClusterConfig config;
  for (const NodeName& name : names) {
    config.nodes.push_back({name, Role::kPageServer, name, 7000, "/data", {}, settings});
  }
  return config;
}

}  // namespace

std::string make_key(uint64_t key_number) { return fmt::format("key{:06}", key_number); }

Settings make_test_settings() {
  return {.cache_bytes = 256 << 10,
          .memory_bytes = 128 << 10,
          .read_lease_ms = 2000,
          .minimum_history_ms = 500,
          .flush_interval_ms = 2000,
          .scrub_interval_ms = 3'600'000,
          .reserved_disk_bytes = 1 << 20};
}

PageServerCluster::PageServerCluster(uint64_t seed, const Settings& settings, size_t server_count)
    : config(make_cluster_config(settings, server_count)), simulation(seed), client_(simulation.add_machine("client")) {
  for (const NodeConfig& node : config.nodes) {
    simulation.add_machine(node.name, [this, &node] {
      return start_page_server_with_log(config, node, [this, &node] { return log.create_reader(node.name); });
    });
  }
  append_change(PutTable{{.id = kTable, .name = "table", .indexes = {{kIndex, "index"}}}, {kServerA, kServerB}, 2});
  for (const NodeConfig& node : config.nodes) EXPECT_TRUE(wait_until_complete(node.name));
}

const Shard& PageServerCluster::get_shard(MapId map, uint64_t key_number) const {
  return log.get_catalog().find_map(map)->find_shard_for_key(make_key(key_number));
}

std::string PageServerCluster::make_row(const std::string& key) {
  std::string value;
  while (value.size() < value_bytes) append_fixed(value, simulation.get_events().draw_bits());
  return encode_row(Cell::make_bytes(key), Cell::make_bytes(value));
}

Lsn PageServerCluster::write_rows(uint64_t first_key_number, uint64_t key_count, VersionKind kind) {
  std::deque<std::string> strings;
  std::vector<Mutation> mutations;
  for (uint64_t i = 0; i < key_count; ++i) {
    const std::string& key = strings.emplace_back(make_key(first_key_number + i));
    mutations.push_back({kTable, kind, key, strings.emplace_back(kind == VersionKind::kRow ? make_row(key) : "")});
    mutations.push_back({kIndex, kind, key, ""});
  }
  const Lsn lsn = *log.append_record({}, mutations);
  for (const Mutation& mutation : mutations) {
    model_[mutation.map][std::string(mutation.key)].push_back({kind, {lsn, lsn}, std::string(mutation.row)});
  }
  return lsn;
}

void PageServerCluster::split_shard(MapId map, uint64_t key_number) {
  const Shard& shard = get_shard(map, key_number);
  if (shard.range.begin != make_key(key_number)) append_change(SplitShard{map, shard.id, {make_key(key_number)}});
}

void PageServerCluster::change_replicas(MapId map, uint64_t key_number, std::vector<NodeName> replicas,
                                        std::vector<NodeName> joining) {
  const Shard& shard = get_shard(map, key_number);
  append_change(
      ChangeReplicas{map, shard.id, shard.version, std::move(replicas), std::move(joining), log.get_end_lsn()});
}

void PageServerCluster::truncate_log(const std::vector<NodeName>& servers) {
  Lsn lsn = log.get_end_lsn();
  for (const NodeName& server : servers) {
    const Result<ServerReport> report = call(server, GetServerReport{});
    lsn = std::min(lsn, report ? report->progress.flushed_lsn : Lsn());
  }
  log.truncate_before(lsn);
}

TestLoad PageServerCluster::begin_load(uint64_t first_key_number, uint64_t key_count, ConflictPolicy policy,
                                       LoadMode mode) {
  const Lsn begin_lsn =
      append_change(BeginLoad{fmt::format("label-{}", log.get_end_lsn()), {kTable}, policy, Lsn(), 0, mode});
  TestLoad load{{LoadId(begin_lsn.value)}};
  for (const MapId map : {kTable, kIndex}) {
    LoadSink sink(load, map);
    SegmentBuilder builder(sink);
    for (uint64_t i = 0; i < key_count; ++i) {
      const std::string key = make_key(first_key_number + i);
      const bool is_deleted = map == kTable && mode == LoadMode::kDelete;
      std::string row = map == kTable && !is_deleted ? make_row(key) : "";
      if (map == kTable && mode == LoadMode::kUpdate) {
        const Cell cell = Cell::make_bytes(row);
        row = begin_lsn.value % 2 == 0 ? encode_row(cell, {}) : encode_row({}, cell);
      }
      EXPECT_TRUE(builder.append_row(key, is_deleted ? VersionKind::kTombstone : VersionKind::kRow, {}, row));
      load.rows.emplace_back(map, key, row);
      if (i + 1 == key_count / 2 || i + 1 == key_count) {
        EXPECT_TRUE(builder.finish());
      }
    }
  }
  return load;
}

Status PageServerCluster::upload_object(const NodeName& server, const TestLoad& load, size_t object_index) {
  const LoadObject& object = load.manifest.objects[object_index];
  for (uint32_t part_index = 0; part_index * kUploadPartBytes < object.size_bytes; ++part_index) {
    std::string bytes = load.object_bytes[object_index].substr(part_index * kUploadPartBytes, kUploadPartBytes);
    SIDEDB_TRY(call_bulk(server, UploadPart{load.manifest.load, object.name, part_index, std::move(bytes)}));
  }
  return call_bulk(server, FinishUpload{load.manifest.load, object});
}

Status PageServerCluster::upload_objects(const NodeName& server, const TestLoad& load) {
  for (size_t i = 0; i < load.object_bytes.size(); ++i) SIDEDB_TRY(upload_object(server, load, i));
  return Ok{};
}

Status PageServerCluster::prepare_load(const NodeName& server, const TestLoad& load) {
  return call_bulk(server, PrepareLoad{load.manifest, log.get_end_lsn()});
}

void PageServerCluster::stage_load(const TestLoad& load) {
  ASSERT_TRUE(upload_objects(kServerA, load));
  ASSERT_TRUE(prepare_load(kServerA, load));
  ASSERT_TRUE(prepare_load(kServerB, load));
}

Lsn PageServerCluster::publish_load(const TestLoad& load) {
  const LoadId id = load.manifest.load;
  const uint64_t manifest_hash = compute_manifest_hash(load.manifest);
  const OpenLoad open_load = *log.get_catalog().find_open_load(id);
  const Lsn seal_lsn = append_change(SealLoad{id, manifest_hash, log.get_end_lsn()});
  const Lsn publish_lsn = append_change(PublishLoad{id, {kTable}, manifest_hash, seal_lsn});
  const LoadMode mode = open_load.begin.mode;
  for (auto& [map, versions_by_key] : model_) {
    for (auto& [key, versions] : versions_by_key) {
      if (mode != LoadMode::kReplaceTable || get_expected_version(map, key, seal_lsn).kind != VersionKind::kRow)
        continue;
      versions.push_back({VersionKind::kTombstone, {Lsn(publish_lsn.value - 1), publish_lsn}});
    }
  }
  for (const auto& [map, key, row] : load.rows) {
    std::vector<RowVersion>& versions = model_[map][key];
    RowVersion version{VersionKind::kRow, open_load.get_stamp(map, publish_lsn), row};
    if (map == kTable && mode == LoadMode::kDelete) {
      const bool has_row = get_expected_version(map, key, seal_lsn).kind == VersionKind::kRow;
      if (!has_row && open_load.begin.policy != ConflictPolicy::kKeepNewer) continue;
      version.kind = VersionKind::kTombstone;
    }
    if (map == kTable && mode == LoadMode::kUpdate) {
      const RowVersion base = get_expected_version(map, key, seal_lsn);
      if (base.kind != VersionKind::kRow) continue;
      std::map<ColumnId, Cell> cells;
      for (const std::string_view source : {std::string_view(base.row), std::string_view(row)}) {
        for (RowReader reader(source); reader.read_next();) cells[reader.get_column()] = reader.get_cell();
      }
      version.row = encode_row(cells[ColumnId(1)], cells[ColumnId(2)]);
    }
    versions.push_back(std::move(version));
  }
  return publish_lsn;
}

void PageServerCluster::restart_server(const NodeName& server) {
  get_machine(server).cut_power();
  get_machine(server).start();
}

void PageServerCluster::replace_disk(const NodeName& server, const SimulatedDisk::Image& image) {
  get_machine(server).cut_power();
  get_machine(server).get_disk().restore_image(image);
  get_machine(server).start();
}

uint64_t PageServerCluster::get_metric(const NodeName& server, const std::string& name) {
  return call(server, GetNodeStatus{})->metrics.at(name);
}

std::vector<std::string> PageServerCluster::list_files(const NodeName& server, std::string_view suffix) {
  const auto file_system = get_machine(server).get_disk().create_file_system([] { return false; });
  std::vector<std::string> paths;
  for (const auto names = file_system->list_directory("/data/segments"); const std::string& name : *names) {
    if (name.ends_with(suffix)) paths.push_back("/data/segments/" + name);
  }
  return paths;
}

bool PageServerCluster::wait_until(const std::function<bool()>& is_done) {
  for (const auto deadline = simulation.get_events().get_time() + 120s; !is_done(); simulation.run_for(20ms)) {
    if (simulation.get_events().get_time() > deadline) return false;
  }
  return true;
}

bool PageServerCluster::is_complete(const NodeName& server) {
  const Result<ServerReport> report = call(server, GetServerReport{log.get_end_lsn()});
  return report && report->progress.applied_lsn == log.get_end_lsn() &&
         std::ranges::all_of(report->replicas, &ReplicaReport::is_complete);
}

bool PageServerCluster::wait_until_complete(const NodeName& server) {
  return wait_until([&] { return is_complete(server); });
}

bool PageServerCluster::wait_until_flushed(const NodeName& server) {
  return wait_until([&] { return get_metric(server, "flushed_lsn") == log.get_end_lsn().value; });
}

Result<RowReadResult> PageServerCluster::read_row(const NodeName& server, uint64_t key_number, Lsn lsn,
                                                  LoadId staged_load) {
  SIDEDB_ASSIGN(const auto results, call(server, ReadRows{{{kTable, make_key(key_number), {lsn, lsn}, staged_load}}}));
  if (results.at(0).error) return *results[0].error;
  return results[0];
}

RowVersion PageServerCluster::get_expected_version(MapId map, const std::string& key, Lsn lsn) const {
  RowVersion winner;
  for (const RowVersion& version : model_.at(map).at(key)) {
    if (version.stamp.is_visible_at(lsn) && version.stamp > winner.stamp) winner = version;
  }
  return winner;
}

Status PageServerCluster::check_point_reads(const NodeName& server, MapId map, const KeyRange& range, Lsn lsn) {
  ReadRows request;
  for (const auto& [key, versions] : model_[map]) {
    if (range.contains(key)) request.reads.push_back({map, key, {lsn, lsn}});
  }
  SIDEDB_ASSIGN(const std::vector<RowReadResult> results, call(server, request));
  for (size_t i = 0; i < request.reads.size(); ++i) {
    if (results.at(i).error) return *results[i].error;
    const RowVersion expected = get_expected_version(map, request.reads[i].key, lsn);
    // A collected tombstone loses its stamp.
    const bool is_collected = expected.kind == VersionKind::kTombstone && results[i].version == RowVersion();
    if (results[i].version != expected && !(is_collected && map == kIndex)) {
      ADD_FAILURE() << fmt::format("{} has a wrong version of {} in map {} at LSN {}: visibility {} instead of {}",
                                   server, request.reads[i].key, map, lsn, results[i].version.stamp.visibility,
                                   expected.stamp.visibility);
      break;
    }
  }
  return Ok{};
}

Result<std::vector<KeyedVersion>> PageServerCluster::read_range(const NodeName& server, ReadRange request) {
  std::vector<KeyedVersion> rows;
  for (;;) {
    SIDEDB_ASSIGN(const RangeReadResult result, call(server, request));
    EXPECT_LE(result.rows.size(), request.row_limit);
    rows.insert(rows.end(), result.rows.begin(), result.rows.end());
    if (!result.remaining) return rows;
    request.range = *result.remaining;
  }
}

Result<std::vector<std::string>> PageServerCluster::scan_range(const NodeName& server, ScanRange scan) {
  std::vector<std::string> rows;
  do {
    SIDEDB_ASSIGN(ScanResponse response, call_bulk(server, scan));
    const auto batch = *ScanBatch::parse_bytes(std::move(response.batch));
    for (size_t block = 0; block < batch->get_block_count(); ++block) {
      DecodedColumn keys;
      DecodedColumn values;
      EXPECT_TRUE(batch->decode_column(block, 0, keys) && batch->decode_column(block, 1, values));
      for (size_t i = 0; i < batch->get_row_count(block); ++i) {
        rows.push_back(encode_row(keys.get_cell(i), values.get_cell(i)));
      }
    }
    scan.request.range.begin = response.resume_key;
  } while (!scan.request.range.begin.empty());
  std::ranges::sort(rows);
  return rows;
}

Status PageServerCluster::check_range(const NodeName& server, MapId map, const KeyRange& range, Lsn lsn) {
  SCOPED_TRACE(fmt::format("server {}, map {}, LSN {}", server, map, lsn));
  SIDEDB_TRY(check_point_reads(server, map, range, lsn));
  std::vector<KeyedVersion> expected;
  std::vector<std::string> expected_rows;
  for (const auto& [key, versions] : model_[map]) {
    const RowVersion version = get_expected_version(map, key, lsn);
    if (!range.contains(key) || version.kind != VersionKind::kRow) continue;
    expected.push_back({key, version});
    expected_rows.push_back(version.row);
  }
  std::ranges::sort(expected_rows);
  for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
    SIDEDB_ASSIGN(const auto rows, read_range(server, {map, range, {lsn, lsn}, direction, 200}));
    EXPECT_TRUE(rows == expected) << "a range read has " << rows.size() << " rows; expected " << expected.size();
    std::ranges::reverse(expected);
  }
  SIDEDB_ASSIGN(const auto rows, scan_range(server, {map, {range, lsn, {kKeyCopyColumn, kValueColumn}}}));
  EXPECT_TRUE(rows == expected_rows) << "a scan has " << rows.size() << " rows; expected " << expected_rows.size();
  return Ok{};
}

void PageServerCluster::expect_model_contents(const NodeName& server, Lsn lsn) {
  ASSERT_TRUE(wait_until_complete(server));
  for (const auto& [map, shard_map] : log.get_catalog().maps) {
    for (const Shard& shard : shard_map->shards) {
      if (!shard.has_replica(server) && !shard.has_joining_replica(server)) continue;
      const Status status = check_range(server, map, shard.range, lsn ? lsn : log.get_end_lsn());
      EXPECT_TRUE(status) << status.get_error().message;
    }
  }
}

}  // namespace sidedb
