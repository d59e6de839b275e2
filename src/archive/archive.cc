#include "archive/archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <zstd.h>

namespace sidedb {
namespace {

// An object other than those of blocks is: this prefix | u64 checksum of the rest and the name | a zstd frame.
constexpr std::string_view kObjectPrefix = "SIDEDBA1";
constexpr size_t kObjectHeaderBytes = kObjectPrefix.size() + sizeof(uint64_t);
constexpr int kCompressionLevel = 1;
constexpr std::string_view kClusterObjectName = "cluster";

// The numbers in the first component of name after directory; the last OptionalCount are zero if they are absent.
// nullopt for an object that is not ours.
template <size_t Count, size_t OptionalCount>
std::optional<std::array<uint64_t, Count>> parse_name_numbers(std::string_view name, std::string_view directory) {
  name.remove_prefix(directory.size() + 1);
  const std::vector<std::string_view> parts = absl::StrSplit(name.substr(0, name.find('/')), '-');
  std::array<uint64_t, Count> numbers{};
  if (parts.size() > Count || parts.size() + OptionalCount < Count) return std::nullopt;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (!absl::SimpleAtoi(parts[i], &numbers[i])) return std::nullopt;
  }
  return numbers;
}

// Calls visit(numbers, name) for each object of directory whose name has Count numbers.
template <size_t Count, size_t OptionalCount = 0>
Status visit_numbered_objects(const Archive& archive, const std::string& directory, const auto& visit) {
  SIDEDB_ASSIGN(const std::vector<ObjectInfo> objects, archive.get_store().list_objects(directory));
  for (const ObjectInfo& object : objects) {
    if (const auto numbers = parse_name_numbers<Count, OptionalCount>(object.name, directory))
      visit(*numbers, object.name);
  }
  return Ok{};
}

std::string format_optional_number(uint64_t number) { return number == 0 ? "" : fmt::format("-{}", number); }

bool is_chunk_in_segments(const ChunkName& chunk, std::span<const LogSegment> segments) {
  const auto next = std::ranges::upper_bound(segments, chunk.begin_lsn, {}, &LogSegment::begin_lsn);
  const ClaimId claim_id = next == segments.begin() ? ClaimId() : std::prev(next)->claim_id;
  return chunk.claim_id == claim_id && (next == segments.end() || chunk.end_lsn <= next->begin_lsn);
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

Result<Archive> Archive::open_for_writing(std::string url) {
  SIDEDB_ASSIGN(Archive archive, open_archive(std::move(url)));
  archive.writer_cluster_ = get_environment().log_identity.get_identity().cluster_id;
  return archive;
}

Error Archive::make_damage_error(std::string_view name, std::string_view problem) const {
  if (const Status identity = check_identity(); !identity) return identity.get_error();
  return make_error(ErrorCode::kDataCorrupted, "{}/{} {}", url_, name, problem);
}

Status Archive::check_identity() const {
  if (!writer_cluster_) return Ok{};
  const Result<ClusterId> owner = Archive(store_, url_).read_cluster_id();
  if (owner.has_error(ErrorCode::kDataCorrupted)) {
    return make_error(ErrorCode::kUnavailable, "{}; mount the archive's volume, or stop the backup and start a new one",
                      owner.get_error().message);
  }
  SIDEDB_TRY(owner);
  if (*owner == *writer_cluster_) return Ok{};
  return make_error(ErrorCode::kUnavailable, "{} is the archive of cluster {}, not of cluster {}", url_, *owner,
                    *writer_cluster_);
}

// The first check keeps objects out of an empty mount point, and the second notices an unmount during the write.
Status Archive::write_object(const std::string& name, std::string_view contents) const {
  SIDEDB_TRY(check_identity());
  SIDEDB_TRY(store_->put_object(name, contents));
  return check_identity();
}

std::string Archive::encode_payload(const std::string& name, std::string_view payload) {
  const std::string stored = compress_archive_bytes(payload);
  std::string contents(kObjectPrefix);
  append_fixed(contents, compute_checksum(stored, compute_checksum(name)));
  contents += stored;
  return contents;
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
    if (timelines.empty()) SIDEDB_TRY(create_value(name, cluster));
  }
  SIDEDB_ASSIGN(const ClusterId owner, read_cluster_id());
  if (owner == cluster) return Ok{};
  return make_error(ErrorCode::kObjectInUse, "{} is the archive of another cluster; choose a new URL", url_);
}

Result<std::vector<TimelineId>> Archive::list_timelines() const {
  std::set<TimelineId> timelines;
  for (const char* directory : {"heads", "checkpoints"}) {
    SIDEDB_TRY((visit_numbered_objects<2, 1>(
        *this, directory, [&](const auto& numbers, const auto&) { timelines.emplace(numbers[0]); })));
  }
  return std::vector(timelines.begin(), timelines.end());
}

Result<std::map<TimelineId, std::set<Lsn>>> Archive::list_heads() const {
  std::map<TimelineId, std::set<Lsn>> heads;
  const auto add_head = [&](const auto& numbers, const auto&) { heads[TimelineId(numbers[0])].emplace(numbers[1]); };
  SIDEDB_TRY((visit_numbered_objects<2, 1>(*this, "heads", add_head)));
  return heads;
}

std::string Timeline::format_head_name(Lsn epoch) const {
  return format_directory("heads") + format_optional_number(epoch.value);
}

std::string Timeline::format_directory(std::string_view kind) const { return fmt::format("{}/{}", kind, id); }

std::string Timeline::format_name(const CheckpointName& checkpoint) const {
  return fmt::format("{}/{:020}-{}-{}", format_directory("checkpoints"), checkpoint.position.lsn.value,
                     checkpoint.position.unix_microseconds, checkpoint.previous_lsn);
}

std::string Timeline::format_name(const ChunkName& chunk) const {
  return fmt::format("{}/{:020}-{:020}{}", format_directory("log"), chunk.begin_lsn.value, chunk.end_lsn.value,
                     format_optional_number(chunk.claim_id.value));
}

std::string Timeline::format_layer_directory(const LayerId& layer) const {
  return fmt::format("{}/{:020}-{}-{}-{}", format_directory("layers"), layer.lsn.value, layer.map,
                     static_cast<int>(layer.kind), layer.attempt);
}

Result<TimelineHead> Timeline::read_head() const {
  Result<TimelineHead> head = make_error(ErrorCode::kDataCorrupted, "no head was read");
  // A new archiver deletes the former head after it has written its own. A listing at that time can lack both.
  for (std::optional<Lsn> read_epoch; head.has_error(ErrorCode::kDataCorrupted);) {
    SIDEDB_ASSIGN(const auto heads, archive.list_heads());
    const Lsn epoch = heads.contains(id) ? *heads.at(id).rbegin() : Lsn();
    if (std::exchange(read_epoch, epoch) == epoch) break;
    head = archive.read_value<TimelineHead>(format_head_name(epoch));
  }
  return head;
}

Status Timeline::delete_heads_before(Lsn epoch) const {
  SIDEDB_ASSIGN(auto heads, archive.list_heads());
  for (const Lsn earlier : heads[id]) {
    if (earlier < epoch) SIDEDB_TRY(archive.get_store().delete_object(format_head_name(earlier)));
  }
  return Ok{};
}

Result<std::vector<CheckpointName>> Timeline::list_checkpoints() const {
  std::vector<CheckpointName> names;
  SIDEDB_TRY(visit_numbered_objects<3>(archive, format_directory("checkpoints"), [&](const auto& numbers, const auto&) {
    names.push_back({{Lsn(numbers[0]), static_cast<int64_t>(numbers[1])}, Lsn(numbers[2])});
  }));
  return names;
}

Result<std::vector<ChunkName>> Timeline::list_all_chunks() const {
  std::vector<ChunkName> names;
  const auto add_name = [&](const auto& numbers, const auto&) {
    names.push_back({Lsn(numbers[0]), Lsn(numbers[1]), ClaimId(numbers[2])});
  };
  SIDEDB_TRY((visit_numbered_objects<3, 1>(archive, format_directory("log"), add_name)));
  return names;
}

Result<std::vector<ChunkName>> Timeline::list_chunks() const {
  SIDEDB_ASSIGN(const TimelineHead head, read_head());
  SIDEDB_ASSIGN(std::vector<ChunkName> names, list_all_chunks());
  std::erase_if(names, [&](const ChunkName& chunk) { return !is_chunk_in_segments(chunk, head.segments); });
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
                        numbers[3]};
    layers[layer].push_back(name);
  };
  SIDEDB_TRY(visit_numbered_objects<4>(archive, format_directory("layers"), add_object));
  return layers;
}

}  // namespace sidedb
