#include "cli/primary_command.h"

#include <nlohmann/json.hpp>

#include "cluster_admin/switchover.h"

namespace sidedb {

void add_primary_command(CLI::App& application) {
  struct Arguments {
    NodeName successor;
    uint32_t grace_seconds = 10;
    bool prints_json = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* primary = application.add_subcommand("primary", "Move the primary's role")->require_subcommand(1);
  CLI::App* command = primary->add_subcommand("switchover", "Make a standby the primary, between two transactions");
  command->add_option("--to", arguments->successor, "The standby; by default any healthy one")->type_name("NODE");
  command->add_option("--grace-seconds", arguments->grace_seconds, "How long open transactions may continue")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  command->add_flag("--json", arguments->prints_json, "Print one JSON object");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const SwitchoverResult result, run_synchronously(get_main_loop(), [&] {
                    return switch_primary(cluster, arguments->successor, arguments->grace_seconds * 1s);
                  }));
    if (arguments->prints_json) {
      const nlohmann::ordered_json description = {{"primary", result.successor},
                                                  {"previous_primary", result.previous_primary},
                                                  {"interrupted_transactions", result.interrupted_transaction_count}};
      print_output("{}\n", description.dump());
    } else if (result.successor == result.previous_primary) {
      print_output("{} is already the primary\n", result.successor);
    } else {
      print_output("{} has taken over from {}; interrupted transactions: {}\n", result.successor,
                   result.previous_primary, result.interrupted_transaction_count);
    }
    return Ok{};
  });
}

}  // namespace sidedb
