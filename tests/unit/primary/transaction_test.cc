// Snapshots, durability, the row cache and row locks.
#include <gmock/gmock.h>

#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;

TEST(TransactionTest, RepeatableReadKeepsItsSnapshotAfterVersionsAreDropped) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("a", "old");
    const Lsn snapshot = fixture.get_cluster().get_end_lsn();
    const SessionPointer reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
    co_await fixture.commit_row("a", "new");
    co_await fixture.commit_row("b", "new");
    co_await fixture.wait_until_versions_dropped();
    reader->begin_statement();
    EXPECT_EQ(co_await read_text(*reader, "a"), "old");
    EXPECT_THAT(co_await read_whole_range(*reader, kFirstTable), ElementsAre("a=old"));
    EXPECT_EQ(co_await lock_text(*reader, "a"), "40001");
    EXPECT_EQ(fixture.get_cluster().read_lease_lsn.load(), snapshot);
    reader->rollback();
    co_await sleep_for(1s);
    EXPECT_EQ(fixture.get_cluster().read_lease_lsn.load(), fixture.get_cluster().get_end_lsn());
  });
}

TEST(TransactionTest, CommitWithoutLogSpaceWaitsAndThenFailsAlone) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    fixture.get_cluster().capacity_lsn = Lsn(fixture.get_cluster().get_end_lsn().value + 1000);
    const SessionPointer session = fixture.begin_session();
    co_await write_text(*session, "a", std::string(2000, 'x'));
    const Future<Status> commit = start_task(session->commit());
    co_await fixture.commit_row("b", "small");
    co_await sleep_for(29s);
    EXPECT_FALSE(commit.is_ready());
    EXPECT_EQ(get_error_code(co_await commit), ErrorCode::kDiskFull);
    EXPECT_EQ(co_await fixture.read_newest("a"), "");
  });
}

// A scan can read a commit as soon as the log has it.
TEST(TransactionTest, CommitIsVisibleBeforeTheLogReceivesIt) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer reader = fixture.begin_session();
    Lsn visible_lsn;
    fixture.get_cluster().observe_append = [&] {
      reader->begin_statement();
      visible_lsn = reader->get_current_lsn();
    };
    co_await fixture.commit_row("a", "new");
    fixture.get_cluster().observe_append = nullptr;
    EXPECT_EQ(visible_lsn, fixture.get_cluster().get_end_lsn());
  });
}

TEST(TransactionTest, CommitIsAtomicForAReaderOnAnotherThread) {
  const auto scenario = [](EngineFixture& fixture) -> Task<> {
    constexpr int kKeyCount = 1000;
    std::atomic<bool> is_done = false;
    const auto compare_first_and_last_key = [&]() -> Task<Ok> {
      for (; !is_done && !testing::Test::HasFailure(); co_await yield_to_loop()) {
        const SessionPointer session = fixture.begin_session();
        const std::string first_row = co_await read_text(*session, "1");
        EXPECT_EQ(co_await read_text(*session, std::to_string(kKeyCount)), first_row);
      }
      co_return Ok{};
    };
    EventLoop& reader_loop = get_environment().create_event_loop("reader", Priority::kForeground);
    const Future<> reader = start_task(run_on_loop(reader_loop, compare_first_and_last_key));
    for (int round = 0; round < 50; ++round) {
      const SessionPointer session = fixture.begin_session();
      for (int key = 1; key <= kKeyCount; ++key)
        co_await write_text(*session, std::to_string(key), std::to_string(round));
      co_await commit_durably(*session);
    }
    is_done = true;
    co_await reader;
  };
  run_engine_on_threads(scenario, {});
}

