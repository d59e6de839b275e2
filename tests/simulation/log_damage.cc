#include "simulation/log_damage.h"

#include "log_node/log_file.h"

namespace sidedb {

void damage_last_write(SimulatedDisk& disk, const std::string& directory, TailDamage damage) {
  const std::unique_ptr<FileSystem> file_system = disk.create_file_system([] { return true; });
  std::vector<std::string> log_paths;
  std::string path;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  const Result<std::vector<std::string>> file_names = file_system->list_directory(directory);
  if (!file_names) return;
  for (const std::string& file_name : *file_names) {
    const std::optional<LogFileName> name = parse_log_file_name(file_name);
    if (!name) continue;
    log_paths.push_back(fmt::format("{}/{}", directory, file_name));
    const LogFile file{*name, *file_system->open_file(log_paths.back(), OpenMode::kRead, Caching::kDirect)};
    SIDEDB_CHECK(scan_log_file(file, 0, *file.file->get_size(), [&](const ScannedEntry& scanned) {
      path = log_paths.back();
      if (scanned.starts_write) begin_offset = scanned.offset;
      end_offset = round_up_to_block(scanned.offset + get_stored_size(scanned.entry) + kBlockSize / 2);
    }));
  }
  if (path.empty()) return;
  const std::unique_ptr<File> file = *file_system->open_file(path, OpenMode::kReadWrite, Caching::kBuffered);
  disk.set_capacity(std::numeric_limits<int64_t>::max());
  switch (damage) {
    case TailDamage::kFlippedByte:
      return disk.corrupt_byte(path, begin_offset + end_offset / kBlockSize % 60);
    case TailDamage::kUnreadableBlock:
      return disk.make_unreadable(path, begin_offset);
    case TailDamage::kDeletedFile:
      SIDEDB_CHECK(file_system->remove_path(path));
      break;
    case TailDamage::kDeletedFiles:
      for (const std::string& log_path : log_paths) SIDEDB_CHECK(file_system->remove_path(log_path));
      break;
    case TailDamage::kTruncatedFile:
      SIDEDB_CHECK(file->truncate(begin_offset));
      break;
    case TailDamage::kZeroedWrite:
      SIDEDB_CHECK(file->write(begin_offset, std::string(end_offset - begin_offset, '\0')));
      break;
  }
  std::ignore = file->sync();  // an injected failure may be pending
  SIDEDB_CHECK(file_system->sync_directory(directory));
}

}  // namespace sidedb
