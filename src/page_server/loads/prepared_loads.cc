#include "page_server/loads/prepared_loads.h"

#include "protocol/load_confirmation_messages.h"

namespace sidedb {

Result<SortedRun> PreparedLoad::make_run(MapId map, const KeyRange& range, VersionStamp stamp) const {
  SortedRun run{.load_stamp = stamp};
  auto object = std::ranges::partition_point(manifest.objects, [&](const LoadObject& candidate) {
    return candidate.map != map ? candidate.map < map : !candidate.range.is_before_end(range.begin);
  });
  for (; object != manifest.objects.end() && object->map == map && object->range.overlaps(range); ++object) {
    const SegmentPointer& segment = segments[object - manifest.objects.begin()];
    if (!segment) {
      return add_reason(
          make_error(ErrorCode::kLoadNotSealed, "an object of task {} of load {} is not on this page server",
                     object->name.task, manifest.load),
          kLoadFilesMissing);
    }
    run.segments.push_back(segment);
  }
  return run;
}

void PreparedLoads::add_load(PreparedLoadPointer prepared, uint64_t manifest_hash, bool is_latest) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[prepared->manifest.load];
  entry.by_manifest_hash[manifest_hash].swap(prepared);  // a replaced entry is destroyed outside the lock
  if (is_latest) entry.latest_hash = manifest_hash;
}

Result<PreparedLoadPointer> PreparedLoads::publish_load(LoadId load, uint64_t manifest_hash) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = entries_.find(load); entry != entries_.end()) entry->second.published_hash = manifest_hash;
  }
  return find_load(load, nullptr);
}

bool PreparedLoads::is_published(LoadId load) const { return find_load(load, nullptr).is_ok(); }

PreparedLoadPointer PreparedLoads::find_manifest(LoadId load, uint64_t manifest_hash) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(load);
  if (entry == entries_.end() || !entry->second.by_manifest_hash.contains(manifest_hash)) return nullptr;
  return entry->second.by_manifest_hash.at(manifest_hash);
}

void PreparedLoads::remove_load(LoadId load) {
  decltype(entries_)::node_type removed;  // destroyed outside the lock, because it closes files
  const std::scoped_lock lock(mutex_);
  removed = entries_.extract(load);
}

Result<RunPointer> PreparedLoads::make_staged_run(const Catalog& catalog, LoadId load, MapId map,
                                                  const KeyRange& range) const {
  SIDEDB_ASSIGN(const PreparedLoadPointer prepared, find_load(load, catalog.find_open_load(load)));
  SIDEDB_ASSIGN(SortedRun run, prepared->make_run(map, range, {Lsn(1), Lsn(1)}));
  return std::make_shared<SortedRun>(std::move(run));
}

Result<PreparedLoadPointer> PreparedLoads::find_load(LoadId load, const OpenLoad* open_load) const {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto found = entries_.find(load); found != entries_.end()) {
      const Entry& entry = found->second;
      std::optional<uint64_t> hash = entry.published_hash;
      if (!hash && open_load) hash = open_load->seal_lsn ? open_load->seal.manifest_hash : entry.latest_hash;
      if (hash && entry.by_manifest_hash.contains(*hash)) return entry.by_manifest_hash.at(*hash);
    }
  }
  Error error = make_error(ErrorCode::kLoadNotSealed, "load {} is not prepared on this page server", load);
  return open_load ? add_reason(std::move(error), kLoadFilesMissing) : error;
}

Result<std::optional<RowVersion>> read_staged_row(const ShardView& view, std::string_view key, PageLoader load_page) {
  SIDEDB_ASSIGN(RowVersion version, read_row(view, key, Lsn::get_maximum(), load_page));
  if (!std::exchange(version.stamp, {}).visibility) return std::nullopt;
  return version;
}

}  // namespace sidedb