TEST(TransactionTest, ReplyWaitsOnlyForObservedCommits) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("deleted", "1");
    co_await fixture.commit_row("unrelated", "1");
    fixture.get_cluster().is_log_paused = true;
    const SessionPointer writer = fixture.begin_session();
    co_await write_text(*writer, "deleted", "");
    EXPECT_TRUE(co_await writer->commit());

    const SessionPointer unrelated_reader = fixture.begin_session();
    EXPECT_EQ(co_await read_text(*unrelated_reader, "unrelated"), "1");
    EXPECT_TRUE(co_await unrelated_reader->wait_until_durable());

    // The writer's lock is free already, and its tombstone is visible.
    const SessionPointer dependent_reader = fixture.begin_session();
    EXPECT_EQ(co_await lock_text(*dependent_reader, "deleted"), "");
    dependent_reader->rollback();
    const Future<Status> reply = start_task(dependent_reader->wait_until_durable());
    EXPECT_TRUE(co_await stays_pending(reply));
    fixture.get_cluster().is_log_paused = false;
    EXPECT_TRUE(co_await reply);
  });
}

// Runs UPDATE on key, as a statement whose result is only its row count.
Task<> update_by_key(EngineSession& session, std::string key) {
  session.begin_statement();
  const std::string old_row = co_await read_text(session, key);
  co_await write_text(session, key, old_row + "+");
  session.set_result_dependency(ResultDependency::kRowExistence);
}

// Pauses the log, and then commits an update of "hot" and the insertion of "new".
Task<> commit_without_durability(EngineFixture& fixture) {
  co_await fixture.commit_row("hot", "1");
  fixture.get_cluster().is_log_paused = true;
  const SessionPointer writer = fixture.begin_session();
  co_await write_text(*writer, "hot", "2");
  co_await write_text(*writer, "new", "1");
  EXPECT_TRUE(co_await writer->commit());
}

TEST(TransactionTest, RowCountOfAnUpdateWaitsOnlyForTheInsertionOfItsRow) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await commit_without_durability(fixture);
    const SessionPointer session = fixture.begin_session();
    co_await update_by_key(*session, "hot");
    EXPECT_TRUE(co_await session->wait_until_durable());
    session->begin_statement();
    co_await write_text(*session, "inserted", "1");
    session->set_result_dependency(ResultDependency::kCommittedRows);
    EXPECT_TRUE(co_await session->wait_until_durable());
    co_await update_by_key(*session, "new");
    EXPECT_EQ(get_error_code(co_await session->wait_until_durable()), ErrorCode::kOutcomeUnknown);
  });
}

TEST(TransactionTest, ResultsThatMayShowAnUpdatedRowWaitForItsPreviousVersion) {
  enum class Continuation : uint8_t { kRead, kReadAndUpdate, kRollback };
  for (const Continuation next : {Continuation::kRead, Continuation::kReadAndUpdate, Continuation::kRollback}) {
    simulate_engine([next](EngineFixture& fixture) -> Task<> {
      co_await commit_without_durability(fixture);
      const SessionPointer session = fixture.begin_session();
      co_await update_by_key(*session, "hot");
      if (next == Continuation::kRollback) {
        session->rollback();
      } else {
        session->begin_statement();
        EXPECT_EQ(co_await read_text(*session, "hot"), "2+");
      }
      if (next == Continuation::kReadAndUpdate) co_await update_by_key(*session, "hot");
      EXPECT_EQ(get_error_code(co_await session->wait_until_durable()), ErrorCode::kOutcomeUnknown);
    });
  }
}

TEST(TransactionTest, ReplyNeedsTheLease) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer session = fixture.begin_session();
    fixture.get_cluster().is_lease_valid = false;
    EXPECT_EQ(get_error_code(co_await session->wait_until_durable()), ErrorCode::kOutcomeUnknown);
    const Future<Status> reply = start_task(session->wait_until_durable());
    EXPECT_TRUE(co_await stays_pending(reply));
    fixture.get_cluster().is_lease_valid = true;
    EXPECT_TRUE(co_await reply);
  });
}

TEST(TransactionTest, RepeatableReadSnapshotAndCurrentLsnWaitForEveryBufferedCommit) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    fixture.get_cluster().is_log_paused = true;
    const SessionPointer writer = fixture.begin_session();
    co_await write_text(*writer, "a", "1");
    EXPECT_TRUE(co_await writer->commit());

    const SessionPointer snapshot_holder = fixture.begin_session(IsolationLevel::kRepeatableRead);
    EXPECT_EQ(get_error_code(co_await snapshot_holder->wait_until_durable()), ErrorCode::kOutcomeUnknown);
    const SessionPointer position_reader = fixture.begin_session();
    EXPECT_EQ(position_reader->get_current_lsn(), writer->get_current_lsn());
    EXPECT_EQ(get_error_code(co_await position_reader->wait_until_durable()), ErrorCode::kOutcomeUnknown);
  });
}

