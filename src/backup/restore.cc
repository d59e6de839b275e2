#include "backup/restore.h"

#include "archive/verification.h"
#include "backup/archive_source.h"
#include "backup/restored_definitions.h"
#include "catalog/backup_changes.h"
#include "catalog/materialized_view.h"
#include "catalog/skipped_positions.h"
#include "catalog/staging_tables.h"
#include "log_client/log_reader.h"
#include "runtime/failover_channel.h"
#include "runtime/synchronization.h"
#include "types/table_codec.h"

namespace sidedb {
namespace {

constexpr size_t kConcurrentTableCount = 4;
constexpr int kMaximumRestoreAttempts = 5;
constexpr Duration kRestoreStepTimeout = 10s;
constexpr Duration kRestoreRetryDelay = 1s;

// Blocks. The verification reads the whole timeline.
Error add_latest_intact_position(Error error, const Timeline& timeline, Lsn lsn) {
  const Result<TimelineVerdict> verdict = verify_timeline(timeline);
  if (!verdict || verdict->problems.empty()) return error;
  error.detail = "No position of this timeline can be restored.";
  error.hint = "`sidedb backup verify` lists all damaged objects and intact positions.";
  for (const LsnInterval& interval : verdict->restorable_intervals) {
    if (interval.first > lsn && &interval != &verdict->restorable_intervals.front()) break;
    error.detail =
        interval.first > lsn
            ? fmt::format("The next position that can be restored is LSN {}.", interval.first)
            : fmt::format("The latest position that can be restored is LSN {}.", std::min(interval.last, lsn));
  }
  return error;
}

class Restorer {
 public:
  Restorer(const ClusterConfig& cluster, LoadDriver& driver, RestoreOptions options)
      : driver_(driver),
        options_(std::move(options)),
        primary_(cluster.list_primary_candidates()),
        log_reader_(LogReader::create(cluster)) {}

  Task<Result<RestoreResult>> restore_archive() {
    SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_archive(options_.url));
    if (options_.table.empty()) {
      SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
      SIDEDB_CO_TRY(check_catalog_is_empty(*catalog));
    }
    SIDEDB_CO_ASSIGN(const auto found,
                     co_await run_blocking(pool_, [&] { return find_timeline(archive, options_.target); }));
    const Result<RestoreResult> result = co_await restore_position(found.first, found.second);
    if (!result.has_error(ErrorCode::kDataCorrupted) && !result.has_error(kDamagedArchiveCode)) co_return result;
    const Lsn lsn = point_ ? point_->state.position.lsn : found.second;
    co_return co_await run_blocking(pool_,
                                    [&] { return add_latest_intact_position(result.get_error(), found.first, lsn); });
  }

 private:
  using TablePointer = std::shared_ptr<const Table>;

  const Catalog& get_source() const { return *point_->state.catalog; }
  bool is_canceled() const { return options_.is_canceled != nullptr && *options_.is_canceled; }
  void report_notice(std::string_view notice) const {
    if (options_.report_notice) options_.report_notice(notice);
  }

  Task<Result<RestoreResult>> restore_position(const Timeline& timeline, Lsn lsn) {
    SIDEDB_CO_ASSIGN(RestorePoint point,
                     co_await run_blocking(pool_, [&] { return read_restore_point(timeline, lsn, options_.target); }));
    // As after a failover, the objects of sessions are gone: temporary ones, staging tables and pending indexes.
    const std::vector<CatalogChange> restart{StartTerm{}};
    SIDEDB_CO_ASSIGN(point.state.catalog, point.state.catalog->apply(restart, point.state.position.lsn));
    point_.emplace(std::move(point));
    if (options_.table.empty()) SIDEDB_CO_TRY(co_await skip_source_positions(timeline));
    for (int attempt = 1;; ++attempt, co_await sleep_for(kRestoreRetryDelay)) {
      result_ = {timeline.id, point_->state.position.lsn};
      first_error_.reset();
      const Status status = co_await (options_.table.empty() ? restore_all_tables() : restore_one_table());
      if (status) co_return result_;
      const bool may_succeed = is_retryable(status.get_error().code) || status.has_error(ErrorCode::kLoadAborted);
      if (!may_succeed && !is_canceled()) std::ignore = co_await drop_staging_tables(std::nullopt);
      if (!may_succeed || is_canceled() || attempt == kMaximumRestoreAttempts) co_return status.get_error();
      report_notice(fmt::format("the restore continues after an error: {}", status.get_error().message));
    }
  }

