// Detects writes to a file after the verification of its checksums, without reading it. See
// journal/bug-publish-without-files.md.
#pragma once

#include <map>
#include <mutex>

#include "runtime/file_system.h"

namespace sidedb {

// Thread-safe. It is not stored, so no file counts as verified after a restart.
class VerifiedFiles {
 public:
  void add_file(const std::string& file_name, const FileStamp& stamp) {
    const std::scoped_lock lock(mutex_);
    stamps_[file_name] = stamp;
  }

  void remove_files(std::span<const std::string> file_names) {
    const std::scoped_lock lock(mutex_);
    for (const std::string& file_name : file_names) stamps_.erase(file_name);
  }

  bool is_verified(const std::string& file_name, const FileStamp& current_stamp) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = stamps_.find(file_name);
    return entry != stamps_.end() && entry->second.inode_number == current_stamp.inode_number &&
           entry->second.change_time_ns == current_stamp.change_time_ns;
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, FileStamp> stamps_;
};

}  // namespace sidedb
