#include "duckdb_adapter/query_resources.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <duckdb/common/local_file_system.hpp>
#include <duckdb/common/virtual_file_system.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/main/embedder_hooks.hpp>
#include <duckdb/storage/buffer/buffer_pool.hpp>
#include <duckdb/storage/standard_buffer_manager.hpp>

#include "duckdb_adapter/errors.h"
#include "protocol/spill_errors.h"
#include "runtime/bulk_pacing.h"
#include "runtime/crash_reporting.h"
#include "runtime/file_system.h"
#include "runtime/memory_account.h"
#include "runtime/memory_pressure.h"
#include "runtime/paced_writeback.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

// Smaller blocks have only a limit for each query. A vector's strings are in blocks that double in size.
constexpr size_t kLargeBlockBytes = size_t{256} << 10;
// A query that has spilled less is not the one that filled the disk.
constexpr uint64_t kSmallSpillBytes = uint64_t{16} << 20;
// The other queries may exceed a limit by this much.
constexpr uint64_t kOverdraftBytes = uint64_t{128} << 20;
// Blocks and session memory together may exceed memory_bytes by this much, so that a query which fills the buffer
// manager has room for its vectors.
constexpr uint64_t kTotalMarginBytes = uint64_t{256} << 20;

// Eviction starts this far below the total limit, because other threads allocate meanwhile.
constexpr uint64_t kEvictionMarginBytes = uint64_t{64} << 20;

// Below this share of memory_bytes, a plan without aggregate states would fail too.
constexpr uint64_t kLargeStatesDivisor = 32;

// The resident size is checked whenever this much has been freed.
constexpr uint64_t kPurgeIntervalBytes = uint64_t{32} << 20;
constexpr const char* kObserverKey = "sidedb_resources";

// The large blocks that the buffer manager has created for one query. Thread-safe.
class ManagedBlocks {
 public:
  void add_block(const duckdb::shared_ptr<duckdb::BlockHandle>& block) {
    const std::scoped_lock lock(mutex_);
    if (blocks_.size() == blocks_.capacity()) {
      std::erase_if(blocks_, [](const auto& other) { return other.expired(); });
      blocks_.reserve(2 * blocks_.size());
    }
    blocks_.emplace_back(block);
  }

  // Those that are in memory, and that the buffer manager can spill.
  uint64_t count_evictable_bytes() {
    const std::scoped_lock lock(mutex_);
    uint64_t size_bytes = 0;
    for (const auto& weak_block : blocks_) {
      if (const auto block = weak_block.lock(); block && block->CanUnload()) size_bytes += block->GetMemoryUsage();
    }
    return size_bytes;
  }

 private:
  std::mutex mutex_;
  std::vector<duckdb::weak_ptr<duckdb::BlockHandle>> blocks_;
};

struct QueryUsage {
  // Only during one of the query's tasks.
  bool is_interrupted() const { return context.interrupted; }

  void interrupt_query(const Error& error) {
    const std::scoped_lock lock(interrupt_mutex);
    if (interrupt) interrupt(error);
  }

  const duckdb::ClientContext& context;
  const bool spills_early;     // see QueryRequest
  QueryInterrupter interrupt;  // empty once the connection is closed
  std::mutex interrupt_mutex;
  std::atomic<uint64_t> transferred_bytes = 0;  // the part of its large blocks for which its session accounts
  std::atomic<uint64_t> spilled_bytes = 0;      // written by its tasks, which may evict the blocks of other queries
  std::atomic<uint64_t> small_block_bytes = 0;
  std::atomic<uint64_t> state_bytes = 0;  // see reserve_state_memory()
  std::atomic<bool> has_excess_small_blocks = false;
  std::atomic<bool> is_streaming = false;
  ManagedBlocks managed_blocks;
};
using UsagePointer = std::shared_ptr<QueryUsage>;

// Of the tasks that run on this thread, the innermost last.
thread_local std::vector<UsagePointer> running_tasks;
// The buffer manager is evicting blocks on this thread, for which it allocates buffers.
constinit thread_local bool is_evicting = false;
// Subjects one of DuckDB's own threads to the bulk budget while it runs a task.
thread_local std::optional<PacedJob> library_job;

