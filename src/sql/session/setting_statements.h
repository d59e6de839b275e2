// SET, RESET, SHOW and the transaction options of BEGIN, for any endpoint: nothing here needs an engine.
#pragma once

#include "pgwire/session_handler.h"
#include "sql/engine.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// What a statement leaves unspecified is nullopt.
struct TransactionOptions {
  std::optional<IsolationLevel> isolation_level;
  std::optional<bool> is_read_only;
  std::optional<bool> is_deferrable;
};

// text is a level's name, in any case.
Result<IsolationLevel> parse_isolation_level(std::string_view text);

// The options of BEGIN or START TRANSACTION.
Result<TransactionOptions> read_transaction_options(ParseNodeList nodes);

// Applies a SET or RESET to settings. The options of SET TRANSACTION and its equivalents are returned instead, for the
// caller to apply to the open transaction.
Result<TransactionOptions> apply_set_statement(const PgQuery__VariableSetStmt& statement, SessionSettings& settings);
std::string_view get_command_tag(const PgQuery__VariableSetStmt& statement);

struct ShowResult {
  std::vector<ResultColumn> columns;
  std::vector<std::vector<Value>> rows;
};

// A run-time parameter, transaction_isolation and transaction_read_only included. transaction has both options.
Result<SessionSettings::Setting> get_session_setting(const SessionSettings& settings,
                                                     const TransactionOptions& transaction, std::string_view name);
Result<ShowResult> run_show_statement(const PgQuery__VariableShowStmt& statement, const SessionSettings& settings,
                                      const TransactionOptions& transaction);

}  // namespace sidedb
