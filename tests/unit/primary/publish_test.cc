#include <gmock/gmock.h>

#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Runs transactions back to back, each of which holds key for hold_time, and returns the longest lock wait.
Task<Duration> hold_key_repeatedly(EngineFixture& fixture, std::string key, Duration hold_time, const bool& is_done) {
  Duration longest_wait = 0ms;
  while (!is_done) {
    const SessionPointer session = fixture.begin_session();
    const TimePoint start_time = get_monotonic_time();
    co_await write_text(*session, key, "booked");
    longest_wait = std::max(longest_wait, get_monotonic_time() - start_time);
    co_await sleep_for(hold_time);
    EXPECT_TRUE(co_await session->commit());
  }
  co_return longest_wait;
}

TEST(PublishTest, CheckedEntriesStayCachedAcrossThePublish) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    for (const char* key : {"a", "b", "y"}) co_await fixture.commit_row(key, "old");
    EXPECT_EQ(co_await fixture.read_newest("c"), "");
    const std::map<std::string, std::string> rows = {{"a", "loaded"}, {"c", "loaded"}};
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    const uint64_t read_count = fixture.get_cluster().row_read_count;
    EXPECT_EQ(co_await fixture.read_newest("a"), "loaded");
    EXPECT_EQ(co_await fixture.read_newest("b"), "old");
    EXPECT_EQ(co_await fixture.read_newest("c"), "loaded");
    EXPECT_EQ(co_await fixture.read_newest("y"), "old");
    co_await fixture.commit_row("z", "inserted");
    EXPECT_EQ(fixture.get_cluster().row_read_count, read_count);
    EXPECT_LE(fixture.get_metric("last_publish_record_bytes"), 256);
  });
}

TEST(PublishTest, ProbesDoNotGrowWithTheLoad) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("5", "old");
    std::map<std::string, std::string> rows;
    for (int i = 0; i < 10'000; ++i) rows[std::to_string(i)] = "loaded";
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    EXPECT_EQ(fixture.get_metric("publish_probes"), 1);
    EXPECT_EQ(co_await fixture.read_newest("9999"), "loaded");
  });
}

TEST(PublishTest, KeepNewerLosesToLaterRowsAndTombstones) {
  for (const uint64_t warmup_ms : {0, 5000}) {
    simulate_engine(
        [](EngineFixture& fixture) -> Task<> {
          for (const char* key : {"deleted", "unchanged", "updated"}) co_await fixture.commit_row(key, "old");
          const LoadId load = co_await fixture.begin_load(ConflictPolicy::kKeepNewer);
          co_await fixture.commit_row("deleted", "");
          co_await fixture.commit_row("updated", "new");
          const SessionPointer repeatable = fixture.begin_session(IsolationLevel::kRepeatableRead);
          const LoadRows rows = {
              {kFirstTable, {{"deleted", "loaded"}, {"unchanged", "loaded"}, {"updated", "loaded"}}}};
          EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.seal_load(load, rows)));
          const SessionPointer session = fixture.begin_session();
          EXPECT_EQ(co_await read_text(*session, "deleted"), "");
          EXPECT_THAT(co_await read_whole_range(*session, kFirstTable), ElementsAre("unchanged=loaded", "updated=new"));
          EXPECT_EQ(co_await read_text(*repeatable, "unchanged"), "old");
          EXPECT_EQ(co_await lock_text(*repeatable, "updated"), "new");
          EXPECT_EQ(co_await lock_text(*repeatable, "unchanged"), "40001");
        },
        {.publish_warmup_ms = warmup_ms});
  }
}

TEST(PublishTest, KeepNewerLosesToATombstoneAboveTheGreatestKey) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const LoadId load = co_await fixture.begin_load(ConflictPolicy::kKeepNewer);
    co_await fixture.commit_row("z", "");
    fixture.start_new_term();
    EXPECT_EQ(co_await fixture.read_newest("a"), "");
    co_await sleep_for(1s);
    EXPECT_EQ(co_await fixture.read_newest("z"), "");
    EXPECT_EQ(fixture.get_cluster().row_read_count, 1);
    const LoadRows rows = {{kFirstTable, {{"z", "loaded"}}}};
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.seal_load(load, rows)));
    EXPECT_EQ(co_await fixture.read_newest("z"), "");
  });
}

