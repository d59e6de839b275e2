// One machine's files, in memory, with what would survive a power loss tracked apart from what reads see.
#pragma once

#include <functional>
#include <set>

#include "runtime/file_system.h"
#include "simulator/event_queue.h"

namespace sidedb {

class SimulatedDisk {
 public:
  // The durable contents of every file, by path.
  using Image = std::map<std::string, std::string>;

  explicit SimulatedDisk(EventQueue& events) : events_(events) {}

  // A view for one process. Its modifying calls first ask may_modify, and fail without effect if that returns false.
  std::unique_ptr<FileSystem> create_file_system(std::function<bool()> may_modify);

  // Keeps a random subset of the unsynced blocks, and a random prefix of the unsynced name changes.
  void lose_unsynced_writes();

  Image copy_image() const;
  // Replaces all contents, while no process runs. An empty image is a new disk.
  void restore_image(const Image& image);
  // As restore_image(), but below the file system: the files keep their FileStamp.
  void restore_snapshot(const Image& image);
  // Inverts the byte at offset, in memory and on the medium.
  void corrupt_byte(const std::string& path, uint64_t offset);
  // Makes the blocks that overlap size bytes at offset unreadable, as bad sectors are: a read that covers one fails
  // with kDataCorrupted, also after a restart or a power loss. A block recovers when a write covers all of its bytes or
  // a truncation removes it. A file that replaces this one has no unreadable block, and an Image has none.
  void make_unreadable(const std::string& path, uint64_t offset, uint64_t size = 1);

  // Of the files whose path starts with prefix.
  uint64_t get_used_bytes(std::string_view prefix = "") const;
  // Writes that would grow the files beyond capacity_bytes fail with kDiskFull.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // The next File::sync() fails and, as on Linux, a retry would succeed without having written anything.
  void fail_next_sync() { fails_next_sync_ = true; }

 private:
  class SimulatedFile;
  class SimulatedFileSystem;

  struct Inode {
    std::string contents;
    std::string durable_contents;
    std::set<uint64_t> dirty_blocks;
    std::set<uint64_t> unreadable_blocks;

    void persist_block(uint64_t block);
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  // Applies an atomic set of name changes, in which a null inode removes the name.
  static void apply_name_changes(const Names& changes, Names& names);
  void change_names(Names changes);

  EventQueue& events_;
  Names names_;
  Names durable_names_;
  std::vector<Names> unsynced_name_changes_;
  std::set<std::string> directories_;
  uint64_t capacity_bytes_ = uint64_t{1} << 40;
  uint64_t restore_count_ = 0;  // the FileStamp of every file
  bool fails_next_sync_ = false;
};

}  // namespace sidedb
