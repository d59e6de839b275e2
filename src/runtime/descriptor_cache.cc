#include "runtime/descriptor_cache.h"

#include <optional>

#include "runtime/future.h"

namespace sidedb {

// The state of one open file. Its mutex is locked before the cache's, except by try_evict_descriptor().
class DescriptorCache::Entry : public std::enable_shared_from_this<Entry> {
 public:
  Entry(DescriptorCache& cache, std::string path, OpenMode mode)
      : cache_(cache), mode_(is_creating_mode(mode) ? OpenMode::kReadWrite : mode), path_(std::move(path)) {}
  Entry(const Entry&) = delete;

  ~Entry() {
    const std::scoped_lock lock(cache_.mutex_);
    if (is_retained_) {
      --cache_.retained_count_;
    } else {
      unregister_path();
    }
    leave_queue();
  }

  // Called once, after the constructor.
  void register_file(Descriptor descriptor) {
    const std::scoped_lock lock(mutex_);
    set_descriptor(std::move(descriptor));
    const std::scoped_lock cache_lock(cache_.mutex_);
    cache_.entries_by_path_.emplace(path_, this);
  }

  Result<Descriptor> acquire_descriptor() {
    const std::scoped_lock lock(mutex_);
    was_used_ = true;
    if (!descriptor_) [[unlikely]]
      SIDEDB_TRY(reopen_file());
    return descriptor_;
  }

  // Null if acquire_descriptor() could wait for the disk.
  Descriptor try_acquire_descriptor() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) return nullptr;
    was_used_ = true;
    return descriptor_;
  }

  // Keeps a descriptor for the rest of the entry's life.
  Status retain_descriptor() {
    const std::scoped_lock lock(mutex_);
    if (is_retained_) return Ok{};
    if (!descriptor_) {
      SIDEDB_TRY(check_retained_count());
      // A file that cannot be opened has nothing left to keep, and must not prevent its own removal.
      if (Status status = reopen_file(); !status) return status.has_error(ErrorCode::kDataCorrupted) ? Ok{} : status;
    }
    const std::scoped_lock cache_lock(cache_.mutex_);
    unregister_path();
    leave_queue();
    is_retained_ = true;
    ++cache_.retained_count_;
    return Ok{};
  }

  // The path is source, or is in the directory tree at source.
  void replace_path_prefix(const std::string& source, const std::string& destination) {
    const std::scoped_lock lock(mutex_);
    const std::scoped_lock cache_lock(cache_.mutex_);
    if (is_retained_) return;
    unregister_path();
    path_.replace(0, source.size(), destination);
    cache_.entries_by_path_.emplace(path_, this);
  }

  // The caller holds the cache's mutex. Null if the file is in use, or has been used since the previous call.
  Descriptor try_evict_descriptor() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || descriptor_.use_count() > 1 || std::exchange(was_used_, false)) return nullptr;
    leave_queue();
    return std::move(descriptor_);
  }

 private:
  Status reopen_file() {
    Result<std::unique_ptr<File>> file = cache_.base_.open_file(path_, mode_, Caching::kDirect);
    if (file.has_error(ErrorCode::kUndefinedFile)) {
      return Error{ErrorCode::kDataCorrupted, file.get_error().message, path_};
    }
    SIDEDB_TRY(file);
    set_descriptor(*std::move(file));
    return Ok{};
  }

  void set_descriptor(Descriptor descriptor) {
    std::vector<Descriptor> evicted;
    const std::scoped_lock cache_lock(cache_.mutex_);
    evicted = cache_.evict_descriptors();
    descriptor_ = std::move(descriptor);
    queue_position_ = cache_.eviction_queue_.insert(cache_.eviction_queue_.end(), this);
  }

  Status check_retained_count() const {
    const std::scoped_lock cache_lock(cache_.mutex_);
    if (cache_.retained_count_ < cache_.capacity_) return Ok{};
    return make_error(ErrorCode::kInsufficientResources, "cannot remove {} yet: it and {} removed files are still open",
                      path_, cache_.retained_count_);
  }

  // The caller of these two holds the cache's mutex.
  void leave_queue() {
    if (queue_position_) cache_.eviction_queue_.erase(*std::exchange(queue_position_, std::nullopt));
  }
  void unregister_path() {
    const auto [begin, end] = cache_.entries_by_path_.equal_range(path_);
    cache_.entries_by_path_.erase(std::find_if(begin, end, [&](const auto& other) { return other.second == this; }));
  }

  DescriptorCache& cache_;
  const OpenMode mode_;
  std::mutex mutex_;
  std::string path_;
  Descriptor descriptor_;  // null after an eviction
  bool was_used_ = false;
  bool is_retained_ = false;
  std::optional<std::list<Entry*>::iterator> queue_position_;  // under the cache's mutex
};

