// The names and the encoding of an archive's objects.
//
// Every call blocks, and is thread-safe. An object that is missing or damaged is kDataCorrupted, with its name.
#pragma once

#include <set>

#include "archive/archive_format.h"
#include "common/serialization.h"
#include "object_store/object_store.h"
#include "runtime/log_identity.h"

namespace sidedb {

struct CheckpointName {
  ArchivePosition position;
  Lsn previous_lsn;  // of the checkpoint from which it was computed; zero for a base
};

struct ChunkName {
  Lsn begin_lsn;
  Lsn end_lsn;
  ClaimId claim_id;
};

std::string compress_archive_bytes(std::string_view bytes);
// nullopt unless stored is a compressed form of some bytes.
std::optional<std::string> decompress_archive_bytes(std::string_view stored);

class Archive {
 public:
  Archive(std::shared_ptr<ObjectStore> store, std::string url) : store_(std::move(store)), url_(std::move(url)) {}
  static Result<Archive> open_archive(std::string url);
  // For a node. Each write, and each finding of damage, is then kUnavailable unless check_identity() succeeds.
  static Result<Archive> open_for_writing(std::string url);

  ObjectStore& get_store() const { return *store_; }
  const std::string& get_url() const { return url_; }
  Error make_damage_error(std::string_view name, std::string_view problem) const;

  // For an archive that is open for writing: kUnavailable unless the store has the archive of this node's cluster. An
  // unmounted volume has none.
  Status check_identity() const;

  Status write_object(const std::string& name, std::string_view contents) const;
  template <typename T>
  Status write_value(const std::string& name, const T& value) const {
    return write_object(name, encode_payload(name, serialize(value)));
  }
  // See ObjectStore::update_object().
  template <typename T>
  Status update_value(const std::string& name, const T& value) const {
    SIDEDB_TRY(check_identity());
    SIDEDB_TRY(store_->update_object(name, encode_payload(name, serialize(value))));
    return check_identity();
  }
  // Keeps an object that exists.
  template <typename T>
  Status create_value(const std::string& name, const T& value) const {
    SIDEDB_TRY(check_identity());
    SIDEDB_TRY(store_->create_object(name, encode_payload(name, serialize(value))));
    return check_identity();
  }
  template <typename T>
  Result<T> read_value(const std::string& name) const {
    SIDEDB_ASSIGN(const std::string payload, read_payload(name));
    Result<T> value = deserialize<T>(payload);
    if (value) return value;
    return make_error(ErrorCode::kFeatureNotSupported, "{}/{} was written by a later release", url_, name);
  }

  Result<ClusterId> read_cluster_id() const;
  // Creates the archive for cluster, unless it exists. kObjectInUse if it is that of another. Only for `backup start`.
  Status claim_for_cluster(ClusterId cluster) const;
  // Those with a head or a checkpoint, in ascending order.
  Result<std::vector<TimelineId>> list_timelines() const;
  // The epochs of each timeline's heads.
  Result<std::map<TimelineId, std::set<Lsn>>> list_heads() const;

 private:
  static std::string encode_payload(const std::string& name, std::string_view payload);
  Result<std::string> read_payload(const std::string& name) const;

  std::shared_ptr<ObjectStore> store_;
  std::string url_;
  std::optional<ClusterId> writer_cluster_;
};

struct Timeline {
  Archive archive;
  TimelineId id;

  std::string format_head_name(Lsn epoch) const;
  // kind is "checkpoints", "log" or "layers".
  std::string format_directory(std::string_view kind) const;
  std::string format_name(const CheckpointName& checkpoint) const;
  std::string format_name(const ChunkName& chunk) const;
  std::string format_layer_directory(const LayerId& layer) const;
  std::string format_index_name(const LayerId& layer) const { return format_layer_directory(layer) + "/index"; }

  Result<TimelineHead> read_head() const;
  Status write_head(const TimelineHead& head) const { return archive.update_value(format_head_name(head.epoch), head); }
  Status delete_heads_before(Lsn epoch) const;
  // These three are in ascending order.
  Result<std::vector<CheckpointName>> list_checkpoints() const;
  // Also those that a former archiver wrote beyond its last head, whose records the log may have lost.
  Result<std::vector<ChunkName>> list_all_chunks() const;
  // Those that belong to the history of the head.
  Result<std::vector<ChunkName>> list_chunks() const;
  // The one of chunks, a result of list_chunks(), that has the record after lsn.
  Result<ChunkName> find_chunk_after(std::span<const ChunkName> chunks, Lsn lsn) const;
  // The names of the objects of each layer, including the layers that are not finished.
  Result<std::map<LayerId, std::vector<std::string>>> list_layer_objects() const;
};

}  // namespace sidedb
