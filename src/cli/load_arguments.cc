#include "cli/load_arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <cstring>

#include "bulk_load/input/value_spelling.h"
#include "cli/pipe_input.h"
#include "cli/rejects_file.h"
#include "types/datetime_text.h"

namespace sidedb {
namespace {

const std::map<std::string, ConflictPolicy> kPoliciesByName = {
    {"fail", ConflictPolicy::kFail}, {"replace", ConflictPolicy::kReplace}, {"keep-newer", ConflictPolicy::kKeepNewer}};
const std::map<std::string, AmbiguityPolicy> kAmbiguityPoliciesByName = {{"keep", AmbiguityPolicy::kKeep},
                                                                         {"overwrite", AmbiguityPolicy::kOverwrite}};
const std::map<std::string, LoadMode> kModesByName = {{"upsert", LoadMode::kUpsert},
                                                      {"update", LoadMode::kUpdate},
                                                      {"delete", LoadMode::kDelete},
                                                      {"replace-table", LoadMode::kReplaceTable}};
const std::map<std::string, FileFormat> kFormatsByName = {{"csv", FileFormat::kCsv},
                                                          {"text", FileFormat::kText},
                                                          {"jsonl", FileFormat::kJsonLines},
                                                          {"parquet", FileFormat::kParquet}};

void add_input_options(CLI::App& command, LoadArguments& arguments) {
  ReadOptions& options = arguments.options.read_options;
  command.option_defaults()->group("INPUT OPTIONS");
  command.add_option("--format", arguments.format, "By default it follows from the file's signature or name")
      ->check(CLI::IsMember(kFormatsByName));
  command.add_option("--delimiter", arguments.delimiter, "Between fields: one character, or \\t")->type_name("C");
  command
      .add_option("--escape", arguments.escape, "CSV: precedes a quote inside quotes; by default quotes are doubled")
      ->type_name("C");
  command.add_option("--null", arguments.null_texts, "The unquoted field that means NULL")
      ->expected(1)
      ->allow_extra_args(false);
  command.add_option("--encoding", options.encoding, "Such as windows-1252; by default UTF-8")->type_name("NAME");
  command.add_option("--skip-lines", options.skipped_line_count, "The number of lines before the header")
      ->type_name("N");
  command.add_flag("--no-header", arguments.has_no_header, "The first line is a record");
  command.add_option("--columns", options.columns, "The columns of the fields, instead of the header's names")
      ->type_name("A,B")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--date-format", options.value_format.date_formats, "Such as %d/%m/%Y; repeatable")
      ->type_name("FORMAT")
      ->allow_extra_args(false);
  command
      .add_option("--time-zone", options.value_format.time_zone, "Of a timestamptz without an offset; by default UTC")
      ->type_name("ZONE");
  command
      .add_option_function<std::string>(
          "--binary-format",
          [&options](const std::string& name) {
            options.value_format.binary_format = name == "hex" ? BinaryFormat::kHex : BinaryFormat::kBase64;
          },
          "How bytea values are written; by default as in PostgreSQL")
      ->check(CLI::IsMember({"hex", "base64"}));
  command.add_flag("--decimal-comma", options.value_format.has_decimal_comma, "Numbers are written as 1234,5");
  command.add_flag("--trim", options.value_format.trims_fields, "Remove the spaces around each field");
  command.add_flag("--force-null", options.value_format.has_quoted_nulls, "The null text means NULL in quotes too");
  command.add_flag("--loose-quotes", options.has_loose_quotes, "A quote may stand anywhere in a field, as in COPY");
  command.add_flag_callback(
      "--skip-empty-records", [&options] { options.empty_record_policy = EmptyRecordPolicy::kSkipAll; },
      "Skip the invalid records whose fields are all empty");
  command.add_option("--ignore-column", options.ignored_columns, "A field that is not loaded; repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--current-table-files", options.names_current_table_files,
                   "The named files are the current ones of a Delta Lake, Iceberg or Hudi table");
  command.option_defaults()->group("OPTIONS");
}

Status add_input(LoadOptions& options, const std::string& table, const std::string& path) {
  if (path != kStandardInputPath && (options.is_on_workers || !is_pipe(path))) {
    options.inputs.push_back({table, {path.starts_with("file:///") ? path.substr(std::strlen("file://")) : path}});
    return Ok{};
  }
  if (options.is_on_workers) {
    return make_error(ErrorCode::kInvalidParameterValue, "--on-workers cannot read standard input");
  }
  LoadInput input{.table = table, .read_stream = make_pipe_stream(path, *options.is_canceled)};
  if (path != kStandardInputPath) input.stream_name = path;
  options.inputs.push_back(std::move(input));
  return Ok{};
}

// The offset of the first "=" that is not part of a quoted identifier, or npos.
size_t find_input_separator(std::string_view input) {
  bool is_in_quotes = false;
  for (size_t i = 0; i < input.size(); ++i) {
    is_in_quotes ^= input[i] == '"';
    if (input[i] == '=' && !is_in_quotes) return i;
  }
  return std::string::npos;
}

Status add_inputs(LoadOptions& options, const LoadArguments& arguments) {
  for (const std::string& path : arguments.files) SIDEDB_TRY(add_input(options, arguments.table, path));
  for (const std::string& input : arguments.inputs) {
    const size_t separator = find_input_separator(input);
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidParameterValue, "--input {}: expected TABLE=GLOB", input);
    }
    SIDEDB_TRY(add_input(options, input.substr(0, separator), input.substr(separator + 1)));
  }
  if (!options.inputs.empty()) return Ok{};
  return make_error(ErrorCode::kInvalidParameterValue, "no input: pass --table T FILE... or --input T=GLOB");
}

