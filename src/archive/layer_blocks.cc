#include "archive/layer_blocks.h"

#include <algorithm>

namespace sidedb {
namespace {

constexpr size_t kBlockEntryBytes = size_t{256} << 10;
constexpr size_t kLayerObjectBytes = size_t{16} << 20;
// A merge has one such buffer for each slice.
constexpr uint64_t kBlockReadBytes = uint64_t{4} << 20;

std::string format_block_object_name(std::string_view directory, uint64_t object) {
  return fmt::format("{}/{:016x}", directory, object);
}

// Returns the stored bytes of a slice's blocks in order, and reads adjacent ones together.
class BlockFetcher {
 public:
  BlockFetcher(const Archive& archive, const LayerSlice& slice) : archive_(archive), slice_(slice) {}

  bool has_next_block() const { return next_index_ < slice_.blocks.size(); }

  // The result is valid until the next call.
  Result<std::string_view> fetch_next_block() {
    const LayerBlock& block = slice_.blocks[next_index_];
    if (!slice_.directory.empty() && next_index_ == buffer_end_index_) SIDEDB_TRY(fill_buffer());
    ++next_index_;
    const std::string_view buffer = slice_.directory.empty() ? slice_.bytes : buffer_;
    const std::string_view stored =
        buffer.substr(std::min<uint64_t>(block.offset - buffer_offset_, buffer.size()), block.stored_bytes);
    if (compute_checksum(stored) != block.checksum) return make_damage_error();
    return stored;
  }

  Error make_damage_error() const { return archive_.make_damage_error(object_.name, "is damaged"); }

 private:
  Status fill_buffer() {
    const LayerBlock& first = slice_.blocks[next_index_];
    uint64_t size_bytes = 0;
    for (const LayerBlock& block : std::span(slice_.blocks).subspan(next_index_)) {
      if (block.object != first.object || block.offset != first.offset + size_bytes || size_bytes >= kBlockReadBytes)
        break;
      size_bytes += block.stored_bytes;
      ++buffer_end_index_;
    }
    if (const std::string name = format_block_object_name(slice_.directory, first.object); name != object_.name) {
      const Result<ObjectInfo> object = archive_.get_store().get_object_info(name);
      if (object.has_error(ErrorCode::kUndefinedFile)) return archive_.make_damage_error(name, "is missing");
      SIDEDB_ASSIGN(object_, object);
    }
    buffer_offset_ = first.offset;
    SIDEDB_ASSIGN(buffer_, archive_.get_store().read_range(object_, first.offset, size_bytes));
    return Ok{};
  }

  const Archive& archive_;
  const LayerSlice& slice_;
  ObjectInfo object_;
  size_t next_index_ = 0;
  size_t buffer_end_index_ = 0;
  uint64_t buffer_offset_ = 0;
  std::string buffer_;
};

class SliceCursor {
 public:
  SliceCursor(const Archive& archive, const LayerSlice& slice) : fetcher_(archive, slice), slice_(slice) {}

  // Among the cursors of one span of slices that are at the same key, the greatest has the newest entry.
  std::pair<Lsn, const LayerSlice*> get_precedence() const { return {entry_.lsn, &slice_}; }
  const LayerEntry& get_entry() const { return entry_; }

  // Returns false after the last entry in range.
  Result<bool> read_next_entry(const KeyRange& range) {
    do {
      while (reader_.is_at_end()) {
        if (!fetcher_.has_next_block()) return false;
        SIDEDB_ASSIGN(const std::string_view stored, fetcher_.fetch_next_block());
        entries_ = decompress_archive_bytes(stored);
        if (!entries_) return fetcher_.make_damage_error();
        reader_ = ByteReader(*entries_);
      }
      const uint64_t tag = reader_.read_varint();
      entry_.lsn = Lsn(tag >> 1);
      entry_.kind = (tag & 1) != 0 ? VersionKind::kTombstone : VersionKind::kRow;
      entry_.key = reader_.read_length_prefixed();
      entry_.row = reader_.read_length_prefixed();
      if (reader_.has_failed()) return fetcher_.make_damage_error();
    } while (entry_.key < range.begin || entry_.lsn < slice_.minimum_lsn);
    return range.is_before_end(entry_.key);
  }

