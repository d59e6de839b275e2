#include <gmock/gmock.h>

#include <random>

#include "bulk_load/constraints/constraint_messages.h"
#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kMaximumWait = 10ms;

// Sessions that run transactions back to back, each of which writes "booked" to the session's key and holds its lock.
class LockingClients {
 public:
  explicit LockingClients(EngineFixture& fixture) : fixture_(fixture) {}

  // Starts client_count clients at equal intervals of hold_time.
  Task<> start_clients(std::string key_prefix, int client_count, Duration hold_time) {
    for (int i = 0; i < client_count; ++i) {
      keys_.push_back(key_prefix + std::to_string(i));
      co_await fixture_.commit_row(keys_.back(), "booked");
    }
    for (const std::string& key : std::span(keys_).last(client_count)) {
      clients_.push_back(start_task(run_client(key, hold_time)));
      co_await sleep_for(hold_time / client_count);
    }
  }

  std::map<std::string, std::string> make_rows(const std::string& row) const {
    std::map<std::string, std::string> rows;
    for (const std::string& key : keys_) rows[key] = row;
    return rows;
  }

  // Returns the longest lock wait.
  Task<Duration> stop_clients() {
    is_stopped_ = true;
    Duration longest_wait = 0ms;
    for (const Future<Duration>& client : clients_) longest_wait = std::max(longest_wait, co_await client);
    co_return longest_wait;
  }

 private:
  Task<Duration> run_client(std::string key, Duration hold_time) {
    const SessionPointer session = fixture_.get_engine().create_session();
    Duration longest_wait = 0ms;
    while (!is_stopped_) {
      session->begin_transaction();
      session->begin_statement();
      // A cache miss is no wait for the publish.
      co_await read_text(*session, key);
      const TimePoint start_time = get_monotonic_time();
      co_await write_text(*session, key, "booked");
      longest_wait = std::max(longest_wait, get_monotonic_time() - start_time);
      co_await sleep_for(hold_time);
      EXPECT_TRUE(co_await session->commit());
    }
    co_return longest_wait;
  }

  EngineFixture& fixture_;
  std::vector<std::string> keys_;
  std::vector<Future<Duration>> clients_;
  bool is_stopped_ = false;
};

// Returns the time until the publish has succeeded.
Task<Duration> measure_publish(EngineFixture& fixture, PublishLoad publish) {
  const TimePoint start_time = get_monotonic_time();
  EXPECT_TRUE(co_await fixture.propose_change(publish));
  co_return get_monotonic_time() - start_time;
}

class PublishCacheTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(KeyFiltersOnThePrimary, PublishCacheTest, testing::Bool());

TEST_P(PublishCacheTest, CheckedEntriesStayCachedAcrossThePublish) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    fixture.get_cluster().sends_key_filters = GetParam();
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

TEST(PublishTest, UncheckedEntriesAreRestoredAfterThePublish) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        constexpr int kKeyCount = 200;
        std::map<std::string, std::string> rows;
        for (int i = 0; i < kKeyCount; ++i) {
          co_await fixture.commit_row(std::to_string(i), "old");
          if (i % 10 == 9) rows[std::to_string(i)] = "loaded";
        }
        const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
        const uint64_t end_lsn = fixture.get_metric("end_lsn");
        const auto result = start_task(fixture.propose_change(publish));
        // The restoration starts when the record is buffered, which is before the result.
        while (fixture.get_metric("end_lsn") == end_lsn && !result.is_ready()) co_await sleep_for(1us);
        fixture.get_cluster().are_reads_paused = true;
        EXPECT_TRUE(co_await result.wait_for(1s)) << "the publish waits for the restoration";
        EXPECT_EQ(fixture.get_metric("publish_probes"), 0);
        fixture.get_cluster().are_reads_paused = false;
        EXPECT_TRUE(co_await result);
        co_await fixture.commit_row("0", "new");
        co_await sleep_for(1s);
        const uint64_t read_count = fixture.get_cluster().row_read_count;
        for (int i = 1; i < kKeyCount; ++i) {
          EXPECT_EQ(co_await fixture.read_newest(std::to_string(i)), i % 10 == 9 ? "loaded" : "old");
        }
        EXPECT_EQ(co_await fixture.read_newest("0"), "new");
        // The loaded keys, and the false positives of the key filter.
        EXPECT_LT(fixture.get_cluster().row_read_count - read_count, kKeyCount / 2);
      },
      {.publish_warmup_ms = 0});
}