TEST(PublishTest, CheckOfAnEarlierAttemptDoesNotHideAnotherLoad) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await fixture.commit_row("a", "old");
        fixture.start_new_term();
        const SessionPointer holder = fixture.begin_session();
        EXPECT_EQ(co_await lock_text(*holder, "b"), "");
        const PublishLoad first = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"b", "first"}});
        const PublishLoad second = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "second"}});
        const Future<Result<ProposalResult>> attempt = start_task(fixture.propose_change(first));
        EXPECT_EQ(co_await fixture.read_newest("a"), "old");
        EXPECT_EQ(get_error_code(co_await attempt), ErrorCode::kLockNotAvailable);
        holder->rollback();
        EXPECT_TRUE(co_await fixture.propose_change(second));
        EXPECT_TRUE(co_await fixture.propose_change(first));
        EXPECT_EQ(co_await fixture.read_newest("a"), "second");
      },
      {.publish_warmup_ms = 0});
}

TEST(PublishTest, MissInFlightDoesNotFillTheCacheWithTheOldRow) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "old");
    fixture.start_new_term();
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
    fixture.get_cluster().are_reads_paused = true;
    const Future<std::string> earlier_read = start_task(fixture.read_newest("a"));
    EXPECT_TRUE(co_await stays_pending(earlier_read));
    EXPECT_TRUE(co_await fixture.propose_change(publish));
    const Future<std::string> later_read = start_task(fixture.read_newest("a"));
    fixture.get_cluster().are_reads_paused = false;
    EXPECT_EQ(co_await earlier_read, "old");
    EXPECT_EQ(co_await later_read, "loaded");
  });
}

TEST(PublishTest, OpenReadersAndHoldersOfOtherKeysDoNotDelayIt) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("b", "old");
    const SessionPointer session = fixture.begin_session();
    EXPECT_TRUE(co_await session->lock_table(kFirstTable, TableLockMode::kRowExclusive));
    EXPECT_EQ(co_await read_text(*session, "b"), "old");
    co_await write_text(*session, "a", "written");
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"b", "loaded"}});
    EXPECT_TRUE(co_await fixture.propose_change(publish));
    EXPECT_EQ(co_await lock_text(*session, "b"), "loaded");
    co_await commit_durably(*session);
    EXPECT_EQ(co_await fixture.read_newest("a"), "written");
  });
}

TEST(PublishTest, LongHolderIsReportedAndDelaysNoOtherTransaction) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    co_await write_text(*holder, "a", "written");
    const std::map<std::string, std::string> rows = {{"a", "loaded"}, {"b", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
    bool is_done = false;
    const Future<Duration> bookings = start_task(hold_key_repeatedly(fixture, "b", 10ms, is_done));
    const Result<ProposalResult> blocked = co_await fixture.propose_change(publish);
    is_done = true;
    co_await bookings;
    EXPECT_EQ(get_error_code(blocked), ErrorCode::kLockNotAvailable);
    EXPECT_THAT(blocked.get_error().message, HasSubstr("key \\x61 of table \"table_1\""));
    EXPECT_EQ(fixture.get_metric("publish_delayed_transactions"), 0);

    const Future<Result<ProposalResult>> retry = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(retry));
    co_await commit_durably(*holder);
    EXPECT_TRUE(co_await retry);
    EXPECT_EQ(co_await fixture.read_newest("a"), "loaded");
  });
}

TEST(PublishTest, OverlappingInteractiveTransactionsDoNotStarveIt) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    std::map<std::string, std::string> rows;
    std::vector<Future<Duration>> clients;
    bool is_done = false;
    for (int i = 0; i < 20; ++i) {
      rows[std::to_string(i)] = "loaded";
      clients.push_back(start_task(hold_key_repeatedly(fixture, std::to_string(i), 200ms, is_done)));
      co_await sleep_for(10ms);
    }
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    is_done = true;
    for (const Future<Duration>& client : clients) EXPECT_LT(co_await client, 250ms);
  });
}

