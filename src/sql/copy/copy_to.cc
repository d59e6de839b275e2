#include "sql/copy/copy_to.h"

#include <fmt/ranges.h>

#include "sql/copy/copy_options.h"
#include "sql/parser/quoting.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

Result<std::string> write_source_query(const ParsedStatement& statement) {
  const PgQuery__CopyStmt& copy = *statement.get_node().copy_stmt;
  if (copy.relation == nullptr) {
    SIDEDB_ASSIGN(const std::string_view query, get_inner_query_text(statement));
    return std::string(query);
  }
  std::vector<std::string> targets;
  for (const ParseNode* node : SIDEDB_NODE_LIST(copy, attlist)) targets.push_back(quote_identifier(get_string(*node)));
  if (targets.empty()) targets = {"*"};
  const std::string_view schema_name = copy.relation->schemaname;
  return fmt::format("SELECT {} FROM {}{}", fmt::join(targets, ", "),
                     schema_name.empty() ? "" : quote_identifier(schema_name) + ".",
                     quote_identifier(copy.relation->relname));
}

}  // namespace

Task<Result<ExecutionResult>> copy_to_client(SessionHandler& session, const ParsedStatement& statement,
                                             ResultWriter& writer) {
  SIDEDB_CO_ASSIGN(const std::string query, write_source_query(statement));
  Portal portal;
  SIDEDB_CO_ASSIGN(portal.statement, co_await session.prepare_statement(query, {}));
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
