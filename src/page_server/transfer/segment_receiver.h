// Assembles a segment file from parts that arrive over the network, from a loader or from a peer.
#pragma once

#include <set>

#include "page_server/persistence/data_directory.h"
#include "storage/segment/page_stream_verifier.h"

namespace sidedb {

// Not thread-safe; all functions block. The file has a temporary name until finish_segment() succeeds.
class SegmentReceiver {
 public:
  // Parts are refused with kDiskFull while fewer than reserved_bytes are free.
  SegmentReceiver(DataDirectory& directory, uint64_t reserved_bytes)
      : directory_(directory), reserved_bytes_(reserved_bytes), temporary_name_(directory.make_temporary_file_name()) {}

  // Parts may come in any order, and more than once. All but the last have kUploadPartBytes.
  Status write_part(uint32_t part_index, std::string_view bytes);
  // Verifies the file, and the object's description if there is one, and makes the file durable as stored.file_name.
  // kUnavailable if a part is missing, kDataCorrupted if the verification fails.
  Result<SegmentPointer> finish_segment(const StoredSegment& stored, const LoadObject* object);
  // Removes the received parts. The receiver can then start again.
  Status discard_parts();

  uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  Status verify_file(const StoredSegment& stored, const LoadObject* object);

  DataDirectory& directory_;
  uint64_t reserved_bytes_;
  std::string temporary_name_;
  std::unique_ptr<File> file_;
  std::set<uint32_t> received_parts_;
  uint64_t received_bytes_ = 0;
  // The object checksum of the first parts, which saves reading back those that arrive in order.
  uint64_t checksum_ = 0;
  uint32_t checksummed_part_count_ = 0;
  PageStreamVerifier page_verifier_;  // has seen the same parts
};

// kDataCorrupted unless segment has the size, footer hash, key range and row count that object states.
Status check_object_summary(const SegmentFile& segment, const LoadObject& object);

// Reads part part_index of file, which is open for direct I/O. The result is shorter than a part at the file's end.
Result<std::string> read_file_part(File& file, uint32_t part_index);

}  // namespace sidedb
