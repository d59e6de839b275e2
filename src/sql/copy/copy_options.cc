#include "sql/copy/copy_options.h"

#include <absl/strings/match.h>

#include <map>
#include <set>

#include "pgwire/session_settings.h"

namespace sidedb {
namespace {

constexpr auto kOptionNames = std::to_array<std::string_view>(
    {"format", "freeze", "delimiter", "null", "header", "quote", "escape", "force_quote", "force_not_null",
     "force_null", "encoding", "on_error", "log_verbosity", "default"});

Error make_invalid_option_error(std::string message) { return {ErrorCode::kInvalidParameterValue, std::move(message)}; }

class OptionReader {
 public:
  OptionReader(const PgQuery__CopyStmt& statement, std::vector<ResultColumn> columns)
      : statement_(statement), is_input_(statement.is_from != 0), options_{.columns = std::move(columns)} {}

  Result<CopyOptions> read_options() {
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, options)) {
      const std::string_view name = node->def_elem->defname;
      if (std::ranges::count(kOptionNames, name) == 0) {
        return make_error(ErrorCode::kSyntaxError, "option \"{}\" not recognized", name);
      }
      if (!arguments_.emplace(name, node->def_elem->arg).second) {
        return Error{ErrorCode::kSyntaxError, "conflicting or redundant options"};
      }
    }
    SIDEDB_TRY(read_format());
    SIDEDB_TRY(read_header());
    SIDEDB_TRY(check_characters());
    SIDEDB_TRY(check_inert_options());
    SIDEDB_ASSIGN(options_.format.forces_quote, read_column_set("force_quote", /*is_input_option=*/false));
    SIDEDB_ASSIGN(options_.forces_not_null, read_column_set("force_not_null", /*is_input_option=*/true));
    SIDEDB_ASSIGN(options_.forces_null, read_column_set("force_null", /*is_input_option=*/true));
    return std::move(options_);
  }

 private:
  Result<std::string> read_text(std::string_view name, std::string_view default_text) const {
    const auto found = arguments_.find(name);
    if (found == arguments_.end()) return std::string(default_text);
    if (found->second == nullptr) return make_error(ErrorCode::kSyntaxError, "{} requires a parameter", name);
    return get_constant_text(*found->second);
  }

  Result<char> read_character(std::string_view name, char default_character) const {
    SIDEDB_ASSIGN(const std::string text, read_text(name, {&default_character, 1}));
    if (text.size() == 1) return text[0];
    return make_error(ErrorCode::kFeatureNotSupported, "COPY {} must be a single one-byte character", name);
  }

  Result<bool> read_boolean(std::string_view name) const {
    if (!arguments_.contains(name)) return false;
    if (arguments_.at(name) == nullptr) return true;
    SIDEDB_ASSIGN(const std::string text, read_text(name, ""));
    const auto is_text = [&](std::string_view word) { return absl::EqualsIgnoreCase(text, word); };
    if (is_text("true") || is_text("on") || is_text("1")) return true;
    if (is_text("false") || is_text("off") || is_text("0")) return false;
    return make_error(ErrorCode::kSyntaxError, "{} requires a Boolean value", name);
  }

  Status read_format() {
    CopyFormat& format = options_.format;
    SIDEDB_ASSIGN(const std::string name, read_text("format", "text"));
    if (name != "text" && name != "csv" && name != "binary") {
      return make_invalid_option_error(fmt::format("COPY format \"{}\" not recognized", name));
    }
    const bool is_csv = name == "csv";
    format.kind = is_csv ? CopyFormat::kCsv : name == "text" ? CopyFormat::kText : CopyFormat::kBinary;
    for (const std::string_view option : {"delimiter", "null"}) {
      if (format.kind != CopyFormat::kBinary || !arguments_.contains(option)) continue;
      return make_error(ErrorCode::kSyntaxError, "cannot specify {} in BINARY mode", option);
    }
    for (const std::string_view option : {"quote", "escape", "force_quote", "force_not_null", "force_null"}) {
      if (is_csv || !arguments_.contains(option)) continue;
      return make_error(ErrorCode::kFeatureNotSupported, "COPY {} requires CSV mode", option);
    }
    SIDEDB_ASSIGN(format.delimiter, read_character("delimiter", is_csv ? ',' : '\t'));
    SIDEDB_ASSIGN(format.null_text, read_text("null", is_csv ? "" : "\\N"));
    SIDEDB_ASSIGN(format.quote, read_character("quote", '"'));
    SIDEDB_ASSIGN(format.escape, read_character("escape", format.quote));
    return Ok{};
  }

  Status read_header() {
    const Result<std::string> text = read_text("header", "");
    options_.matches_header = text && absl::EqualsIgnoreCase(*text, "match");
    if (options_.matches_header && !is_input_) return make_unsupported_error("HEADER MATCH in COPY TO");
    SIDEDB_ASSIGN(options_.format.has_header, options_.matches_header ? Result<bool>(true) : read_boolean("header"));
    if (options_.format.has_header && options_.format.kind == CopyFormat::kBinary) {
      return make_unsupported_error("HEADER in BINARY mode");
    }
    return Ok{};
  }

