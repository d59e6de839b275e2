#include "cli/log_command.h"

#include "cluster_admin/loss_acceptance.h"

namespace sidedb {

void add_log_command(CLI::App& application) {
  CLI::App* log = application.add_subcommand("log", "Recover the replicated log")->require_subcommand(1);
  CLI::App* command = log->add_subcommand(
      "accept-data-loss",
      "Continue with the best log of the log nodes that respond. Commits that only the others have are lost for good");
  set_cluster_action(*command, [](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const std::optional<Lsn> end_lsn,
                  run_synchronously(get_main_loop(), [&] { return accept_data_loss(cluster); }));
    if (end_lsn) {
      fmt::print("The log continues from LSN {}. Any commit after it is lost.\n", *end_lsn);
    } else {
      fmt::print("A majority of the log nodes is active, so nothing was changed.\n");
    }
    return Ok{};
  });
}

}  // namespace sidedb