UsagePointer get_current_usage() { return running_tasks.empty() ? nullptr : running_tasks.back(); }

void check_task_interrupt() {
  if (!running_tasks.empty() && running_tasks.back()->is_interrupted()) throw duckdb::InterruptException();
}

void track_managed_block(const duckdb::shared_ptr<duckdb::BlockHandle>& block) {
  if (const UsagePointer usage = get_current_usage(); usage && block->GetMemoryUsage() >= kLargeBlockBytes)
    usage->managed_blocks.add_block(block);
}

const bool kHasRegisteredHooks = [] {
  duckdb::embedder_hooks.on_execution_step = check_task_interrupt;
  duckdb::embedder_hooks.on_new_block = track_managed_block;
  return true;
}();

// Precedes each small block, which is thereby attributed to its query without a lock.
class alignas(std::max_align_t) SmallBlockHeader {
 public:
  static duckdb::data_ptr_t allocate_block(uint64_t size_bytes) {
    duckdb::data_ptr_t header = duckdb::Allocator::DefaultAllocate(nullptr, sizeof(SmallBlockHeader) + size_bytes);
    new (header) SmallBlockHeader(size_bytes);
    return header + sizeof(SmallBlockHeader);
  }

  static void free_block(duckdb::data_ptr_t block) {
    auto* const header = reinterpret_cast<SmallBlockHeader*>(block) - 1;
    const uint64_t size_bytes = header->size_bytes_;
    if (header->owner_) header->owner_->small_block_bytes -= size_bytes;
    std::destroy_at(header);
    duckdb::Allocator::DefaultFree(nullptr, block - sizeof(SmallBlockHeader), sizeof(SmallBlockHeader) + size_bytes);
  }

 private:
  explicit SmallBlockHeader(uint64_t size_bytes) : size_bytes_(size_bytes) {
    if (owner_) owner_->small_block_bytes += size_bytes;
  }

  const UsagePointer owner_ = get_current_usage();
  const uint64_t size_bytes_;
};

// The large blocks of the buffer manager and of vectors.
class BlockLedger {
 public:
  explicit BlockLedger(const QueryEngineOptions& options)
      : memory_bytes_(options.memory_bytes),
        cache_bytes_(options.cache_bytes),
        session_memory_(options.session_memory) {}

  duckdb::data_ptr_t allocate_block(uint64_t size_bytes) {
    if (size_bytes < kLargeBlockBytes) return allocate_small_block(size_bytes);
    UsagePointer owner = get_current_usage();
    reserve_bytes(owner, size_bytes);
    absl::Cleanup release_after_failure = [&] { release_bytes(owner, size_bytes); };
    duckdb::data_ptr_t block = duckdb::Allocator::DefaultAllocate(nullptr, size_bytes);
    std::move(release_after_failure).Cancel();
    const std::scoped_lock lock(mutex_);
    blocks_.emplace(block, Block{std::move(owner), size_bytes});
    return block;
  }

  // Throws at the limit.
  void reserve_bytes(const UsagePointer& owner, uint64_t size_bytes) {
    if (owner && !is_evicting) evict_excess_blocks(size_bytes);
    const std::scoped_lock lock(mutex_);
    if (!is_evicting) check_limits(owner, size_bytes);
    used_bytes_ += size_bytes;
    bytes_by_owner_[owner] += size_bytes;
  }

  void release_bytes(const UsagePointer& owner, uint64_t size_bytes) {
    const std::scoped_lock lock(mutex_);
    subtract_bytes(owner, size_bytes);
  }

  void free_block(duckdb::data_ptr_t block, uint64_t size_bytes) {
    if (size_bytes < kLargeBlockBytes) return SmallBlockHeader::free_block(block);
    {
      const std::scoped_lock lock(mutex_);
      if (const auto entry = blocks_.extract(block)) subtract_bytes(entry.mapped().owner, entry.mapped().size_bytes);
    }
    duckdb::Allocator::DefaultFree(nullptr, block, size_bytes);
    // DuckDB's jemalloc keeps the free pages of each thread's arena until that thread allocates again.
    const bool is_check_due = (freed_bytes_ += size_bytes) % kPurgeIntervalBytes < size_bytes;
    if (is_check_due && read_anonymous_resident_bytes() > memory_bytes_) duckdb::Allocator::FlushAll();
  }

