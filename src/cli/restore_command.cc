#include "cli/restore_command.h"

#include <absl/strings/strip.h>

#include "backup/restore.h"
#include "cli/json_output.h"
#include "cli/load_command.h"
#include "cli/load_progress_display.h"
#include "common/diagnostics.h"
#include "types/unix_time.h"

namespace sidedb {
namespace {

struct RestoreArguments {
  RestoreOptions options;
  std::optional<std::string> time;
  bool is_json = false;
};

Task<Status> run_restore_command(const ClusterConfig& cluster, const RestoreArguments& arguments) {
  RestoreOptions options = arguments.options;
  options.url = absl::StripSuffix(arguments.options.url, "/");
  if (arguments.time) {
    SIDEDB_CO_ASSIGN(const TimeZone utc, load_time_zone("UTC"));
    SIDEDB_CO_ASSIGN(options.target.unix_microseconds, parse_unix_microseconds(*arguments.time, utc));
  }
  LoadProgressDisplay display;
  options.report_progress = [&](const LoadProgress& progress) { display.show_progress(progress); };
  options.report_notice = [&](std::string_view notice) {
    display.clear_line();
    print_diagnostic("notice: {}\n", notice);
  };
  options.is_canceled = &cancel_on_signals();
  const Result<RestoreResult> result = co_await restore_archive(cluster, get_load_driver(cluster), std::move(options));
  display.clear_line();
  SIDEDB_CO_TRY(result);
  if (arguments.is_json) {
    print_json_line({{"timeline", result->timeline.value},
                     {"source_lsn", result->source_lsn.value},
                     {"lsn", result->lsn.value},
                     {"tables", result->table_count},
                     {"rows", result->row_count}});
  } else {
    print_output("restored {} rows in {} tables from LSN {} of the archive\n", fmt::group_digits(result->row_count),
                 result->table_count, result->source_lsn);
  }
  co_return Ok{};
}

}  // namespace

void add_restore_command(CLI::App& application) {
  const auto arguments = std::make_shared<RestoreArguments>();
  RestoreOptions& options = arguments->options;
  CLI::App* command = application.add_subcommand("restore", "Restore a backup into an empty cluster, or one table");
  command->add_option("--from", options.url, "The archive")->type_name("URL")->required();
  CLI::Option* lsn = command->add_option("--lsn", options.target.lsn.value, "The position; the latest by default")
                         ->check(CLI::PositiveNumber);
  command->add_option("--time", arguments->time, "The position as a timestamp, in UTC unless it has a zone")
      ->excludes(lsn);
  command->add_option("--timeline", options.target.timeline.value, "By default, the newest that has the position");
  CLI::Option* table = command->add_option("--table", options.table, "Restore only this table, replacing its rows");
  command
      ->add_option("--as", options.new_name, "Create a new table with this name instead")

      ->needs(table);
  command->add_flag("--json", arguments->is_json, "Print JSON");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) {
    return run_synchronously(get_main_loop(), [&] { return run_restore_command(cluster, *arguments); });
  });
}

}  // namespace sidedb
