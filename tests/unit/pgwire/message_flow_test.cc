// Message sequences that libpq does not produce, and malformed bytes.
#include <gmock/gmock.h>

#include <random>

#include "pgwire/frontend_messages.h"
#include "pgwire/message_io.h"
#include "simulator/scripted_stream.h"
#include "unit/pgwire/fake_handler.h"

namespace sidedb {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;

std::string encode_message(char type, std::string_view body = "") {
  std::string output;
  {
    const MessageBuilder message(output, type);
    output += body;
  }
  return output;
}

std::string encode_startup(uint16_t minor_version = 0, const std::string& parameters = "user\0test\0"s) {
  return encode_message(0, "\0\3\0"s + static_cast<char>(minor_version) + parameters + '\0').substr(1);
}

std::string encode_query(const std::string& sql) { return encode_message('Q', sql + '\0'); }

// The statement has one text parameter.
std::string encode_parse(const std::string& name, const std::string& sql) {
  std::string output;
  MessageBuilder(output, 'P')
      .add_string(name)
      .add_string(sql)
      .add_integer<uint16_t>(1)
      .add_integer(static_cast<uint32_t>(TypeId::kText));
  return output;
}

std::string encode_bind(const std::string& portal, const std::string& statement, char parameter = 'a') {
  return encode_message('B', portal + '\0' + statement + "\0\0\0\0\1\0\0\0\1"s + parameter + "\0\0"s);
}

std::string encode_execute(const std::string& portal, uint32_t row_limit = 0) {
  std::string output;
  MessageBuilder(output, 'E').add_string(portal).add_integer(row_limit);
  return output;
}

const std::string kSync = encode_message('S');

// The message types, with the SQLSTATE of each error.
std::string describe_messages(std::string_view bytes) {
  std::string description;
  while (const std::optional<FrontendMessage> message = split_message(bytes)) {
    description += static_cast<char>(message->type);
    if (description.back() == 'E')
      description += fmt::format("({})", message->body.substr(message->body.find("\0C"s) + 2, 5));
  }
  EXPECT_EQ(bytes, "");
  return description;
}

class MessageFlowTest : public testing::Test {
 protected:
  // Returns the description of each write.
  std::vector<std::string> serve_chunks(const std::vector<std::string>& chunks) {
    std::vector<std::string> writes;
    run_synchronously(server_.get_client_loop(), [&] {
      return server_.get_server().serve_connection(std::make_unique<ScriptedStream>(chunks, writes));
    });
    for (std::string& write : writes) {
      if (write != "N") write = describe_messages(write);
    }
    return writes;
  }

  // Omits the response to the startup packet.
  std::vector<std::string> serve_session(std::vector<std::string> chunks) {
    chunks.insert(chunks.begin(), encode_startup());
    const std::vector<std::string> writes = serve_chunks(chunks);
    return {writes.begin() + 1, writes.end()};
  }

