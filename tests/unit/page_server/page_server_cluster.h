// Three simulated page servers on a FakeLog. The test plays the primary, the controller and the loaders, and a model of
// all versions gives the expected result of every read.
#pragma once

#include <gtest/gtest.h>

#include "protocol/page_server_messages.h"
#include "runtime/rpc.h"
#include "simulator/simulation.h"
#include "unit/page_server/fake_log.h"

namespace sidedb {

constexpr MapId kTable{1};
constexpr MapId kIndex{2};
inline const NodeName kServerA = "a";
inline const NodeName kServerB = "b";
inline const NodeName kServerC = "c";

std::string make_key(uint64_t key_number);
// Small, so that a few hundred rows cause flushes and compactions.
Settings make_test_settings();

struct TestLoad {
  LoadManifest manifest;
  std::vector<std::string> object_bytes;  // parallel to manifest.objects
  std::vector<std::tuple<MapId, std::string, std::string>> rows;
};

class PageServerCluster {
 public:
  // Creates kTable with kIndex, on kServerA and kServerB. Servers beyond the third are named by their index.
  explicit PageServerCluster(uint64_t seed = 1, const Settings& settings = make_test_settings(),
                             size_t server_count = 3);

  ClusterConfig config;
  FakeLog log;
  Simulation simulation;
  size_t value_bytes = 64;  // of each new row

  SimulatedMachine& get_machine(const NodeName& server) { return simulation.get_machine(server); }
  const Shard& get_shard(MapId map, uint64_t key_number) const;

  template <typename Request>
  Result<typename Request::Response> call_address(const Address& address, const Request& request) {
    return simulation.run_task(client_, [&]() -> Task<Result<typename Request::Response>> {
      RpcChannel channel(address);
      co_return co_await channel.call(request, 30s);
    });
  }
  template <typename Request>
  Result<typename Request::Response> call(const NodeName& server, const Request& request) {
    return call_address(config.find_node(server)->get_rpc_address(), request);
  }
  template <typename Request>
  Result<typename Request::Response> call_bulk(const NodeName& server, const Request& request) {
    return call_address(config.find_node(server)->get_bulk_address(), request);
  }

  // ---- The log ----

  // One record that writes or deletes key_count rows, and as many index entries. Returns its LSN.
  Lsn write_rows(uint64_t first_key_number, uint64_t key_count, VersionKind kind = VersionKind::kRow);
  Lsn append_change(const CatalogChange& change) { return *log.append_record({change}); }
  void split_shard(MapId map, uint64_t key_number);
  void change_replicas(MapId map, uint64_t key_number, std::vector<NodeName> replicas, std::vector<NodeName> joining);
  // Truncates the log at the least flushed_lsn of servers.
  void truncate_log(const std::vector<NodeName>& servers);

  // ---- Loads ----

  // Begins a load and builds its objects, two per map. The rows of an update have only one of the two columns.
  TestLoad begin_load(uint64_t first_key_number, uint64_t key_count, ConflictPolicy policy = ConflictPolicy::kReplace,
                      LoadMode mode = LoadMode::kUpsert);
  Status upload_object(const NodeName& server, const TestLoad& load, size_t object_index);
  Status upload_objects(const NodeName& server, const TestLoad& load);
  Status prepare_load(const NodeName& server, const TestLoad& load);
  // Uploads to kServerA only, then prepares the load on kServerA and kServerB.
  void stage_load(const TestLoad& load);
  // Seals and publishes. Returns the publish LSN.
  Lsn publish_load(const TestLoad& load);

  // ---- Servers ----

  void restart_server(const NodeName& server);
  void replace_disk(const NodeName& server, const SimulatedDisk::Image& image);
  uint64_t get_metric(const NodeName& server, const std::string& name);
  std::vector<std::string> list_files(const NodeName& server, std::string_view suffix);
  // Polls is_done for up to 120 s of virtual time.
  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done);
  // True if the server has applied the whole log and reports all its replicas complete.
  bool is_complete(const NodeName& server);
  [[nodiscard]] bool wait_until_complete(const NodeName& server);
  [[nodiscard]] bool wait_until_flushed(const NodeName& server);

  // ---- Reads ----

  // An error of the single read is returned as the result's error.
  Result<RowReadResult> read_row(const NodeName& server, uint64_t key_number, Lsn lsn, LoadId staged_load = {});
  RowVersion get_expected_version(MapId map, const std::string& key, Lsn lsn) const;
  // Reads range by point reads, in both directions and by a scan, and fails the test on any difference from the
  // model. Returns the error of a refused read.
  Status check_range(const NodeName& server, MapId map, const KeyRange& range, Lsn lsn);
  // Expects that check_range() succeeds for every shard of server. A zero lsn means the end of the log.
  void expect_model_contents(const NodeName& server, Lsn lsn = {});

 private:
  std::string make_row(const std::string& key);
  Status check_point_reads(const NodeName& server, MapId map, const KeyRange& range, Lsn lsn);
  Result<std::vector<KeyedVersion>> read_range(const NodeName& server, ReadRange request);
  // Returns the sorted rows.
  Result<std::vector<std::string>> scan_range(const NodeName& server, ScanRange scan);

  SimulatedMachine& client_;
  std::map<MapId, std::map<std::string, std::vector<RowVersion>>> model_;
};

}  // namespace sidedb
