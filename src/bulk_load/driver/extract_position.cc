#include "bulk_load/driver/extract_position.h"

#include <absl/time/time.h>

#include "bulk_load/driver/run_markers.h"
#include "catalog/extract_order.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// File systems round modification times down, and S3 to whole seconds. Without this margin, a commit just before a file
// was written could count as later than the file.
constexpr int64_t kModificationTimeMarginMicroseconds = 1'000'000;

std::string format_since_option(int64_t unix_microseconds) {
  return absl::FormatTime("--since %Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(unix_microseconds), absl::UTCTimeZone());
}

// Calls action on a file thread, unless the driver keeps no markers.
Task<Status> access_markers(LoadContext& context, std::function<Status(const RunMarkers&)> action) {
  DriverResources& resources = context.resources;
  if (resources.marker_directory.empty()) co_return Ok{};
  const RunMarkers markers(get_environment().get_file_system(), resources.marker_directory,
                           resources.clients.get_cluster(), context.options.label);
  co_return co_await run_blocking(resources.file_pool, [&] { return action(markers); });
}

Task<Status> describe_time(LoadContext& context, int64_t time, AmbiguityPolicy ambiguity_policy, BeginLoad& begin) {
  SIDEDB_CO_ASSIGN(const LsnBounds bounds, co_await context.resources.clients.find_lsn_at_time(time));
  begin.has_explicit_time = true;
  begin.since_unix_microseconds = time;
  // To a load, position zero means its begin.
  begin.since_lsn = std::max(bounds.lower, Lsn(1));
  if (bounds.upper <= begin.since_lsn) co_return Ok{};

  if (!bounds.is_between_records) {
    if (ambiguity_policy == AmbiguityPolicy::kRefuse)
      co_return make_ambiguous_since_error(begin.since_lsn, bounds.upper);
    // The clock may have shown this time twice, so it cannot order two extracts.
    begin.since_unix_microseconds = kTimeOfLsnExtract;
  }
  begin.since_upper_lsn = bounds.upper;
  begin.ambiguity_policy = ambiguity_policy;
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

// A label may have had a run that reached no node. That run started after the input files were written, so their time
// bounds its position. Returns nullopt if that bound is not before this run.
std::optional<int64_t> find_input_time(const LoadContext& context) {
  if (!context.input_unix_microseconds || is_generated_label(context.options.label)) return std::nullopt;
  const int64_t time = *context.input_unix_microseconds + kModificationTimeMarginMicroseconds;
  if (time >= context.unrecorded_run_unix_microseconds.value_or(context.start_unix_microseconds)) return std::nullopt;
  return time;
}

// Takes the earliest among the label's recorded position, the time of a marker and the time of the input files.
Task<Status> describe_first_run(LoadContext& context, const LabelPage& labels, BeginLoad& begin) {
  const std::optional<int64_t> input_time = find_input_time(context);
  if (const std::optional<int64_t> time = input_time ? input_time : context.unrecorded_run_unix_microseconds) {
    SIDEDB_CO_ASSIGN(const LsnBounds bounds, co_await context.resources.clients.find_lsn_at_time(*time));
    if (!labels.default_since_lsn || labels.default_since_lsn >= bounds.lower) {
      context.report_notice(fmt::format(
          "{}, so this run uses {}",
          input_time ? "the input files are older than the first known run"
                     : fmt::format("the first run of label \"{}\" did not record its position", context.options.label),
          format_since_option(*time)));
      // The user has not chosen this time, so an ambiguous one is not refused.
      const AmbiguityPolicy policy = context.options.ambiguity_policy;
      co_return co_await describe_time(context, *time,
                                       policy == AmbiguityPolicy::kRefuse ? AmbiguityPolicy::kKeep : policy, begin);
    }
  }
  describe_default_position(context, labels, begin);
  co_return Ok{};
}

// After either record, every later extract has a later position, also if nothing commits.
Task<Status> log_start_position(LoadContext& context, bool records_label) {
  ClusterClients& clients = context.resources.clients;
  SIDEDB_CO_ASSIGN(context.start_lsn, co_await clients.read_latest_lsn());
  context.default_since_lsn = context.start_lsn;
  if (records_label) {
    RecordDefaultPosition change{context.options.label, context.start_lsn};
    if (const std::optional<int64_t> time = context.unrecorded_run_unix_microseconds) {
      const Result<LsnBounds> bounds = co_await clients.find_lsn_at_time(*time);
      // describe_first_run() reports a time without a position, unless the label is already published.
      if (bounds.has_error(ErrorCode::kInvalidParameterValue)) co_return Ok{};
      SIDEDB_CO_TRY(bounds);
      change.since_lsn = std::min(change.since_lsn, std::max(bounds->upper, Lsn(1)));
    }
    SIDEDB_CO_TRY(co_await clients.propose_change(std::move(change)));
  } else {
    SIDEDB_CO_TRY(co_await clients.append_empty_record());
  }
  co_return Ok{};
}

}  // namespace

Task<Status> record_default_position(LoadContext& context) {
  const LoadOptions& options = context.options;
  if (options.policy != ConflictPolicy::kKeepNewer || options.since_lsn || options.since_unix_microseconds ||
      !options.reverted_label.empty())
    co_return Ok{};
  // Only DDL passes a source, and it never uses a label again.
  const bool may_be_repeated = !options.is_dry_run && !options.source;
  const int64_t start_time = context.start_unix_microseconds = get_unix_microseconds();
  const Status marker_status = co_await access_markers(context, [&](const RunMarkers& markers) -> Status {
    SIDEDB_ASSIGN(context.unrecorded_run_unix_microseconds, markers.find_earliest_time());
    if (may_be_repeated) return markers.add_marker(start_time);
    return Ok{};
  });
  const Status status = co_await log_start_position(context, may_be_repeated);
  if (status) {
    std::ignore =
        co_await access_markers(context, [&](const RunMarkers& markers) { return markers.remove_marker(start_time); });
  }
  if (status || !may_be_repeated || !is_retryable(status.get_error().code)) co_return status;
  Error error = make_error(ErrorCode::kObjectNotInPrerequisiteState,
                           "load \"{}\" could not record the position of its extract: {}", options.label,
                           status.get_error().message);
  error.detail =
      marker_status
          ? "This run has loaded nothing. Only this host has its start time: repeated elsewhere with a pipe or a "
            "new copy of its files, it could overwrite the commits from now on."
          : fmt::format(
                "This run has loaded nothing, and could not save its start time: {}. Repeated as "
                "it is, it could overwrite the commits from now on.",
                marker_status.get_error().message);
  error.hint = fmt::format(
      "If no run under the label has reached the primary, repeat it with {}. Otherwise, repeat it as it is.",
      format_since_option(context.unrecorded_run_unix_microseconds.value_or(start_time)));
  co_return add_reason(std::move(error), kDefaultPositionUnrecorded);
}

Task<Ok> forget_default_position(LoadContext& context, LoadState state) {
  if (context.options.policy != ConflictPolicy::kKeepNewer || context.options.is_dry_run) co_return Ok{};
  // Errors are ignored, because no run uses the position of a published label.
  std::ignore = co_await access_markers(context, &RunMarkers::remove_all_markers);
  if (state == LoadState::kAlreadyPublished && context.start_lsn) {
    RecordDefaultPosition change{context.options.label, Lsn()};
    std::ignore = co_await context.resources.clients.propose_change(std::move(change));
  }
  co_return Ok{};
}

Task<Status> describe_extract(LoadContext& context, const LabelPage& labels, BeginLoad& begin) {
  const LoadOptions& options = context.options;
  if (options.policy != ConflictPolicy::kKeepNewer || !options.reverted_label.empty()) co_return Ok{};
  if (options.mode == LoadMode::kUpdate) {
    for (const PlannedTable& planned : context.plan.tables) {
      std::vector<ColumnId>& columns = begin.updated_columns[planned.table->id];
      std::ranges::transform(planned.table->columns, std::back_inserter(columns), &Column::id);
    }
  }
  if (context.default_since_lsn) co_return co_await describe_first_run(context, labels, begin);
  if (options.since_unix_microseconds)
    co_return co_await describe_time(context, *options.since_unix_microseconds, options.ambiguity_policy, begin);
  begin.has_explicit_time = true;
  begin.since_lsn = options.since_lsn;
  // The position of an empty log is zero, which means the load's begin.
  if (options.since_lsn) begin.since_unix_microseconds = kTimeOfLsnExtract;
  co_return Ok{};
}

Error explain_refused_begin(const LoadContext& context, const BeginLoad& begin, Error error) {
  if (error.code != ErrorCode::kInvalidParameterValue || begin.since_lsn >= context.start_lsn) return error;
  if (const std::optional<int64_t> time = find_input_time(context); time && begin.has_explicit_time) {
    error.detail = fmt::format("The modification time of the input files implies {}.", format_since_option(*time));
    error.hint = "Take a new extract. To overwrite the rows that were written since then, pass a later --since.";
    return error;
  }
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
