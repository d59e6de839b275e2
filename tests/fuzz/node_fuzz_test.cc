// Mutated RPC requests and log files for the nodes of a simulated cluster. A node may refuse them, or end itself with
// an error, but no input may fail a check or reach undefined behavior. The requests are variations of the cluster's own
// traffic, so they name loads, shards and LSNs that exist.
#include "bulk_load/loader_messages.h"
#include "fuzz/mutator.h"
#include "log_node/log_file.h"
#include "page_server/compaction/shared_merge_messages.h"
#include "page_server/transfer/peer_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/load_preview_messages.h"
#include "protocol/log_messages.h"
#include "protocol/page_server_messages.h"
#include "protocol/primary_messages.h"
#include "runtime/frame_connection.h"
#include "runtime/rpc.h"
#include "simulation/cluster/fault_injector.h"
#include "simulator/scripted_stream.h"

namespace sidedb {
namespace {

constexpr size_t kRequestCount = 2000;
constexpr size_t kRetainedRequestsPerMethod = 16;

using PayloadMutator = std::string (*)(Mutator&, const std::string&);

template <typename Request>
std::string mutate_payload(Mutator& mutator, const std::string& payload) {
  auto request = *deserialize<Request>(payload);
  mutator.mutate_value(request);
  return serialize(request);
}

template <typename... Requests>
std::map<uint32_t, PayloadMutator> index_payload_mutators() {
  return {{compute_method_id(Requests::kMethod), &mutate_payload<Requests>}...};
}

// The payloads of other methods are mutated only as bytes.
const std::map<uint32_t, PayloadMutator> kPayloadMutators = index_payload_mutators<
    AnnounceIncarnation, RequestVote, AppendEntries, SendHeartbeat, FetchEntries, WaitForCommit, ReadCatalog,
    ReadLabels, FindLsnAtTime, ReadMembers, WaitForMembers, SummarizePlacement, PollReplicaChanges,
    ListIncompleteReplicas, ReadLogBatch, ReadTransactionSlice, ReadRows, ReadRange, RenewReadLease, GetCatalogAt,
    GetServerReport, ScanRange, UploadPart, FinishUpload, PrepareLoad, ProbeLoad, GetLoadKeyFilters, FindLoadConflict,
    ExportReplica, ReleaseExport, ReadFilePart, BeginSharedMerge, WriteMergeOutput, FinishSharedMerge, ProposeChange,
    RenewLoadLease, SaveLoadCheckpoint, GetLapsedLoad, PrepareShards, MapSplit, ReadDecodedSplit, StoreTablePlan,
    FetchTablePlan, FetchShuffleBlocks, BuildPartition, FinishBuild, ReleaseLoad>();

struct RecordedWrite {
  Address server;
  std::string bytes;  // whole frames
};

struct RecordedRequest {
  Address server;
  Frame frame;
};

using RequestsByMethod = std::map<uint32_t, std::deque<RecordedRequest>>;

Task<RequestsByMethod> collect_latest_requests(const std::vector<RecordedWrite>& writes) {
  RequestsByMethod requests;
  std::vector<std::string> unused_output;
  for (const auto& [server, bytes] : writes) {
    const auto connection = std::make_shared<FrameConnection>();
    connection->attach_stream(std::make_unique<ScriptedStream>(std::vector{bytes}, unused_output));
    while (const Result<Frame> frame = co_await connection->read_frame()) {
      std::deque<RecordedRequest>& latest = requests[frame->method_id];
      latest.push_back({server, *frame});
      if (latest.size() > kRetainedRequestsPerMethod) latest.pop_front();
    }
  }
  co_return requests;
}

// Counts a response that is not an error.
Task<Status> send_frame(Address server, Frame frame, size_t& success_count) {
  SIDEDB_CO_ASSIGN(auto stream, co_await get_environment().get_network().connect(server, 1s));
  const auto connection = std::make_shared<FrameConnection>();
  connection->attach_stream(std::move(stream));
  connection->queue_frame(frame);
  SIDEDB_CO_ASSIGN(const Frame response, co_await connection->read_frame());
  success_count += !response.is_error;
  co_return Ok{};
}

Task<Status> send_bytes(RecordedWrite write) {
  SIDEDB_CO_ASSIGN(const auto stream, co_await get_environment().get_network().connect(write.server, 1s));
  co_return co_await stream->write(write.bytes);
}

Task<> discard_status(Task<Status> task) { std::ignore = co_await task; }

class NodeFuzzTest : public testing::Test, public FuzzTest {
 protected:
  // Runs the workload, and then ends its clients, which would object to the data that forged requests leave behind.
  NodeFuzzTest() {
    simulation.get_network().observe_client_write = [this](const Address& server, std::string_view bytes) {
      writes.push_back({server, std::string(bytes)});
    };
    inject_faults(cluster, 5s);
    simulation.run_for(3s);
    cluster.get_workload().is_running = false;
    simulation.get_network().observe_client_write = nullptr;
    for (const std::string& name : cluster.list_machines()) {
      if (!cluster.get_config().find_node(name)) simulation.get_machine(name).kill();
    }
    simulation.get_machine("observer").kill();
  }

