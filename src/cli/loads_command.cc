#include "cli/loads_command.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "archive/restore_point.h"
#include "catalog/load_holds.h"
#include "cli/load_command.h"
#include "cli/revert_command.h"

namespace sidedb {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::string> list_table_names(const Catalog& catalog, std::span<const MapId> tables) {
  std::vector<std::string> names;
  for (const MapId id : tables) {
    // The map that an index build has loaded belongs to the index's table afterwards.
    const ShardMap* map = catalog.find_map(id);
    const std::shared_ptr<const Table> table = catalog.find_table(map != nullptr ? map->table : id);
    names.push_back(table ? table->name : "(dropped)");
  }
  return names;
}

std::string_view get_load_mode_name(LoadMode mode) {
  return std::to_array<std::string_view>({"upsert", "update", "delete", "replace-table"}).at(static_cast<size_t>(mode));
}

// In the order in which they began. Aborted loads leave no trace.
Json describe_loads(const Catalog& catalog, const std::map<std::string, PublishedLoad>& published_loads,
                    const std::optional<std::string>& selected_label) {
  std::map<std::pair<LoadId, std::string>, Json> loads;  // restored labels share one id
  for (const auto& [label, load] : published_loads) {
    loads[{load.id, label}] = {{"label", label},
                               {"state", "published"},
                               {"rows", load.row_count},
                               {"lsn", load.publish_lsn.value},
                               {"tables", list_table_names(catalog, load.tables)}};
    const bool has_details = load.unix_microseconds != 0;
    const auto revert = published_loads.find(format_revert_label(label));
    const bool is_reverted = revert != published_loads.end() && revert->second.is_revert;
    loads[{load.id, label}].update(
        {{"time", has_details ? Json(format_archive_time(load.unix_microseconds)) : Json()},
         {"mode", has_details ? Json(load.is_revert ? "revert" : get_load_mode_name(load.mode)) : Json()},
         {"revert", is_reverted                                 ? "reverted"
                    : find_load_hold(catalog, label) != nullptr ? "possible"
                                                                : "impossible"}});
  }
  for (const auto& [id, load] : catalog.open_loads) {
    if (loads.contains({id, load.begin.label})) continue;  // it was published after catalog was read
    loads[{id, load.begin.label}] = {
        {"label", load.begin.label},
        {"state", load.seal_lsn ? "sealed" : "open"},
        {"rows", load.seal_lsn ? Json(load.seal.row_count) : Json()},
        {"lsn", Json()},
        {"tables", list_table_names(catalog, load.begin.tables)},
        {"time", Json()},
        {"mode", load.begin.reverted_label.empty() ? get_load_mode_name(load.begin.mode) : "revert"},
        {"revert", Json()}};
  }
  Json descriptions = Json::array();
  for (auto& [id, load] : loads) {
    if (!selected_label || load["label"] == *selected_label) descriptions.push_back(std::move(load));
  }
  return descriptions;
}

void print_table(const Json& loads) {
  constexpr std::string_view kRowFormat = "{:<40} {:<10} {:>13} {:>15}  {:<27} {:<13} {:<10} {}\n";
  const auto format_number = [](const Json& number) { return number.is_null() ? "-" : number.dump(); };
  const auto format_text = [](const Json& text) { return text.is_null() ? "-" : text.get<std::string>(); };
  print_output(kRowFormat, "LABEL", "STATE", "ROWS", "LSN", "TIME", "MODE", "REVERT", "TABLES");
  for (const Json& load : loads) {
    print_output(kRowFormat, load["label"].get<std::string>(), load["state"].get<std::string>(),
                 format_number(load["rows"]), format_number(load["lsn"]), format_text(load["time"]),
                 format_text(load["mode"]), format_text(load["revert"]),
                 fmt::join(load["tables"].get<std::vector<std::string>>(), ","));
  }
}

void add_list_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("list", "Show the open and the published loads");
  const auto label = std::make_shared<std::optional<std::string>>();
  command->add_option("LABEL", *label, "Show only this load");
  const CLI::Option* json = command->add_flag("--json", "Print a JSON array");
  set_cluster_action(*command, [label, json](const ClusterConfig& cluster) -> Status {
    SIDEDB_ASSIGN(const CatalogPointer catalog,
                  run_synchronously(get_main_loop(), [&] { return get_load_driver(cluster).read_latest_catalog(); }));
    const auto read_labels = [&](const std::optional<std::string>& selected) {
      return run_synchronously(get_main_loop(),
                               [&] { return get_load_driver(cluster).list_published_loads(selected); });
    };
    SIDEDB_ASSIGN(auto published_loads, read_labels(*label));
    if (*label) {
      SIDEDB_ASSIGN(auto reverts, read_labels(format_revert_label(**label)));
      published_loads.merge(reverts);
    }
    const Json loads = describe_loads(*catalog, published_loads, *label);
    if (*json) {
      print_output("{}\n", loads.dump(2, ' ', false, Json::error_handler_t::replace));
    } else {
      print_table(loads);
    }
    return Ok{};
  });
}

void add_abort_command(CLI::App& parent) {
  CLI::App* command = parent.add_subcommand("abort", "Abort an open load");
  const CLI::Option* label = command->add_option("LABEL", "The load's label")->required();
  set_cluster_action(*command, [label](const ClusterConfig& cluster) -> Status {
    const auto label_text = label->as<std::string>();
    SIDEDB_TRY(run_synchronously(get_main_loop(), [&] { return get_load_driver(cluster).abort_load(label_text); }));
    print_output("aborted {}\n", label_text);
    return Ok{};
  });
}

}  // namespace

void add_loads_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("loads", "List, abort or revert loads");
  command->require_subcommand(1);
  add_list_command(*command);
  add_abort_command(*command);
  add_revert_command(*command);
}

}  // namespace sidedb