  // A job may still have a position of the source, which must precede every position of the restored tables.
  Task<Status> skip_source_positions(const Timeline& timeline) {
    SIDEDB_CO_ASSIGN(const TimelineHead head, co_await run_blocking(pool_, [&] { return timeline.read_head(); }));
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
    // The skip of a full restore also tells restore_one_table() that earlier ids may denote other objects.
    if (!options_.table.empty() && catalog->lsn.value >= head.log_end.lsn.value + choose_skipped_count(0))
      co_return Ok{};
    const uint64_t source_count = std::max(head.log_end.lsn, catalog->lsn).value - catalog->lsn.value;
    ProposeChange request{SkipPositions{source_count + choose_skipped_count(get_environment().draw_random())}};
    SIDEDB_CO_TRY(co_await primary_.call(std::move(request), kRestoreStepTimeout, 3 * kRestoreStepTimeout));
    co_return Ok{};
  }

  Task<Result<ProposalResult>> propose_step(ProposeRestoreStep step) {
    return primary_.call(std::move(step), kRestoreStepTimeout, 3 * kRestoreStepTimeout);
  }

  // All restores into the same tables share it.
  std::string format_staging_prefix() const {
    const std::string& name = options_.new_name.empty() ? options_.table : options_.new_name;
    return fmt::format("{}{:016x}:", kRestoreTablePrefix, compute_checksum(name));
  }

  std::string format_position_prefix() const {
    return fmt::format("{}{}:{}:", format_staging_prefix(), result_.timeline, result_.source_lsn);
  }

  Task<Status> drop_staging_tables(std::optional<std::string> kept_prefix) {
    const std::string prefix = format_staging_prefix();
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
    const auto is_dropped = [&](const TablePointer& table) {
      return table->is_staging && table->name.starts_with(prefix) &&
             !(kept_prefix && table->name.starts_with(*kept_prefix));
    };
    SIDEDB_CO_TRY(co_await propose_step({DropRestoreTables{catalog->tables.list_keys_if(is_dropped)}}));
    co_return Ok{};
  }

  Task<Result<LoadResult>> load_rows(TableCopy copy, std::vector<LayerSlice> slices, std::string label, LoadMode mode) {
    LoadOptions load;
    load.source = create_archive_source(std::move(copy), options_.url, std::move(slices));
    load.label = std::move(label);
    load.mode = mode;
    load.policy = ConflictPolicy::kReplace;
    load.allows_empty_input = true;
    load.report_progress = options_.report_progress;
    load.is_canceled = options_.is_canceled;
    SIDEDB_CO_ASSIGN(const LoadResult result, co_await driver_.run_load(std::move(load)));
    result_.row_count += result.row_count;
    co_return result;
  }

  Task<Result<std::vector<LayerSlice>>> list_slices(MapId table) {
    co_return co_await run_blocking(pool_, [&] { return point_->list_slices(table); });
  }

  // Returns a staging table with layout and the rows of source. Its name identifies both.
  Task<Result<TablePointer>> stage_table(TablePointer source, Table layout) {
    SIDEDB_CO_ASSIGN(std::vector<LayerSlice> slices, co_await list_slices(source->id));
    SIDEDB_CO_TRY(co_await propose_step({CreateRestoreTable{layout}}));
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
    const std::vector<MapId> ids = catalog->tables.list_keys_if(
        [&](const TablePointer& table) { return table->is_staging && table->name == layout.name; });
    if (ids.empty()) co_return make_error(ErrorCode::kLoadAborted, "a failover has discarded the restored tables");
    const TablePointer staging = catalog->find_table(ids.front());
    ++result_.table_count;
    if (slices.empty()) co_return staging;
    // A label applies once, so a second run skips the table, or waits for the run that is loading it.
    const std::string label = fmt::format("restore-{}-{}", result_.timeline, staging->schema_lsn);
    SIDEDB_CO_TRY(co_await load_rows({source, staging}, std::move(slices), label, LoadMode::kUpsert));
    co_return staging;
  }

  Task<Ok> stage_table_in_turn(TablePointer source, std::map<MapId, TablePointer>& staging_tables) {
    const Semaphore::Permit slot = co_await table_slots_.acquire();
    if (first_error_) co_return Ok{};
    Table layout = make_staging_layout(*source);
    layout.name = fmt::format("{}{}", format_position_prefix(), source->id);
    const Result<TablePointer> staging = co_await stage_table(source, std::move(layout));
    if (staging) staging_tables[source->id] = *staging;
    if (!staging && !first_error_) first_error_ = staging.get_error();
    co_return Ok{};
  }

