// The loads whose manifest and objects a page server holds durably, with their segments open, so that applying a
// publish record needs no I/O.
#pragma once

#include <mutex>

#include "catalog/catalog.h"
#include "protocol/load_manifest.h"
#include "storage/shard/shard_view.h"

namespace sidedb {

// Immutable once shared.
struct PreparedLoad {
  LoadManifest manifest;
  std::vector<SegmentPointer> segments;  // parallel to manifest.objects; null where the server lacks the object

  // The objects of map that overlap range, with stamp. kLoadNotSealed if one of them is missing.
  Result<SortedRun> make_run(MapId map, const KeyRange& range, VersionStamp stamp) const;
};
using PreparedLoadPointer = std::shared_ptr<const PreparedLoad>;

// Thread-safe.
class PreparedLoads {
 public:
  // Replaces an earlier entry with the same manifest. is_latest is false if the order of preparation is unknown.
  void add_load(PreparedLoadPointer prepared, uint64_t manifest_hash, bool is_latest);
  // Records that the load was published with manifest_hash. kLoadNotSealed if that manifest is not prepared.
  Result<PreparedLoadPointer> publish_load(LoadId load, uint64_t manifest_hash);
  bool is_published(LoadId load) const;
  // Null unless that manifest is prepared.
  PreparedLoadPointer find_manifest(LoadId load, uint64_t manifest_hash) const;
  void remove_load(LoadId load);

  // The load's rows in range, as a run that is visible at every LSN. The manifest is the published one, else the one
  // that catalog has sealed, else the one prepared last. kLoadNotSealed if it or one of the objects is missing.
  Result<RunPointer> make_staged_run(const Catalog& catalog, LoadId load, MapId map, const KeyRange& range) const;

 private:
  struct Entry {
    std::map<uint64_t, PreparedLoadPointer> by_manifest_hash;
    std::optional<uint64_t> latest_hash;
    std::optional<uint64_t> published_hash;
  };

  Result<PreparedLoadPointer> find_load(LoadId load, const OpenLoad* open_load) const;

  mutable std::mutex mutex_;
  std::map<LoadId, Entry> entries_;
};

// Reads key from a view of a staged run. The version has no stamp; nullopt means that the load does not have key.
Result<std::optional<RowVersion>> read_staged_row(const ShardView& view, std::string_view key,
                                                  PageLoader load_page = read_segment_page);

}  // namespace sidedb