Status convert_input_options(ReadOptions& options, const LoadArguments& arguments) {
  if (arguments.format) options.format = kFormatsByName.at(*arguments.format);
  if (!arguments.null_texts.empty()) options.null_text = arguments.null_texts.front();
  options.has_header = !arguments.has_no_header;
  if (const std::optional<std::string>& escape = arguments.escape) {
    if (escape->size() != 1 || !absl::ascii_isgraph(escape->front()))
      return make_error(ErrorCode::kInvalidParameterValue, "--escape {:?} is not one printable ASCII character",
                        *escape);
    options.escape = escape->front();
  }
  if (arguments.delimiter == "\\t" || arguments.delimiter == "tab") {
    options.delimiter = '\t';
  } else if (arguments.delimiter && arguments.delimiter->size() == 1) {
    options.delimiter = arguments.delimiter->front();
  } else if (arguments.delimiter) {
    return make_error(ErrorCode::kInvalidParameterValue, "--delimiter {:?} is not one ASCII character",
                      *arguments.delimiter);
  }
  return Ok{};
}

// A number is an LSN.
Status parse_since(const std::string& text, LoadOptions& options) {
  if (absl::SimpleAtoi(text, &options.since_lsn.value) && options.since_lsn) return Ok{};
  SIDEDB_ASSIGN(const TimeZone time_zone, load_time_zone_or_utc(options.read_options.value_format.time_zone));
  const Result<int64_t> timestamp = parse_datetime(TypeId::kTimestampTz, text, time_zone);
  if (!timestamp ||
      __builtin_add_overflow(*timestamp, kUnixEpochOffsetMicroseconds, &options.since_unix_microseconds.emplace())) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--since {:?} is neither a positive LSN nor a timestamp such as \"2024-01-31 22:00:00+01\"",
                      text);
  }
  return Ok{};
}

}  // namespace

