#include "cli/log_command.h"

#include <fmt/ranges.h>

#include <set>

#include "archive/restore_point.h"
#include "cluster_admin/loss_acceptance.h"

namespace sidedb {
namespace {

void print_lost_shards(const std::vector<LostShard>& lost_shards) {
  std::map<std::string, std::set<NodeName>> server_names_by_table;
  for (const LostShard& lost : lost_shards) {
    server_names_by_table[lost.table_name].insert(lost.replica_names.begin(), lost.replica_names.end());
  }
  for (const auto& [table_name, server_names] : server_names_by_table) {
    print_output("No page server has all rows of table \"{}\"; they are missing on {}.\n", table_name,
                 fmt::join(server_names, ", "));
  }
}

void print_shard_recovery(const ShardRecovery& recovery, Lsn discarded_end_lsn) {
  print_lost_shards(recovery.lost_shards);
  if (recovery.target) {
    print_output(
        "A return to LSN {} discards every later transaction, load and schema change, in all tables, up to LSN {}.\n",
        recovery.target->position.lsn, discarded_end_lsn);
    std::multimap<Lsn, std::string> lines;
    for (const auto& [label, load] : recovery.later_loads) {
      lines.emplace(load.publish_lsn, fmt::format("\"{}\" with {} rows, sealed at {}", label, load.row_count,
                                                  format_archive_time(load.unix_microseconds)));
    }
    for (const auto& [lsn, line] : lines) print_output("It discards the load {}, published at LSN {}.\n", line, lsn);
  }
  std::set<std::string> table_names;
  for (const LostShard& lost : recovery.lost_shards) {
    if (!lost.last_complete_lsn) table_names.insert(lost.table_name);
  }
  if (table_names.empty()) return;
  print_output(
      "No earlier position has all rows of {}. The directories of those page servers are lost, or older than the log's "
      "start: restore current ones, or a backup.\n",
      fmt::join(table_names, ", "));
}

void print_loss(const AcceptedLoss& loss) {
  print_shard_recovery(loss.recovery, loss.discarded_end_lsn);
  if (loss.end_lsn) {
    print_output("The log continues from LSN {}. Any commit after it is lost.\n", *loss.end_lsn);
  } else if (loss.rewound_servers.empty() && !loss.recovery_error) {
    print_output("A majority of the log nodes is active, so no commit was discarded.\n");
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
                    "Continue even if a shard has no replica that responds, the shards have no position in common, or "
                    "a return to a position before a load is needed");
  set_cluster_file_action(*command, [is_forced](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const AcceptedLoss loss,
                  run_synchronously(get_main_loop(), [&] { return accept_data_loss(cluster, *is_forced); }));
    print_loss(loss);
    if (loss.recovery_error) return *loss.recovery_error;
    return Ok{};
  });
}

}  // namespace sidedb