  // staging is one of the tables of step, or zero if it has none.
  Task<Status> finish_restore(ProposeRestoreStep step, MapId staging) {
    if (is_canceled()) co_return make_error(ErrorCode::kLoadAborted, "the restore was canceled");
    const Result<ProposalResult> proposal = co_await propose_step(std::move(step));
    if (proposal) {
      result_.lsn = proposal->lsn;
      co_return Ok{};
    }
    // A repeated request fails if the first one has committed.
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
    const TablePointer table = catalog->find_table(staging);
    if (!table || table->is_staging) co_return proposal.get_error();
    result_.lsn = table->schema_lsn;
    co_return Ok{};
  }

  Task<Status> restore_all_tables() {
    SIDEDB_CO_TRY(co_await drop_staging_tables(format_position_prefix()));
    std::map<MapId, TablePointer> staging_tables;
    std::vector<Task<Ok>> tasks;
    for (const auto& [id, table] : get_source().tables) tasks.push_back(stage_table_in_turn(table, staging_tables));
    co_await wait_for_all(std::move(tasks));
    if (first_error_) co_return *first_error_;
    co_return co_await finish_restore({plan_full_restore(get_source(), staging_tables)},
                                      staging_tables.empty() ? MapId() : staging_tables.begin()->second->id);
  }

  // Whether the timeline is a part of the log of the cluster.
  Task<Result<bool>> is_own_history() {
    const Timeline& timeline = point_->timeline;
    SIDEDB_CO_ASSIGN(const FollowerState state, co_await run_blocking(pool_, [&]() -> Result<FollowerState> {
                       SIDEDB_ASSIGN(const ClusterId cluster_id, timeline.archive.read_cluster_id());
                       SIDEDB_ASSIGN(const TimelineHead head, timeline.read_head());
                       return FollowerState{cluster_id, head.log_end};
                     }));
    // The log nodes would wait for a position that they have not reached.
    SIDEDB_CO_ASSIGN(const Lsn latest_lsn, co_await log_reader_->read_latest_lsn(kRestoreStepTimeout));
    if (state.position.lsn > latest_lsn) co_return false;
    const Result<ClusterId> confirmation = co_await log_reader_->confirm_follower(state, kRestoreStepTimeout);
    if (confirmation.has_error(ErrorCode::kObjectNotInPrerequisiteState)) co_return false;
    SIDEDB_CO_TRY(confirmation);
    co_return true;
  }

  Task<Status> restore_one_table() {
    SIDEDB_CO_ASSIGN(QualifiedName name, parse_qualified_name(options_.table));
    Result<TablePointer> source = resolve_table(get_source(), name);
    if (const Status status = source ? check_is_populated(**source) : Ok{}; !status) source = status.get_error();
    if (!source) {
      co_return make_error(source.get_error().code, "at LSN {} of the archive, {}", result_.source_lsn,
                           source.get_error().message);
    }
    if (!options_.new_name.empty()) {
      SIDEDB_CO_ASSIGN(name, parse_qualified_name(options_.new_name));
    }
    if (name.schema_name.empty()) name.schema_name = (*source)->schema_name;
    SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await driver_.read_latest_catalog());
    SIDEDB_CO_ASSIGN(const bool is_own, co_await is_own_history());
    if (!is_own) SIDEDB_CO_TRY(co_await skip_source_positions(point_->timeline));
    const std::vector<LsnRange>& skips = catalog->skipped_positions.ranges;
    const bool has_same_ids = is_own && (skips.empty() || skips.back().end <= result_.source_lsn);
    const ArchivedObjects objects(point_->state.catalog, catalog, has_same_ids);
    if (const TablePointer current = find_relation(*catalog, name).table;
        options_.new_name.empty() && current && current->name == name.name) {
      co_return co_await replace_rows(objects, **source, current);
    }
    co_return co_await create_table(objects, **source, name);
  }

  // Precedes the publish, so that no insert beside the restored rows gets one of their values.
  Task<Status> advance_sequences(AdvanceSequences step) {
    if (!step.last_values.empty()) SIDEDB_CO_TRY(co_await propose_step({std::move(step)}));
    co_return Ok{};
  }

