#include "bulk_load/input/object_file.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "bulk_load/formats/text_split.h"
#include "bulk_load/input/read_only_file.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

constexpr uint64_t kCachedBlockBytes = uint64_t{4} << 20;

class ObjectFile final : public ReadOnlyFile {
 public:
  ObjectFile(std::shared_ptr<ObjectStore> store, ObjectInfo object)
      : store_(std::move(store)), object_(std::move(object)) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    const BulkThreadWait wait;
    SIDEDB_ASSIGN(const std::string bytes, store_->read_range(object_, offset, buffer.size()));
    return bytes.copy(buffer.data(), buffer.size());
  }
  Result<uint64_t> get_size() override { return object_.size_bytes; }

 private:
  const std::shared_ptr<ObjectStore> store_;
  const ObjectInfo object_;
};

class BlockCache final : public ReadOnlyFile {
 public:
  BlockCache(std::unique_ptr<File> source, uint64_t size_bytes, std::unique_ptr<SpillFile> blocks)
      : source_(std::move(source)), size_bytes_(size_bytes), blocks_(std::move(blocks)) {}

  Result<size_t> read(uint64_t offset, std::span<char> buffer) override {
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), size_bytes_ - std::min(offset, size_bytes_)));
    for (std::span<char> rest = buffer; !rest.empty();) {
      const uint64_t offset_in_block = offset % kCachedBlockBytes;
      const size_t part_bytes = std::min<uint64_t>(rest.size(), kCachedBlockBytes - offset_in_block);
      SIDEDB_ASSIGN(const uint64_t copy_offset, copy_block(offset - offset_in_block));
      SIDEDB_TRY(blocks_->read_bytes(copy_offset + offset_in_block, rest.first(part_bytes)));
      rest = rest.subspan(part_bytes);
      offset += part_bytes;
    }
    return buffer.size();
  }
  Result<uint64_t> get_size() override { return size_bytes_; }

 private:
  // Returns the block's offset in blocks_.
  Result<uint64_t> copy_block(uint64_t source_offset) {
    if (const auto entry = copy_offsets_.find(source_offset); entry != copy_offsets_.end()) return entry->second;
    std::string bytes;
    SIDEDB_TRY(
        append_file_bytes(bytes, *source_, source_offset, std::min(kCachedBlockBytes, size_bytes_ - source_offset)));
    SIDEDB_ASSIGN(const FileExtent extent, blocks_->append(bytes));
    SIDEDB_TRY(blocks_->flush());
    return copy_offsets_[source_offset] = extent.offset;
  }

  const std::unique_ptr<File> source_;
  const uint64_t size_bytes_;
  const std::unique_ptr<SpillFile> blocks_;
  std::map<uint64_t, uint64_t> copy_offsets_;  // by the offset in source_
};

}  // namespace

BucketPath BucketPath::parse_url(std::string_view url) {
  std::pair<std::string, std::string> parts =
      absl::StrSplit(absl::StripPrefix(url, kS3UrlPrefix), absl::MaxSplits('/', 1));
  return {std::move(parts.first), std::move(parts.second)};
}

std::unique_ptr<File> open_object(std::shared_ptr<ObjectStore> store, ObjectInfo object) {
  return std::make_unique<ObjectFile>(std::move(store), std::move(object));
}

Result<std::unique_ptr<File>> open_input_object(const InputFile& input) {
  const BucketPath location = BucketPath::parse_url(input.path);
  SIDEDB_ASSIGN(std::shared_ptr<ObjectStore> store, open_object_store(location.format_bucket_url(), get_environment()));
  return open_object(std::move(store), {location.path, input.size_bytes, *input.object_version});
}

Result<std::unique_ptr<File>> open_cached_object(const InputFile& input, SpillDirectory& directory) {
  SIDEDB_ASSIGN(std::unique_ptr<File> source, open_input_object(input));
  SIDEDB_ASSIGN(std::unique_ptr<SpillFile> blocks, SpillFile::create(directory));
  return std::unique_ptr<File>(std::make_unique<BlockCache>(std::move(source), input.size_bytes, std::move(blocks)));
}

}  // namespace sidedb
