#include "archive/archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

#include <set>

namespace sidedb {
namespace {

// An object other than those of blocks is: this prefix | u64 checksum of the rest and the name | a zstd frame.
constexpr std::string_view kObjectPrefix = "SIDEDBA1";
constexpr size_t kObjectHeaderBytes = kObjectPrefix.size() + sizeof(uint64_t);
constexpr int kCompressionLevel = 1;
constexpr std::string_view kClusterObjectName = "cluster";

// The numbers in the first component of name after directory. nullopt for an object that is not ours.
template <size_t Count>
std::optional<std::array<uint64_t, Count>> parse_name_numbers(std::string_view name, std::string_view directory) {
  name.remove_prefix(directory.size() + 1);
  const std::vector<std::string_view> parts = absl::StrSplit(name.substr(0, name.find('/')), '-');
  std::array<uint64_t, Count> numbers{};
  if (parts.size() != Count) return std::nullopt;
  for (size_t i = 0; i < Count; ++i) {
    if (!absl::SimpleAtoi(parts[i], &numbers[i])) return std::nullopt;
  }
  return numbers;
}

// Calls visit(numbers, name) for each object of directory whose name has Count numbers.
template <size_t Count>
Status visit_numbered_objects(const Archive& archive, const std::string& directory, const auto& visit) {
  SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, archive.get_store().list_objects(directory));
  for (const ObjectInfo& object : objects) {
    if (const auto numbers = parse_name_numbers<Count>(object.name, directory)) visit(*numbers, object.name);
  }
  return Ok{};
}

}  // namespace