  Task<Status> create_table(const ArchivedObjects& objects, const Table& archived, const QualifiedName& name) {
    SIDEDB_CO_ASSIGN(FinishTableRestore step, plan_table_restore(objects, archived, name));
    SIDEDB_CO_TRY(check_table_can_be_added(objects.get_target(), step.table, step.sequences));
    Table layout = make_restore_layout(objects, archived, step.table);
    // The rows of an earlier run are of no use if a type has changed since.
    layout.name =
        fmt::format("{}{}:{:016x}", format_position_prefix(), archived.id, compute_checksum(serialize(layout)));
    SIDEDB_CO_TRY(co_await drop_staging_tables(layout.name));
    const auto source = std::make_shared<const Table>(make_copy_source(objects, archived, layout));
    SIDEDB_CO_ASSIGN(const TablePointer staging, co_await stage_table(source, std::move(layout)));
    SIDEDB_CO_TRY(co_await advance_sequences(plan_shared_sequence_advance(objects, archived, step.table)));
    step.table = adopt_staging_maps(std::move(step.table), *staging);
    SIDEDB_CO_TRY(co_await finish_restore({step}, staging->id));
    report_notice(fmt::format("table \"{}\" was created without foreign keys, triggers and grants", name));
    for (size_t i = 0; i < archived.columns.size(); ++i) {
      if (step.table.columns[i].default_value.kind != archived.columns[i].default_value.kind)
        report_notice(
            fmt::format("column \"{}\" has lost its default, which used a sequence", archived.columns[i].name));
    }
    for (size_t i = 0; i < archived.checks.size(); ++i) {
      if (step.table.checks[i].is_validated == archived.checks[i].is_validated) continue;
      report_notice(
          fmt::format("check \"{}\" is NOT VALID, because its function may give other results in this "
                      "cluster; run ALTER TABLE ... VALIDATE CONSTRAINT",
                      archived.checks[i].name));
    }
    co_return Ok{};
  }

  // Blocks. Makes step advance sequences beyond the values of their columns in the rows of slices.
  Status add_archived_values(const Table& archived, std::span<const LayerSlice> slices,
                             std::span<const ColumnSequence> sequences, AdvanceSequences& step) const {
    if (sequences.empty()) return Ok{};
    const TableCodec codec(archived);
    std::vector<Cell> cells(archived.columns.size());
    return merge_slices(point_->timeline.archive, slices, {}, [&](const LayerEntry& entry) -> Status {
      if (is_canceled()) return make_error(ErrorCode::kLoadAborted, "the restore was canceled");
      if (entry.kind != VersionKind::kRow) return Ok{};
      SIDEDB_TRY(codec.decode_row(entry.row, cells));
      for (const auto& [column_index, sequence] : sequences) {
        const Cell& cell = cells[column_index];
        // After a value at the limit of the sequence or of the column's type, every insert would fail.
        if (cell.kind == CellKind::kInteger &&
            is_in_integer_range(archived.columns[column_index].type.id, Int128(cell.integer) + sequence.increment) &&
            (sequence.increment > 0 ? cell.integer < sequence.maximum : cell.integer > sequence.minimum))
          add_last_value(step, sequence, cell.integer);
      }
      return Ok{};
    });
  }

  Task<Status> replace_rows(const ArchivedObjects& objects, const Table& archived, TablePointer current) {
    SIDEDB_CO_TRY(check_is_populated(*current));  // a load would leave it unreadable
    SIDEDB_CO_TRY(check_columns_match(objects, archived, *current));
    SIDEDB_CO_ASSIGN(std::vector<LayerSlice> slices, co_await list_slices(archived.id));
    AdvanceSequences advance = plan_sequence_advance(objects, archived, *current);
    const std::vector<ColumnSequence> later_sequences = list_later_sequences(objects, archived, *current);
    SIDEDB_CO_TRY(
        co_await run_blocking(pool_, [&] { return add_archived_values(archived, slices, later_sequences, advance); }));
    SIDEDB_CO_TRY(co_await advance_sequences(std::move(advance)));
    const auto source = std::make_shared<const Table>(make_copy_source(objects, archived, *current));
    SIDEDB_CO_ASSIGN(const LoadResult load,
                     co_await load_rows({source, current}, std::move(slices), table_label_, LoadMode::kReplaceTable));
    result_.lsn = load.publish_lsn;
    result_.table_count = 1;
    co_return Ok{};
  }

  LoadDriver& driver_;
  const RestoreOptions options_;
  FailoverChannel primary_;
  const std::unique_ptr<LogReader> log_reader_;
  Executor& pool_ = get_environment().create_thread_pool("restore", kConcurrentTableCount, Priority::kForeground);
  Semaphore table_slots_{kConcurrentTableCount};
  const std::string table_label_ = fmt::format("restore-{:016x}", get_environment().draw_random());
  std::optional<RestorePoint> point_;
  RestoreResult result_;
  std::optional<Error> first_error_;
};

}  // namespace

Task<Result<RestoreResult>> restore_archive(const ClusterConfig& cluster, LoadDriver& driver, RestoreOptions options) {
  Restorer restorer(cluster, driver, std::move(options));
  co_return co_await restorer.restore_archive();
}

}  // namespace sidedb
