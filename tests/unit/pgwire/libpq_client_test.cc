// The server as libpq sees it.
#include <gmock/gmock.h>
#include <libpq-fe.h>

#include <thread>

#include "unit/pgwire/fake_handler.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using ClientPointer = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using ResultPointer = std::unique_ptr<PGresult, decltype(&PQclear)>;

// The SQLSTATE of an error, the last value of a result with rows, or the command tag.
std::string describe_result(PGresult* owned_result) {
  const ResultPointer result(owned_result, PQclear);
  if (const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE)) return sqlstate;
  if (PQresultStatus(result.get()) == PGRES_COMMAND_OK) return PQcmdStatus(result.get());
  const int last_row = PQntuples(result.get()) - 1;
  if (last_row < 0) return PQresStatus(PQresultStatus(result.get()));
  if (PQgetisnull(result.get(), last_row, 0) != 0) return "null";
  return {PQgetvalue(result.get(), last_row, 0), static_cast<size_t>(PQgetlength(result.get(), last_row, 0))};
}

class LibpqClientTest : public testing::Test {
 protected:
  ClientPointer connect_client(std::string_view parameters = "") {
    const Address address = server_.get_address();
    return {
        PQconnectdb(fmt::format("hostaddr={} port={} user=test {}", address.host, address.port, parameters).c_str()),
        PQfinish};
  }

  std::vector<std::string> read_results() {
    std::vector<std::string> results;
    while (PGresult* result = PQgetResult(client_.get())) results.push_back(describe_result(result));
    return results;
  }

  std::vector<std::string> run_query(const char* sql) {
    EXPECT_EQ(PQsendQuery(client_.get(), sql), 1);
    return read_results();
  }

  std::string echo_parameter(TypeId type, const char* text, WireFormat result_format = WireFormat::kText) {
    const auto oid = static_cast<Oid>(type);
    return describe_result(
        PQexecParams(client_.get(), "echo", 1, &oid, &text, nullptr, nullptr, static_cast<int>(result_format)));
  }

  void start_waiting_statement() {
    ASSERT_EQ(PQsendQuery(client_.get(), "wait"), 1);
    ASSERT_TRUE(event_log_.wait_for_event("wait"));
  }

  void send_cancel_request() {
    const std::unique_ptr<PGcancelConn, decltype(&PQcancelFinish)> request(PQcancelCreate(client_.get()),
                                                                           PQcancelFinish);
    ASSERT_EQ(PQcancelBlocking(request.get()), 1);
  }

  FakeServer server_;
  EventLog& event_log_ = server_.get_event_log();
  ClientPointer client_ = connect_client();
};

TEST_F(LibpqClientTest, AppliesAndReportsStartupParameters) {
  client_ =
      connect_client(R"(target_session_attrs=read-write application_name=test options='-c TimeZone=europe/oslo')");
  ASSERT_EQ(PQstatus(client_.get()), CONNECTION_OK) << PQerrorMessage(client_.get());
  EXPECT_EQ(PQserverVersion(client_.get()), 170000);
  EXPECT_EQ(PQbackendPID(client_.get()), FakeServer::kFirstProcessId + 1);
  EXPECT_STREQ(PQparameterStatus(client_.get(), "application_name"), "test");
  EXPECT_STREQ(PQparameterStatus(client_.get(), "TimeZone"), "Europe/Oslo");
  run_query("set timezone -3.5");
  EXPECT_STREQ(PQparameterStatus(client_.get(), "TimeZone"), "<-03:30>+03:30");
  EXPECT_EQ(echo_parameter(TypeId::kTimestampTz, "2024-01-01 12:00Z"), "2024-01-01 08:30:00-03:30");
}

TEST_F(LibpqClientTest, LimitsTheConnectionCount) {
  std::vector<ClientPointer> clients;
  for (uint32_t i = 1; i < FakeServer::kConnectionLimit; ++i) clients.push_back(connect_client());
  EXPECT_THAT(PQerrorMessage(connect_client().get()), HasSubstr("too many connections"));
}