  void restart_nodes() {
    for (const NodeConfig& node : cluster.get_config().nodes) {
      simulation.get_machine(node.name).kill();
      simulation.get_machine(node.name).start();
    }
    simulation.run_for(5s);
  }

  Task<Ok> send_mutated_requests(RequestsByMethod requests) {
    for (size_t i = 0; i < kRequestCount; ++i) {
      auto [server, frame] = mutator.draw_element(mutator.draw_element(requests).second);
      if (kPayloadMutators.contains(frame.method_id) && mutator.draw_integer(8) != 0) {
        frame.payload = kPayloadMutators.at(frame.method_id)(mutator, frame.payload);
      } else {
        mutator.mutate_bytes(frame.payload);
      }
      spawn(discard_status(send_frame(server, frame, success_count)));
      if (i % 16 == 0) {
        RecordedWrite write = mutator.draw_element(writes);
        mutator.mutate_bytes(write.bytes);
        spawn(discard_status(send_bytes(std::move(write))));
      }
      co_await sleep_for(1ms);
    }
    co_return Ok{};
  }

  // Returns the number of entries, all of which have valid checksums afterwards.
  size_t mutate_log_file(FileSystem& file_system, const std::string& path, LogFileName name) {
    const LogFile file{name, *file_system.open_file(path, OpenMode::kReadWrite, Caching::kDirect)};
    LogEntries entries;
    *scan_log_file(file, 0, *file.file->get_size(), [&](ScannedEntry scanned) {
      entries.push_back(std::make_shared<LogEntry>(std::move(scanned.entry)));
    });
    if (entries.empty()) return 0;
    if (mutator.draw_integer(2) == 0) mutator.mutate_value(entries);
    if (entries.empty()) return 0;
    AlignedBuffer buffer(kBlockSize);
    *file.file->write(0, encode_log_write(entries, name.salt, 0, buffer));
    return entries.size();
  }

  size_t success_count = 0;
  std::vector<RecordedWrite> writes;
  SimulatedCluster cluster{GetParam()};
  Simulation& simulation = cluster.get_simulation();
};

TEST_P(NodeFuzzTest, NoRequestAbortsANode) {
  SimulatedMachine& client = simulation.add_machine("fuzzer");
  RequestsByMethod requests = simulation.run_task(client, [&] { return collect_latest_requests(writes); });
  // Forged terms and entries soon stop the log, after which the other roles refuse most requests early.
  if (GetParam() % 4 != 0) {
    requests.erase(compute_method_id(RequestVote::kMethod));
    requests.erase(compute_method_id(AppendEntries::kMethod));
    requests.erase(compute_method_id(SendHeartbeat::kMethod));
  }
  simulation.run_task(client, [&] { return send_mutated_requests(requests); });
  simulation.run_for(2s);
  restart_nodes();
  EXPECT_GT(success_count, 0);
  RecordProperty("accepted_requests", success_count);
}

TEST_P(NodeFuzzTest, NoLogFileAbortsANode) {
  size_t entry_count = 0;
  for (const NodeConfig* node : cluster.get_config().list_nodes(Role::kLogNode)) {
    SimulatedMachine& machine = simulation.get_machine(node->name);
    machine.kill();
    const std::unique_ptr<FileSystem> file_system = machine.get_disk().create_file_system([] { return true; });
    const std::vector<std::string> file_names = *file_system->list_directory(node->data_directory);
    for (const std::string& file_name : file_names) {
      if (const std::optional<LogFileName> name = parse_log_file_name(file_name)) {
        entry_count += mutate_log_file(*file_system, node->data_directory + "/" + file_name, *name);
      }
    }
  }
  restart_nodes();
  EXPECT_GT(entry_count, 0);
}

SIDEDB_INSTANTIATE_FUZZ_TEST(NodeFuzzTest, 4);

}  // namespace
}  // namespace sidedb
