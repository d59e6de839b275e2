#include "sql/copy/copy_to.h"

#include <fmt/ranges.h>

#include <set>

#include "sql/copy/copy_options.h"
#include "sql/parser/quoting.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

// A COPY without column names omits them. Only a query shows the catalog on both endpoints.
Task<Result<std::set<std::string>>> list_generated_columns(SessionHandler& session, std::string relation,
                                                           ResultWriter& writer) {
  const std::string query =
      fmt::format("SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = to_regclass({}) AND attgenerated <> ''",
                  quote_literal(relation));
  Portal portal;
  SIDEDB_CO_ASSIGN(portal.statement, co_await session.prepare_statement(query, {}));
  ValueRows rows;
  MemoryCharge memory;
  SIDEDB_CO_TRY(co_await collect_rows(session, portal, writer, kNoRowLimit, rows, memory));
  std::set<std::string> names;
  for (const std::vector<Value>& row : rows) names.emplace(row[0].get_string());
  co_return names;
}

Task<Result<WireStatementPointer>> prepare_source_query(SessionHandler& session, const ParsedStatement& statement,
                                                        ResultWriter& writer) {
  const PgQuery__CopyStmt& copy = *statement.get_node().copy_stmt;
  if (copy.relation == nullptr) {
    SIDEDB_CO_ASSIGN(const std::string_view query, get_inner_query_text(statement));
    co_return co_await session.prepare_statement(query, {});
  }
  const std::string_view schema_name = copy.relation->schemaname;
  const std::string relation =
      (schema_name.empty() ? "" : quote_identifier(schema_name) + ".") + quote_identifier(copy.relation->relname);
  std::vector<std::string> targets;
  for (const ParseNode* node : SIDEDB_NODE_LIST(copy, attlist)) targets.push_back(quote_identifier(get_string(*node)));
  if (targets.empty()) {
    const std::string locking_query = "SELECT * FROM " + relation;
    SIDEDB_CO_ASSIGN(const WireStatementPointer all_columns, co_await session.prepare_statement(locking_query, {}));
    SIDEDB_CO_ASSIGN(const auto generated_names, co_await list_generated_columns(session, relation, writer));
    if (generated_names.empty()) co_return co_await session.prepare_statement(locking_query, {});
    for (const ResultColumn& column : all_columns->columns) {
      if (!generated_names.contains(column.name)) targets.push_back(quote_identifier(column.name));
    }
  }
  const std::string query = fmt::format("SELECT {} FROM {}", fmt::join(targets, ", "), relation);
  co_return co_await session.prepare_statement(query, {});
}

}  // namespace

Task<Result<ExecutionResult>> copy_to_client(SessionHandler& session, const ParsedStatement& statement,
                                             ResultWriter& writer) {
  Portal portal;
  SIDEDB_CO_ASSIGN(portal.statement, co_await prepare_source_query(session, statement, writer));
  if (!portal.statement->returns_rows)
    co_return Error{ErrorCode::kFeatureNotSupported, "COPY query must have a RETURNING clause"};
  if (const size_t parameter_count = portal.statement->parameter_types.size(); parameter_count > 0) {
    co_return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", parameter_count);
  }
  SIDEDB_CO_ASSIGN(const CopyOptions options,
                   read_output_options(*statement.get_node().copy_stmt, portal.statement->columns));
  bool needs_binary_header = options.format.kind == CopyFormat::kBinary;
  for (const ResultColumn& column : options.columns) {
    if (needs_binary_header) SIDEDB_CO_TRY(check_binary_format_support(column.type.id));
  }
  const auto send_data = [&](std::string_view messages) {
    if (!std::exchange(needs_binary_header, false)) return writer.write_encoded_rows(messages, 0);
    writer.write_encoded_rows(add_binary_copy_header(messages), 0);
  };

  std::string messages;
  append_copy_out_start(messages, options.format, options.columns);
  writer.write_encoded_rows(std::exchange(messages, {}), 0);
  const std::vector<WireFormat> formats(options.columns.size(), WireFormat::kBinary);
  NestedWriter rows(writer, {options.columns, formats, writer.get_encoder().text_options, &options.format}, kNoRowLimit,
                    send_data);
  SIDEDB_CO_TRY(co_await session.execute_portal(portal, rows));
  append_copy_out_end(messages, options.format);
  send_data(messages);
  co_return ExecutionResult{"COPY", rows.get_written_row_count()};
}

}  // namespace sidedb