TEST(TransactionTest, CommitWaitsWhileTheLogIsFarBehind) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        fixture.get_cluster().is_log_paused = true;
        const SessionPointer first = fixture.begin_session();
        co_await write_text(*first, "a", std::string(100'000, 'x'));
        EXPECT_TRUE(co_await first->commit());
        const SessionPointer second = fixture.begin_session();
        co_await write_text(*second, "b", "1");
        const Future<Status> commit = start_task(second->commit());
        EXPECT_TRUE(co_await stays_pending(commit));
        fixture.get_cluster().is_log_paused = false;
        EXPECT_TRUE(co_await commit);
      },
      {.memory_bytes = 10'000});
}

TEST(TransactionTest, CommitLatencyIsCountedInItsBucket) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    fixture.get_cluster().is_log_paused = true;
    const SessionPointer session = fixture.begin_session();
    co_await write_text(*session, "a", "1");
    EXPECT_TRUE(co_await session->commit());
    co_await sleep_for(1s);
    fixture.get_cluster().is_log_paused = false;
    EXPECT_TRUE(co_await session->wait_until_durable());
    // The bucket from 61 << 14 to (62 << 14) - 1.
    EXPECT_EQ(fixture.get_metric("commit_latency_us_le_1015807"), 1);
  });
}

TEST(RowCacheTest, MissesOfOneKeyShareOneReadAndAbsenceIsCached) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("z", "1");
    fixture.start_new_term();
    const Future<std::string> first = start_task(fixture.read_newest("a"));
    EXPECT_EQ(co_await fixture.read_newest("a"), "");
    EXPECT_EQ(co_await first, "");
    EXPECT_EQ(co_await fixture.read_newest("a"), "");
    EXPECT_EQ(fixture.get_cluster().row_read_count, 1);
    EXPECT_EQ(fixture.get_metric("transactions_with_page_reads"), 2);
  });
}

TEST(RowCacheTest, MissDoesNotWaitForReplay) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await fixture.commit_row("a", "1");
        co_await fixture.wait_until_versions_dropped();
        fixture.get_cluster().is_apply_paused = true;
        co_await fixture.commit_row("b", "2");
        const SessionPointer session = fixture.begin_session();
        EXPECT_EQ(co_await read_text(*session, "a"), "1");
        EXPECT_EQ(co_await read_text(*session, "b"), "2");
        EXPECT_THAT(co_await read_whole_range(*session, kFirstTable), ElementsAre("a=1", "b=2"));
      },
      {.cache_bytes = 0});
}

TEST(RowCacheTest, AscendingInsertsNeedNoPageReadEvenOutOfOrder) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("10", "1");
    fixture.start_new_term();
    co_await fixture.commit_row("11", "1");
    co_await fixture.wait_until_versions_dropped();
    const uint64_t read_count = fixture.get_cluster().row_read_count;
    for (const char* key : {"13", "12", "16", "14", "15"}) co_await fixture.commit_row(key, "1");
    EXPECT_EQ(fixture.get_cluster().row_read_count, read_count);
    EXPECT_EQ(co_await fixture.read_newest("10"), "1");
  });
}

TEST(RowCacheTest, InsertedRowsDoNotDisplaceRowsThatAreReadRepeatedly) {
  simulate_engine(
      [](EngineFixture& fixture) -> Task<> {
        co_await fixture.commit_row("hot", "1");
        co_await fixture.commit_row("x", "1");
        EXPECT_EQ(co_await fixture.read_newest("hot"), "1");
        for (int i = 1000; i < 2000; ++i) co_await fixture.commit_row(fmt::format("y{}", i), "1");
        co_await fixture.wait_until_versions_dropped();
        EXPECT_EQ(co_await fixture.read_newest("hot"), "1");
        EXPECT_EQ(fixture.get_cluster().row_read_count, 0);
        EXPECT_EQ(co_await fixture.read_newest("y1000"), "1");
        EXPECT_EQ(fixture.get_cluster().row_read_count, 1);
      },
      {.cache_bytes = 32 << 10});
}

