// Checks the rows that would exist if a sealed load were published right after one LSN. Loaders check what the load
// changes at its seal, and the primary what later commits change.
#pragma once

#include "bulk_load/constraints/constraint_messages.h"
#include "bulk_load/constraints/preview_reader.h"

namespace sidedb {

// Belongs to the loop of its PageClient. A violation is an error with the fields of kViolatingRowField.
class ConstraintChecker {
 public:
  // The arguments are those of PreviewReader.
  ConstraintChecker(const LoadConstraints& constraints, PageClient& pages, PreviewSource source, Executor* compute_pool)
      : constraints_(constraints), reader_(constraints, pages, source, compute_pool) {}

  Task<Status> run_task(const CheckConstraints& request);
  // Checks the rows of keys, which transactions have written since the valid state that previous reads.
  Task<Status> check_written_keys(MapId table, SortedKeys keys, const PreviewReader& previous);
  // The checks so far are complete only after a scan of the child tables of these.
  const std::set<const CheckedForeignKey*>& get_unscanned_keys() const { return unscanned_keys_; }

 private:
  using Rows = std::span<const PreviewRow>;

  Task<Status> check_loaded_entries(const CheckedUniqueIndex& index, Rows entries);
  Task<Status> check_loaded_rows(MapId table, Rows rows);
  Task<Status> check_replaced_rows(MapId table, Rows old_rows);
  Task<Status> check_written_rows(MapId table, Rows rows, const PreviewReader& previous);

  Task<Status> evaluate_checks(MapId table, Rows rows);
  Task<Status> check_unique_values(const CheckedUniqueIndex& index, SortedKeys prefixes);
  // With are_rows_new unset, a row is accepted if it has no parent without the load either.
  Task<Status> check_parents_exist(const CheckedForeignKey& key, Rows rows, bool are_rows_new);
  // old_rows are rows of the parent table that have lost their values.
  Task<Status> check_values_are_unreferenced(const CheckedForeignKey& key, Rows old_rows);
  // Those of prefixes that no row has.
  Task<Result<SortedKeys>> list_missing_values(const SearchKey& key, PreviewRows selection, SortedKeys prefixes);

  const LoadConstraints& constraints_;
  const PreviewReader reader_;
  std::set<const CheckedForeignKey*> unscanned_keys_;
};

// For a loader's task. The few lookups of a small load use the page cache, so that concurrent loads share their reads.
PreviewSource choose_preview_source(const OpenLoad& load, const CheckConstraints& request);

}  // namespace sidedb
