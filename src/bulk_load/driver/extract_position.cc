#include "bulk_load/driver/extract_position.h"

#include "catalog/extract_order.h"

namespace sidedb {
namespace {

Task<Status> describe_time(LoadContext& context, int64_t time, BeginLoad& begin) {
  SIDEDB_CO_ASSIGN(const LsnBounds bounds, co_await context.resources.clients.find_lsn_at_time(time));
  begin.has_explicit_time = true;
  begin.since_unix_microseconds = time;
  // To a load, position zero means its begin.
  begin.since_lsn = std::max(bounds.lower, Lsn(1));
  if (bounds.upper <= begin.since_lsn) co_return Ok{};

  if (!bounds.is_between_records) {
    if (begin.ambiguity_policy == AmbiguityPolicy::kRefuse)
      co_return make_ambiguous_since_error(begin.since_lsn, bounds.upper);
    // The clock may have shown this time twice, so it cannot order two extracts.
    begin.since_unix_microseconds = kTimeOfLsnExtract;
  }
  begin.since_upper_lsn = bounds.upper;
  co_return Ok{};
}

}  // namespace

Task<Status> describe_extract(LoadContext& context, BeginLoad& begin) {
  const LoadOptions& options = context.options;
  if (options.policy != ConflictPolicy::kKeepNewer || !options.reverted_label.empty()) co_return Ok{};
  begin.ambiguity_policy = options.ambiguity_policy;
  if (options.mode == LoadMode::kUpdate) {
    for (const PlannedTable& planned : context.plan.tables) {
      std::vector<ColumnId>& columns = begin.updated_columns[planned.table->id];
      std::ranges::transform(planned.table->columns, std::back_inserter(columns), &Column::id);
    }
  }
  if (options.since_unix_microseconds)
    co_return co_await describe_time(context, *options.since_unix_microseconds, begin);
  // If an earlier skip was lost too, commits before this skip may be later than the extract.
  if (context.resources.clients.get_cached_catalog()->skipped_positions.contains(options.since_lsn)) {
    co_return Error{ErrorCode::kInvalidParameterValue,
                    fmt::format("extract position {} belongs to a log that was lost or restored", options.since_lsn),
                    "", "Take a new extract."};
  }
  begin.has_explicit_time = true;
  begin.since_lsn = options.since_lsn;
  // The copy of a table for DDL has no since_lsn, because it reads at the load's begin.
  if (options.since_lsn) begin.since_unix_microseconds = kTimeOfLsnExtract;
  co_return Ok{};
}

Error make_missing_since_error(std::string_view policy_name, std::string_view since_name) {
  Error error = make_error(ErrorCode::kInvalidParameterValue, "{} requires {}, the position of the extract",
                           policy_name, since_name);
  error.hint = fmt::format(
      "Run SELECT sidedb_current_lsn() on the primary just before you take the extract. Use its result as {}, also "
      "when you repeat the load.",
      since_name);
  return error;
}

Error make_ambiguous_since_error(Lsn lower_lsn, Lsn upper_lsn) {
  Error error = make_error(ErrorCode::kInvalidParameterValue,
                           "it is not known which of the commits between LSN {} and LSN {} precede --since", lower_lsn,
                           upper_lsn);
  error.hint =
      "Add --on-ambiguous keep to keep their rows, or --on-ambiguous overwrite to overwrite them. A whole second of "
      "the "
      "last 48 hours has an exact position, except around a stop of the primary or a step of its clock.";
  return error;
}

}  // namespace sidedb
