// The command line of `sidedb load`.
#pragma once

#include "bulk_load/load_driver.h"
#include "cli/command.h"

namespace sidedb {

struct LoadArguments {
  std::string table;
  std::vector<std::string> files;
  std::vector<std::string> inputs;
  std::optional<std::string> label;
  std::optional<std::string> policy;
  std::optional<std::string> since;
  std::string mode = "upsert";
  std::string duplicates = "fail";
  std::optional<std::string> format;
  std::optional<std::string> rejects_path;
  std::optional<std::string> escape;
  std::optional<std::string> delimiter;
  std::vector<std::string> null_texts;  // at most one; the parser would take an empty optional string for none
  uint32_t resume_window_seconds = 15;
  bool has_no_header = false;
  bool is_json = false;
  LoadOptions options;  // the fields that need no conversion
};

// arguments must outlive command.
void add_load_options(CLI::App& command, LoadArguments& arguments);

// Call it on the driver's loop. The options lack a label. is_interrupted cancels the load and the reading of streams.
Result<LoadOptions> make_load_options(const LoadArguments& arguments, const std::atomic<bool>& is_interrupted);

}  // namespace sidedb