  uint64_t get_owned_bytes(const UsagePointer& owner) {
    const std::scoped_lock lock(mutex_);
    const auto entry = bytes_by_owner_.find(owner);
    return entry == bytes_by_owner_.end() ? 0 : entry->second;
  }

  // Whether another running query holds more than twice as much as owner, which is null outside a task.
  bool has_much_larger_query(const UsagePointer& owner) {
    const uint64_t owned_bytes = get_owned_bytes(owner);
    const std::scoped_lock lock(mutex_);
    return find_largest_query().second > 2 * owned_bytes;
  }

  // Whether the running queries other than owner hold more than a quarter of memory_bytes.
  bool is_contended(const UsagePointer& owner) {
    return get_running_bytes() > get_owned_bytes(owner) -
                                     std::min<uint64_t>(get_owned_bytes(owner), owner->transferred_bytes) +
                                     memory_bytes_ / 4;
  }

  // What the total limit leaves for the blocks of running queries.
  uint64_t compute_available_bytes() const {
    return get_total_limit() - std::min(get_total_limit(), get_session_bytes() + other_bytes);
  }

  // The bytes that should be evicted before size_bytes are allocated.
  uint64_t compute_excess_bytes(uint64_t size_bytes) const {
    const uint64_t required_bytes = get_running_bytes() + size_bytes;
    return required_bytes - std::min(required_bytes, compute_available_bytes());
  }

  // For small blocks, and for session memory that has grown while no query allocated a large one.
  void enforce_total_limit() {
    // If the disk is full, a query or a session must fail instead.
    std::ignore = catch_errors([this]() -> Status {
      evict_excess_blocks(0);
      return Ok{};
    });
    std::vector<UsagePointer> queries;
    {
      const std::scoped_lock lock(mutex_);
      queries.swap(queries_to_interrupt_);
      if (queries.empty() && !reserve_total_memory(0)) queries.push_back(find_largest_query().first);
    }
    for (const UsagePointer& query : queries) {
      if (query) query->interrupt_query(make_limit_error(query));
    }
  }

  // The resident memory for which nothing else accounts, such as batches in flight, plans and free parts of heap pages.
  // It may never shrink, so it takes at most half of memory_bytes from the blocks.
  uint64_t measure_uncounted_bytes() const {
    const uint64_t resident_bytes = read_anonymous_resident_bytes();
    const uint64_t counted_bytes = get_running_bytes() + get_session_bytes() + cache_bytes_;
    return std::min(resident_bytes - std::min(resident_bytes, counted_bytes),
                    kTotalMarginBytes - kEvictionMarginBytes + memory_bytes_ / 2);
  }

  bool is_enforcement_due() {
    const std::scoped_lock lock(mutex_);
    return !queries_to_interrupt_.empty() || compute_excess_bytes(0) > 0;
  }

  // The part of the blocks for which sessions account. It raises the limits other than the total one.
  std::atomic<uint64_t> transferred_bytes = 0;
  // See QueryEngine::set_other_memory().
  std::atomic<uint64_t> other_bytes = 0;
  std::function<void(uint64_t size_bytes)> evict_blocks;  // the buffer pool sets it

 private:
  struct Block {
    UsagePointer owner;  // null outside a task
    uint64_t size_bytes = 0;
  };

  uint64_t get_total_limit() const { return memory_bytes_ + kTotalMarginBytes; }
  uint64_t get_session_bytes() const { return session_memory_ == nullptr ? 0 : session_memory_->get_size_bytes(); }
  uint64_t get_running_bytes() const {
    const uint64_t size_bytes = used_bytes_;
    return size_bytes - std::min<uint64_t>(size_bytes, transferred_bytes);
  }

