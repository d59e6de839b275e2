#include "page_server/replicas/memtable_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "catalog/log_record.h"

namespace sidedb {
namespace {

// A server that keeps up with the log rarely has more, so it spends no CPU on waking threads.
constexpr size_t kMinimumMutationsPerThread = 1024;
// Bounds the memory for a large transaction.
constexpr size_t kMaximumBatchMutations = 65'536;

}  // namespace

struct MemtableWriter::Batch {
  struct ReplicaMutations {
    const Replica* replica = nullptr;
    std::vector<std::pair<Lsn, Mutation>> mutations;  // in log order
  };

  std::vector<ReplicaMutations> groups;
  absl::flat_hash_map<const Replica*, size_t> group_indexes;
  size_t mutation_count = 0;
  std::atomic<size_t> started_count = 0;
  std::atomic<size_t> finished_count = 0;

  void add_mutation(const Replica& replica, Lsn lsn, const Mutation& mutation) {
    const auto [entry, is_new] = group_indexes.try_emplace(&replica, groups.size());
    if (is_new) groups.push_back({&replica});
    groups[entry->second].mutations.emplace_back(lsn, mutation);
    ++mutation_count;
  }

  void insert_remaining_groups() {
    for (size_t index = started_count++; index < groups.size(); index = started_count++) {
      const auto& [replica, mutations] = groups[index];
      for (const auto& [lsn, mutation] : mutations) {
        replica->active_memtable->insert_version(mutation.key, mutation.kind, lsn, mutation.row);
        replica->request_meter->add_mutation();
      }
      if (++finished_count == groups.size()) finished_count.notify_one();
    }
  }
};

MemtableWriter::MemtableWriter(size_t thread_count)
    : thread_count_(thread_count),
      pool_(get_environment().create_thread_pool("apply-insert", std::max<size_t>(thread_count, 2) - 1,
                                                 Priority::kForeground)) {}

void MemtableWriter::insert_records(const ServerView& view, std::span<const FilteredRecord> records) {
  auto batch = std::make_shared<Batch>();
  for (const FilteredRecord& record : records) {
    MutationReader reader(record.mutations);
    for (Mutation mutation; reader.read_next(mutation);) {
      const Replica* replica = view.find_replica_of_key(mutation.map, mutation.key);
      if (!replica || record.lsn <= replica->flushed_lsn || replica->is_abandoned) continue;
      batch->add_mutation(*replica, record.lsn, mutation);
      if (batch->mutation_count == kMaximumBatchMutations)
        insert_batch(std::exchange(batch, std::make_shared<Batch>()));
    }
    SIDEDB_CHECK(!reader.has_failed(), "the committed record at LSN {} is malformed", record.lsn);
  }
  insert_batch(batch);
}

void MemtableWriter::insert_batch(const std::shared_ptr<Batch>& batch) {
  const size_t group_count = batch->groups.size();
  const size_t thread_count =
      std::min({thread_count_, group_count, batch->mutation_count / kMinimumMutationsPerThread});
  for (size_t i = 1; i < thread_count; ++i) pool_.post([batch] { batch->insert_remaining_groups(); });
  batch->insert_remaining_groups();
  for (size_t count = batch->finished_count; count < group_count; count = batch->finished_count)
    batch->finished_count.wait(count);
}

}  // namespace sidedb