void add_load_options(CLI::App& command, LoadArguments& arguments) {
  CLI::Option* table = command.add_option("--table", arguments.table, "The table of FILE")->type_name("T");
  CLI::Option* files =
      command
          .add_option("FILE", arguments.files,
                      "CSV, JSON Lines or Parquet files, directories, s3:// URLs, or - for standard input")
          ->needs(table);
  table->needs(files);
  command.add_option("--input", arguments.inputs, "A table and its files; repeat it for several tables")
      ->type_name("T=GLOB")
      ->allow_extra_args(false);
  command.add_option("--label", arguments.label, "A label applies at most once; by default one is generated");
  command
      .add_option("--mode", arguments.mode,
                  "Write whole rows, change the file's columns, delete keys, or replace all rows")
      ->check(CLI::IsMember(kModesByName))
      ->capture_default_str();
  command.add_option("--on-conflict", arguments.policy, "For a key that the table has; by default upsert fails")
      ->check(CLI::IsMember(kPoliciesByName));
  command
      .add_option("--since", arguments.since,
                  "Required by keep-newer: when the extract was taken. Rows written after it stay")
      ->type_name("LSN|TIMESTAMP");
  command
      .add_option_function<std::string>(
          "--on-ambiguous",
          [&arguments](const std::string& name) {
            arguments.options.ambiguity_policy = kAmbiguityPoliciesByName.at(name);
          },
          "keep-newer: for rows that may or may not precede --since; by default the load fails")
      ->check(CLI::IsMember(kAmbiguityPoliciesByName));
  command.add_option("--duplicates", arguments.duplicates, "For a key that occurs twice in the input")
      ->check(CLI::IsMember({"fail", "last"}))
      ->capture_default_str();
  command
      .add_option("--resume-window", arguments.resume_window_seconds,
                  "If the command is killed, keep its work this long after its lease lapses")
      ->type_name("SECONDS")
      ->capture_default_str();
  command.add_flag("--on-workers", arguments.options.is_on_workers,
                   "The loaders read the files from their import directories");
  command.add_option("--expect-rows", arguments.options.expected_row_count, "Fail unless the input has exactly N rows")
      ->type_name("N");
  command.add_flag("--allow-empty", arguments.options.allows_empty_input,
                   "replace-table: accept a table or a pipe without rows");
  CLI::Option* rejects =
      command
          .add_option("--rejects", arguments.rejects_path, "Receives the location and the error of each skipped record")
          ->type_name("FILE");
  command
      .add_option("--max-errors", arguments.options.maximum_error_count,
                  "Skip up to N invalid records; by default none")
      ->type_name("N");
  rejects->needs("--max-errors");
  command.add_flag("--dry-run", arguments.options.is_dry_run, "Run every check, but publish nothing");
  command.add_flag("--json", arguments.is_json, "Print the result as a JSON object");
  add_input_options(command, arguments);
}

Result<LoadOptions> make_load_options(const LoadArguments& arguments, const std::atomic<bool>& is_interrupted) {
  LoadOptions options = arguments.options;
  options.is_canceled = &is_interrupted;
  options.mode = kModesByName.at(arguments.mode);
  // The other modes are themselves a choice to change existing rows.
  options.policy =
      kPoliciesByName.at(arguments.policy.value_or(options.mode == LoadMode::kUpsert ? "fail" : "replace"));
  options.keeps_last_duplicate = arguments.duplicates == "last";
  options.resume_window = std::chrono::seconds(arguments.resume_window_seconds);
  if (arguments.rejects_path) {
    SIDEDB_TRY(check_rejects_path(*arguments.rejects_path));
    options.report_rejected_records = std::bind_front(write_rejects_file, *arguments.rejects_path);
  } else if (options.maximum_error_count > 0) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "--max-errors requires --rejects FILE, which lists the skipped records");
  }
  if (arguments.since) SIDEDB_TRY(parse_since(*arguments.since, options));
  SIDEDB_TRY(convert_input_options(options.read_options, arguments));
  SIDEDB_TRY(add_inputs(options, arguments));
  return options;
}

}  // namespace sidedb