  // It does not throw at the limit, because some of DuckDB's destructors create vectors.
  duckdb::data_ptr_t allocate_small_block(uint64_t size_bytes) {
    if (!running_tasks.empty() && running_tasks.back()->small_block_bytes > get_total_limit() &&
        !running_tasks.back()->has_excess_small_blocks.exchange(true)) {
      const std::scoped_lock lock(mutex_);
      queries_to_interrupt_.push_back(running_tasks.back());
    }
    return SmallBlockHeader::allocate_block(size_bytes);
  }

  void evict_excess_blocks(uint64_t size_bytes) const {
    if (const uint64_t excess_bytes = compute_excess_bytes(size_bytes + kEvictionMarginBytes); excess_bytes > 0)
      evict_blocks(excess_bytes);
  }

  // The methods below require mutex_.

  void subtract_bytes(const UsagePointer& owner, uint64_t size_bytes) {
    used_bytes_ -= size_bytes;
    const uint64_t remaining_bytes = bytes_by_owner_[owner] -= size_bytes;
    if (remaining_bytes == 0) bytes_by_owner_.erase(owner);
  }

  // The owner of the most bytes for which no session accounts, and their number.
  std::pair<UsagePointer, uint64_t> find_largest_query() const {
    std::pair<UsagePointer, uint64_t> largest;
    for (const auto& [owner, owned_bytes] : bytes_by_owner_) {
      const uint64_t size_bytes = owned_bytes - (owner ? std::min<uint64_t>(owned_bytes, owner->transferred_bytes) : 0);
      if (size_bytes > largest.second) largest = {owner, size_bytes};
    }
    return largest;
  }

  // Whether size_bytes more fit within the total limit, if need be at the expense of sessions that are larger than
  // every query. Running queries may take up to half of memory_bytes from sessions of any size.
  bool reserve_total_memory(uint64_t size_bytes) const {
    const uint64_t running_bytes = get_running_bytes() + size_bytes;
    const uint64_t total_bytes = running_bytes + get_session_bytes();
    if (total_bytes <= get_total_limit()) return true;
    const uint64_t minimum_session_bytes =
        running_bytes <= memory_bytes_ / 2 ? 0 : std::max(find_largest_query().second, size_bytes);
    return session_memory_ != nullptr &&
           session_memory_->reclaim_bytes(total_bytes - get_total_limit(), minimum_session_bytes);
  }

  // The buffer manager keeps its blocks within memory_bytes, and vectors get at most as much again.
  void check_limits(const UsagePointer& owner, uint64_t size_bytes) const {
    const uint64_t running_bytes = get_running_bytes() + size_bytes;
    if (running_bytes <= 2 * memory_bytes_ && reserve_total_memory(size_bytes)) return;
    const auto [largest_owner, largest_bytes] = find_largest_query();
    const bool is_within_overdraft = running_bytes <= 2 * memory_bytes_ + kOverdraftBytes &&
                                     running_bytes + get_session_bytes() <= get_total_limit() + kOverdraftBytes;
    if (largest_owner == owner || largest_bytes == 0 || !is_within_overdraft) throw_error(make_limit_error(owner));
  }

  Error make_limit_error(const UsagePointer& query) const {
    Error error = make_error(ErrorCode::kOutOfMemory,
                             "the buffers and the values of the rows in progress exceed memory_bytes ({}) of the scan "
                             "worker, whose sessions and cursors hold {} bytes",
                             memory_bytes_, get_session_bytes());
    error.hint = "Each thread holds the results of an expression for 2,048 rows. Compute shorter values.";
    const bool has_large_states = query && query->state_bytes >= memory_bytes_ / kLargeStatesDivisor;
    return has_large_states ? add_reason(std::move(error), kAggregateStatesTooLarge) : error;
  }

  const uint64_t memory_bytes_;
  const uint64_t cache_bytes_;
  MemoryPool* const session_memory_;
  std::atomic<uint64_t> freed_bytes_ = 0;
  std::mutex mutex_;
  std::atomic<uint64_t> used_bytes_ = 0;  // written under mutex_
  std::vector<UsagePointer> queries_to_interrupt_;
  absl::flat_hash_map<UsagePointer, uint64_t> bytes_by_owner_;
  absl::flat_hash_map<duckdb::data_ptr_t, Block> blocks_;
};

