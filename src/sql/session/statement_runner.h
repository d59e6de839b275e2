// Runs one statement on behalf of another, such as the query of COPY or of a cursor, on either endpoint.
#pragma once

#include "pgwire/session_handler.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Every statement of a BaseSession derives from it.
struct ParsedStatement : WireStatement {
  std::shared_ptr<const ParseTree> tree;  // of one statement, unless is_empty
  WireStatementPointer cursor_query;      // of DECLARE
  uint64_t search_path_hash = 0;          // of the search path under which its names were last resolved

  const ParseNode& get_node() const { return tree->get_statement(0); }
};

inline const ParsedStatement& get_parsed_statement(const Portal& portal) {
  return static_cast<const ParsedStatement&>(*portal.statement);
}

// For a prepared statement whose result columns have changed with the schema.
Error make_changed_result_error();

// The source text of the query inside PREPARE, DECLARE or COPY (query). It views statement.
Result<std::string_view> get_inner_query_text(const ParsedStatement& statement);
// kFeatureNotSupported unless statement is a SELECT, INSERT, UPDATE or DELETE. Others could run themselves again.
Status check_is_nestable(const WireStatement& statement, std::string_view command);

// Encodes at most row_limit rows and passes the messages to consume_messages. The client's writer provides the
// back-pressure; its own row limit does not apply.
class NestedWriter : public ResultWriter {
 public:
  using MessageConsumer = std::function<void(std::string_view messages)>;

  NestedWriter(ResultWriter& client_writer, const DataRowEncoder& encoder, uint64_t row_limit,
               MessageConsumer consume_messages)
      : client_writer_(client_writer),
        encoder_(encoder),
        row_limit_(row_limit),
        consume_messages_(std::move(consume_messages)) {}

  uint64_t get_written_row_count() const { return row_count_; }

  uint64_t get_remaining_row_count() const override {
    return row_limit_ == kNoRowLimit ? kNoRowLimit : row_limit_ - row_count_;
  }
  const DataRowEncoder& get_encoder() const override { return encoder_; }
  ComputationControl& get_computation_control() const override { return client_writer_.get_computation_control(); }
  Status write_row(std::span<const Value> values) override;
  void write_encoded_rows(std::string_view messages, uint64_t row_count) override;
  bool should_flush() const override { return failure_ || client_writer_.should_flush(); }
  Task<Status> flush() override;
  // Ends the statement with error at its next flush().
  void fail_statement(Error error) { failure_ = std::move(error); }

 private:
  ResultWriter& client_writer_;
  const DataRowEncoder encoder_;
  const uint64_t row_limit_;
  const MessageConsumer consume_messages_;
  uint64_t row_count_ = 0;
  std::string row_buffer_;
  std::optional<Error> failure_;
};

using ValueRows = std::vector<std::vector<Value>>;

// Executes portal, or continues it, and appends up to row_limit of its rows to rows. Their bytes are added to memory,
// which counts rows. kOutOfMemory beyond a fixed size.
Task<Result<ExecutionResult>> collect_rows(SessionHandler& session, Portal& portal, ResultWriter& client_writer,
                                           uint64_t row_limit, ValueRows& rows, MemoryCharge& memory);

}  // namespace sidedb
