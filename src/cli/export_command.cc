#include "cli/export_command.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/diagnostics.h"
#include "export/export_driver.h"

namespace sidedb {
namespace {

struct ExportArguments {
  ExportOptions options;
  std::string format = "parquet";
  bool is_json = false;
};

void print_export_progress(size_t finished_count, size_t part_count) {
  print_diagnostic("\rexported {} of {} parts{}", finished_count, part_count, finished_count == part_count ? "\n" : "");
}

Task<Status> export_and_print(const ClusterConfig& cluster, ExportArguments arguments) {
  ExportOptions& options = arguments.options;
  options.format = arguments.format == "csv" ? ExportFormat::kCsv : ExportFormat::kParquet;
  if (isatty(STDERR_FILENO) != 0) options.report_progress = print_export_progress;
  Executor& file_pool = get_environment().create_thread_pool("export-files", kExportFileThreadCount, Priority::kBulk);
  // The process exits without destructors, and the client's requests may outlive the action.
  SIDEDB_CO_ASSIGN(const ExportResult result,
                   co_await run_export(cluster, *new HoldClient(cluster), file_pool, options));
  if (!arguments.is_json) {
    print_output("Exported {} rows at LSN {} to {} files in {}\n", result.count_rows(), result.source.lsn,
                 result.contents.files.size(), options.url);
    co_return Ok{};
  }
  nlohmann::ordered_json output{{"rows", result.count_rows()}, {"lsn", result.source.lsn.value}};
  for (const ExportedFile& file : result.contents.files) output["files"].push_back(file.name);
  print_output("{}\n", output.dump());
  co_return Ok{};
}

}  // namespace

void add_export_command(CLI::App& application) {
  CLI::App* command = application.add_subcommand("export", "Write a table, its changes or a query's result to files");
  const auto arguments = std::make_shared<ExportArguments>();
  ExportOptions& options = arguments->options;
  CLI::Option* table = command->add_option("--table", options.source.table_name, "The table, spelled as in SQL");
  command->add_option("--query", options.source.query, "A SELECT, instead of a table")->excludes(table);
  command->add_option("--since", options.source.since_lsn.value, "Only the changes after the LSN of an earlier export")
      ->check(CLI::Range(int64_t{1}, INT64_MAX))
      ->needs(table);
  command->add_option("--format", arguments->format, "The default is parquet")
      ->check(CLI::IsMember({"parquet", "csv"}));
  command->add_option("--to", options.url, "An empty directory: s3://BUCKET/PREFIX or file:///PATH")->required();
  add_duration_option(*command, "--hold", options.hold_seconds, "How long --since can name this export: 48h by default")
      ->needs(table);
  command->add_flag("--json", arguments->is_json, "Print JSON");
  set_cluster_action(*command, [arguments](const ClusterConfig& cluster) -> Status {
    const ExportSource& source = arguments->options.source;
    if (source.table_name.empty() && source.query.empty())
      return Error{ErrorCode::kInvalidParameterValue, "--table or --query is required"};
    return run_synchronously(get_main_loop(), [&] { return export_and_print(cluster, *arguments); });
  });
}

}  // namespace sidedb