  FakeServer server_;
};

TEST_F(MessageFlowTest, NegotiatesEncryptionAndProtocolVersion) {
  EXPECT_THAT(serve_chunks({"\0\0\0\x08\x04\xd2\x16\x2f"s, encode_startup(2)}),
              ElementsAre("N", "v", testing::MatchesRegex("RKS+Z")));
  EXPECT_THAT(serve_chunks({encode_startup(0, "")}), ElementsAre("E(28000)"));
  EXPECT_THAT(serve_chunks({"GET / HTTP/1.1\r\n"}), ElementsAre("E(08P01)"));
}

TEST_F(MessageFlowTest, PipelineIsPrefetchedAndAnsweredInOneWrite) {
  const std::string describe_and_execute = encode_message('D', "P\0"s) + encode_execute("");
  EXPECT_THAT(serve_session({encode_parse("s", "echo"), encode_bind("", "s", 'a') + describe_and_execute +
                                                            encode_bind("", "s", 'b') + describe_and_execute + kSync}),
              ElementsAre("12TDC2TDCZ"));
  EXPECT_THAT(server_.get_event_log().take_events(),
              ElementsAre("write", "prefetch a", "prefetch b", "echo", "echo", "sync", "write", "destroy"));
}

TEST_F(MessageFlowTest, RowLimitSuspendsThePortal) {
  const std::string execute = encode_execute("p", 2);
  EXPECT_THAT(serve_session({encode_query("begin"), encode_parse("", "rows 3") + encode_bind("p", "") + execute + kSync,
                             execute + execute + kSync, encode_query("commit"), execute + kSync}),
              ElementsAre("CZ", "12DDsZ", "DCCZ", "CZ", "E(34000)Z"));
}

TEST_F(MessageFlowTest, CompletedCommandDoesNotRunTwice) {
  EXPECT_THAT(serve_session(
                  {encode_parse("", "notice") + encode_bind("", "") + encode_execute("") + encode_execute("") + kSync}),
              ElementsAre("12NCE(55000)Z"));
}

TEST_F(MessageFlowTest, ErrorSkipsMessagesUntilSync) {
  EXPECT_THAT(serve_session({encode_bind("", "missing") + encode_execute("") + encode_message('H') +
                                 encode_query("begin") + kSync,
                             encode_query("rows 1")}),
              ElementsAre("E(26000)", "Z", "TDCZ"));
  EXPECT_THAT(server_.get_event_log().take_events(), testing::Contains("error 26000"));
}

TEST_F(MessageFlowTest, TracksStatementNames) {
  const std::string parse = encode_parse("s", "echo");
  EXPECT_THAT(
      serve_session({parse + parse + kSync, encode_message('C', "Ss\0"s) + parse + encode_message('D', "Ss\0"s) + kSync,
                     encode_bind("p", "s") + encode_bind("p", "s") + kSync}),
      ElementsAre("1E(42P05)Z", "31tTZ", "2E(42P03)Z"));
}

TEST_F(MessageFlowTest, InvalidFramingIsFatal) {
  for (const std::string& header : {"Q\x7f\0\0\0"s, "Q\0\0\0\3"s, encode_message('?')}) {
    EXPECT_THAT(serve_session({header, kSync}), ElementsAre("E(08P01)"));
  }
}

TEST_F(MessageFlowTest, DisconnectBeforeSyncDoesNotCommit) {
  serve_session({encode_parse("", "echo") + encode_bind("", "") + encode_execute("") + encode_message('X') + kSync});
  EXPECT_THAT(server_.get_event_log().take_events(), ElementsAre("write", "echo", "destroy"));
}

TEST_F(MessageFlowTest, SurvivesFragmentedAndMutatedInput) {
  const std::string session = encode_startup(0, "user\0test\0options\0-c a.b=c\\ d\0"s) +
                              encode_query("begin; set TimeZone UTC+2") + encode_parse("s", "echo") +
                              encode_message('D', "Ss\0"s) + encode_bind("p", "s") + encode_bind("", "s") +
                              encode_execute("p", 1) + encode_message('C', "Pp\0"s) + kSync;
  const std::vector<std::string> expected = serve_chunks({session});
  ASSERT_EQ(expected.back(), "1tT22DC3Z");
  std::mt19937_64 random(1);
  const auto split_randomly = [&](const std::string& bytes) {
    std::vector<std::string> chunks;
    for (size_t offset = 0; offset < bytes.size(); offset += chunks.back().size())
      chunks.push_back(bytes.substr(offset, 1 + random() % 60));
    return chunks;
  };
  for (int i = 0; i < 100; ++i) EXPECT_EQ(serve_chunks(split_randomly(session)), expected);
  for (int i = 0; i < 3000; ++i) {
    std::string bytes = session;
    for (size_t count = 1 + random() % 3; count > 0; --count)
      bytes[random() % bytes.size()] = static_cast<char>(random() % 2 == 0 ? random() : random() % 4);
    serve_chunks(split_randomly(bytes));
  }
  EXPECT_EQ(server_.get_server().get_connection_count(), 0);
}

}  // namespace
}  // namespace sidedb
