#include "scan/copy_load.h"

#include "bulk_load/driver/extract_position.h"
#include "bulk_load/input/default_evaluator.h"
#include "catalog/databases.h"
#include "catalog/relation_privileges.h"
#include "common/error_reason.h"
#include "records/copy_text.h"
#include "scan/load_privileges.h"
#include "sql/copy/copy_reader.h"
#include "sql/parser/quoting.h"

namespace sidedb {
namespace {

constexpr std::string_view kLabelSetting = "sidedb.load_label";
constexpr std::string_view kModeSetting = "sidedb.load_mode";
constexpr std::string_view kPolicySetting = "sidedb.load_on_conflict";
constexpr std::string_view kSinceSetting = "sidedb.load_since_lsn";
constexpr std::string_view kDuplicatesSetting = "sidedb.load_duplicates";
constexpr std::string_view kAllowEmptySetting = "sidedb.load_allow_empty";
constexpr std::string_view kExpectRowsSetting = "sidedb.load_expect_rows";
constexpr size_t kChunkBytes = size_t{256} << 10;

// In the orders of LoadMode and of ConflictPolicy.
constexpr auto kModeNames = std::to_array<std::string_view>({"upsert", "update", "delete", "replace-table"});
constexpr auto kPolicyNames = std::to_array<std::string_view>({"fail", "replace", "keep-newer"});
constexpr auto kDuplicateActionNames = std::to_array<std::string_view>({"fail", "last"});

template <const auto& kNames>
Result<std::string> validate_name(std::string_view name, std::string_view value) {
  return validate_choice_setting(name, value, kNames);
}

Result<std::string> validate_optional_count(std::string_view name, std::string_view value) {
  if (value.empty()) return std::string();
  return validate_unsigned_setting(name, value);
}

LoadOptions read_load_settings(const SessionSettings& settings) {
  const auto get_value = [&](std::string_view name) { return settings.get_setting(name)->value; };
  const auto get_index = [&](const auto& names, std::string_view name) {
    return std::ranges::find(names, get_value(name)) - names.begin();
  };
  LoadOptions options;
  options.label = get_value(kLabelSetting).empty() ? generate_load_label() : get_value(kLabelSetting);
  options.mode = static_cast<LoadMode>(get_index(kModeNames, kModeSetting));
  options.policy = static_cast<ConflictPolicy>(get_index(kPolicyNames, kPolicySetting));
  // The other modes are themselves a choice to change existing rows.
  if (options.mode != LoadMode::kUpsert && options.policy == ConflictPolicy::kFail)
    options.policy = ConflictPolicy::kReplace;
  options.keeps_last_duplicate = get_value(kDuplicatesSetting) == "last";
  options.since_lsn = Lsn(std::stoull(get_value(kSinceSetting)));
  options.allows_empty_input = get_value(kAllowEmptySetting) == "on";
  if (!get_value(kExpectRowsSetting).empty()) options.expected_row_count = std::stoull(get_value(kExpectRowsSetting));
  options.read_options.value_format.time_zone = get_value("TimeZone");
  return options;
}

PrivilegeSet get_required_privileges(const LoadOptions& options) {
  if (options.mode == LoadMode::kUpdate) return kUpdatePrivilege;
  if (options.mode == LoadMode::kDelete) return kDeletePrivilege;
  if (options.mode == LoadMode::kReplaceTable) return kInsertPrivilege | kTruncatePrivilege;
  return options.policy == ConflictPolicy::kFail ? kInsertPrivilege : kInsertPrivilege | kUpdatePrivilege;
}

// The hints of these errors name options of `sidedb load`.
Error replace_command_line_hint(Error error) {
  if (error.code == ErrorCode::kCardinalityViolation && !error.hint.empty()) {
    error.hint = fmt::format("If it is meant to be empty, set {} to on.", kAllowEmptySetting);
  }
  const bool is_input_error = is_data_exception(error.code) || error.code == ErrorCode::kUndefinedColumn;
  if (error.hint.empty() || (!is_input_error && error.code != ErrorCode::kUniqueViolation)) return error;
  error.hint.clear();
  if (error.code == ErrorCode::kUniqueViolation) {
    error.hint = fmt::format("{} decides about keys that the table has, and {} about repeated ones.", kPolicySetting,
                             kDuplicatesSetting);
  }
  return error;
}

// The client's records as a text that loaders can divide and parse in parallel. Lines are passed on as they are, unless
// they need an option that loaders lack; they are then parsed here and written in COPY's default format.
class LoadText {
 public:
  LoadText(const CopyOptions& options, LoadMode mode, SessionContext& connection, ResultWriter& writer)
      : options_(options),
        mode_(mode),
        connection_(connection),
        reader_(options, connection, writer),
        values_(options.columns.size()) {}

