#include "cli/log_command.h"

#include <fmt/ranges.h>

#include "cluster_admin/loss_acceptance.h"

namespace sidedb {
namespace {

void print_loss(const AcceptedLoss& loss) {
  if (loss.end_lsn) {
    print_output("The log continues from LSN {}. Any commit after it is lost.\n", *loss.end_lsn);
  } else if (loss.rewound_servers.empty()) {
    print_output("A majority of the log nodes is active, so nothing was changed.\n");
  }
  if (loss.previous_end_lsn) {
    print_output("Only page servers had the commits after LSN {}.\n", *loss.previous_end_lsn);
  }
  if (!loss.rewound_servers.empty()) print_output("Rewound page servers: {}.\n", fmt::join(loss.rewound_servers, ", "));
  if (loss.forced_lsn) {
    print_output(
        "Because of --force, the transactions around LSN {} may be applied in part. Unless you have done so, check the "
        "data, and create all indexes again.\n",
        loss.forced_lsn);
  }
}

}  // namespace

void add_log_command(CLI::App& application) {
  CLI::App* log = application.add_subcommand("log", "Recover the replicated log")->require_subcommand(1);
  CLI::App* command = log->add_subcommand(
      "accept-data-loss",
      "Continue with the best log of the log nodes that respond. Commits that only the others have are lost for good");
  const auto is_forced = std::make_shared<bool>();
  command->add_flag("--force", *is_forced,
                    "Continue even if a shard has no replica that responds, or the shards have no position in common");
  set_cluster_action(*command, [is_forced](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const AcceptedLoss loss,
                  run_synchronously(get_main_loop(), [&] { return accept_data_loss(cluster, *is_forced); }));
    print_loss(loss);
    return Ok{};
  });
}

}  // namespace sidedb
