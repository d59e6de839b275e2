#include "cli/revert_command.h"

#include "backup/revert.h"
#include "cli/json_output.h"
#include "cli/load_command.h"
#include "cli/load_progress_display.h"

namespace sidedb {
namespace {

struct RevertArguments {
  std::string label;
  bool is_dry_run = false;
  bool lists_kept_keys = false;
  bool is_json = false;
};

Task<Status> run_revert_command(const ClusterConfig& cluster, const RevertArguments& arguments) {
  LoadProgressDisplay display;
  LoadOptions options;
  options.is_dry_run = arguments.is_dry_run;
  options.is_canceled = &cancel_on_signals();
  options.report_progress = [&](const LoadProgress& progress) { display.show_progress(progress); };
  nlohmann::ordered_json kept_keys = nlohmann::ordered_json::array();
  const KeptKeyVisitor report_kept_key = [&](const Table& table, std::string_view key) {
    const std::string name = table.schema_name + "." + table.name;
    if (arguments.is_json) return kept_keys.push_back({{"table", name}, {"key", key}});
    display.clear_line();
    print_output("kept {} {}\n", name, key);
  };
  configure_revert(options, arguments.label, arguments.lists_kept_keys ? report_kept_key : nullptr);
  const std::string revert_label = options.label;
  const Result<LoadResult> result = co_await get_load_driver(cluster).run_load(std::move(options));
  display.clear_line();
  SIDEDB_CO_TRY(result);
  const char* state = result->state == LoadState::kPublished   ? "reverted"
                      : result->state == LoadState::kValidated ? "validated"
                                                               : "already_reverted";
  if (!arguments.is_json) {
    print_output("{} {}: {} rows\n", state, arguments.label, fmt::group_digits(result->row_count));
    co_return Ok{};
  }
  nlohmann::ordered_json output{
      {"label", revert_label}, {"state", state}, {"rows", result->row_count}, {"lsn", result->publish_lsn.value}};
  if (arguments.lists_kept_keys) output["kept_keys"] = std::move(kept_keys);
  print_json_line(output);
  co_return Ok{};
}

}  // namespace

void add_revert_command(CLI::App& loads_command) {
  const auto arguments = std::make_shared<RevertArguments>();
  CLI::App* command =
      loads_command.add_subcommand("revert", "Undo a published load, except for the keys written since");
  command->add_option("LABEL", arguments->label, "The load's label")->required();
  command->add_flag("--dry-run", arguments->is_dry_run, "Run every check, and publish nothing");
  command->add_flag("--list-kept", arguments->lists_kept_keys, "Print the load's keys that were written since");
  command->add_flag("--json", arguments->is_json, "Print JSON");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) {
    return run_synchronously(get_main_loop(), [&] { return run_revert_command(cluster, *arguments); });
  });
}

}  // namespace sidedb