std::string compress_archive_bytes(std::string_view bytes) {
  std::string stored(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(stored.data(), stored.size(), bytes.data(), bytes.size(), kCompressionLevel);
  SIDEDB_CHECK(ZSTD_isError(size) == 0, "compression failed: {}", ZSTD_getErrorName(size));
  stored.resize(size);
  return stored;
}

std::optional<std::string> decompress_archive_bytes(std::string_view stored) {
  constexpr uint64_t kMaximumBytes = uint64_t{4} << 30;  // also below the error codes of zstd
  const uint64_t size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (size > kMaximumBytes) return std::nullopt;
  std::string bytes(size, '\0');
  if (ZSTD_decompress(bytes.data(), size, stored.data(), stored.size()) != size) return std::nullopt;
  return bytes;
}

Result<Archive> Archive::open_archive(std::string url) {
  SIDEDB_ASSIGN(std::shared_ptr<ObjectStore> store, open_object_store(url, get_environment()));
  return Archive(std::move(store), std::move(url));
}

Error Archive::make_damage_error(std::string_view name, std::string_view problem) const {
  return make_error(ErrorCode::kDataCorrupted, "{}/{} {}", url_, name, problem);
}

Status Archive::write_payload(const std::string& name, std::string_view payload) const {
  const std::string stored = compress_archive_bytes(payload);
  std::string contents(kObjectPrefix);
  append_fixed(contents, compute_checksum(stored, compute_checksum(name)));
  return store_->put_object(name, contents.append(stored));
}

Result<std::string> Archive::read_payload(const std::string& name) const {
  const Result<std::string> contents = store_->read_object(name);
  if (contents.has_error(ErrorCode::kUndefinedFile)) return make_damage_error(name, "is missing");
  SIDEDB_TRY(contents);
  if (contents->size() >= kObjectHeaderBytes && contents->starts_with(kObjectPrefix)) {
    const std::string_view stored = std::string_view(*contents).substr(kObjectHeaderBytes);
    if (load_fixed<uint64_t>(&(*contents)[kObjectPrefix.size()]) == compute_checksum(stored, compute_checksum(name))) {
      if (std::optional<std::string> payload = decompress_archive_bytes(stored)) return *std::move(payload);
    }
  }
  return make_damage_error(name, "is damaged");
}

Result<ClusterId> Archive::read_cluster_id() const { return read_value<ClusterId>(std::string(kClusterObjectName)); }

Status Archive::claim_for_cluster(ClusterId cluster) const {
  const std::string name(kClusterObjectName);
  const Result<ObjectInfo> object = store_->get_object_info(name);
  if (object.has_error(ErrorCode::kUndefinedFile)) {
    SIDEDB_ASSIGN(const std::vector<TimelineId> timelines, list_timelines());
    return timelines.empty() ? write_value(name, cluster) : make_damage_error(name, "is missing");
  }
  SIDEDB_ASSIGN(const ClusterId owner, read_cluster_id());
  if (owner == cluster) return Ok{};
  return make_error(ErrorCode::kObjectInUse, "{} is the archive of another cluster; choose a new URL", url_);
}

Result<std::vector<TimelineId>> Archive::list_timelines() const {
  std::set<TimelineId> timelines;
  for (const char* directory : {"heads", "checkpoints"}) {
    SIDEDB_TRY(visit_numbered_objects<1>(*this, directory,
                                         [&](const auto& numbers, const auto&) { timelines.emplace(numbers[0]); }));
  }
  return std::vector(timelines.begin(), timelines.end());
}

std::string Timeline::format_head_name() const { return format_directory("heads"); }

std::string Timeline::format_directory(std::string_view kind) const { return fmt::format("{}/{}", kind, id); }

std::string Timeline::format_name(const CheckpointName& checkpoint) const {
  return fmt::format("{}/{:020}-{}-{}", format_directory("checkpoints"), checkpoint.position.lsn.value,
                     checkpoint.position.unix_microseconds, checkpoint.previous_lsn);
}

std::string Timeline::format_name(const ChunkName& chunk) const {
  return fmt::format("{}/{:020}-{:020}", format_directory("log"), chunk.begin_lsn.value, chunk.end_lsn.value);
}

std::string Timeline::format_layer_directory(const LayerId& layer) const {
  return fmt::format("{}/{:020}-{}-{}-{}", format_directory("layers"), layer.lsn.value, layer.map,
                     static_cast<int>(layer.kind), layer.since_lsn);
}

Result<std::vector<CheckpointName>> Timeline::list_checkpoints() const {
  std::vector<CheckpointName> names;
  SIDEDB_TRY(visit_numbered_objects<3>(archive, format_directory("checkpoints"), [&](const auto& numbers, const auto&) {
    names.push_back({{Lsn(numbers[0]), static_cast<int64_t>(numbers[1])}, Lsn(numbers[2])});
  }));
  return names;
}

Result<std::vector<ChunkName>> Timeline::list_chunks() const {
  std::vector<ChunkName> names;
  SIDEDB_TRY(visit_numbered_objects<2>(archive, format_directory("log"), [&](const auto& numbers, const auto&) {
    names.push_back({Lsn(numbers[0]), Lsn(numbers[1])});
  }));
  return names;
}

Result<ChunkName> Timeline::find_chunk_after(std::span<const ChunkName> chunks, Lsn lsn) const {
  const auto next = std::ranges::upper_bound(chunks, lsn, {}, &ChunkName::begin_lsn);
  for (auto chunk = std::reverse_iterator(next); chunk != chunks.rend(); ++chunk) {
    if (chunk->end_lsn > lsn) return *chunk;
  }
  return archive.make_damage_error(fmt::format("{}/{:020}-*", format_directory("log"), lsn.value), "is missing");
}

Result<std::map<LayerId, std::vector<std::string>>> Timeline::list_layer_objects() const {
  std::map<LayerId, std::vector<std::string>> layers;
  const auto add_object = [&](const auto& numbers, const std::string& name) {
    const LayerId layer{Lsn(numbers[0]), MapId(static_cast<uint32_t>(numbers[1])), static_cast<LayerKind>(numbers[2]),
                        Lsn(numbers[3])};
    layers[layer].push_back(name);
  };
  SIDEDB_TRY(visit_numbered_objects<4>(archive, format_directory("layers"), add_object));
  return layers;
}

}  // namespace sidedb
