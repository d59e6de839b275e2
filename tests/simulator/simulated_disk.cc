#include "simulator/simulated_disk.h"

#include <algorithm>

namespace sidedb {
namespace {

std::string get_parent(const std::string& path) { return path.substr(0, path.rfind('/')); }

Error make_missing_file_error(const std::string& path) {
  return make_error(ErrorCode::kUndefinedFile, "{} does not exist", path);
}

Status check_running(const std::function<bool()>& may_modify) {
  if (may_modify()) return Ok{};
  return make_error(ErrorCode::kIoError, "the process has ended");
}

}  // namespace

class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, const std::function<bool()>& may_modify, const std::string& path, OpenMode mode,
                Caching caching)
      : disk_(disk),
        may_modify_(may_modify),
        path_(path),
        inode_(disk.names_.at(path)),
        mode_(mode),
        caching_(caching) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    check_alignment(offset, buffer.data(), buffer.size());
    const auto block = inode_->unreadable_blocks.lower_bound(offset / kBlockSize);
    if (block != inode_->unreadable_blocks.end() && *block * kBlockSize < offset + buffer.size()) {
      return Error{ErrorCode::kDataCorrupted, fmt::format("cannot read {}: Input/output error", path_), path_};
    }
    return offset >= inode_->contents.size() ? 0 : inode_->contents.copy(buffer.data(), buffer.size(), offset);
  }

  Task<Result<size_t>> read_async(uint64_t offset, std::span<char> buffer) override {
    // One read in a hundred is slow enough for a flush, a compaction or a hedged request to overtake it.
    const uint64_t maximum_microseconds = get_environment().draw_random() % 100 == 0 ? 50'000 : 500;
    co_await sleep_for(std::chrono::microseconds(10 + get_environment().draw_random() % maximum_microseconds));
    co_return read(offset, buffer);
  }

  Status write(uint64_t offset, std::string_view bytes) override {
    check_alignment(offset, bytes.data(), bytes.size());
    SIDEDB_TRY(resize(std::max(inode_->contents.size(), offset + bytes.size())));
    std::ranges::copy(bytes, inode_->contents.begin() + offset);
    mark_dirty(offset, offset + bytes.size());
    std::erase_if(inode_->unreadable_blocks, [&](uint64_t block) {
      return offset <= block * kBlockSize &&
             std::min((block + 1) * kBlockSize, inode_->contents.size()) <= offset + bytes.size();
    });
    return Ok{};
  }

  Status sync() override {
    SIDEDB_TRY(check_running(may_modify_));
    const std::set<uint64_t> dirty_blocks = std::exchange(inode_->dirty_blocks, {});
    if (std::exchange(disk_.fails_next_sync_, false)) return make_error(ErrorCode::kIoError, "injected sync failure");
    inode_->durable_contents.resize(inode_->contents.size());
    for (const uint64_t block : dirty_blocks) inode_->persist_block(block);
    return Ok{};
  }

  Status truncate(uint64_t size) override { return resize(size); }
  Result<uint64_t> get_size() override { return inode_->contents.size(); }

 private:
  void check_alignment(uint64_t offset, const void* data, size_t size) const {
    SIDEDB_CHECK(caching_ != Caching::kDirect || (offset | reinterpret_cast<uintptr_t>(data) | size) % kBlockSize == 0,
                 "direct I/O of {} bytes at offset {} is not aligned", size, offset);
  }

  void mark_dirty(uint64_t begin, uint64_t end) {
    for (uint64_t block = begin / kBlockSize; begin < end && block * kBlockSize < end; ++block) {
      inode_->dirty_blocks.insert(block);
    }
  }

  Status resize(uint64_t size) {
    SIDEDB_CHECK(mode_ != OpenMode::kRead);
    SIDEDB_TRY(check_running(may_modify_));
    const uint64_t old_size = inode_->contents.size();
    if (size > old_size && disk_.get_used_bytes() + size - old_size > disk_.capacity_bytes_) {
      return make_error(ErrorCode::kDiskFull, "the simulated disk is full");
    }
    inode_->contents.resize(size);
    mark_dirty(old_size, size);
    std::erase_if(inode_->unreadable_blocks, [&](uint64_t block) { return block * kBlockSize >= size; });
    return Ok{};
  }

  SimulatedDisk& disk_;
  const std::function<bool()>& may_modify_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  OpenMode mode_;
  Caching caching_;
};