TEST(PublishTest, SmallLoadsKeepTheCacheWithoutProbesOfItsKeys) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    constexpr int kKeyCount = 200;
    for (int i = 0; i < kKeyCount; ++i) co_await fixture.commit_row(std::to_string(i), std::string(2000, 'x'));
    for (int i = 0; i < kKeyCount; i += 10) {
      const std::map<std::string, std::string> rows = {{std::to_string(i), "loaded"}, {"z", "loaded"}};
      EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    }
    EXPECT_EQ(fixture.get_metric("publish_probes"), 0);
    const uint64_t read_count = fixture.get_cluster().row_read_count;
    for (int i = 0; i < kKeyCount; ++i) {
      EXPECT_EQ(co_await fixture.read_newest(std::to_string(i)), i % 10 == 0 ? "loaded" : std::string(2000, 'x'));
    }
    EXPECT_EQ(fixture.get_cluster().row_read_count - read_count, kKeyCount / 10);
  });
}

TEST(PublishTest, AnEntryOlderThanTheRememberedPublishesIsAMiss) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    for (const char* key : {"a", "b"}) co_await fixture.commit_row(key, std::string(100'000, 'x'));
    for (int i = 0; i < 70; ++i) {
      const std::map<std::string, std::string> rows = {{i == 0 ? "a" : "z", "loaded"}};
      EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
    }
    EXPECT_EQ(co_await fixture.read_newest("a"), "loaded");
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
    const std::map<std::string, std::string> rows = {{"a", "loaded"}, {"b0", "loaded"}};
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
    LockingClients bookings(fixture);
    co_await bookings.start_clients("b", 1, 10ms);
    const Result<ProposalResult> blocked = co_await fixture.propose_change(publish);
    co_await bookings.stop_clients();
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

TEST(PublishTest, EndsWithinTwiceALongTransactionBesideOverlappingShortOnes) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    LockingClients clients(fixture);
    co_await clients.start_clients("long", 1, 1s);
    co_await clients.start_clients("short", 20, 5ms);
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, clients.make_rows("loaded"));
    EXPECT_LT(co_await measure_publish(fixture, publish), 2s);
    EXPECT_LT(co_await clients.stop_clients(), kMaximumWait);
  });
}

TEST(PublishTest, LocksOnRowsThatItLeavesUnchangedDoNotDelayIt) {
  for (const ConflictPolicy policy : {ConflictPolicy::kReplace, ConflictPolicy::kKeepNewer}) {
    simulate_engine([policy](EngineFixture& fixture) -> Task<> {
      const LoadId load = co_await fixture.begin_load(policy);
      LockingClients clients(fixture);
      co_await clients.start_clients("long", 8, 3s);
      const LoadRows rows = {{kFirstTable, clients.make_rows(policy == ConflictPolicy::kReplace ? "booked" : "older")}};
      EXPECT_LT(co_await measure_publish(fixture, co_await fixture.seal_load(load, rows)), 1s);
      EXPECT_EQ(co_await fixture.read_newest("long0"), "booked");
      EXPECT_LT(co_await clients.stop_clients(), kMaximumWait);
    });
  }
}

TEST(PublishTest, RowThatItRewritesUnchangedUnderALockIsNoConcurrentUpdate) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "old");
    const SessionPointer session = fixture.begin_session(IsolationLevel::kSerializable);
    EXPECT_EQ(co_await lock_text(*session, "a"), "old");
    EXPECT_TRUE(
        co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "old"}})));
    EXPECT_EQ(co_await lock_text(*session, "a"), "old");
    co_await write_text(*session, "a", "written");
    co_await commit_durably(*session);
    EXPECT_EQ(co_await fixture.read_newest("a"), "written");
  });
}

TEST(PublishTest, OverlappingLongTransactionsOnChangedRowsWinAndAreNamed) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    LockingClients clients(fixture);
    co_await clients.start_clients("long", 8, 1s);
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, clients.make_rows("loaded"));
    const Result<ProposalResult> blocked = co_await fixture.propose_change(publish);
    EXPECT_LT(co_await clients.stop_clients(), kMaximumWait);
    EXPECT_EQ(get_error_code(blocked), ErrorCode::kLockNotAvailable);
    EXPECT_THAT(blocked ? "" : blocked.get_error().message, HasSubstr("holds encoded key \\x6c6f6e67"));
    EXPECT_TRUE(co_await fixture.propose_change(publish));
  });
}