// Connects a duckdb::Allocator to a ledger.
struct LedgerAllocation final : duckdb::PrivateAllocatorData {
  explicit LedgerAllocation(std::shared_ptr<BlockLedger> shared_ledger) : ledger(std::move(shared_ledger)) {}

  static duckdb::unique_ptr<duckdb::Allocator> create_allocator(std::shared_ptr<BlockLedger> ledger) {
    return duckdb::make_uniq<duckdb::Allocator>(allocate_block, free_block, reallocate_block,
                                                duckdb::make_uniq<LedgerAllocation>(std::move(ledger)));
  }
  static duckdb::data_ptr_t allocate_block(PrivateAllocatorData* data, duckdb::idx_t size) {
    return static_cast<LedgerAllocation*>(data)->ledger->allocate_block(size);
  }
  static void free_block(PrivateAllocatorData* data, duckdb::data_ptr_t block, duckdb::idx_t size) {
    static_cast<LedgerAllocation*>(data)->ledger->free_block(block, size);
  }
  static duckdb::data_ptr_t reallocate_block(PrivateAllocatorData* data, duckdb::data_ptr_t block,
                                             duckdb::idx_t old_size, duckdb::idx_t size) {
    duckdb::data_ptr_t new_block = allocate_block(data, size);
    std::memcpy(new_block, block, std::min(old_size, size));
    free_block(data, block, old_size);
    return new_block;
  }

  const std::shared_ptr<BlockLedger> ledger;
};

struct LedgerBufferPool final : duckdb::BufferPool {
  LedgerBufferPool(const duckdb::DBConfigOptions& options, std::shared_ptr<BlockLedger> shared_ledger)
      : BufferPool(options.maximum_memory, options.buffer_manager_track_eviction_timestamps,
                   options.allocator_bulk_deallocation_flush_threshold),
        ledger(std::move(shared_ledger)) {
    ledger->evict_blocks = [this](uint64_t size_bytes) {
      const uint64_t used_bytes = GetUsedMemory();
      evict_to_limit(duckdb::MemoryTag::EXTENSION, 0, used_bytes - std::min(used_bytes, size_bytes));
    };
  }

  // An operator reserves less, and so spills earlier, while sessions hold memory.
  duckdb::idx_t GetQueryMaxMemory() const override {
    const UsagePointer usage = get_current_usage();
    const double share = usage && usage->spills_early ? 0
                                                      : static_cast<double>(ledger->compute_available_bytes()) /
                                                            static_cast<double>(GetMaxMemory());
    return static_cast<duckdb::idx_t>(static_cast<double>(BufferPool::GetQueryMaxMemory()) *
                                      std::clamp(share, 0.25, 1.0));
  }

  // It reuses no evicted buffer, which the ledger would still attribute to its previous query.
  EvictionResult EvictBlocks(duckdb::MemoryTag tag, duckdb::idx_t size_bytes, duckdb::idx_t limit_bytes,
                             duckdb::unique_ptr<duckdb::FileBuffer>* /*reusable_buffer*/) override {
    limit_bytes += ledger->transferred_bytes;
    EvictionResult result = evict_to_limit(tag, size_bytes, limit_bytes);
    if (result.success) return result;
    const UsagePointer usage = get_current_usage();
    const bool is_contended = usage && ledger->is_contended(usage);
    const bool has_priority = is_contended && usage->is_streaming;
    if (has_priority || ledger->has_much_larger_query(usage)) {
      EvictionResult overdraft = evict_to_limit(tag, size_bytes, limit_bytes + kOverdraftBytes);
      if (overdraft.success) return overdraft;
    }
    if (!is_contended) return result;
    Error error =
        make_error(ErrorCode::kOutOfMemory, "other queries use the buffers of the scan worker; its memory_bytes is {}",
                   GetMaxMemory());
    error.hint = "Retry the statement.";
    throw_error(add_reason(std::move(error), kBuffersContended));
  }

