// Shared row locks, and locks that end before their transaction does.
#include "primary/locks/wait_graph.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using enum RowLockMode;

Task<std::string> lock_in_mode(EngineSession& session, std::string key, RowLockMode mode) {
  co_return describe_row(co_await session.lock_row(kFirstTable, key, LockWaitPolicy::kWait, false, mode));
}

TEST(LockModeTest, TwoSharersThatRaiseTheirModesDeadlock) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "1");
    const SessionPointer first = fixture.begin_session();
    const SessionPointer second = fixture.begin_session();
    EXPECT_EQ(co_await lock_in_mode(*first, "a", kShare), "1");
    EXPECT_EQ(co_await lock_in_mode(*second, "a", kShare), "1");
    const Future<std::string> upgrade = start_task(lock_in_mode(*first, "a", kNoKeyUpdate));
    EXPECT_TRUE(co_await stays_pending(upgrade));
    EXPECT_EQ(co_await lock_in_mode(*second, "a", kNoKeyUpdate), "40P01");
    EXPECT_TRUE(co_await stays_pending(upgrade)) << "the failed request must keep the earlier mode";
    second->rollback();
    EXPECT_EQ(co_await upgrade, "1");
  });
}

TEST(LockModeTest, ReleasesOfAThirdTransactionHideNoDeadlock) {
  simulate_engine([](EngineFixture& /*fixture*/) -> Task<> {
    LockOwnerRegistry owners;
    WaitGraph graph(owners);
    const std::array transactions = {owners.create_owner(), owners.create_owner(), owners.create_owner()};
    const auto wait_for_other = [&](size_t index) -> Task<Status> {
      const auto list_blockers = [&] {
        graph.remove_edges_to(transactions[2]->get_transaction());  // as a rollback to a savepoint on another thread
        return Blockers{transactions[1 - index]->get_transaction()};
      };
      co_return co_await graph.wait_for_lock(*transactions[index], list_blockers, get_monotonic_time() + 10s);
    };
    const Future<Status> first = start_task(wait_for_other(0));
    EXPECT_TRUE(co_await stays_pending(first));
    EXPECT_TRUE((co_await wait_for_other(1)).has_error(ErrorCode::kDeadlockDetected));
    EXPECT_TRUE((co_await first).has_error(ErrorCode::kLockNotAvailable));
  });
}

TEST(LockModeTest, PublishWaitsForEverySharerButNoKeySharerOfARowThatItKeeps) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "old");
    const SessionPointer key_sharer = fixture.begin_session();
    const std::array sharers = {fixture.begin_session(), fixture.begin_session()};
    EXPECT_EQ(co_await lock_in_mode(*key_sharer, "a", kKeyShare), "old");
    EXPECT_EQ(co_await lock_in_mode(*sharers[1], "a", kKeyShare), "old");
    EXPECT_EQ(co_await lock_in_mode(*sharers[0], "a", kShare), "old");
    const PublishLoad request = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
    const auto publish = start_task(fixture.propose_change(request));
    EXPECT_TRUE(co_await stays_pending(publish));
    EXPECT_EQ(co_await lock_in_mode(*sharers[1], "a", kShare), "old");
    for (const SessionPointer& sharer : sharers) {
      EXPECT_TRUE(co_await stays_pending(publish));
      sharer->rollback();
    }
    EXPECT_TRUE(co_await publish);
    EXPECT_EQ(co_await lock_in_mode(*key_sharer, "a", kUpdate), "loaded");
  });
}

TEST(LockModeTest, LockThatASavepointReleasedIsNoPartOfADeadlock) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer releaser = fixture.begin_session();
    const SessionPointer successor = fixture.begin_session();
    const SessionPointer waiter = fixture.begin_session();
    releaser->create_savepoint();
    EXPECT_EQ(co_await lock_text(*releaser, "a"), "");
    EXPECT_EQ(co_await lock_text(*waiter, "b"), "");
    const Future<std::string> first_request = start_task(lock_text(*successor, "a"));
    const Future<std::string> second_request = start_task(lock_text(*waiter, "a"));
    EXPECT_TRUE(co_await stays_pending(second_request));
    releaser->roll_back_to_savepoint(0);
    const Future<std::string> opposite_request = start_task(lock_text(*releaser, "b"));
    EXPECT_EQ(co_await first_request, "");
    EXPECT_TRUE(co_await stays_pending(opposite_request));
    successor->rollback();
    EXPECT_EQ(co_await second_request, "");
    waiter->rollback();
    EXPECT_EQ(co_await opposite_request, "");
  });
}

}  // namespace
}  // namespace sidedb
