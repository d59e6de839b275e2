#include "archive/log_replay.h"

#include <algorithm>

#include "catalog/log_record.h"

namespace sidedb {

Status LogReplay::advance_to(ArchivePosition target) {
  while (state.position.lsn < target.lsn) {
    SIDEDB_ASSIGN(const LogChunk chunk, read_next_chunk());
    for (const ArchivedRecord& record : chunk.records) {
      if (record.lsn <= state.position.lsn) continue;
      if (record.lsn > target.lsn) break;
      if (record.unix_microseconds > target.unix_microseconds) return Ok{};
      SIDEDB_TRY(apply_record(record));
    }
    state.position.lsn = std::min(chunk.end_lsn, target.lsn);
  }
  return Ok{};
}

Result<LogChunk> LogReplay::read_next_chunk() const {
  SIDEDB_ASSIGN(const ChunkName chunk, timeline.find_chunk_after(chunks, state.position.lsn));
  return timeline.archive.read_value<LogChunk>(timeline.format_name(chunk));
}

Status LogReplay::apply_record(const ArchivedRecord& record) {
  if (!record.catalog_changes.empty()) SIDEDB_TRY(apply_catalog_changes(record));
  state.position = {record.lsn, std::max(state.position.unix_microseconds, record.unix_microseconds)};
  if (check_state && !record.catalog_changes.empty()) SIDEDB_TRY(check_state());
  if (!collects_entries) return Ok{};
  MutationReader reader(record.mutations);
  for (Mutation mutation; reader.read_next(mutation);) {
    // A restore derives index entries from the rows, and a staging table gets a full layer when it is taken over.
    const auto table = state.catalog->tables.find(mutation.map);
    if (table == state.catalog->tables.end() || table->second->is_staging) continue;
    // The layer of a record includes its mutations.
    const auto layers = state.layers.find(mutation.map);
    if (layers != state.layers.end() && !layers->second.empty() && layers->second.back().id.lsn == record.lsn) continue;
    SIDEDB_TRY(entries.add_entry(mutation.map, {record.lsn, mutation.kind, mutation.key, mutation.row}));
  }
  if (!reader.has_failed()) return Ok{};
  return make_error(ErrorCode::kDataCorrupted, "the archived record at LSN {} is malformed", record.lsn);
}

Status LogReplay::apply_catalog_changes(const ArchivedRecord& record) {
  SIDEDB_ASSIGN(const std::vector<CatalogChange> changes, parse_catalog_changes(record.catalog_changes));
  const uint64_t schema_version = state.catalog->schema_version;
  SIDEDB_ASSIGN(state.catalog, state.catalog->apply(changes, record.lsn));
  if (state.catalog->schema_version != schema_version) {
    std::erase_if(state.layers, [&](const auto& entry) { return !state.catalog->tables.contains(entry.first); });
    for (const MapId table : entries.list_tables()) {
      if (!state.catalog->tables.contains(table)) entries.erase_table(table);
    }
  }
  const std::vector<PendingImage>& images = state.catalog->backup->pending_images;
  if (images.empty() || images.back().lsn != record.lsn || images.back().is_optional) return Ok{};
  for (const auto& [table, kind] : images.back().tables) {
    if (kind == LayerKind::kFull) {
      state.layers.erase(table);
      entries.erase_table(table);
    }
    state.layers[table].push_back({{record.lsn, table, kind}});
  }
  return Ok{};
}

}  // namespace sidedb
