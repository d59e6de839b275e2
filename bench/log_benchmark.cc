// Measures the log alone, in one process with real sockets and files: open-loop appends from several threads, and
// readers that each select one map. It fails unless the readers receive exactly the appended records.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <deque>
#include <filesystem>
#include <thread>

#include "catalog/log_record.h"
#include "log_client/log_reader.h"
#include "log_client/log_writer.h"
#include "log_node/log_node.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

struct Options {
  std::string directory;
  uint16_t base_port = 0;
  size_t log_node_count = 3;
  size_t thread_count = 8;
  size_t reader_count = 12;
  size_t records_per_second = 100'000;
  size_t row_bytes = 580;
  size_t duration_seconds = 10;
};

struct Producer {
  std::deque<std::pair<Lsn, TimePoint>> uncommitted;
  Notifier appended;
  bool is_finished = false;
  std::vector<Duration> latencies;
};

struct ReaderProgress {
  std::atomic<Lsn> lsn;
  std::vector<Duration> latencies;  // from append() to delivery
  size_t batch_count = 0;
};

ClusterConfig create_cluster_config(const Options& options) {
  ClusterConfig cluster;
  for (size_t index = 0; index <= options.log_node_count; ++index) {
    const std::string name = fmt::format("node-{}", index);
    cluster.nodes.push_back({.name = name,
                             .role = index == 0 ? Role::kPrimary : Role::kLogNode,
                             .port = static_cast<uint16_t>(options.base_port + index * NodeConfig::kPortsPerNode),
                             .data_directory = fmt::format("{}/{}", options.directory, name)});
  }
  return cluster;
}

Task<> append_records(const Options& options, LogWriter& writer, Producer& producer) {
  const Duration interval = Duration(1s) * options.thread_count / options.records_per_second;
  const std::string row(options.row_bytes, 'r');
  std::string record;
  TimePoint next_time = get_monotonic_time() + Duration(get_environment().draw_random() % interval.count());
  for (size_t index = 0; index < options.records_per_second * options.duration_seconds / options.thread_count;
       ++index) {
    if (const TimePoint now = get_monotonic_time(); now < next_time) co_await sleep_for(next_time - now);
    next_time += interval;
    const TimePoint append_time = get_monotonic_time();
    std::string key;
    append_fixed(key, append_time);
    begin_log_record(record);
    append_mutation(record,
                    {MapId(1 + index % std::max<size_t>(options.reader_count, 1)), VersionKind::kRow, key, row});
    finish_log_record(record);
    producer.uncommitted.emplace_back(writer.append(record), append_time);
    producer.appended.notify();
  }
  producer.is_finished = true;
}

Task<Ok> run_producer(const Options& options, LogWriter& writer, Producer& producer) {
  spawn(append_records(options, writer, producer));
  while (!producer.is_finished || !producer.uncommitted.empty()) {
    if (producer.uncommitted.empty()) {
      co_await producer.appended.wait_for(1s);
    } else if (co_await writer.get_commit_watermark().wait_until(producer.uncommitted.front().first, 1s)) {
      producer.latencies.push_back(get_monotonic_time() - producer.uncommitted.front().second);
      producer.uncommitted.pop_front();
    }
  }
  co_return Ok{};
}

Task<> follow_log(LogReader& reader, MapId map, ReaderProgress& progress) {
  reader.set_filter({{map, {}}});
  for (;;) {
    const LogBatch batch = *co_await reader.read_batch(progress.lsn);
    const TimePoint now = get_monotonic_time();
    for (const FilteredRecord& record : batch.records) {
      Mutation mutation;
      SIDEDB_CHECK(MutationReader(record.mutations).read_next(mutation) && mutation.map == map);
      progress.latencies.push_back(now - load_fixed<TimePoint>(mutation.key.data()));
    }
    ++progress.batch_count;
    progress.lsn = batch.end_lsn;
  }
}

Lsn find_slowest_reader_lsn(const std::vector<ReaderProgress>& readers, LogWriter& writer) {
  Lsn lsn = writer.get_commit_watermark().get_lsn();
  for (const ReaderProgress& reader : readers) lsn = std::min(lsn, reader.lsn.load());
  return lsn;
}

