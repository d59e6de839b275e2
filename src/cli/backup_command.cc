#include "cli/backup_command.h"

#include <absl/strings/strip.h>

#include "archive/archiver_status.h"
#include "archive/restore_point.h"
#include "archive/verification.h"
#include "backup/archive_ownership.h"
#include "bulk_load/driver/cluster_clients.h"
#include "cli/json_output.h"
#include "cluster_admin/node_calls.h"
#include "common/diagnostics.h"

namespace sidedb {
namespace {

using BackupJson = nlohmann::ordered_json;

constexpr Duration kBackupPollInterval = 100ms;
// An archiver that cannot begin a timeline for this long has wrong settings.
constexpr Duration kBackupErrorTimeout = 5s;
constexpr Duration kBackupStopTimeout = 60s;
constexpr Duration kArchiverExitTimeout = 30s;
constexpr uint64_t kDefaultRetentionSeconds = std::chrono::days(7) / 1s;

struct BackupArguments {
  std::string url;
  uint32_t retention_seconds = 0;  // zero keeps that of a running backup
  bool is_json = false;
  bool is_forced = false;
};

struct BackupStatus {
  BackupState state;
  Lsn commit_lsn;
  TimelineId timeline;  // the newest one that is restorable, and its head
  TimelineHead head;
  uint64_t lag_seconds = 0;      // see kBackupLagMetric
  bool is_head_current = false;  // the present archiver has written it

  bool covers_lsn(Lsn lsn) const { return timeline == state.timeline && head.is_restorable() && head.last.lsn >= lsn; }
};

// The command has nothing else to do on its loop, so it calls the archive there.
Task<Result<BackupStatus>> read_backup_status(ClusterClients& clients) {
  SIDEDB_CO_ASSIGN(const Lsn commit_lsn, co_await clients.read_latest_lsn());
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await clients.read_latest_catalog());
  BackupStatus status{*catalog->backup, commit_lsn};
  if (!status.state.timeline) co_return status;
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_archive(status.state.url));
  Result<TimelineHead> head = Timeline{archive, status.timeline = status.state.timeline}.read_head();
  const int64_t progress_time = std::max<int64_t>(head ? head->write_time : 0, status.state.timeline.value);
  if (head && !head->is_restorable()) {
    if (const auto earlier = find_timeline(archive, {})) {
      status.timeline = earlier->first.id;
      head = earlier->first.read_head();
    }
  }
  // The head of an archiver that was replaced meanwhile need not last, and that of another history proves nothing.
  SIDEDB_CO_ASSIGN(const Lsn later_lsn, co_await clients.read_latest_lsn());
  SIDEDB_CO_ASSIGN(const CatalogPointer later_catalog, co_await clients.read_latest_catalog());
  const std::vector<ClaimId>& claim_ids = later_catalog->backup->claim_ids;
  if (head && head->log_end.lsn <= later_lsn && head->log_end.term <= later_catalog->term &&
      (status.timeline != status.state.timeline || has_claim(*later_catalog->backup, head->claim_id))) {
    status.head = *head;
    status.is_head_current = !claim_ids.empty() && head->claim_id == claim_ids.back();
  }
  if (!head && status.state.error.empty()) status.state.error = head.get_error().message;
  const bool is_first_base = status.timeline != status.state.timeline && !status.state.follows_gap;
  status.lag_seconds = compute_age_seconds(
      status.head.is_restorable() && !is_first_base ? status.head.last.unix_microseconds : progress_time);
  co_return status;
}

// nullopt unless the archiver of state answers and still has its epoch.
Task<std::optional<NodeStatus>> read_archiver_status(const ClusterConfig& cluster, const BackupState& state) {
  const NodeConfig* node = cluster.find_node(state.archiver);
  if (node == nullptr) co_return std::nullopt;
  Result<NodeStatus> status = co_await call_node(*node, GetNodeStatus{});
  if (!status || status->get_metric(kBackupEpochMetric) != state.epoch.value) co_return std::nullopt;
  co_return *std::move(status);
}

void print_backup_status(const BackupStatus& status, bool is_json) {
  const BackupState& state = status.state;
  const TimelineHead& head = status.head;
  const char* name = state.url.empty()       ? "off"
                     : !state.error.empty()  ? "failing"
                     : status.covers_lsn({}) ? "on"
                                             : "starting";
  BackupJson output{{"state", name}, {"restorable_lsn", nullptr}, {"restorable_time", nullptr}};
  if (!state.url.empty()) {
    output.update({{"url", state.url},
                   {"retention_seconds", state.retention_seconds},
                   {"archiver", state.archiver},
                   {"commit_lsn", status.commit_lsn.value},
                   {"timeline", nullptr},
                   {"pending_images", state.pending_images.size()}});
  }
  if (head.is_restorable()) {
    output.update({{"restorable_lsn", head.last.lsn.value},
                   {"restorable_time", format_archive_time(head.last.unix_microseconds)},
                   {"first_lsn", head.first.lsn.value},
                   {"first_time", format_archive_time(head.first.unix_microseconds)},
                   {"timeline", status.timeline.value}});
  }
  if (!state.error.empty()) output["error"] = state.error;
  if (is_json) return print_json_line(output);
  for (const auto& [key, value] : output.items()) {
    if (!value.is_null()) print_output("{:<18} {}\n", key, value.is_string() ? value.get<std::string>() : value.dump());
  }
}

