// SessionTracker with streams that arrive in random pieces, that end at any byte, and that are mutated.
#include <fmt/ranges.h>

#include "fuzz/mutator.h"
#include "gateway/session_tracker.h"
#include "pgwire/message_io.h"

namespace sidedb {
namespace {

constexpr int64_t kTrackedStateBytes = 1 << 20;

std::string make_wire_message(char type, std::string_view body) {
  std::string output;
  {
    const MessageBuilder message(output, type);
    output += body;
  }
  return output;
}

std::string make_progress_message(uint64_t input_offset) {
  return make_wire_message(kSessionProgressMessage, serialize(SessionProgress{input_offset}));
}

// Pipelined queries, and their replies as the server sends them and as the client gets them.
struct Conversation {
  std::vector<std::string> queries;
  std::vector<std::string> server_replies;
  std::string client_replies;
};

Conversation draw_conversation(Mutator& mutator) {
  Conversation conversation;
  uint64_t input_offset = 0;
  for (uint64_t count = 1 + mutator.draw_integer(6); count > 0; --count) {
    conversation.queries.push_back(make_wire_message('Q', std::string(mutator.draw_integer(40), 'a' + count)));
    const std::string reply = make_wire_message('D', std::string(mutator.draw_integer(40), 'd')) +
                              make_wire_message('C', "tag") + make_wire_message('Z', "I");
    const SessionStateChange change{fmt::to_string(mutator.draw_integer(3)), "value"};
    input_offset += conversation.queries.back().size();
    conversation.server_replies.push_back(make_wire_message(kSessionStateMessage, serialize(change)) + reply +
                                          make_progress_message(input_offset));
    conversation.client_replies += reply;
  }
  return conversation;
}

std::string_view take_piece(Mutator& mutator, std::string_view& bytes) {
  const std::string_view piece = bytes.substr(0, mutator.draw_integer(30));
  bytes.remove_prefix(piece.size());
  return piece;
}

std::string take_requests(SessionTracker& tracker) {
  std::string requests;
  if (tracker.has_unsent_requests()) tracker.take_unsent_requests(requests);
  return requests;
}

void complete_login(SessionTracker& tracker) {
  std::string output;
  tracker.add_server_bytes(make_wire_message('Z', "I") + make_progress_message(0), output);
}

void check_resumption_at_random_byte(Mutator& mutator) {
  const Conversation conversation = draw_conversation(mutator);
  const std::string requests = fmt::to_string(fmt::join(conversation.queries, ""));
  int64_t available_bytes = kTrackedStateBytes;
  SessionTracker tracker(available_bytes);
  complete_login(tracker);
  std::string_view unread_requests = requests;
  std::string server_input;
  std::string client_input;
  std::string_view unread_reply;
  size_t replied_count = 0;
  size_t replied_bytes = 0;  // of the requests whose reply has begun
  for (uint64_t step_count = mutator.draw_integer(120); step_count > 0; --step_count) {
    const uint64_t action = mutator.draw_integer(3);
    if (action == 0) tracker.add_client_bytes(take_piece(mutator, unread_requests));
    if (action == 1) server_input += take_requests(tracker);
    if (action == 2) tracker.add_server_bytes(take_piece(mutator, unread_reply), client_input);
    if (unread_reply.empty() && server_input.size() > replied_bytes) {
      replied_bytes += conversation.queries[replied_count].size();
      unread_reply = conversation.server_replies[replied_count++];
    }
  }
  ASSERT_TRUE(conversation.client_replies.starts_with(client_input));
  ASSERT_EQ(tracker.describe_resumption_obstacle(), "");
  // The next server gets each request without a complete reply, and learns which of them one may have executed.
  const size_t answered_count = replied_count - (unread_reply.empty() ? 0 : 1);
  const size_t answered_bytes =
      replied_bytes - (unread_reply.empty() ? 0 : conversation.queries[answered_count].size());
  ASSERT_EQ(std::ranges::count(client_input, 'Z'), answered_count);
  ASSERT_TRUE(client_input.empty() || client_input.ends_with(make_wire_message('Z', "I")));
  const SessionResumption resumption = tracker.start_resumption();
  ASSERT_EQ(resumption.progress.input_offset, answered_bytes);
  ASSERT_EQ(resumption.interrupted_offset, server_input.size());
  tracker.add_client_bytes(unread_requests);
  ASSERT_EQ(take_requests(tracker), requests.substr(answered_bytes));
}

void relay_mutated_streams(Mutator& mutator, SessionTracker& tracker) {
  const Conversation conversation = draw_conversation(mutator);
  std::string requests = fmt::to_string(fmt::join(conversation.queries, ""));
  std::string replies = fmt::to_string(fmt::join(conversation.server_replies, ""));
  mutator.mutate_bytes(mutator.draw_integer(2) == 0 ? requests : replies);
  if (mutator.draw_integer(4) > 0) complete_login(tracker);
  std::string server_input;
  std::string client_input;
  for (std::string_view unread_requests = requests, unread_replies = replies; !unread_requests.empty();) {
    tracker.add_client_bytes(take_piece(mutator, unread_requests));
    server_input += take_requests(tracker);
    if (!server_input.empty()) tracker.add_server_bytes(take_piece(mutator, unread_replies), client_input);
  }
  ASSERT_TRUE(requests.starts_with(server_input));
  if (!tracker.has_ended() && tracker.describe_resumption_obstacle().empty()) tracker.start_resumption();
}

class GatewayFuzzTest : public testing::Test, public FuzzTest {};

TEST_P(GatewayFuzzTest, AResumptionNeitherRepeatsNorLosesARequest) {
  for (size_t i = 0; i < 5000; ++i) ASSERT_NO_FATAL_FAILURE(check_resumption_at_random_byte(mutator));
}

TEST_P(GatewayFuzzTest, MutatedStreamsAreRelayedAndReleaseTheirState) {
  for (size_t i = 0; i < 20'000; ++i) {
    int64_t available_bytes = kTrackedStateBytes;
    {
      SessionTracker tracker(available_bytes);
      ASSERT_NO_FATAL_FAILURE(relay_mutated_streams(mutator, tracker));
    }
    ASSERT_EQ(available_bytes, kTrackedStateBytes);
  }
}

SIDEDB_INSTANTIATE_FUZZ_TEST(GatewayFuzzTest, 1);

}  // namespace
}  // namespace sidedb