// Returns the number of latencies.
size_t print_latencies(std::string_view name, const auto& sources) {
  std::vector<Duration> latencies;
  for (const auto& source : sources)
    latencies.insert(latencies.end(), source.latencies.begin(), source.latencies.end());
  if (latencies.empty()) return 0;
  std::ranges::sort(latencies);
  const auto get_quantile = [&](double fraction) { return latencies[(latencies.size() - 1) * fraction] / 1.0ms; };
  fmt::print("{} ms: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, maximum {:.2f}\n", name, get_quantile(0.5),
             get_quantile(0.99), get_quantile(0.999), get_quantile(1));
  return latencies.size();
}

bool run_benchmark(const Options& options) {
  const ClusterConfig cluster = create_cluster_config(options);
  const auto environment = SystemEnvironment::create();
  const auto create_loop = [&]() -> EventLoop& {
    return environment->create_event_loop("bench", Priority::kForeground);
  };
  const TimePoint start_time = environment->get_monotonic_time();
  std::vector<std::unique_ptr<Node>> nodes;
  for (const NodeConfig* node : cluster.list_nodes(Role::kLogNode)) {
    nodes.push_back(*run_synchronously(create_loop(), [&] { return start_log_node(cluster, *node); }));
  }
  const auto writer =
      run_synchronously(create_loop(), [&] { return LogWriter::win_election(cluster, cluster.nodes[0]); });
  const TimePoint load_start_time = environment->get_monotonic_time();

  std::vector<ReaderProgress> progress(options.reader_count);
  std::vector<std::unique_ptr<LogReader>> readers(options.reader_count);
  for (size_t index = 0; index < readers.size(); ++index) {
    spawn_on(create_loop(), [&, index] {
      readers[index] = LogReader::create(cluster);
      return follow_log(*readers[index], MapId(1 + index), progress[index]);
    });
  }
  std::vector<Producer> producers(options.thread_count);
  std::atomic<size_t> finished_count = 0;
  for (Producer& producer : producers) {
    spawn_on(create_loop(), [&]() -> Task<> {
      co_await run_producer(options, *writer, producer);
      ++finished_count;
    });
  }
  while (finished_count < producers.size() || find_slowest_reader_lsn(progress, *writer) < writer->get_end_lsn()) {
    writer->set_truncation_lsn(find_slowest_reader_lsn(progress, *writer));
    std::this_thread::sleep_for(10ms);
  }
  const double seconds = (environment->get_monotonic_time() - load_start_time) / 1.0s;
  environment->stop();

  const size_t record_count = print_latencies("commit", producers);
  const size_t delivered_count = print_latencies("delivery", progress);
  fmt::print("start {} ms, {:.0f} records/s, {:.0f} batches/s per reader, {:.1f} cores\n",
             (load_start_time - start_time) / 1ms, record_count / seconds,
             progress.empty() ? 0 : progress.front().batch_count / seconds, std::clock() / seconds / CLOCKS_PER_SEC);
  return readers.empty() || delivered_count == record_count;
}

}  // namespace
}  // namespace sidedb

int main(int argument_count, char** arguments) {
  sidedb::Options options;
  CLI::App parser("Benchmark of the replicated log");
  parser.add_option("--dir", options.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  parser.add_option("--base-port", options.base_port, "First of 3 free loopback ports per node")->required();
  parser.add_option("--log-nodes", options.log_node_count)->check(CLI::PositiveNumber);
  parser.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  parser.add_option("--readers", options.reader_count);
  parser.add_option("--rate", options.records_per_second)->check(CLI::PositiveNumber);
  parser.add_option("--row-bytes", options.row_bytes);
  parser.add_option("--seconds", options.duration_seconds);
  CLI11_PARSE(parser, argument_count, arguments);
  spdlog::set_level(spdlog::level::warn);
  const bool is_correct = sidedb::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
  return is_correct ? 0 : 1;
}