Task<Status> show_backup_status(ClusterClients& clients, const BackupArguments& arguments) {
  SIDEDB_CO_ASSIGN(BackupStatus status, co_await read_backup_status(clients));
  // Its value does not depend on the clock of this machine.
  const std::optional<NodeStatus> archiver = co_await read_archiver_status(clients.get_cluster(), status.state);
  if (archiver) status.lag_seconds = archiver->get_metric(kBackupLagMetric);
  if (const Status lag = check_backup_lag(status.lag_seconds); !lag && status.state.error.empty())
    status.state.error = lag.get_error().message;
  print_backup_status(status, arguments.is_json);
  co_return Ok{};
}

Task<Status> start_backup(ClusterClients& clients, const BackupArguments& arguments) {
  const std::string url(absl::StripSuffix(arguments.url, "/"));
  SIDEDB_CO_ASSIGN(const Archive archive, Archive::open_archive(url));
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await clients.read_latest_catalog());
  if (clients.get_cluster().list_active_nodes(Role::kLoader).empty())
    co_return make_error(ErrorCode::kConfigFileError, "a backup needs a loader, and the cluster has no active one");
  if (catalog->backup->url.empty())
    SIDEDB_CO_TRY(archive.claim_for_cluster(get_environment().log_identity.get_identity().cluster_id));
  uint64_t retention_seconds = arguments.retention_seconds;
  if (retention_seconds == 0)
    retention_seconds = catalog->backup->url.empty() ? kDefaultRetentionSeconds : catalog->backup->retention_seconds;
  SIDEDB_CO_ASSIGN(const ProposalResult start,
                   co_await clients.propose_change(ChangeBackup{ConfigureBackup{url, retention_seconds}}));
  if (!arguments.is_json) print_diagnostic("waiting until LSN {} is in the archive\n", start.lsn);
  for (TimePoint progress_time = get_monotonic_time();; co_await sleep_for(kBackupPollInterval)) {
    SIDEDB_CO_ASSIGN(const BackupStatus status, co_await read_backup_status(clients));
    if (status.state.url != url) co_return make_error(ErrorCode::kQueryCanceled, "the backup was stopped");
    if (status.is_head_current && status.covers_lsn(start.lsn)) {
      print_backup_status(status, arguments.is_json);
      co_return Ok{};
    }
    if (status.state.error.empty()) progress_time = get_monotonic_time();
    if (get_monotonic_time() - progress_time < kBackupErrorTimeout) continue;
    Error error = make_error(ErrorCode::kUnavailable, "{} cannot write the backup: {}", status.state.archiver,
                             status.state.error);
    error.hint = "Controllers and loaders need access to the URL. They keep trying until `sidedb backup stop --force`.";
    co_return error;
  }
}

Task<Status> stop_backup(ClusterClients& clients, const BackupArguments& arguments) {
  SIDEDB_CO_ASSIGN(BackupStatus status, co_await read_backup_status(clients));
  const Lsn lsn = status.commit_lsn;
  const TimePoint deadline = get_monotonic_time() + kBackupStopTimeout;
  while (!arguments.is_forced && !status.state.url.empty() && !(status.is_head_current && status.covers_lsn(lsn))) {
    if (get_monotonic_time() >= deadline) {
      Error error = make_error(ErrorCode::kTimeout, "the archive does not have LSN {} yet, so the backup goes on", lsn);
      error.detail = status.state.error;
      error.hint = "Add --force to stop it without the latest commits.";
      co_return error;
    }
    co_await sleep_for(kBackupPollInterval);
    SIDEDB_CO_ASSIGN(status, co_await read_backup_status(clients));
  }
  if (!status.state.url.empty()) SIDEDB_CO_TRY(co_await clients.propose_change(ChangeBackup{ConfigureBackup{}}));
  // An archiver that does not answer may still add a head and its chunk.
  for (const TimePoint exit_deadline = get_monotonic_time() + kArchiverExitTimeout;
       !arguments.is_forced && get_monotonic_time() < exit_deadline; co_await sleep_for(kBackupPollInterval)) {
    if (!co_await read_archiver_status(clients.get_cluster(), status.state)) break;
  }
  status.state = {};
  print_backup_status(status, arguments.is_json);
  co_return Ok{};
}

Result<std::vector<Timeline>> open_timelines(const std::string& url) {
  SIDEDB_ASSIGN(const Archive archive, Archive::open_archive(std::string(absl::StripSuffix(url, "/"))));
  SIDEDB_ASSIGN(const std::vector<TimelineId> ids, archive.list_timelines());
  if (ids.empty()) return make_error(ErrorCode::kUndefinedObject, "{} has no backup", url);
  std::vector<Timeline> timelines;
  timelines.reserve(ids.size());
  for (const TimelineId id : ids) timelines.push_back({archive, id});
  return timelines;
}

