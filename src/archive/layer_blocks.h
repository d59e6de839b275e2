// Writes, reads and merges the blocks of layers. A block is a zstd frame of entries in key order:
//
//   varint(LSN << 1 | 1 for a tombstone) | length-prefixed key | length-prefixed row
//
// The calls that take an Archive block.
#pragma once

#include <absl/functional/function_ref.h>

#include "archive/archive.h"

namespace sidedb {

// A view. Among the entries of a key, that with the greatest lsn is the newest.
struct LayerEntry {
  Lsn lsn;
  VersionKind kind = VersionKind::kRow;
  std::string_view key;
  std::string_view row;
};
using EntryVisitor = absl::FunctionRef<Status(const LayerEntry&)>;

// Consecutive blocks of a layer. Sent between nodes.
struct LayerSlice {
  std::string directory;  // of the layer; empty if the blocks are in bytes
  std::vector<LayerBlock> blocks;
  std::string bytes;
  Lsn minimum_lsn;  // a merge skips the older entries, which a full layer replaces
};

uint64_t sum_entry_bytes(std::span<const LayerBlock> blocks);
// Those of slice that may have keys in range.
LayerSlice select_blocks(const LayerSlice& slice, const KeyRange& range);

class LayerWriter {
 public:
  // Keeps the blocks in memory.
  LayerWriter() = default;
  // archive must outlive the writer.
  LayerWriter(const Archive& archive, std::string directory) : archive_(&archive), slice_{std::move(directory)} {}

  // Keys ascend.
  Status add_entry(const LayerEntry& entry);
  Result<LayerSlice> finish_slice();

 private:
  void finish_block();
  Status write_object();

  const Archive* archive_ = nullptr;
  LayerSlice slice_;
  size_t written_block_count_ = 0;
  LayerBlock block_;
  std::string entries_;  // of block_
};

// kUnavailable if this node's store lacks a block of index, as when a loader has mounted a copy of the archive.
Status write_layer_index(const Timeline& timeline, const LayerId& layer, const LayerIndex& index);
Result<LayerSlice> read_layer_index(const Timeline& timeline, const LayerId& layer);

// Visits the newest entry of each key in range, in key order. Among equal LSNs it is that of the last slice.
Status merge_slices(const Archive& archive, std::span<const LayerSlice> slices, const KeyRange& range,
                    EntryVisitor visit);

// Compares every block with its checksum.
Status verify_slice(const Archive& archive, const LayerSlice& slice);

}  // namespace sidedb