TEST(PublishTest, TransactionThatAHolderWaitsForIsNotHeldBack) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    // In every round the holder of a loaded key waits for a transaction that then locks another loaded key.
    bool is_done = false;
    const auto run_rounds = [&](std::string name) -> Task<Ok> {
      while (!is_done) {
        const SessionPointer holder = fixture.begin_session();
        const SessionPointer blocker = fixture.begin_session();
        co_await lock_text(*blocker, name, kSecondTable);
        co_await lock_text(*holder, name + "1");
        const Future<std::string> wait = start_task(lock_text(*holder, name, kSecondTable));
        co_await sleep_for(50ms);
        co_await lock_text(*blocker, name + "2");
        blocker->rollback();
        co_await wait;
      }
      co_return Ok{};
    };
    const Future<> first = start_task(run_rounds("a"));
    co_await sleep_for(25ms);
    const Future<> second = start_task(run_rounds("b"));
    const std::map<std::string, std::string> rows = {{"a1", "1"}, {"a2", "1"}, {"b1", "1"}, {"b2", "1"}};
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    is_done = true;
    co_await first;
    co_await second;
  });
}

TEST(PublishTest, FailPolicyDetectsAnInsertAfterTheSeal) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const std::map<std::string, std::string> rows = {{"b", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kFail, rows);
    co_await fixture.commit_row("a", "unrelated");
    co_await fixture.wait_until_versions_dropped();
    const SessionPointer inserter = fixture.begin_session();
    co_await write_text(*inserter, "b", "inserted");
    const Future<Result<ProposalResult>> result = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(result));
    co_await commit_durably(*inserter);
    EXPECT_EQ(get_error_code(co_await result), ErrorCode::kUniqueViolation);
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(get_error_code(co_await fixture.propose_change(publish)), ErrorCode::kUniqueViolation);
    EXPECT_EQ(co_await fixture.read_newest("b"), "inserted");
  });
}

TEST(PublishTest, UnreadableLoadFailsThePublishButNoTransaction) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    co_await write_text(*holder, "a", "written");
    const std::map<std::string, std::string> rows = {{"a", "loaded"}, {"b", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
    const Future<Result<ProposalResult>> result = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(result));
    fixture.get_cluster().remove_staged_load(publish.load);
    co_await fixture.commit_row("b", "written");
    EXPECT_EQ(get_error_code(co_await result), ErrorCode::kLoadNotSealed);
  });
}

TEST(PublishTest, WaitsForDdlWhichAbortsTheLoad) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
    const SessionPointer session = fixture.begin_session();
    EXPECT_TRUE(co_await session->lock_schema());
    EXPECT_TRUE(co_await session->lock_table(kFirstTable, TableLockMode::kAccessExclusive));
    const Future<Result<ProposalResult>> result = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(result));
    EXPECT_TRUE(session->change_catalog(PutTable{make_table(kFirstTable, {kFirstIndex, MapId(4)})}));
    co_await commit_durably(*session);
    EXPECT_EQ(get_error_code(co_await result), ErrorCode::kLoadAborted);
  });
}

TEST(PublishTest, RepeatedPublishReturnsTheFirstResult) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "old");
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
    const Future<Result<ProposalResult>> concurrent = start_task(fixture.propose_change(publish));
    const Lsn lsn = (co_await fixture.propose_change(publish))->lsn;
    EXPECT_EQ((co_await concurrent)->lsn, lsn);
    co_await fixture.commit_row("a", "new");
    fixture.start_new_term();
    EXPECT_EQ((co_await fixture.propose_change(publish))->lsn, lsn);
    EXPECT_EQ(co_await fixture.read_newest("a"), "new");
  });
}

}  // namespace
}  // namespace sidedb