class SimulatedDisk::SimulatedFileSystem final : public FileSystem {
 public:
  SimulatedFileSystem(SimulatedDisk& disk, std::function<bool()> may_modify)
      : disk_(disk), may_modify_(std::move(may_modify)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode, Caching caching) override {
    if (!disk_.names_.contains(path)) {
      if (!is_creating_mode(mode) || !disk_.directories_.contains(get_parent(path)))
        return make_missing_file_error(path);
      SIDEDB_TRY(check_running(may_modify_));
      disk_.change_names({{path, std::make_shared<Inode>()}});
    }
    auto file = std::make_unique<SimulatedFile>(disk_, may_modify_, path, mode, caching);
    if (is_creating_mode(mode)) SIDEDB_TRY(file->truncate(0));
    return file;
  }

  Status create_directories(const std::string& path) override {
    SIDEDB_CHECK(path.starts_with('/') && !path.ends_with('/'), "\"{}\" is not a normalized absolute path", path);
    SIDEDB_TRY(check_running(may_modify_));
    for (std::string directory = path; !directory.empty(); directory = get_parent(directory)) {
      disk_.directories_.insert(directory);
    }
    return Ok{};
  }

  Result<std::string> resolve_path(const std::string& path) override {
    SIDEDB_ASSIGN(std::string resolved_path, FileSystem::resolve_path(path));
    if (resolved_path.size() > 1 && resolved_path.ends_with('/')) resolved_path.pop_back();
    if (resolved_path == "/" || disk_.directories_.contains(resolved_path) || disk_.names_.contains(resolved_path))
      return resolved_path;
    return make_missing_file_error(path);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    if (!disk_.directories_.contains(path)) return make_missing_file_error(path);
    std::vector<std::string> names;
    const auto add_if_child = [&](const std::string& candidate) {
      if (get_parent(candidate) == path) names.push_back(candidate.substr(path.size() + 1));
    };
    std::ranges::for_each(disk_.directories_, add_if_child);
    for (const auto& [candidate, inode] : disk_.names_) add_if_child(candidate);
    std::ranges::sort(names);
    return names;
  }

  Status rename_file(const std::string& source, const std::string& destination) override {
    SIDEDB_TRY(check_running(may_modify_));
    if (!disk_.names_.contains(source)) return make_missing_file_error(source);
    if (!disk_.directories_.contains(get_parent(destination))) return make_missing_file_error(get_parent(destination));
    disk_.change_names({{destination, disk_.names_.at(source)}, {source, nullptr}});
    return Ok{};
  }

  Status remove_path(const std::string& path) override {
    SIDEDB_TRY(check_running(may_modify_));
    const auto is_removed = [&](const std::string& other) { return other == path || other.starts_with(path + "/"); };
    for (const auto& [name, inode] : Names(disk_.names_)) {
      if (is_removed(name)) disk_.change_names({{name, nullptr}});
    }
    std::erase_if(disk_.directories_, is_removed);
    return Ok{};
  }

  Status sync_directory(const std::string& path) override {
    SIDEDB_TRY(check_running(may_modify_));
    if (!disk_.directories_.contains(path)) return make_missing_file_error(path);
    // A change that is synced also needs the earlier changes of its names, which may be in other directories.
    std::set<std::string> synced_names;
    std::vector<Names> synced_changes;
    auto& changes = disk_.unsynced_name_changes_;
    for (size_t i = changes.size(); i-- > 0;) {
      if (std::ranges::none_of(changes[i], [&](const auto& change) {
            return get_parent(change.first) == path || synced_names.contains(change.first);
          })) {
        continue;
      }
      for (const auto& [name, inode] : changes[i]) synced_names.insert(name);
      synced_changes.insert(synced_changes.begin(), std::move(changes[i]));
      changes.erase(changes.begin() + i);
    }
    for (const Names& change : synced_changes) apply_name_changes(change, disk_.durable_names_);
    return Ok{};
  }