TEST(PublishTest, OnlyTransactionsThatKeepOverlappingEndTheAttempts) {
  for (const bool has_single_holder : {false, true}) {
    simulate_engine([has_single_holder](EngineFixture& fixture) -> Task<> {
      const SessionPointer holder = fixture.begin_session();
      if (has_single_holder) co_await write_text(*holder, "a", "written");
      LockingClients clients(fixture);
      co_await clients.start_clients("long", 4, 1s);
      std::map<std::string, std::string> rows = clients.make_rows("loaded");
      rows["a"] = "loaded";
      const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
      bool is_starved = false;
      const TimePoint start_time = get_monotonic_time();
      while (!is_starved && get_monotonic_time() < start_time + 3min) {
        is_starved = has_reason((co_await fixture.propose_change(publish)).get_error(), kPublishStarved);
      }
      EXPECT_EQ(is_starved, !has_single_holder);
      EXPECT_GT(get_monotonic_time() - start_time, 2min);
      co_await clients.stop_clients();
    });
  }
}

TEST(PublishTest, BlockedLoadsDoNotStarveALoadOfOtherKeys) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    co_await write_text(*holder, "a", "written");
    std::vector<Future<Result<ProposalResult>>> blocked_attempts;
    for (int i = 0; i < 3; ++i) {
      const PublishLoad blocked = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
      blocked_attempts.push_back(start_task(fixture.propose_change(blocked)));
    }
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"b", "loaded"}});
    EXPECT_LT(co_await measure_publish(fixture, publish), 3s);
    for (const auto& attempt : blocked_attempts)
      EXPECT_EQ(get_error_code(co_await attempt), ErrorCode::kLockNotAvailable);
  });
}

TEST(PublishTest, BlockedPublishHoldsNoTableLock) {
  for (const bool is_blocked_by_row : {true, false}) {
    simulate_engine([is_blocked_by_row](EngineFixture& fixture) -> Task<> {
      const SessionPointer holder = fixture.begin_session();
      if (is_blocked_by_row) {
        co_await lock_text(*holder, "a", kSecondTable);
      } else {
        EXPECT_TRUE(co_await holder->lock_table(kSecondTable, TableLockMode::kShare));
      }
      const std::vector tables = {kFirstTable, kSecondTable};
      const LoadId load = co_await fixture.begin_load(ConflictPolicy::kReplace, tables);
      const LoadRows rows = {{kFirstTable, {{"a", "loaded"}}}, {kSecondTable, {{"a", "loaded"}}}};
      const auto result = start_task(fixture.propose_change(co_await fixture.seal_load(load, rows)));
      EXPECT_TRUE(co_await stays_pending(result));
      const TimePoint start_time = get_monotonic_time();
      EXPECT_TRUE(co_await holder->lock_table(kFirstTable, TableLockMode::kShare));
      const SessionPointer later_locker = fixture.begin_session();
      EXPECT_TRUE(co_await later_locker->lock_table(kSecondTable, TableLockMode::kShare));
      later_locker->rollback();
      EXPECT_LT(get_monotonic_time() - start_time, kMaximumWait);
      holder->rollback();
      EXPECT_TRUE(co_await result);
    });
  }
}

// Each expired hold releases its waiters together, which aligns the transactions until all end within one hold.
TEST(PublishTest, HoldsThatExpireDelayNoTransactionBeyondTheLimit) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    LockingClients clients(fixture);
    co_await clients.start_clients("medium", 8, 20ms);
    co_await measure_publish(fixture,
                             co_await fixture.prepare_load(ConflictPolicy::kReplace, clients.make_rows("loaded")));
    EXPECT_LT(co_await clients.stop_clients(), kMaximumWait);
    EXPECT_GT(fixture.get_metric("publish_delayed_transactions"), 8);
  });
}