 private:
  BlockFetcher fetcher_;
  const LayerSlice& slice_;
  std::optional<std::string> entries_;
  ByteReader reader_{std::string_view()};
  LayerEntry entry_;
};

}  // namespace

uint64_t sum_entry_bytes(std::span<const LayerBlock> blocks) {
  uint64_t entry_bytes = 0;
  for (const LayerBlock& block : blocks) entry_bytes += block.entry_bytes;
  return entry_bytes;
}

LayerSlice select_blocks(const LayerSlice& slice, const KeyRange& range) {
  LayerSlice selected{.directory = slice.directory, .minimum_lsn = slice.minimum_lsn};
  auto block = std::ranges::lower_bound(slice.blocks, range.begin, {}, &LayerBlock::last_key);
  for (; block != slice.blocks.end() && range.is_before_end(block->first_key); ++block) {
    selected.blocks.push_back(*block);
    if (!slice.directory.empty()) continue;
    selected.blocks.back().offset = selected.bytes.size();
    selected.bytes.append(slice.bytes, block->offset, block->stored_bytes);
  }
  return selected;
}

Status LayerWriter::add_entry(const LayerEntry& entry) {
  if (block_.entry_count++ == 0) block_.first_key = entry.key;
  block_.last_key = entry.key;
  append_varint(entries_, entry.lsn.value << 1 | (entry.kind == VersionKind::kTombstone ? 1 : 0));
  append_length_prefixed(entries_, entry.key);
  append_length_prefixed(entries_, entry.row);
  if (entries_.size() < kBlockEntryBytes) return Ok{};
  finish_block();
  return slice_.bytes.size() >= kLayerObjectBytes ? write_object() : Ok{};
}

Result<LayerSlice> LayerWriter::finish_slice() {
  if (!entries_.empty()) finish_block();
  SIDEDB_TRY(write_object());
  return std::move(slice_);
}

void LayerWriter::finish_block() {
  const std::string stored = compress_archive_bytes(entries_);
  block_.offset = slice_.bytes.size();
  block_.stored_bytes = stored.size();
  block_.checksum = compute_checksum(stored);
  block_.entry_bytes = entries_.size();
  slice_.blocks.push_back(std::exchange(block_, {}));
  slice_.bytes += stored;
  entries_.clear();
}

Status LayerWriter::write_object() {
  if (archive_ == nullptr || slice_.bytes.empty()) return Ok{};
  // Random, because an earlier attempt at the same layer may still be writing, or its index may be in use.
  const uint64_t object = get_environment().draw_random();
  SIDEDB_TRY(archive_->write_object(format_block_object_name(slice_.directory, object), slice_.bytes));
  while (written_block_count_ < slice_.blocks.size()) slice_.blocks[written_block_count_++].object = object;
  slice_.bytes.clear();
  return Ok{};
}

Status write_layer_index(const Timeline& timeline, const LayerId& layer, const LayerIndex& index) {
  const std::string directory = timeline.format_layer_directory(layer);
  SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, timeline.archive.get_store().list_objects(directory));
  for (const LayerBlock& block : index.blocks) {
    const std::string name = format_block_object_name(directory, block.object);
    const auto object = std::ranges::lower_bound(objects, name, {}, &ObjectInfo::name);
    if (object == objects.end() || object->name != name || object->size_bytes < block.offset + block.stored_bytes) {
      return make_error(ErrorCode::kUnavailable, "{}/{} is missing or incomplete, although a loader has written it",
                        timeline.archive.get_url(), name);
    }
  }
  return timeline.archive.write_value(timeline.format_index_name(layer), index);
}

Result<LayerSlice> read_layer_index(const Timeline& timeline, const LayerId& layer) {
  SIDEDB_ASSIGN(LayerIndex index, timeline.archive.read_value<LayerIndex>(timeline.format_index_name(layer)));
  return LayerSlice{timeline.format_layer_directory(layer), std::move(index.blocks)};
}

Status merge_slices(const Archive& archive, std::span<const LayerSlice> slices, const KeyRange& range,
                    EntryVisitor visit) {
  // The heap's first cursor has the least key, and the newest entry of that key.
  std::vector<std::unique_ptr<SliceCursor>> heap;
  const auto is_later = [](const auto& left, const auto& right) {
    const int order = left->get_entry().key.compare(right->get_entry().key);
    return order != 0 ? order > 0 : left->get_precedence() < right->get_precedence();
  };
  const auto advance_last_cursor = [&]() -> Status {
    SIDEDB_ASSIGN(const bool has_entry, heap.back()->read_next_entry(range));
    has_entry ? void(std::ranges::push_heap(heap, is_later)) : heap.pop_back();
    return Ok{};
  };
  for (const LayerSlice& slice : slices) {
    heap.push_back(std::make_unique<SliceCursor>(archive, slice));
    SIDEDB_TRY(advance_last_cursor());
  }
  for (std::optional<std::string> visited_key; !heap.empty();) {
    std::ranges::pop_heap(heap, is_later);
    if (const LayerEntry& entry = heap.back()->get_entry(); visited_key != entry.key) {
      SIDEDB_TRY(visit(entry));
      visited_key = entry.key;
    }
    SIDEDB_TRY(advance_last_cursor());
  }
  return Ok{};
}

Status verify_slice(const Archive& archive, const LayerSlice& slice) {
  for (BlockFetcher fetcher(archive, slice); fetcher.has_next_block();) SIDEDB_TRY(fetcher.fetch_next_block());
  return Ok{};
}

}  // namespace sidedb