  Result<FileStamp> get_file_stamp(const std::string& path) override {
    if (!disk_.names_.contains(path)) return make_missing_file_error(path);
    return FileStamp{.inode_number = disk_.restore_count_};
  }

  Result<uint64_t> get_free_bytes(const std::string&) override {
    return disk_.capacity_bytes_ - std::min(disk_.capacity_bytes_, disk_.get_used_bytes());
  }

 private:
  SimulatedDisk& disk_;
  std::function<bool()> may_modify_;
};

void SimulatedDisk::Inode::persist_block(uint64_t block) {
  const uint64_t offset = block * kBlockSize;
  const uint64_t size = std::min(contents.size(), durable_contents.size());
  if (offset < size) contents.copy(&durable_contents[offset], std::min(kBlockSize, size - offset), offset);
}

std::unique_ptr<FileSystem> SimulatedDisk::create_file_system(std::function<bool()> may_modify) {
  return std::make_unique<SimulatedFileSystem>(*this, std::move(may_modify));
}

void SimulatedDisk::apply_name_changes(const Names& changes, Names& names) {
  for (const auto& [name, inode] : changes) {
    if (inode) {
      names[name] = inode;
    } else {
      names.erase(name);
    }
  }
}

void SimulatedDisk::change_names(Names changes) {
  apply_name_changes(changes, names_);
  unsynced_name_changes_.push_back(std::move(changes));
}

void SimulatedDisk::lose_unsynced_writes() {
  unsynced_name_changes_.resize(events_.draw_integer(unsynced_name_changes_.size() + 1));
  for (const Names& changes : unsynced_name_changes_) apply_name_changes(changes, durable_names_);
  for (const auto& [name, inode] : durable_names_) {
    if (events_.draw_chance(0.5)) inode->durable_contents.resize(inode->contents.size());
    const double survival_probability = static_cast<double>(events_.draw_integer(3)) / 2;
    for (const uint64_t block : inode->dirty_blocks) {
      if (events_.draw_chance(survival_probability)) inode->persist_block(block);
    }
  }
  const std::set<std::string> directories = directories_;
  const Names old_inodes = durable_names_;
  restore_snapshot(copy_image());
  for (const auto& [name, inode] : old_inodes) {
    for (const uint64_t block : inode->unreadable_blocks) make_unreadable(name, block * kBlockSize);
  }
  directories_.insert(directories.begin(), directories.end());
}

SimulatedDisk::Image SimulatedDisk::copy_image() const {
  Image image;
  for (const auto& [name, inode] : durable_names_) image.emplace(name, inode->durable_contents);
  return image;
}

void SimulatedDisk::restore_image(const Image& image) {
  ++restore_count_;
  restore_snapshot(image);
}

void SimulatedDisk::restore_snapshot(const Image& image) {
  names_.clear();
  directories_.clear();
  unsynced_name_changes_.clear();
  const std::unique_ptr<FileSystem> file_system = create_file_system([] { return true; });
  for (const auto& [name, contents] : image) {
    SIDEDB_CHECK(file_system->create_directories(get_parent(name)));
    names_.emplace(name, std::make_shared<Inode>(contents, contents));
  }
  durable_names_ = names_;
}

void SimulatedDisk::corrupt_byte(const std::string& path, uint64_t offset) {
  if (!names_.contains(path)) return;
  for (std::string* contents : {&names_.at(path)->contents, &names_.at(path)->durable_contents}) {
    if (offset < contents->size()) (*contents)[offset] = static_cast<char>(~(*contents)[offset]);
  }
}

void SimulatedDisk::make_unreadable(const std::string& path, uint64_t offset, uint64_t size) {
  if (!names_.contains(path)) return;
  Inode& inode = *names_.at(path);
  const uint64_t end = std::min(offset + size, inode.contents.size());
  for (uint64_t block = offset / kBlockSize; offset < end && block * kBlockSize < end; ++block) {
    inode.unreadable_blocks.insert(block);
  }
}

uint64_t SimulatedDisk::get_used_bytes(std::string_view prefix) const {
  uint64_t used_bytes = 0;
  for (const auto& [name, inode] : names_) used_bytes += name.starts_with(prefix) ? inode->contents.size() : 0;
  return used_bytes;
}

}  // namespace sidedb
