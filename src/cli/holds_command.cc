#include "cli/holds_command.h"

#include <absl/time/time.h>

#include "catalog/hold_changes.h"
#include "catalog/name_resolution.h"
#include "cli/json_output.h"
#include "holds/hold_client.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

struct HoldArguments {
  CreateHold hold{.owner = "operator"};
  std::vector<std::string> table_names;
  static constexpr uint32_t kDefaultLifetime = UINT32_MAX;  // a day, or no limit with a window
  uint32_t lifetime_seconds = kDefaultLifetime;
  uint32_t window_seconds = 0;
  bool is_json = false;
};

Task<Status> create_named_hold(HoldClient& client, const HoldArguments& arguments) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await client.read_latest_catalog());
  CreateHold hold = arguments.hold;
  for (const std::string& name : arguments.table_names) {
    SIDEDB_CO_ASSIGN(const QualifiedName qualified_name, parse_qualified_name(name));
    SIDEDB_CO_ASSIGN(const auto table, resolve_table(*catalog, qualified_name));
    hold.tables.push_back(table->id);
  }
  hold.window_seconds = arguments.window_seconds;
  std::chrono::seconds lifetime(arguments.lifetime_seconds);
  if (arguments.lifetime_seconds == HoldArguments::kDefaultLifetime) lifetime = hold.window_seconds > 0 ? 0h : 24h;
  if (lifetime != 0s) hold.expiry_unix_microseconds = get_unix_microseconds() + lifetime / 1us;
  SIDEDB_CO_ASSIGN(const Lsn lsn, co_await client.create_hold(hold));
  if (arguments.is_json) {
    print_json_line({{"name", hold.name}, {"lsn", lsn.value}});
  } else {
    print_output("To read this position on the scan endpoint: SET sidedb.snapshot_lsn = {};\n", lsn);
  }
  co_return Ok{};
}

Task<Status> release_named_hold(HoldClient& client, const HoldArguments& arguments) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await client.read_latest_catalog());
  const std::string& name = arguments.hold.name;
  if (!catalog->holds.contains(name))
    co_return make_error(ErrorCode::kUndefinedObject, "hold \"{}\" does not exist", name);
  const ReleaseHold release{name, catalog->holds.at(name)->lsn};
  SIDEDB_CO_TRY(co_await client.release_hold(release));
  if (arguments.is_json) print_json_line({{"name", name}, {"lsn", release.lsn.value}});
  co_return Ok{};
}

void print_holds(const Catalog& catalog, const HoldUsageByServer& usages, bool is_json) {
  using HoldJson = nlohmann::ordered_json;
  constexpr std::string_view kLineFormat = "{:<24} {:>14} {:<14} {:>14} {:<20} {}\n";
  HoldJson output{{"holds", HoldJson::array()}, {"released", HoldJson::array()}};
  std::string text = fmt::format(kLineFormat, "NAME", "LSN", "STATE", "HELD BYTES", "EXPIRES", "OWNER");
  for (const auto& [name, hold] : catalog.holds) {
    const CreateHold& definition = hold->definition;
    const int64_t expiry = definition.expiry_unix_microseconds;
    const std::string expiry_text =
        expiry == 0 ? "never" : absl::FormatTime("%FT%TZ", absl::FromUnixMicros(expiry), absl::UTCTimeZone());
    const uint64_t held_bytes = sum_held_bytes(usages, hold->lsn);
    output["holds"].push_back({{"name", name},
                               {"lsn", hold->lsn.value},
                               {"owner", definition.owner},
                               {"expires", expiry_text},
                               {"held_bytes", held_bytes},
                               {"budget_bytes", definition.budget_bytes}});
    text += fmt::format(kLineFormat, name, hold->lsn, "held", held_bytes, expiry_text, definition.owner);
  }
  for (const ReleaseHold& release : *catalog.released_holds) {
    const std::string_view reason = get_release_reason_name(release.reason);
    output["released"].push_back({{"name", release.name}, {"lsn", release.lsn.value}, {"reason", reason}});
    text += fmt::format("{:<24} {:>14} released: {}\n", release.name, release.lsn, reason);
  }
  is_json ? print_json_line(output) : print_output("{}", text);
}

Task<Status> list_holds(HoldClient& client, const HoldArguments& arguments) {
  SIDEDB_CO_ASSIGN(const CatalogPointer catalog, co_await client.read_latest_catalog());
  const HoldUsageByServer usages = co_await client.measure_holds();
  print_holds(*catalog, usages, arguments.is_json);
  co_return Ok{};
}

}  // namespace

void add_holds_command(CLI::App& application) {
  CLI::App* holds = application.add_subcommand("holds", "Keep past positions readable")->require_subcommand(1);
  const auto arguments = std::make_shared<HoldArguments>();
  const auto add_action = [&](const char* name, const char* description, auto action) {
    CLI::App* command = holds->add_subcommand(name, description);
    command->add_flag("--json", arguments->is_json, "Print JSON");
    set_cluster_action(*command, [arguments, action](const ClusterConfig& cluster) {
      // The process exits without destructors, and the client's requests may outlive the action.
      return run_synchronously(get_main_loop(), [&] { return action(*new HoldClient(cluster), *arguments); });
    });
    return command;
  };
  CLI::App* create = add_action("create", "Keep the current position readable", create_named_hold);
  create->add_option("name", arguments->hold.name, "The hold's name")->required();
  create->add_option("--table", arguments->table_names, "A table to keep; the default is all")->allow_extra_args(false);
  create->add_option("--owner", arguments->hold.owner, "Who needs the hold");
  add_duration_option(*create, "--expires", arguments->lifetime_seconds,
                      "Its lifetime: 1d by default, and 0 for no limit");
  add_duration_option(*create, "--window", arguments->window_seconds,
                      "Keep every position from now on, each for this long");
  create->add_option("--budget", arguments->hold.budget_bytes, "Release it once it takes more space, such as 50GiB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  add_action("release", "Release a hold", release_named_hold)
      ->add_option("name", arguments->hold.name, "The hold's name")
      ->required();
  add_action("list", "Show the holds, and the latest released ones", list_holds);
}

}  // namespace sidedb