  void describe_text(ReadOptions& read_options) const {
    const CopyFormat& format = options_.format;
    read_options.format = !is_converted_ && format.kind == CopyFormat::kCsv ? FileFormat::kCsv : FileFormat::kText;
    if (!is_converted_) {
      read_options.delimiter = format.delimiter;
      read_options.null_text = format.null_text;
    }
    read_options.skipped_line_count = format.has_header ? 1 : 0;
    read_options.has_header = false;
    read_options.empty_record_policy = EmptyRecordPolicy::kSkipNone;
    read_options.has_loose_quotes = true;
    read_options.has_only_records = true;
    for (const ResultColumn& column : options_.columns) read_options.columns.push_back(column.name);
  }

  // As InputStream.
  Task<Result<std::string>> read_chunk() {
    // An empty line stands for the header, so that errors have the client's line numbers.
    std::string chunk = std::exchange(is_at_start_, false) && options_.format.has_header ? "\n" : "";
    while (!is_at_end_ && chunk.size() < kChunkBytes) {
      SIDEDB_CO_ASSIGN(const bool has_line, is_converted_ ? append_converted_row(chunk) : append_record(chunk));
      if (has_line) continue;
      SIDEDB_CO_ASSIGN(const bool has_data, co_await reader_.receive_data());
      is_at_end_ = !has_data;
    }
    if (chunk.empty()) {
      // The chunks end every record, so the driver cannot see this.
      if (mode_ == LoadMode::kReplaceTable && !reader_.is_terminated()) {
        co_return make_error(ErrorCode::kBadCopyFileFormat,
                             "the COPY data ends without a line terminator or a binary trailer, so its writer may have "
                             "failed; replace-table would delete the missing rows");
      }
      // The error of a later statement could not undo the load.
      SIDEDB_CO_ASSIGN(const bool is_in_pipeline, co_await connection_.has_pipelined_request());
      if (is_in_pipeline) {
        co_return Error{ErrorCode::kActiveSqlTransaction,
                        "COPY FROM on the scan endpoint is a bulk load and must be the last statement of its pipeline",
                        "", "Send Sync after it, or run it on the primary."};
      }
    }
    co_await yield_to_loop();
    co_return chunk;
  }

 private:
  static bool needs_conversion(const CopyOptions& options) {
    return options.format.kind == CopyFormat::kBinary || options.format.quote != '"' || options.format.escape != '"' ||
           !is_valid_delimiter(options.format.delimiter) ||
           std::ranges::count(options.forces_null, true) + std::ranges::count(options.forces_not_null, true) > 0;
  }

  Result<bool> append_record(std::string& chunk) {
    SIDEDB_ASSIGN(const std::optional<std::span<char>> line, reader_.take_record());
    if (line) chunk.append(line->data(), line->size()).push_back('\n');
    return line.has_value();
  }

