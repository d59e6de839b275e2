// Evidence, outside the log files, of what a log node has made durable. Without it, a damaged last write or a deleted
// file looks like a write that a crash interrupted before it was acknowledged.
//
// The file `flush-mark` is overwritten in the page cache after each sync of the log and before the acknowledgment, and
// is synced in the background. So it is exact after the process is killed, and a lower bound after a power loss.
#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>
#include <optional>

#include "common/serialization.h"
#include "protocol/log_messages.h"
#include "runtime/file_system.h"

namespace sidedb {

// Stored: see common/serialization.h before changing it.
struct FlushRecord {
  ClusterId cluster_id;  // a second copy of the control file's
  LogPosition position;
  // The size of each file that may receive the next writes or hold the last one, by sequence number.
  std::vector<std::pair<uint64_t, uint64_t>> file_sizes;
  uint64_t directory_stamp = 0;  // unused; earlier releases have stored it
  // The primary's clock has shown no later time in a heartbeat. Zero in the marks of releases up to 0.2.0.
  int64_t primary_unix_microseconds = 0;
  CommitTime commit_time;  // see LogVote
};

// payload has passed the checksum of the file at path. If it does not parse, the file is not damaged, and must not be
// repaired: a later release has written it.
template <typename T>
Result<T> deserialize_intact_file(std::string_view payload, const std::string& path) {
  Result<T> value = deserialize<T>(payload);
  if (value) return value;
  return make_error(ErrorCode::kFeatureNotSupported, "{} has a newer format than this release reads", path);
}

// Thread-safe. Every call blocks.
class FlushMark {
 public:
  FlushMark(FileSystem& file_system, const std::string& directory);

  // Returns nullopt if the file is missing or damaged. Call it once, first.
  Result<std::optional<FlushRecord>> recover_record();
  // Changes the record, which survives the end of the process from then on. The first call replaces a file that is
  // missing or damaged.
  Status update_record(absl::FunctionRef<void(FlushRecord&)> change_record);
  // Makes the earlier updates survive a power loss.
  Status sync_record();
  // Writes the file anew if a restart would not read the current record from it.
  Status repair_file();

 private:
  Result<std::string> read_payload() const;
  Result<FlushRecord> read_record();
  Status create_files();  // requires mutex_

  FileSystem& file_system_;
  const std::string mark_path_;

  std::mutex sync_mutex_;  // an update does not wait for a sync
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  FlushRecord record_;
  std::string written_payload_;
  bool needs_sync_ = true;
};

}  // namespace sidedb
