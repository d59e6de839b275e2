// Measures parse_cell() for the column types of the booking night, and the protocol's own cost for one pipelined
// transaction, without sockets and with a handler that does nothing.
#include <benchmark/benchmark.h>

#include "pgwire/message_io.h"
#include "pgwire/wire_server.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

void measure_parse_cell(benchmark::State& state, SqlType type, std::string_view text) {
  CellArena arena;
  while (state.KeepRunning()) {
    arena.clear();
    benchmark::DoNotOptimize(*parse_cell(type, text, {}, arena));
  }
}
BENCHMARK_CAPTURE(measure_parse_cell, bigint, SqlType{TypeId::kBigint}, "123456789");
BENCHMARK_CAPTURE(measure_parse_cell, numeric, make_numeric_type(12, 2), "12345.67");
BENCHMARK_CAPTURE(measure_parse_cell, boolean, SqlType{TypeId::kBoolean}, "f");
BENCHMARK_CAPTURE(measure_parse_cell, date, SqlType{TypeId::kDate}, "2026-11-23");
BENCHMARK_CAPTURE(measure_parse_cell, timestamptz, SqlType{TypeId::kTimestampTz}, "2026-11-23 12:34:56+00");
BENCHMARK_CAPTURE(measure_parse_cell, uuid, SqlType{TypeId::kUuid}, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
BENCHMARK_CAPTURE(measure_parse_cell, varchar, make_string_type(TypeId::kVarchar, 5), "NLRTM");
BENCHMARK_CAPTURE(measure_parse_cell, text, SqlType{TypeId::kText},
                  "1234 Harbour Road, Building 7, Rotterdam, Netherlands");

class EmptyHandler final : public SessionHandler {
 public:
  Result<std::vector<std::string_view>> split_query(std::string_view sql) override { return std::vector{sql}; }
  Task<Result<WireStatementPointer>> prepare_statement(std::string_view /*sql*/,
                                                       std::span<const TypeId> /*types*/) override {
    const auto statement = std::make_shared<WireStatement>();
    statement->parameter_types.assign(2, TypeId::kBigint);
    co_return statement;
  }
  Task<Result<ExecutionResult>> execute_portal(Portal& /*portal*/, ResultWriter& /*writer*/) override {
    co_return ExecutionResult{"UPDATE", 1};
  }
  Task<Status> end_implicit_transaction() override { co_return Ok{}; }
  void fail_transaction(const Error& error) override { abort_process(error.message); }
  TransactionStatus get_transaction_status() const override { return TransactionStatus::kIdle; }
  void interrupt(const Error& /*error*/) override {}
  void clear_interrupt() override {}
};

// Sends a startup packet and a Parse, then one pipeline of six statements per benchmark iteration.
class PipelineStream final : public Stream {
 public:
  explicit PipelineStream(benchmark::State& state) : state_(state) {
    MessageBuilder(input_, '\0').add_integer<uint32_t>(3 << 16).add_string("user").add_string("test").add_string("");
    input_.erase(0, 1);  // a startup packet has no type byte
    MessageBuilder(input_, 'P').add_string("P_1").add_string("update").add_integer<uint16_t>(0);
    unread_input_ = input_;
    for (int i = 0; i < 6; ++i) {
      append_bind(pipeline_);
      MessageBuilder(pipeline_, 'D').add_string("P");
      MessageBuilder(pipeline_, 'E').add_string("").add_integer<uint32_t>(0);
    }
    append_empty_message(pipeline_, 'S');
  }

  Task<Result<size_t>> read_some(std::span<char> buffer) override {
    if (unread_input_.empty()) {
      if (!state_.KeepRunning()) co_return Error{ErrorCode::kUnavailable, "end of the benchmark"};
      unread_input_ = pipeline_;
    }
    const size_t size = unread_input_.copy(buffer.data(), buffer.size());
    unread_input_.remove_prefix(size);
    co_return size;
  }
  Task<Status> write(std::string_view /*bytes*/) override { co_return Ok{}; }
  void close() override {}

 private:
  static void append_bind(std::string& output) {
    MessageBuilder message(output, 'B');
    message.add_string("").add_string("P_1").add_integer<uint16_t>(0).add_integer<uint16_t>(2);
    for (const std::string_view parameter : {"123456789", "42"}) {
      message.add_integer<uint32_t>(parameter.size());
      output += parameter;
    }
    message.add_integer<uint16_t>(0);
  }

  benchmark::State& state_;
  std::string input_;
  std::string pipeline_;
  std::string_view unread_input_;
};

Task<Result<std::unique_ptr<SessionHandler>>> create_empty_handler(SessionContext& /*context*/) {
  co_return std::make_unique<EmptyHandler>();
}

void measure_pipeline(benchmark::State& state) {
  WireServer server({create_empty_handler});
  const std::unique_ptr<SystemEnvironment> environment = SystemEnvironment::create();
  run_synchronously(environment->create_event_loop("server", Priority::kForeground),
                    [&] { return server.serve_connection(std::make_unique<PipelineStream>(state)); });
}
BENCHMARK(measure_pipeline);

}  // namespace
}  // namespace sidedb

BENCHMARK_MAIN();