  Result<bool> append_converted_row(std::string& chunk) {
    SIDEDB_ASSIGN(const bool has_row, reader_.take_row(values_));
    for (size_t i = 0; has_row && i < values_.size(); ++i) {
      if (values_[i].is_null()) {
        chunk += kCopyTextNull;
      } else {
        append_copy_text_field(chunk, format_value(options_.columns[i].type.id, values_[i]));
      }
      chunk += i + 1 < values_.size() ? kCopyTextDelimiter : '\n';
    }
    return has_row;
  }

  const CopyOptions& options_;
  const LoadMode mode_;
  SessionContext& connection_;
  const bool is_converted_ = needs_conversion(options_);
  CopyReader reader_;
  std::vector<Value> values_;
  bool is_at_start_ = true;
  bool is_at_end_ = false;
};

}  // namespace

std::vector<SettingDefinition> list_copy_load_settings() {
  return {{kLabelSetting, "", validate_text_setting, false, "As --label of sidedb load, for COPY FROM."},
          {kModeSetting, "upsert", validate_name<kModeNames>, false, "As --mode of sidedb load."},
          {kPolicySetting, "fail", validate_name<kPolicyNames>, false, "As --on-conflict of sidedb load."},
          {kSinceSetting, "0", validate_unsigned_setting, false, "As --since of sidedb load; 0 for none."},
          {kAllowEmptySetting, "off", validate_boolean_setting, false, "As --allow-empty of sidedb load."},
          {kExpectRowsSetting, "", validate_optional_count, false, "As --expect-rows of sidedb load."},
          {kDuplicatesSetting, "fail", validate_name<kDuplicateActionNames>, false, "As --duplicates of sidedb load."}};
}

Task<Result<ExecutionResult>> load_from_client(LoadDriver& driver, const PgQuery__CopyStmt& statement,
                                               SessionContext& connection, ResultWriter& writer,
                                               const std::atomic<bool>& is_canceled) {
  const SessionSettings& settings = connection.get_settings();
  SIDEDB_CO_ASSIGN(const CatalogPointer cluster, co_await driver.read_latest_catalog());
  const CatalogPointer catalog =
      select_database(cluster, find_database_id(*cluster->access, connection.get_startup_request().database));
  SIDEDB_CO_ASSIGN(const auto table,
                   resolve_table(*catalog, {statement.relation->schemaname, statement.relation->relname},
                                 settings.get_search_path()));
  SIDEDB_CO_ASSIGN(const CopyOptions copy_options, read_input_options(statement, *table));
  LoadOptions options = read_load_settings(settings);
  if (options.policy == ConflictPolicy::kKeepNewer && !options.since_lsn)
    co_return make_missing_since_error(fmt::format("{} = 'keep-newer'", kPolicySetting), kSinceSetting);
  LoadText text(copy_options, options.mode, connection, writer);
  SessionAuthorization& authorization = connection.get_settings().get_authorization();
  authorization.update_access(catalog->access);
  SIDEDB_CO_TRY(authorization.check_requirements(
      list_requirements(*catalog, {RelationKind::kTable, table}, get_required_privileges(options))));
  text.describe_text(options.read_options);
  SIDEDB_CO_TRY(check_default_privileges(authorization, *catalog, *table, options));
  options.inputs.push_back({.table = quote_identifier(table->schema_name) + "." + quote_identifier(table->name),
                            .read_stream = [&] { return text.read_chunk(); },
                            .stream_name = "COPY " + table->name,
                            .resolved_table = table});
  options.is_canceled = &is_canceled;
  const Result<LoadResult> outcome = co_await driver.run_load(options);
  if (!outcome) co_return hide_unreadable_values(replace_command_line_hint(outcome.get_error()), authorization, *table);
  const LoadResult& result = *outcome;
  if (result.state != LoadState::kAlreadyPublished) co_return ExecutionResult{"COPY", result.row_count};
  connection.send_notice(Severity::kNotice,
                         make_error(ErrorCode::kSuccessfulCompletion, "load \"{}\" was already published at LSN {}",
                                    options.label, result.publish_lsn));
  co_return ExecutionResult{"COPY", 0};
}

}  // namespace sidedb