class DescriptorCache::CachedFile final : public File {
 public:
  explicit CachedFile(EntryPointer entry) : entry_(std::move(entry)) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override { return call(&File::read, offset, buffer); }
  Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) override {
    Descriptor descriptor = entry_->try_acquire_descriptor();
    if (!descriptor) {
      // open() may read the directory and the inode from the disk, which would delay the loop's other reads.
      thread_local Executor& pool = get_environment().create_thread_pool("file-open", 1, Priority::kInteractive);
      SIDEDB_CO_ASSIGN(descriptor, co_await run_blocking(pool, [this] { return entry_->acquire_descriptor(); }));
    }
    co_return co_await descriptor->read_async(offset, buffer);
  }
  Status write(uint64_t offset, std::string_view bytes) override { return call(&File::write, offset, bytes); }
  // A sync covers the writes through all descriptors of the file, and a direct write has reported its own error.
  Status sync() override { return call(&File::sync); }
  Status truncate(uint64_t size) override { return call(&File::truncate, size); }
  Result<uint64_t> get_size() override { return call(&File::get_size); }

 private:
  template <typename T, typename... Arguments>
  Result<T> call(Result<T> (File::*method)(Arguments...), Arguments... arguments) {
    SIDEDB_ASSIGN(const Descriptor descriptor, entry_->acquire_descriptor());
    return (*descriptor.*method)(arguments...);
  }

  EntryPointer entry_;
};

Result<std::unique_ptr<File>> DescriptorCache::open_file(const std::string& path, OpenMode mode, Caching caching) {
  SIDEDB_ASSIGN(std::unique_ptr<File> file, base_.open_file(path, mode, caching));
  if (caching != Caching::kDirect) return file;
  auto entry = std::make_shared<Entry>(*this, path, mode);
  entry->register_file(std::move(file));
  return std::make_unique<CachedFile>(std::move(entry));
}

Status DescriptorCache::rename_file(const std::string& source, const std::string& destination) {
  SIDEDB_TRY(retain_descriptors(destination));
  const std::vector<EntryPointer> entries = list_entries(source);
  std::vector<Descriptor> descriptors;  // so that no file is opened by its old path meanwhile
  for (const EntryPointer& entry : entries) {
    SIDEDB_ASSIGN(descriptors.emplace_back(), entry->acquire_descriptor());
  }
  SIDEDB_TRY(base_.rename_file(source, destination));
  for (const EntryPointer& entry : entries) entry->replace_path_prefix(source, destination);
  return Ok{};
}

Status DescriptorCache::remove_path(const std::string& path) {
  SIDEDB_TRY(retain_descriptors(path));
  return base_.remove_path(path);
}

std::vector<DescriptorCache::EntryPointer> DescriptorCache::list_entries(const std::string& path) {
  std::vector<EntryPointer> entries;
  const std::scoped_lock lock(mutex_);
  for (auto found = entries_by_path_.lower_bound(path);
       found != entries_by_path_.end() && found->first.starts_with(path); ++found) {
    if (found->first.size() > path.size() && found->first[path.size()] != '/') continue;
    if (EntryPointer entry = found->second->weak_from_this().lock()) entries.push_back(std::move(entry));
  }
  return entries;
}

Status DescriptorCache::retain_descriptors(const std::string& path) {
  for (const EntryPointer& entry : list_entries(path)) SIDEDB_TRY(entry->retain_descriptor());
  return Ok{};
}

// Makes room for one descriptor. A file that was used since its last turn gets a second one.
std::vector<DescriptorCache::Descriptor> DescriptorCache::evict_descriptors() {
  std::vector<Descriptor> evicted;
  for (size_t turn_count = 2 * eviction_queue_.size(); turn_count > 0 && eviction_queue_.size() >= capacity_;
       --turn_count) {
    if (Descriptor descriptor = eviction_queue_.front()->try_evict_descriptor()) {
      evicted.push_back(std::move(descriptor));
    } else {
      eviction_queue_.splice(eviction_queue_.end(), eviction_queue_, eviction_queue_.begin());
    }
  }
  return evicted;
}

}  // namespace sidedb
