#include "bulk_load/driver/constraint_stage.h"

#include "bulk_load/constraints/constraint_messages.h"
#include "bulk_load/driver/conflict_check.h"
#include "bulk_load/input/input_errors.h"
#include "sql/constraints/table_constraints.h"

namespace sidedb {
namespace {

UpdatedColumns list_updated_columns(const LoadContext& context) {
  UpdatedColumns columns;
  if (context.options.mode != LoadMode::kUpdate) return columns;
  for (const PlannedTable& planned : context.plan.tables) {
    for (const Column& column : planned.table->columns) columns[planned.table->id].push_back(column.id);
  }
  return columns;
}

class ConstraintStage {
 public:
  // catalog is at or after seal_lsn, and has the load.
  ConstraintStage(LoadContext& context, const Catalog& catalog, Lsn seal_lsn)
      : context_(context),
        catalog_(catalog),
        seal_lsn_(seal_lsn),
        constraints_(catalog, catalog.find_open_load(context.load)->begin, list_updated_columns(context)) {}

  Task<Status> run() {
    std::vector<Task<Ok>> tasks;
    for (const auto& [table_index, map, range] : context_.plan.partitions) {
      if (constraints_.find_unique_index(map) != nullptr || constraints_.checks_loaded_rows(map) ||
          constraints_.checks_replaced_rows(map)) {
        tasks.push_back(run_task(map, range, {}));
      }
    }
    co_await wait_for_all(std::move(tasks));
    std::vector<Task<Ok>> scans;
    for (const CheckedForeignKey& key : constraints_.get_foreign_keys()) {
      if (!unscanned_keys_.contains(key.definition->id)) continue;
      for (const Shard& shard : catalog_.find_map(key.child)->shards) {
        scans.push_back(run_task(key.child, shard.range, key.definition->id));
      }
    }
    co_await wait_for_all(std::move(scans));
    co_return status_;
  }

 private:
  Task<Ok> run_task(MapId map, KeyRange range, ObjectId scanned_foreign_key) {
    const CheckConstraints request{context_.load, seal_lsn_,        list_updated_columns(context_),
                                   map,           std::move(range), scanned_foreign_key};
    const Status status = co_await repeat_attempts(request);
    if (status_) status_ = status;
    co_return Ok{};
  }

  // Ends early once another task has failed.
  Task<Status> repeat_attempts(const CheckConstraints& request) {
    for (RetryLimit retry_limit;;) {
      SIDEDB_CO_ASSIGN(LoaderPool::Slot slot, co_await context_.loaders->acquire_slot({}));
      if (!status_) co_return Ok{};
      const auto result = co_await context_.loaders->call(LoaderPool::get_loader(slot), request);
      slot.reset();
      if (result) {
        unscanned_keys_.insert(result->begin(), result->end());
        co_return Ok{};
      }
      if (!LoaderPool::is_task_retryable(result.get_error().code)) co_return result.get_error();
      retry_limit.record_failure(result.get_error());
      SIDEDB_CO_TRY(co_await retry_limit.end_round());
    }
  }

  LoadContext& context_;
  const Catalog& catalog_;
  const Lsn seal_lsn_;
  const LoadConstraints constraints_;
  std::set<ObjectId> unscanned_keys_;
  Status status_ = Ok{};
};

}  // namespace

Task<Status> check_constraints(LoadContext& context, Lsn seal_lsn) {
  CatalogPointer catalog = context.resources.clients.get_cached_catalog();
  SIDEDB_CO_TRY(context.check_is_open(*catalog));
  const auto is_constrained = [&](MapId table) { return has_constraints(*catalog->find_table(table)); };
  if (std::ranges::none_of(context.plan.list_tables(), is_constrained)) co_return Ok{};

  SIDEDB_CO_ASSIGN(catalog, co_await context.resources.clients.read_latest_catalog());
  SIDEDB_CO_TRY(context.check_is_open(*catalog));
  ConstraintStage stage(context, *catalog, seal_lsn);
  co_return co_await run_check_at_seal(context, seal_lsn, stage.run());
}

Task<Error> locate_violation(BuildStage& build_stage, Error error) {
  std::vector<std::string> locations;
  for (const auto& [code, value] : error.fields) {
    if (code != kViolatingRowField) continue;
    const Result<ViolatingRow> row = deserialize<ViolatingRow>(value);
    if (!row) continue;
    const Result<std::string> location = co_await build_stage.locate_record(row->table, row->key);
    if (location && !location->empty()) locations.push_back(*location);
  }
  std::erase_if(error.fields, [](const auto& field) { return field.first == kViolatingRowField; });
  if (locations.size() > 1) error.detail += fmt::format(" The other record is at {}.", locations.back());
  co_return locations.empty() ? error : add_location(error, locations.front());
}

}  // namespace sidedb