TEST(RowCacheTest, InsertedRowsAreCachedOnlyWhileTheirTableIsRead) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const std::string large_row(size_t{20} << 20, 'x');
    co_await fixture.commit_row("a", "1");
    co_await fixture.commit_row("large", large_row, kSecondTable);
    co_await fixture.commit_row("a", "updated");
    co_await fixture.commit_row("b", "unread");
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await fixture.read_newest("a"), "updated");
    EXPECT_EQ(fixture.get_cluster().row_read_count, 0);
    EXPECT_EQ(co_await fixture.read_newest("b"), "unread");
    EXPECT_EQ(fixture.get_cluster().row_read_count, 1);
    co_await fixture.commit_row("c", "read");
    co_await fixture.wait_until_versions_dropped();
    EXPECT_EQ(co_await fixture.read_newest("c"), "read");
    EXPECT_EQ(fixture.get_cluster().row_read_count, 1);
  });
}

TEST(RowLockTest, WaitersAreServedInOrderAndSeeTheNewestRow) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer holder = fixture.begin_session();
    co_await write_text(*holder, "a", "0");
    const auto append_digit = [&](int digit) -> Task<Ok> {
      const SessionPointer session = fixture.begin_session();
      co_await write_text(*session, "a", co_await lock_text(*session, "a") + std::to_string(digit));
      co_await commit_durably(*session);
      co_return Ok{};
    };
    std::vector<Future<>> waiters;
    for (int digit = 1; digit <= 4; ++digit) waiters.push_back(start_task(append_digit(digit)));
    const SessionPointer nowait = fixture.begin_session();
    EXPECT_EQ(describe_row(co_await nowait->lock_row(kFirstTable, "a", LockWaitPolicy::kFail, false)), "55P03");
    EXPECT_EQ(co_await fixture.read_newest("a"), "");
    co_await commit_durably(*holder);
    for (const Future<>& waiter : waiters) co_await waiter;
    EXPECT_EQ(co_await fixture.read_newest("a"), "01234");
  });
}

TEST(RowLockTest, DeadlockThroughRowAndTableLocksHasOneVictim) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer first = fixture.begin_session();
    const SessionPointer second = fixture.begin_session();
    const SessionPointer third = fixture.begin_session();
    EXPECT_EQ(co_await lock_text(*first, "a"), "");
    EXPECT_EQ(co_await lock_text(*second, "b"), "");
    EXPECT_TRUE(co_await third->lock_table(kSecondTable, TableLockMode::kRowExclusive));
    const Future<Status> table_lock = start_task(first->lock_table(kSecondTable, TableLockMode::kAccessExclusive));
    const Future<std::string> row_lock = start_task(lock_text(*second, "a"));
    EXPECT_TRUE(co_await stays_pending(row_lock));
    EXPECT_EQ(co_await lock_text(*third, "b"), "40P01");
    third->rollback();
    EXPECT_TRUE(co_await table_lock);
    first->rollback();
    EXPECT_EQ(co_await row_lock, "");
  });
}

TEST(RowLockTest, InterruptEndsLockWaitsAndReads) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await fixture.commit_row("z", "1");
    fixture.start_new_term();
    const SessionPointer holder = fixture.begin_session();
    EXPECT_EQ(co_await lock_text(*holder, "a"), "");
    fixture.get_cluster().are_reads_paused = true;
    const SessionPointer session = fixture.begin_session();
    for (const bool is_lock_wait : {true, false}) {
      const Future<std::string> call = start_task(is_lock_wait ? lock_text(*session, "a") : read_text(*session, "z"));
      EXPECT_TRUE(co_await stays_pending(call));
      session->interrupt({ErrorCode::kQueryCanceled, "canceled"});
      EXPECT_EQ(co_await call, "57014");
      EXPECT_EQ(co_await read_text(*session, "a"), "57014");
      session->clear_interrupt();
    }
    // The interrupted request has left the queue.
    holder->rollback();
    fixture.get_cluster().are_reads_paused = false;
    co_await fixture.commit_row("a", "1");
  });
}

}  // namespace
}  // namespace sidedb