  EvictionResult evict_to_limit(duckdb::MemoryTag tag, duckdb::idx_t size_bytes, duckdb::idx_t limit_bytes) {
    const absl::Cleanup restore = [previous = std::exchange(is_evicting, true)] { is_evicting = previous; };
    return BufferPool::EvictBlocks(tag, size_bytes, limit_bytes, nullptr);
  }

  const std::shared_ptr<BlockLedger> ledger;
};

class TaskObserver final : public duckdb::ClientContextState {
 public:
  TaskObserver(const duckdb::ClientContext& context, QueryInterrupter interrupt, bool spills_early)
      : usage_(std::make_shared<QueryUsage>(context, spills_early, std::move(interrupt))) {}
  ~TaskObserver() override {
    if (ledger_) ledger_->transferred_bytes -= usage_->transferred_bytes;
  }

  void stop_interrupts() {
    const std::scoped_lock lock(usage_->interrupt_mutex);
    usage_->interrupt = nullptr;
  }

  void mark_as_streaming() { usage_->is_streaming = true; }

  // Calls must not overlap.
  uint64_t transfer_memory(std::shared_ptr<BlockLedger> ledger, uint64_t maximum_bytes) {
    ledger_ = std::move(ledger);
    // In this order, a block that is evicted meanwhile does not count as pinned.
    const uint64_t evictable_bytes = usage_->managed_blocks.count_evictable_bytes();
    const uint64_t pinned_bytes = std::max(ledger_->get_owned_bytes(usage_), evictable_bytes) - evictable_bytes;
    const uint64_t size_bytes = std::min(pinned_bytes, maximum_bytes);
    ledger_->transferred_bytes += size_bytes - usage_->transferred_bytes.exchange(size_bytes);
    return std::min(pinned_bytes + usage_->small_block_bytes, maximum_bytes);
  }

  void OnTaskStart(duckdb::ClientContext& context) override {
    install_signal_stack();  // DuckDB starts threads of its own
    set_pause_interrupt(&context.interrupted);
    running_tasks.push_back(usage_);
    if (class_state_ != nullptr && !is_paced_thread()) library_job.emplace(*class_state_, *executor_);
  }
  void OnTaskStop(duckdb::ClientContext& /*context*/) override {
    running_tasks.pop_back();
    if (running_tasks.empty()) library_job.reset();
    set_pause_interrupt(running_tasks.empty() ? nullptr : &running_tasks.back()->context.interrupted);
  }

 private:
  const UsagePointer usage_;
  std::shared_ptr<BlockLedger> ledger_;  // null before transfer_memory()
  // Of the thread that has created the connection.
  BulkClassState* const class_state_ = get_current_class_state();
  Executor* const executor_ = Executor::current;
};

// DuckDB writes only spill files. The free space is that of the disk, so all nodes on it share one reserve.
class SpillFileSystem final : public duckdb::LocalFileSystem {
 public:
  explicit SpillFileSystem(const QueryEngineOptions& options)
      : directory_(options.spill_directory), reserved_disk_bytes_(options.reserved_disk_bytes) {}

  using LocalFileSystem::Write;
  void Write(duckdb::FileHandle& file, void* buffer, int64_t size_bytes, duckdb::idx_t offset) override {
    const UsagePointer usage = get_current_usage();
    const bool is_small_query = usage && (usage->spilled_bytes += size_bytes) < kSmallSpillBytes;
    const uint64_t overdraft_bytes = is_small_query ? std::min(kOverdraftBytes, reserved_disk_bytes_ / 8) : 0;
    const uint64_t free_bytes = get_or_throw(get_system_file_system().get_free_bytes(directory_));
    if (free_bytes + overdraft_bytes < reserved_disk_bytes_ + size_bytes) {
      throw_error(
          add_reason(make_error(ErrorCode::kDiskFull,
                                "the query cannot spill: directory {} has {} bytes free; reserved_disk_bytes is {}",
                                directory_, free_bytes, reserved_disk_bytes_),
                     kSpillDiskFull));
    }
    const auto write = [&] {
      return catch_errors([&]() -> Status {
        LocalFileSystem::Write(file, buffer, size_bytes, offset);
        return Ok{};
      });
    };
    // A query that has been interrupted must end without waiting for the disk's schedule.
    get_or_throw(usage && usage->is_interrupted() ? write()
                                                  : writeback_.run_write(file.path, offset, size_bytes, write));
  }

