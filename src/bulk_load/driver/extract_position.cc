#include "bulk_load/driver/extract_position.h"

#include <absl/time/time.h>

#include "catalog/extract_order.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

Task<Status> describe_time(LoadContext& context, BeginLoad& begin) {
  const LoadOptions& options = context.options;
  const int64_t time = *options.since_unix_microseconds;
  SIDEDB_CO_ASSIGN(const LsnBounds bounds, co_await context.resources.clients.find_lsn_at_time(time));
  begin.since_unix_microseconds = time;
  // To a load, position zero means its begin.
  begin.since_lsn = std::max(bounds.lower, Lsn(1));
  if (bounds.upper <= begin.since_lsn) co_return Ok{};

  if (!bounds.is_between_records) {
    if (options.ambiguity_policy == AmbiguityPolicy::kRefuse)
      co_return make_ambiguous_since_error(begin.since_lsn, bounds.upper);
    // The clock may have shown this time twice, so it cannot order two extracts.
    begin.since_unix_microseconds = kTimeOfLsnExtract;
  }
  begin.since_upper_lsn = bounds.upper;
  begin.ambiguity_policy = options.ambiguity_policy;
  co_return Ok{};
}

void describe_default_position(LoadContext& context, const LabelPage& labels, BeginLoad& begin) {
  if (labels.default_since_lsn && labels.default_since_lsn < context.default_since_lsn) {
    context.default_since_lsn = labels.default_since_lsn;
    context.report_notice(fmt::format("label \"{}\" was first run at LSN {}, so the rows written since then stay",
                                      context.options.label, context.default_since_lsn));
  }
  begin.since_lsn = context.default_since_lsn;
  begin.since_unix_microseconds = get_unix_microseconds();
}

// After either record, every later extract has a later position, also if nothing commits.
Task<Status> log_start_position(LoadContext& context, bool records_label) {
  ClusterClients& clients = context.resources.clients;
  SIDEDB_CO_ASSIGN(context.start_lsn, co_await clients.read_latest_lsn());
  context.default_since_lsn = context.start_lsn;
  if (records_label) {
    RecordDefaultPosition change{context.options.label, context.start_lsn};
    SIDEDB_CO_TRY(co_await clients.propose_change(std::move(change)));
  } else {
    SIDEDB_CO_TRY(co_await clients.append_empty_record());
  }
  co_return Ok{};
}

}  // namespace

Task<Status> record_default_position(LoadContext& context) {
  const LoadOptions& options = context.options;
  if (options.policy != ConflictPolicy::kKeepNewer || options.since_lsn || options.since_unix_microseconds)
    co_return Ok{};
  // Only DDL passes a source, and it never uses a label again.
  const bool may_be_repeated = !options.is_dry_run && !options.source;
  const absl::Time start_time = absl::FromUnixMicros(get_unix_microseconds());
  const Status status = co_await log_start_position(context, may_be_repeated);
  if (status || !may_be_repeated || !is_retryable(status.get_error().code)) co_return status;
  Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "load \"{}\" could not record the position of its extract: {}", options.label,
                           status.get_error().message);
  error.detail = "This run has loaded nothing. Repeated as it is, it could overwrite the commits from now on.";
  error.hint = fmt::format(
      "If this was the first run under the label, repeat it with --since {}. After an earlier run that reached the "
      "primary, repeat it as it is.",
      absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", start_time, absl::UTCTimeZone()));
  co_return add_reason(std::move(error), kDefaultPositionUnrecorded);
}

Task<Status> describe_extract(LoadContext& context, const LabelPage& labels, BeginLoad& begin) {
  const LoadOptions& options = context.options;
  if (options.policy != ConflictPolicy::kKeepNewer) co_return Ok{};
  if (options.mode == LoadMode::kUpdate) {
    for (const PlannedTable& planned : context.plan.tables) {
      std::vector<ColumnId>& columns = begin.updated_columns[planned.table->id];
      std::ranges::transform(planned.table->columns, std::back_inserter(columns), &Column::id);
    }
  }
  if (context.default_since_lsn) {
    describe_default_position(context, labels, begin);
    co_return Ok{};
  }
  begin.has_explicit_time = true;
  if (options.since_unix_microseconds) co_return co_await describe_time(context, begin);
  begin.since_lsn = options.since_lsn;
  // The position of an empty log is zero, which means the load's begin.
  if (options.since_lsn) begin.since_unix_microseconds = kTimeOfLsnExtract;
  co_return Ok{};
}

Error explain_refused_begin(const LoadContext& context, const BeginLoad& begin, Error error) {
  if (error.code != ErrorCode::kInvalidParameterValue || begin.since_lsn >= context.start_lsn) return error;
  error.detail = fmt::format("That is the position of the first run under label \"{}\".", begin.label);
  error.hint = "Take a new extract, and give it a new label.";
  return add_reason(std::move(error), kFirstPositionTooOld);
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