  Status check_characters() const {
    const CopyFormat& format = options_.format;
    const bool is_csv = format.kind == CopyFormat::kCsv;
    if ((format.null_text + format.delimiter).find_first_of("\r\n") != std::string::npos) {
      return make_invalid_option_error("COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (absl::StrContains("\r\n", format.quote) || absl::StrContains("\r\n", format.escape)) {
      return make_unsupported_error("a line terminator as COPY quote or escape");
    }
    if (!is_csv && absl::StrContains("\\.abcdefghijklmnopqrstuvwxyz0123456789", format.delimiter)) {
      return make_invalid_option_error(fmt::format("COPY delimiter cannot be \"{}\"", format.delimiter));
    }
    if (is_csv && format.delimiter == format.quote) {
      return make_invalid_option_error("COPY delimiter and quote must be different");
    }
    if (absl::StrContains(format.null_text, format.delimiter) ||
        (is_csv && absl::StrContains(format.null_text, format.quote))) {
      return make_invalid_option_error("COPY delimiter and quote must not appear in the NULL specification");
    }
    return Ok{};
  }

  // The options that are accepted only with values that change nothing here.
  Status check_inert_options() const {
    SIDEDB_ASSIGN(const bool is_frozen, read_boolean("freeze"));
    if (!is_input_ && (is_frozen || arguments_.contains("on_error"))) {
      return make_invalid_option_error("COPY FREEZE and ON_ERROR cannot be used with COPY TO");
    }
    SIDEDB_ASSIGN(const std::string error_action, read_text("on_error", "stop"));
    if (!absl::EqualsIgnoreCase(error_action, "stop")) return make_unsupported_error("COPY ON_ERROR " + error_action);
    SIDEDB_ASSIGN(const std::string verbosity, read_text("log_verbosity", "default"));
    if (!absl::EqualsIgnoreCase(verbosity, "default") && !absl::EqualsIgnoreCase(verbosity, "verbose"))
      return make_invalid_option_error(fmt::format("COPY LOG_VERBOSITY \"{}\" not recognized", verbosity));
    if (arguments_.contains("default")) return make_unsupported_error("the DEFAULT option of COPY");
    SIDEDB_ASSIGN(const std::string encoding, read_text("encoding", "UTF8"));
    SIDEDB_TRY(validate_client_encoding("encoding", encoding));
    return Ok{};
  }

  Result<std::vector<bool>> read_column_set(std::string_view name, bool is_input_option) const {
    const std::vector<ResultColumn>& columns = options_.columns;
    std::vector<bool> is_selected(columns.size());
    if (!arguments_.contains(name)) return is_selected;
    if (is_input_option != is_input_) {
      return make_error(is_input_ ? ErrorCode::kFeatureNotSupported : ErrorCode::kInvalidParameterValue,
                        "COPY {} cannot be used with COPY {}", name, is_input_ ? "FROM" : "TO");
    }
    const ParseNode* argument = arguments_.at(name);
    if (argument != nullptr && argument->node_case == PG_QUERY__NODE__NODE_A_STAR)
      return std::vector(columns.size(), true);
    if (argument == nullptr || argument->node_case != PG_QUERY__NODE__NODE_LIST) {
      return make_invalid_option_error(fmt::format("argument to option \"{}\" must be a list of column names", name));
    }
    for (const ParseNode* item : SIDEDB_NODE_LIST(*argument->list, items)) {
      const auto column = std::ranges::find(columns, get_string(*item), &ResultColumn::name);
      if (column == columns.end()) {
        return make_error(statement_.n_attlist > 0 ? ErrorCode::kInvalidColumnReference : ErrorCode::kUndefinedColumn,
                          "{} column \"{}\" not referenced by COPY", name, get_string(*item));
      }
      is_selected[column - columns.begin()] = true;
    }
    return is_selected;
  }

  const PgQuery__CopyStmt& statement_;
  const bool is_input_;
  std::map<std::string_view, const ParseNode*> arguments_;  // by option; null if the option has no argument
  CopyOptions options_;
};

}  // namespace

Status check_copy_statement(const PgQuery__CopyStmt& statement) {
  if (*statement.filename != '\0' || statement.is_program != 0) {
    Error error =
        make_unsupported_error(statement.is_program != 0 ? "COPY with a PROGRAM" : "COPY with a file of the server");
    error.hint = "Use STDIN or STDOUT, as psql's \\copy does.";
    return error;
  }
  if (statement.where_clause != nullptr) return make_unsupported_error("COPY with a WHERE clause");
  std::set<std::string_view> names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, attlist)) {
    if (names.insert(get_string(*node)).second) continue;
    return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once", get_string(*node));
  }
  return Ok{};
}

Result<CopyOptions> read_output_options(const PgQuery__CopyStmt& statement, std::vector<ResultColumn> columns) {
  return OptionReader(statement, std::move(columns)).read_options();
}

Result<CopyOptions> read_input_options(const PgQuery__CopyStmt& statement, const Table& table) {
  std::vector<ResultColumn> columns;
  for (const ParseNode* node : SIDEDB_NODE_LIST(statement, attlist)) {
    const Column* column = table.find_column(get_string(*node));
    if (column == nullptr) {
      return make_error(ErrorCode::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                        get_string(*node), table.name);
    }
    if (column->is_generated())
      return make_error(ErrorCode::kInvalidColumnReference, "column \"{}\" is a generated column", column->name);
    columns.push_back({column->name, column->type});
  }
  if (statement.n_attlist == 0) {
    for (const Column& column : table.columns) {
      if (!column.is_generated()) columns.push_back({column.name, column.type});
    }
  }
  if (columns.empty()) return make_unsupported_error("COPY into a table without columns");
  SIDEDB_ASSIGN(CopyOptions options, OptionReader(statement, std::move(columns)).read_options());
  options.table_name = table.name;
  return options;
}

}  // namespace sidedb
