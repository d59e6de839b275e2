// Lets a node have more open files than descriptors. The files of Caching::kDirect, which are the segments and the log
// files, give up their descriptors when they are not in use, and are opened again by their path.
#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <mutex>

#include "runtime/file_system.h"

namespace sidedb {

// Thread-safe. It must outlive its files. It follows the renames and removals that are made through it after a file was
// opened. A file that has disappeared in another way is kDataCorrupted when it needs a descriptor again.
class DescriptorCache final : public FileSystem {
 public:
  // The capacity, in descriptors, is exceeded only by files that have an operation in progress or have been removed.
  DescriptorCache(FileSystem& base, size_t capacity) : base_(base), capacity_(capacity) { SIDEDB_CHECK(capacity > 0); }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode, Caching caching) override;
  Status create_directories(const std::string& path) override { return base_.create_directories(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return base_.list_directory(path);
  }
  // An open file that loses its name keeps a descriptor until it is closed. These two are kInsufficientResources if
  // such a file needs a new descriptor while as many as the capacity are kept already.
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status remove_path(const std::string& path) override;
  Result<bool> rename_file_without_replacing(const std::string& source, const std::string& destination) override {
    return base_.rename_file_without_replacing(source, destination);
  }
  Status sync_directory(const std::string& path) override { return base_.sync_directory(path); }
  Result<uint64_t> get_free_bytes(const std::string& path) override { return base_.get_free_bytes(path); }
  Result<FileStamp> get_file_stamp(const std::string& path) override { return base_.get_file_stamp(path); }
  Result<std::string> resolve_path(const std::string& path) override { return base_.resolve_path(path); }
  Result<std::unique_ptr<File>> open_file_without_links(const std::string& path, OpenMode mode) override {
    return base_.open_file_without_links(path, mode);
  }

 private:
  class CachedFile;
  class Entry;
  using EntryPointer = std::shared_ptr<Entry>;
  // An open file of base_. It is not evicted while a copy of the pointer exists.
  using Descriptor = std::shared_ptr<File>;

  // The open files at path, or in the directory tree at path.
  std::vector<EntryPointer> list_entries(const std::string& path);
  Status retain_descriptors(const std::string& path);
  // The caller holds mutex_, and destroys the result after releasing it.
  std::vector<Descriptor> evict_descriptors();

  FileSystem& base_;
  const size_t capacity_;
  std::mutex mutex_;  // never held during a call of base_
  absl::btree_multimap<std::string, Entry*> entries_by_path_;
  std::list<Entry*> eviction_queue_;  // the entries that have a name and a descriptor
  size_t retained_count_ = 0;         // of entries without a name
};

}  // namespace sidedb