  // Freeing many blocks at once stalls some disks. DuckDB reuses the end of a file, and removes it once it is unused.
  void Truncate(duckdb::FileHandle& file, int64_t size_bytes) override {
    if (is_space_short()) LocalFileSystem::Truncate(file, size_bytes);
  }

  void RemoveFile(const std::string& path, duckdb::optional_ptr<duckdb::FileOpener> opener) override {
    if (is_space_short() || !get_system_file_system().remove_path(path)) LocalFileSystem::RemoveFile(path, opener);
  }

 private:
  bool is_space_short() const {
    const Result<uint64_t> free_bytes = get_system_file_system().get_free_bytes(directory_);
    return !free_bytes || *free_bytes / 2 < reserved_disk_bytes_;
  }

  const PacedWriteback writeback_;
  const std::string directory_;
  const uint64_t reserved_disk_bytes_;
};

const std::shared_ptr<BlockLedger>& get_ledger(duckdb::DatabaseInstance& database) {
  return static_cast<LedgerBufferPool&>(database.GetBufferPool()).ledger;
}

}  // namespace

void limit_query_resources(duckdb::DBConfig& config, const QueryEngineOptions& options) {
  const auto ledger = std::make_shared<BlockLedger>(options);
  config.allocator = LedgerAllocation::create_allocator(ledger);
  // Vectors outside a chunk refer to the allocator of the process, which therefore is replaced only once.
  [[maybe_unused]] static const auto kAllocator = duckdb::Allocator::DefaultAllocatorReference() =
      LedgerAllocation::create_allocator(ledger);
  config.buffer_pool = duckdb::make_shared_ptr<LedgerBufferPool>(config.options, ledger);
  config.file_system = duckdb::make_uniq<duckdb::VirtualFileSystem>(duckdb::make_uniq<SpillFileSystem>(options));
  // DuckDB's own limit would be the free space at the first spill, for the life of the process.
  config.options.maximum_swap_space = std::numeric_limits<int64_t>::max();
}

bool set_other_memory(duckdb::DatabaseInstance& database, uint64_t size_bytes) {
  BlockLedger& ledger = *get_ledger(database);
  ledger.other_bytes = std::max(size_bytes, ledger.measure_uncounted_bytes());
  return ledger.is_enforcement_due();
}

void enforce_memory_limit(duckdb::DatabaseInstance& database) { get_ledger(database)->enforce_total_limit(); }

void track_query_resources(duckdb::ClientContext& context, QueryInterrupter interrupt, bool spills_early) {
  context.config.spills_early = spills_early;
  context.registered_state->Insert(kObserverKey,
                                   duckdb::make_shared_ptr<TaskObserver>(context, std::move(interrupt), spills_early));
}

void mark_query_as_streaming(duckdb::ClientContext& context) {
  context.registered_state->Get<TaskObserver>(kObserverKey)->mark_as_streaming();
}

void stop_query_interrupts(duckdb::ClientContext& context) {
  context.registered_state->Get<TaskObserver>(kObserverKey)->stop_interrupts();
}

std::shared_ptr<void> reserve_state_memory(uint64_t size_bytes) {
  const UsagePointer owner = get_current_usage();
  if (!owner) return nullptr;
  const std::shared_ptr<BlockLedger>& ledger = get_ledger(*owner->context.db);
  ledger->reserve_bytes(owner, size_bytes);
  owner->state_bytes += size_bytes;
  return {nullptr, [ledger, owner, size_bytes](void* /*null*/) {
            owner->state_bytes -= size_bytes;
            ledger->release_bytes(owner, size_bytes);
          }};
}

uint64_t transfer_query_memory(duckdb::ClientContext& context, uint64_t maximum_bytes) {
  return context.registered_state->Get<TaskObserver>(kObserverKey)
      ->transfer_memory(get_ledger(*context.db), maximum_bytes);
}

}  // namespace sidedb
