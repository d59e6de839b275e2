// Which concurrent changes fail the commit of a SERIALIZABLE transaction.
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

enum class Change : uint8_t { kRecentCommit, kDroppedCommit, kPublish };

// Reads the row "a", the absent key "b" and the range from "m" to "p", and commits a write after key has changed.
Task<ErrorCode> commit_after_change(EngineFixture& fixture, Change change, std::string key) {
  for (const char* initial_key : {"a", "c", "n"}) co_await fixture.commit_row(initial_key, "old");
  const SessionPointer session = fixture.begin_session(IsolationLevel::kSerializable);
  EXPECT_EQ(co_await read_text(*session, "a"), "old");
  EXPECT_EQ(co_await read_text(*session, "b"), "");
  const KeyRange range{"m", "p"};
  EXPECT_EQ((co_await read_whole_range(*session, kFirstTable, range)).size(), 1);
  co_await write_text(*session, "result", "1", kSecondTable);
  if (change == Change::kPublish) {
    const PublishLoad request = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{key, "new"}});
    EXPECT_TRUE(co_await fixture.propose_change(request));
  } else {
    co_await fixture.commit_row(key, "new");
  }
  if (change == Change::kDroppedCommit) co_await fixture.wait_until_versions_dropped();
  const Status status = co_await session->commit();
  EXPECT_EQ((co_await fixture.read_newest("result", kSecondTable)).size(), status.is_ok());
  co_return get_error_code(status);
}

TEST(SerializableTest, OnlyAChangeOfWhatWasReadFailsTheCommit) {
  for (const Change change : {Change::kRecentCommit, Change::kDroppedCommit, Change::kPublish}) {
    for (const std::string key : {"a", "b", "c", "l", "m", "n", "o", "p"}) {
      const bool was_read = key <= "b" || (key >= "m" && key < "p");
      const ErrorCode expected_code = was_read ? ErrorCode::kSerializationFailure : ErrorCode::kSuccessfulCompletion;
      simulate_engine([&](EngineFixture& fixture) -> Task<> {
        EXPECT_EQ(co_await commit_after_change(fixture, change, key), expected_code)
            << "change " << static_cast<int>(change) << " of key " << key;
      });
    }
  }
}

TEST(SerializableTest, ReadsBeyondTheMemoryBoundCoverTheWholeTable) {
  for (const MapId changed_table : {kFirstTable, kSecondTable}) {
    const auto scenario = [&](EngineFixture& fixture) -> Task<> {
      const SessionPointer session = fixture.begin_session(IsolationLevel::kSerializable);
      for (int i = 0; i < 500; ++i) EXPECT_EQ(co_await read_text(*session, std::to_string(i)), "");
      co_await write_text(*session, "result", "1");
      co_await fixture.commit_row("7", "new", changed_table);
      EXPECT_EQ((co_await session->commit()).is_ok(), changed_table == kSecondTable);
    };
    simulate_engine(scenario, {.memory_bytes = 64 << 10});
  }
}

}  // namespace
}  // namespace sidedb