TEST(PublishTest, LongHoldDelaysOnlySessionsWithLongTransactions) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        LockingClients interactive(fixture);
        LockingClients bookings(fixture);
        co_await interactive.start_clients("long", 8, 1s);
        co_await bookings.start_clients("short", 20, 2ms);
        std::map<std::string, std::string> rows = interactive.make_rows("loaded");
        rows.merge(bookings.make_rows("loaded"));
        EXPECT_LT(co_await measure_publish(fixture, co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)), 2s);
        EXPECT_LT(co_await bookings.stop_clients(), kMaximumWait);
        EXPECT_LT(co_await interactive.stop_clients(), 1500ms);
      },
      {.publish_long_hold_ms = 1500});
}

TEST(PublishTest, SlowLastCheckDoesNotProlongAHold) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    const SessionPointer waiter = fixture.begin_session();
    EXPECT_EQ(co_await lock_text(*holder, "b"), "");
    co_await write_text(*holder, "a", "unrelated");
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kFail, {{"b", "loaded"}});
    const Future<Result<ProposalResult>> result = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(result));
    fixture.get_cluster().are_reads_paused = true;
    EXPECT_TRUE(co_await holder->commit());
    const TimePoint start_time = get_monotonic_time();
    co_await write_text(*waiter, "b", "inserted");
    EXPECT_LT(get_monotonic_time() - start_time, kMaximumWait);
    fixture.get_cluster().are_reads_paused = false;
    EXPECT_TRUE(co_await stays_pending(result));
    co_await commit_durably(*waiter);
    EXPECT_EQ(get_error_code(co_await result), ErrorCode::kUniqueViolation);
    EXPECT_EQ(fixture.get_metric("publish_delayed_transactions"), 1);
  });
}

TEST(PublishTest, SmallPublishIsCheckedAgainstTheOtherSealedLoads) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const PublishLoad disjoint = co_await fixture.prepare_load(ConflictPolicy::kFail, {{"z", "disjoint"}});
    const PublishLoad overlapping = co_await fixture.prepare_load(ConflictPolicy::kFail, {{"a", "overlapping"}});
    EXPECT_TRUE(
        co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kFail, {{"a", "first"}})));
    EXPECT_TRUE(co_await fixture.propose_change(disjoint));
    EXPECT_EQ(get_error_code(co_await fixture.propose_change(overlapping)), ErrorCode::kLoadNotSealed);
  });
}

TEST(PublishTest, LoadThatALargePublishOutdatesPrecedesTheNextLargeOne) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const LoadRows rows = {{kFirstTable, {{"z", "checked"}}}};
    const PublishLoad outdated = co_await fixture.seal_load(co_await fixture.begin_load(ConflictPolicy::kFail), rows);
    const std::map<std::string, std::string> large_rows = {{"a", std::string(size_t{9} << 20, 'x')}};
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, large_rows)));
    EXPECT_EQ(get_error_code(co_await fixture.propose_change(outdated)), ErrorCode::kLoadNotSealed);
    const PublishLoad large = co_await fixture.prepare_load(ConflictPolicy::kReplace, large_rows);
    EXPECT_EQ(get_error_code(co_await fixture.propose_change(large)), ErrorCode::kLockNotAvailable);
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"b", "b"}})));
    EXPECT_TRUE(co_await fixture.propose_change(co_await fixture.seal_load(outdated.load, rows)));
    EXPECT_TRUE(co_await fixture.propose_change(large));
  });
}

TEST(PublishTest, GetsItsTurnAmongTransactionsThatQueueForATableLock) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    constexpr int kClientCount = 3;
    constexpr Duration kLockDuration = 50ms;
    bool is_stopped = false;
    const auto lock_repeatedly = [&]() -> Task<Ok> {
      while (!is_stopped) {
        const SessionPointer session = fixture.begin_session();
        const TimePoint start_time = get_monotonic_time();
        EXPECT_TRUE(co_await session->lock_table(kFirstTable, TableLockMode::kExclusive));
        EXPECT_LT(get_monotonic_time() - start_time, (kClientCount - 1) * kLockDuration + kMaximumWait);
        co_await sleep_for(kLockDuration);
        session->rollback();
      }
      co_return Ok{};
    };
    std::vector<Future<>> clients(kClientCount);
    for (Future<>& client : clients) client = start_task(lock_repeatedly());
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kFail, {{"a", "loaded"}});
    EXPECT_LT(co_await measure_publish(fixture, publish), 1s);
    is_stopped = true;
    for (const Future<>& client : clients) co_await client;
  });
}