TEST_F(LibpqClientTest, RefusesInvalidStartupRequests) {
  EXPECT_THAT(PQerrorMessage(connect_client("dbname=missing").get()), HasSubstr("no such database"));
  EXPECT_THAT(PQerrorMessage(connect_client("options=--no-such=1").get()), HasSubstr("parameter \"no_such\""));
  EXPECT_THAT(PQerrorMessage(connect_client("client_encoding=LATIN1").get()), HasSubstr("not supported"));
}

TEST_F(LibpqClientTest, SimpleQueryStopsAtTheFirstError) {
  EXPECT_THAT(run_query("begin; rows 3;; fail; commit"), ElementsAre("begin", "2", "22012"));
  EXPECT_EQ(PQtransactionStatus(client_.get()), PQTRANS_INERROR);
  EXPECT_THAT(run_query("rollback;"), ElementsAre("rollback"));
  EXPECT_EQ(PQtransactionStatus(client_.get()), PQTRANS_IDLE);
  EXPECT_THAT(run_query(" ; "), ElementsAre("PGRES_EMPTY_QUERY"));
}

TEST_F(LibpqClientTest, FailedImplicitCommitReplacesTheCommandTag) {
  EXPECT_THAT(run_query("fail_commit"), ElementsAre("40001"));
}

TEST_F(LibpqClientTest, ConvertsParametersAndResults) {
  EXPECT_EQ(echo_parameter(TypeId::kNumeric, " 1.50e1"), "15.0");
  EXPECT_EQ(echo_parameter(TypeId::kSmallint, "258", WireFormat::kBinary), "\x01\x02");
  EXPECT_EQ(echo_parameter(TypeId::kInteger, nullptr), "null");
  EXPECT_EQ(echo_parameter(TypeId::kInteger, "x"), "22P02");
  EXPECT_EQ(echo_parameter(TypeId::kText, "\xff"), "22021");
  const std::string large_text(kMaximumValueBytes, 'a');
  EXPECT_TRUE(echo_parameter(TypeId::kText, large_text.c_str()) == large_text);
  EXPECT_EQ(echo_parameter(TypeId::kText, ""), "");
}

TEST_F(LibpqClientTest, StreamsLargeResultInSeveralWrites) {
  EXPECT_THAT(run_query("rows 200000"), ElementsAre("199999"));
  EXPECT_GT(std::ranges::count(event_log_.take_events(), "write"), 10);
}

TEST_F(LibpqClientTest, FailedWriteHookClosesWithoutReply) {
  EXPECT_THAT(run_query("rows 1; fail_write"), ElementsAre("PGRES_FATAL_ERROR"));
  EXPECT_EQ(PQstatus(client_.get()), CONNECTION_BAD);
}

TEST_F(LibpqClientTest, CancelAffectsOnlyTheRunningStatement) {
  send_cancel_request();
  EXPECT_THAT(run_query("rows 100000"), ElementsAre("99999"));
  start_waiting_statement();
  send_cancel_request();
  EXPECT_THAT(read_results(), ElementsAre("57014"));
  EXPECT_THAT(run_query("rows 100000"), ElementsAre("99999"));
}

TEST_F(LibpqClientTest, StatementTimeoutInterruptsTheHandler) {
  EXPECT_THAT(run_query("set statement_timeout 10ms; wait"), ElementsAre("set", "57014"));
}

TEST_F(LibpqClientTest, IdleTransactionTimeoutEndsTheSession) {
  run_query("set idle_in_transaction_session_timeout 1ms; begin");
  EXPECT_TRUE(event_log_.wait_for_event("destroy"));
}

TEST_F(LibpqClientTest, DisconnectInterruptsTheHandler) {
  start_waiting_statement();
  client_.reset();
  EXPECT_TRUE(event_log_.wait_for_event("destroy"));
}

TEST_F(LibpqClientTest, TerminationReachesBusyAndIdleConnections) {
  const ClientPointer idle_client = connect_client();
  start_waiting_statement();
  server_.get_server().terminate_connections({ErrorCode::kAdminShutdown, "terminated"});
  EXPECT_EQ(read_results().at(0), "57P01");
  while (PQconsumeInput(idle_client.get()) == 1) std::this_thread::yield();
  EXPECT_EQ(PQstatus(idle_client.get()), CONNECTION_BAD);
}

}  // namespace
}  // namespace sidedb
