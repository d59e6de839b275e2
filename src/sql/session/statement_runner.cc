#include "sql/session/statement_runner.h"

#include "common/error_reason.h"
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

// It decodes only the rows that arrive encoded, because no wire format has all of a regclass or a record.
class RowCollector final : public NestedWriter {
 public:
  RowCollector(ResultWriter& client_writer, const DataRowEncoder& encoder, uint64_t row_limit, ValueRows& rows,
               MemoryCharge& memory)
      : NestedWriter(client_writer, encoder, row_limit, nullptr), memory_(memory), rows_(rows) {}

  Status write_row(std::span<const Value> values) override {
    NestedWriter::write_encoded_rows({}, 1);
    const DetachableSection section;
    rows_.emplace_back(values.begin(), values.end());
    count_new_rows();
    return status_;
  }

  void write_encoded_rows(std::string_view messages, uint64_t row_count) override {
    NestedWriter::write_encoded_rows({}, row_count);
    if (status_) status_ = decode_rows(messages, get_encoder(), rows_);
    count_new_rows();
  }

  const Status& get_status() const { return status_; }

 private:
  void count_new_rows() {
    for (; counted_row_count_ < rows_.size(); ++counted_row_count_) {
      size_bytes_ += sizeof(std::vector<Value>);
      for (const Value& value : rows_[counted_row_count_]) size_bytes_ += value.get_memory_bytes();
    }
    if (status_) status_ = memory_.set_bytes(get_computation_control().get_memory(), size_bytes_);
    if (size_bytes_ > kMaximumCollectedBytes)
      status_ = make_error(ErrorCode::kOutOfMemory, "the buffered rows exceed {} bytes", kMaximumCollectedBytes);
    if (!status_) fail_statement(status_.get_error());
  }

  MemoryCharge& memory_;
  ValueRows& rows_;
  size_t counted_row_count_ = rows_.size();
  size_t size_bytes_ = memory_.get_size_bytes();
  Status status_ = Ok{};
};

}  // namespace

Error make_changed_result_error() {
  // JDBC prepares a statement again only after an error from this routine of PostgreSQL.
  constexpr ErrorReason kOutdatedStatement{"RevalidateCachedQuery"};
  return add_reason({ErrorCode::kFeatureNotSupported, "cached plan must not change result type"}, kOutdatedStatement);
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
                                         PG_QUERY__NODE__NODE_UPDATE_STMT, PG_QUERY__NODE__NODE_DELETE_STMT,
                                         PG_QUERY__NODE__NODE_MERGE_STMT};
  if (!statement.is_empty &&
      std::ranges::count(kNestableTypes, static_cast<const ParsedStatement&>(statement).get_node().node_case) > 0) {
    return Ok{};
  }
  return make_unsupported_error(fmt::format("{} of a utility statement", command));
}

Status NestedWriter::write_row(std::span<const Value> values) {
  const Computation computation(get_computation_control());
  row_buffer_.clear();
  SIDEDB_TRY(encoder_.append_row(row_buffer_, values));
  write_encoded_rows(row_buffer_, 1);
  return Ok{};
}

void NestedWriter::write_encoded_rows(std::string_view messages, uint64_t row_count) {
  row_count_ += row_count;
  if (!messages.empty()) consume_messages_(messages);
}

Task<Status> NestedWriter::flush() {
  if (failure_) co_return *failure_;
  co_return co_await client_writer_.flush();
}

Task<Result<ExecutionResult>> collect_rows(SessionHandler& session, Portal& portal, ResultWriter& client_writer,
                                           uint64_t row_limit, ValueRows& rows, MemoryCharge& memory) {
  const std::vector<ResultColumn>& columns = portal.statement->columns;
  std::vector<WireFormat> formats;
  formats.reserve(columns.size());
  for (const ResultColumn& column : columns) {
    formats.push_back(check_binary_format_support(column.type.id) ? WireFormat::kBinary : WireFormat::kText);
  }
  RowCollector collector(client_writer, {columns, formats, client_writer.get_encoder().text_options}, row_limit, rows,
                         memory);
  SIDEDB_CO_ASSIGN(const ExecutionResult result, co_await session.execute_portal(portal, collector));
  SIDEDB_CO_TRY(collector.get_status());
  co_return result;
}

}  // namespace sidedb