Status list_timelines(const BackupArguments& arguments) {
  constexpr std::string_view kLineFormat = "{:<17} {:>14} {:<27} {:>14} {}\n";
  SIDEDB_ASSIGN(const std::vector<Timeline> timelines, open_timelines(arguments.url));
  BackupJson output = BackupJson::array();
  std::string text = fmt::format(kLineFormat, "TIMELINE", "FIRST LSN", "FIRST TIME", "LAST LSN", "LAST TIME");
  for (const Timeline& timeline : timelines) {
    SIDEDB_ASSIGN(const TimelineHead head, timeline.read_head());
    if (!head.is_restorable()) continue;
    const std::string first_time = format_archive_time(head.first.unix_microseconds);
    const std::string last_time = format_archive_time(head.last.unix_microseconds);
    output.push_back({{"timeline", timeline.id.value},
                      {"first_lsn", head.first.lsn.value},
                      {"first_time", first_time},
                      {"last_lsn", head.last.lsn.value},
                      {"last_time", last_time}});
    text += fmt::format(kLineFormat, timeline.id, head.first.lsn, first_time, head.last.lsn, last_time);
  }
  arguments.is_json ? print_json_line({{"timelines", output}}) : print_output("{}", text);
  return Ok{};
}

Status verify_archive(const BackupArguments& arguments) {
  SIDEDB_ASSIGN(const std::vector<Timeline> timelines, open_timelines(arguments.url));
  std::vector<std::string> problems;
  const Result<ClusterId> cluster = timelines.front().archive.read_cluster_id();
  if (!cluster && !cluster.has_error(ErrorCode::kDataCorrupted)) return cluster.get_error();
  if (!cluster) problems.push_back(cluster.get_error().message);
  BackupJson intervals = BackupJson::array();
  std::string text;
  for (const Timeline& timeline : timelines) {
    SIDEDB_ASSIGN(const TimelineVerdict verdict, verify_timeline(timeline));
    problems.insert(problems.end(), verdict.problems.begin(), verdict.problems.end());
    for (const auto& [first, last] : verdict.restorable_intervals) {
      intervals.push_back({{"timeline", timeline.id.value}, {"first_lsn", first.value}, {"last_lsn", last.value}});
      text += fmt::format("timeline {}: LSN {} to LSN {} can be restored\n", timeline.id, first, last);
    }
  }
  for (const std::string& problem : problems) text += problem + "\n";
  arguments.is_json ? print_json_line({{"problems", problems}, {"restorable", intervals}}) : print_output("{}", text);
  if (!problems.empty()) {
    return make_error(ErrorCode::kDataCorrupted, "{} has {} missing or damaged objects", arguments.url,
                      problems.size());
  }
  if (intervals.empty()) return make_error(ErrorCode::kUndefinedObject, "{} has no restorable backup", arguments.url);
  return Ok{};
}

}  // namespace

void add_backup_command(CLI::App& application) {
  CLI::App* backup = application.add_subcommand("backup", "Archive the cluster continuously")->require_subcommand(1);
  const auto arguments = std::make_shared<BackupArguments>();
  const auto add_action = [&](const char* name, const char* description) {
    CLI::App* command = backup->add_subcommand(name, description);
    command->add_flag("--json", arguments->is_json, "Print JSON");
    return command;
  };
  const auto add_cluster_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command = add_action(name, description);
    set_cluster_action(*command, [arguments, action](const ClusterConfig& cluster) {
      // The process exits without destructors, and the clients' requests may outlive the action.
      return run_synchronously(get_main_loop(), [&] { return action(*new ClusterClients(cluster), *arguments); });
    });
    return command;
  };
  const auto add_archive_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command = add_action(name, description);
    command->add_option("--from", arguments->url, "The archive")->type_name("URL")->required();
    set_command_action(*command, [arguments, action] {
      return run_synchronously(get_main_loop(), [&]() -> Task<Status> { co_return action(*arguments); });
    });
  };
  CLI::App* start = add_cluster_action("start", "Start a backup, and wait until it can be restored", start_backup);
  start->add_option("--to", arguments->url, "s3://BUCKET/PREFIX, or file:///PATH on a shared file system")
      ->type_name("URL")
      ->required();
  add_duration_option(*start, "--retention", arguments->retention_seconds,
                      "How long positions stay restorable; 7d for a new backup")
      ->check(CLI::PositiveNumber);
  add_cluster_action("status", "Show the latest position that can be restored", show_backup_status);
  add_cluster_action("stop", "Archive the latest commits, and stop the backup", stop_backup)
      ->add_flag("--force", arguments->is_forced, "Do not wait for the latest commits");
  add_archive_action("list", "Show the positions that an archive has", list_timelines);
  add_archive_action("verify", "Read a whole archive, and report missing or damaged objects", verify_archive);
}

}  // namespace sidedb
