#include "primary/serializable/read_validator.h"

#include "types/table_codec.h"

namespace sidedb {
namespace {

constexpr size_t kComparisonsPerYield = 256;
constexpr size_t kRowsPerComparison = 256;
constexpr size_t kCommitsPerCheck = 256;
// Bounds the time for which a validation holds the sequencer's mutex.
constexpr size_t kMaximumFinalLookups = 512;
constexpr int kMaximumAppendAttempts = 16;
constexpr int kMaximumComparisonAttempts = 4;

Error make_outdated_error() { return {ErrorCode::kPreconditionFailed, "the validation of the reads is out of date"}; }

std::optional<KeyCodec> find_index_codec(const Catalog& catalog, const MapState& map) {
  const std::shared_ptr<const Table> table = catalog.find_table(map.get_table());
  if (!table) return std::nullopt;
  // DROP INDEX CONCURRENTLY makes an index pending while its readers run.
  for (const std::vector<Index>* indexes : {&table->indexes, &table->pending_indexes}) {
    const auto index = std::ranges::find(*indexes, map.get_id(), &Index::id);
    if (index != indexes->end()) return KeyCodec(*table, index->name, index->columns);
  }
  return std::nullopt;
}

}  // namespace

Task<Result<Lsn>> ReadValidator::validate_and_append(const AppendRequest& request) {
  for (int attempt = 0; attempt < kMaximumComparisonAttempts; ++attempt) {
    SIDEDB_CO_TRY(co_await compare_reads());
    Result<Lsn> lsn = append_record(request);
    if (!lsn.has_error(ErrorCode::kPreconditionFailed)) co_return lsn;
  }
  co_return make_dependency_error("Concurrent commits or loads outpaced the validation of the transaction's reads.");
}

Task<Status> ReadValidator::compare_reads() {
  commit_pin_ = shared_.sequencer.pin_commits();
  validated_lsn_ = reader_.owner->retain_history_from(shared_.sequencer.get_visible_lsn());
  if (validated_lsn_ == snapshot_) co_return Ok{};
  for (const ReadSet::MapReads& reads : reads_.get_maps()) SIDEDB_CO_TRY(co_await compare_map_reads(reads));
  co_return Ok{};
}

Task<Status> ReadValidator::compare_map_reads(const ReadSet::MapReads& reads) {
  MapState& map = *reads.map;
  // A rollback to a savepoint releases table locks, but not what was read under them.
  if (map.is_dropped()) co_return make_conflict_error(map, "was dropped or rewritten");
  if (reads.is_entire_map && map.get_recent_versions().may_have_changed({}, snapshot_)) {
    co_return make_conflict_error(map, "has changed, and the transaction read too many of its keys to record each");
  }
  constexpr std::string_view kOverlap = "has changed where the transaction read it";
  size_t comparison_count = 0;
  for (const std::string& key : reads.keys) {
    if (++comparison_count % kComparisonsPerYield == 0) co_await yield_to_loop();
    SIDEDB_CO_ASSIGN(const bool is_equal, co_await compare_key(map, key));
    if (!is_equal) co_return make_conflict_error(map, kOverlap);
  }
  for (const auto& [begin, end] : reads.ranges) {
    if (++comparison_count % kComparisonsPerYield == 0) co_await yield_to_loop();
    SIDEDB_CO_ASSIGN(const bool is_equal, co_await compare_range(map, {begin, end}));
    if (!is_equal) co_return make_conflict_error(map, kOverlap);
  }
  co_return Ok{};
}

Task<Result<bool>> ReadValidator::compare_key(MapState& map, std::string_view key) {
  const RecentLookup lookup = map.get_recent_versions().find_version(key, validated_lsn_);
  if (!lookup.version && lookup.base_lsn <= snapshot_) co_return true;
  SIDEDB_CO_ASSIGN(const VisibleVersion newer, co_await loop_.rows.read_version(reader_, map, key, validated_lsn_));
  if (newer.row && newer.stamp.is_visible_at(snapshot_)) co_return true;
  SIDEDB_CO_ASSIGN(const VisibleVersion older, co_await loop_.rows.read_version(reader_, map, key, snapshot_));
  co_return newer.row == older.row;
}

Task<Result<bool>> ReadValidator::compare_range(MapState& map, KeyRange range) {
  if (!map.get_recent_versions().may_have_changed(range, snapshot_)) co_return true;
  co_return co_await compare_stored_range(map, std::move(range));
}

Task<Result<bool>> ReadValidator::compare_stored_range(MapState& map, KeyRange range) {
  struct Cursor {
    Lsn lsn;
    RowBatch batch;
    size_t row_index = 0;

    bool has_row() const { return row_index < batch.rows.size(); }
  };
  std::array<Cursor, 2> cursors = {Cursor{snapshot_, {{}, range}}, Cursor{validated_lsn_, {{}, range}}};
  auto& [older, newer] = cursors;
  std::optional<KeyCodec> index_codec;
  MapStatePointer table;
  if (map.is_index()) {
    index_codec = find_index_codec(*shared_.sequencer.get_catalog().catalog, map);
    table = shared_.sequencer.find_map(map.get_table());
    if (!index_codec || !table) co_return false;
  }
  for (;;) {
    for (Cursor& cursor : cursors) {
      while (!cursor.has_row() && cursor.batch.remaining) {
        co_await yield_to_loop();
        SIDEDB_CO_ASSIGN(cursor.batch,
                         co_await loop_.ranges.read_range(reader_, map, *cursor.batch.remaining, Direction::kForward,
                                                          kRowsPerComparison, cursor.lsn));
        cursor.row_index = 0;
      }
    }
    if (!older.has_row() || !newer.has_row()) co_return older.has_row() == newer.has_row();
    const KeyedRow& older_row = older.batch.rows[older.row_index++];
    const KeyedRow& newer_row = newer.batch.rows[newer.row_index++];
    if (older_row.key != newer_row.key || older_row.row != newer_row.row) co_return false;
    if (!index_codec) continue;
    SIDEDB_CO_ASSIGN(const std::string_view row_key, index_codec->get_key_suffix(newer_row.key));
    SIDEDB_CO_ASSIGN(const bool is_equal, co_await compare_indexed_row(map, newer_row.key, *table, row_key));
    if (!is_equal) co_return false;
  }
}

Task<Result<bool>> ReadValidator::compare_indexed_row(MapState& index, std::string_view entry_key, MapState& table,
                                                      std::string_view row_key) {
  if (reads_.contains_key(table.get_id(), row_key)) co_return true;  // it is compared as a read of table
  SIDEDB_CO_ASSIGN(const bool is_row_equal, co_await compare_key(table, row_key));
  if (is_row_equal) co_return true;
  // Each write that makes an entry current also writes the entry.
  SIDEDB_CO_ASSIGN(const VisibleVersion entry,
                   co_await loop_.rows.read_version(reader_, index, entry_key, validated_lsn_));
  co_return !entry.row || entry.stamp.is_visible_at(snapshot_);
}

Result<Lsn> ReadValidator::append_record(AppendRequest request) {
  const auto check_final = [this](std::span<const WriteSetPointer> commits) { return check_final_commits(commits); };
  Result<Lsn> lsn = make_outdated_error();
  for (int attempt = 0; attempt < kMaximumAppendAttempts && lsn.has_error(ErrorCode::kPreconditionFailed); ++attempt) {
    for (const Lsn end_lsn = shared_.sequencer.get_visible_lsn(); validated_lsn_ < end_lsn;) {
      const std::vector<WriteSetPointer> commits =
          shared_.sequencer.list_commits_after(validated_lsn_, kCommitsPerCheck);
      SIDEDB_TRY(check_commits(commits));
      if (commits.empty()) break;
    }
    const AppendCondition condition{validated_lsn_, check_final};
    request.condition = &condition;
    lsn = shared_.sequencer.append_record(request);
  }
  return lsn;
}

Status ReadValidator::check_commits(std::span<const WriteSetPointer> commits) {
  const auto is_outdated = [&](const ReadSet::MapReads& reads) {
    return reads.map->get_publish_lsn() > validated_lsn_ || reads.map->is_dropped();
  };
  if (shared_.sequencer.get_dropped_lsn() > validated_lsn_ || std::ranges::any_of(reads_.get_maps(), is_outdated)) {
    return make_outdated_error();
  }
  for (const WriteSetPointer& commit : commits) {
    if (reads_.overlaps_commit(*commit)) {
      return make_dependency_error("A concurrent transaction wrote a key that this transaction read.");
    }
    validated_lsn_ = commit->get_commit_lsn();
  }
  return Ok{};
}

Status ReadValidator::check_final_commits(std::span<const WriteSetPointer> commits) {
  size_t lookup_count = 0;
  for (const WriteSetPointer& commit : commits) lookup_count += reads_.estimate_overlap_cost(*commit);
  if (lookup_count > kMaximumFinalLookups) return make_outdated_error();
  return check_commits(commits);
}

Error ReadValidator::make_conflict_error(const MapState& map, std::string_view cause) const {
  const std::shared_ptr<const Table> table = shared_.sequencer.get_catalog().catalog->find_table(map.get_table());
  return make_dependency_error(
      fmt::format("Table \"{}\" {}.", table ? table->name : fmt::to_string(map.get_table()), cause));
}

}  // namespace sidedb
