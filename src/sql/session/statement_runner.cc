#include "sql/session/statement_runner.h"

#include "pgwire/frontend_messages.h"
#include "pgwire/message_io.h"
#include "sql/parser/tokens.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumCollectedBytes = size_t{128} << 20;

Status decode_rows(std::string_view messages, const DataRowEncoder& encoder, ValueRows& rows) {
  while (const std::optional<FrontendMessage> message = split_message(messages)) {
    ByteReader reader(message->body);
    std::vector<Value>& row = rows.emplace_back(read_big_endian<uint16_t>(reader));
    for (size_t i = 0; i < row.size(); ++i) {
      SIDEDB_ASSIGN(row[i],
                    decode_parameter(encoder.columns[i].type.id, {read_nullable_field(reader), encoder.formats[i]},
                                     encoder.text_options.time_zone));
    }
  }
  return Ok{};
}

}  // namespace

Error make_changed_result_error() {
  return {ErrorCode::kFeatureNotSupported, "cached plan must not change result type"};
}

Result<std::string_view> get_inner_query_text(const ParsedStatement& statement) {
  const std::string_view text = statement.tree->get_statement_text(0);
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(std::string(text)));
  const auto find_token = [&](PgQuery__Token kind) { return std::ranges::find(tokens, kind, &Token::kind); };
  const PgQuery__Node__NodeCase type = statement.get_node().node_case;
  if (type == PG_QUERY__NODE__NODE_PREPARE_STMT) return text.substr(find_token(PG_QUERY__TOKEN__AS)->end);
  if (type == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT) return text.substr(find_token(PG_QUERY__TOKEN__FOR)->end);
  const auto opening = find_token(PG_QUERY__TOKEN__ASCII_40);
  auto closing = opening;
  for (int depth = 1; depth > 0;) {
    ++closing;
    depth += int{closing->kind == PG_QUERY__TOKEN__ASCII_40} - int{closing->kind == PG_QUERY__TOKEN__ASCII_41};
  }
  return text.substr(opening->end, closing->begin - opening->end);
}

Status check_is_nestable(const WireStatement& statement, std::string_view command) {
  constexpr std::array kNestableTypes = {PG_QUERY__NODE__NODE_SELECT_STMT, PG_QUERY__NODE__NODE_INSERT_STMT,
                                         PG_QUERY__NODE__NODE_UPDATE_STMT, PG_QUERY__NODE__NODE_DELETE_STMT};
  if (!statement.is_empty &&
      std::ranges::count(kNestableTypes, static_cast<const ParsedStatement&>(statement).get_node().node_case) > 0) {
    return Ok{};
  }
  return make_unsupported_error(fmt::format("{} of a utility statement", command));
}

void NestedWriter::write_row(std::span<const Value> values) {
  const Computation computation(get_computation_control());
  row_buffer_.clear();
  encoder_.append_row(row_buffer_, values);
  write_encoded_rows(row_buffer_, 1);
}

void NestedWriter::write_encoded_rows(std::string_view messages, uint64_t row_count) {
  row_count_ += row_count;
  if (!messages.empty()) consume_messages_(messages);
}

Task<Status> NestedWriter::flush() {
  if (failure_) co_return *failure_;
  co_return co_await client_writer_.flush();
}

Task<Result<ValueRows>> collect_rows(SessionHandler& session, Portal& portal, ResultWriter& client_writer,
                                     MemoryCharge& memory) {
  const std::vector<ResultColumn>& columns = portal.statement->columns;
  std::vector<WireFormat> formats;
  formats.reserve(columns.size());
  for (const ResultColumn& column : columns) {
    formats.push_back(check_binary_format_support(column.type.id) ? WireFormat::kBinary : WireFormat::kText);
  }
  ValueRows rows;
  size_t message_bytes = 0;
  Status status = Ok{};
  NestedWriter writer(client_writer, {columns, formats, client_writer.get_encoder().text_options}, kNoRowLimit,
                      [&](std::string_view messages) {
                        if (status) status = decode_rows(messages, writer.get_encoder(), rows);
                        message_bytes += messages.size();
                        const size_t size_bytes = message_bytes + rows.size() * (columns.size() + 1) * sizeof(Value);
                        if (status)
                          status = memory.set_bytes(client_writer.get_computation_control().get_memory(), size_bytes);
                        if (size_bytes > kMaximumCollectedBytes) {
                          status = make_error(ErrorCode::kOutOfMemory, "the buffered rows exceed {} bytes",
                                              kMaximumCollectedBytes);
                        }
                        if (!status) writer.fail_statement(status.get_error());
                      });
  SIDEDB_CO_TRY(co_await session.execute_portal(portal, writer));
  SIDEDB_CO_TRY(status);
  co_return rows;
}

}  // namespace sidedb