TEST(PublishTest, TableLockAfterTheLastHolderStillBlocksIt) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    co_await lock_text(*holder, "a");
    const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, {{"a", "loaded"}});
    const auto result = start_task(fixture.propose_change(publish));
    EXPECT_TRUE(co_await stays_pending(result));
    const SessionPointer locker = fixture.begin_session();
    EXPECT_TRUE(co_await locker->lock_table(kFirstTable, TableLockMode::kShare));
    holder->rollback();
    EXPECT_TRUE(co_await stays_pending(result));
    locker->rollback();
    EXPECT_TRUE(co_await result);
  });
}

TEST(PublishTest, TransactionThatAHolderWaitsForIsNotHeldBack) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        const SessionPointer holder = fixture.begin_session();
        const SessionPointer blocker = fixture.begin_session();
        co_await lock_text(*holder, "a");
        co_await lock_text(*blocker, "b");
        const std::map<std::string, std::string> rows = {{"a", "loaded"}, {"b", "loaded"}};
        const auto publish =
            start_task(fixture.propose_change(co_await fixture.prepare_load(ConflictPolicy::kReplace, rows)));
        EXPECT_TRUE(co_await stays_pending(publish));
        // After this long transaction, the session's next lock on a loaded key is held back.
        blocker->rollback();
        blocker->begin_transaction();
        blocker->begin_statement();
        co_await lock_text(*blocker, "x", kSecondTable);
        const Future<std::string> held_lock = start_task(lock_text(*blocker, "b"));
        EXPECT_TRUE(co_await stays_pending(held_lock));
        const Future<std::string> holder_lock = start_task(lock_text(*holder, "x", kSecondTable));
        EXPECT_FALSE(co_await stays_pending(held_lock));
        co_await held_lock;
        blocker->rollback();
        co_await holder_lock;
        holder->rollback();
        EXPECT_TRUE(co_await publish);
      },
      {.publish_long_hold_ms = 5000});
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

// Sessions that are not yet known to be slow keep arriving for longer than a long hold lasts, so its waits begin at
// evenly spread times.
TEST(PublishTest, LongHoldDrainsAConnectionPool) {
  static constexpr uint64_t kLongHoldMilliseconds = 100;
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        std::vector<std::pair<SessionPointer, std::string>> idle_sessions;
        std::map<std::string, std::string> rows;
        for (int i = 0; i < 300; ++i) {
          const std::string key = std::to_string(i);
          co_await fixture.commit_row(key, "booked");
          idle_sessions.emplace_back(fixture.get_engine().create_session(), key);
          rows[key] = "loaded";
        }
        const PublishLoad publish = co_await fixture.prepare_load(ConflictPolicy::kReplace, rows);
        Duration longest_wait = 0ms;
        std::mt19937 random(1);
        const auto run_transaction = [&]() -> Task<> {
          std::swap(idle_sessions[random() % idle_sessions.size()], idle_sessions.back());
          auto [session, key] = std::move(idle_sessions.back());
          idle_sessions.pop_back();
          session->begin_transaction();
          session->begin_statement();
          co_await read_text(*session, key);
          const TimePoint start_time = get_monotonic_time();
          co_await write_text(*session, key, "booked");
          longest_wait = std::max(longest_wait, get_monotonic_time() - start_time);
          co_await sleep_for(40ms);
          EXPECT_TRUE(co_await session->commit());
          idle_sessions.emplace_back(std::move(session), std::move(key));
        };
        const auto publish_later = [&]() -> Task<Duration> {
          co_await sleep_for(100ms);
          co_return co_await measure_publish(fixture, publish);
        };
        const Future<Duration> publish_duration = start_task(publish_later());
        while (!publish_duration.is_ready()) {
          if (!idle_sessions.empty()) spawn(run_transaction());
          co_await sleep_for(1ms);
        }
        while (idle_sessions.size() < rows.size()) co_await sleep_for(1ms);
        EXPECT_LT(co_await publish_duration, 5s);
        EXPECT_LT(longest_wait, kLongHoldMilliseconds * 1ms + kMaximumWait);
      },
      {.publish_long_hold_ms = kLongHoldMilliseconds});
}

}  // namespace
}  // namespace sidedb
