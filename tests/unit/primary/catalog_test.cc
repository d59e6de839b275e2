// Table locks, transactional DDL, sequences and hidden keys.
#include <gmock/gmock.h>

#include "unit/primary/engine_fixture.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MapId kNewMap(4);
constexpr SequenceId kSequence(4);

Task<> commit_change(EngineFixture& fixture, CatalogChange change) {
  const SessionPointer session = fixture.begin_session();
  EXPECT_TRUE(co_await session->lock_schema());
  EXPECT_TRUE(session->change_catalog(std::move(change)));
  co_await commit_durably(*session);
}

TEST(ObjectIdTest, TheOidOfEachObjectFitsATypeModifier) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    constexpr MapId kLastMap(536'866'815);
    static_assert(compute_oid(ObjectId(kLastMap.value), OidKind::kRowType) == INT32_MAX);
    co_await commit_change(fixture, PutTable{make_table(kLastMap)});
    const SessionPointer session = fixture.begin_session();
    EXPECT_TRUE(co_await session->lock_schema());
    EXPECT_TRUE(session->change_catalog(PutTable{make_table(MapId(kLastMap.value + 1))})
                    .has_error(ErrorCode::kProgramLimitExceeded));
    EXPECT_TRUE(session->change_catalog(DropTable{kLastMap}));
  });
}

TEST(TableLockTest, SharedRequestsQueueBehindAnExclusiveOne) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer reader = fixture.begin_session();
    const SessionPointer definer = fixture.begin_session();
    const SessionPointer late_reader = fixture.begin_session();
    EXPECT_TRUE(co_await reader->lock_table(kFirstTable, TableLockMode::kRowExclusive));
    const Future<Status> exclusive = start_task(definer->lock_table(kFirstTable, TableLockMode::kAccessExclusive));
    const Future<Status> shared = start_task(late_reader->lock_table(kFirstTable, TableLockMode::kRowExclusive));
    EXPECT_TRUE(co_await stays_pending(exclusive));
    // A holder is not queued behind the requests that wait for it.
    EXPECT_TRUE(co_await reader->lock_table(kFirstTable, TableLockMode::kRowExclusive));
    EXPECT_TRUE(co_await reader->lock_table(kFirstTable, TableLockMode::kAccessExclusive));
    reader->rollback();
    EXPECT_TRUE(co_await exclusive);
    EXPECT_TRUE(co_await stays_pending(shared));
    definer->rollback();
    EXPECT_TRUE(co_await shared);
  });
}

TEST(SchemaChangeTest, NewTableIsPrivateUntilCommitAndSurvivesOtherCatalogChanges) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer other = fixture.begin_session(IsolationLevel::kRepeatableRead);
    const SessionPointer session = fixture.begin_session();
    for (const std::string key : {"rolled back", "committed"}) {
      session->rollback();
      session->begin_transaction();
      session->begin_statement();
      EXPECT_TRUE(co_await session->lock_schema());
      EXPECT_TRUE(session->change_catalog(PutTable{make_table(kNewMap)}));
      co_await write_text(*session, key, "1", kNewMap);
      EXPECT_THAT(co_await read_whole_range(*session, kNewMap), ElementsAre(key + "=1"));
      EXPECT_EQ(co_await read_text(*other, key, kNewMap), "42P01");
    }
    const LoadId load = co_await fixture.begin_load(ConflictPolicy::kReplace);
    EXPECT_NE(session->get_catalog()->find_open_load(load), nullptr);
    EXPECT_NE(session->get_catalog()->find_table(kNewMap), nullptr);
    co_await commit_durably(*session);
    EXPECT_NE(fixture.get_cluster().get_catalog()->find_open_load(load), nullptr);
    EXPECT_EQ(co_await fixture.read_newest("committed", kNewMap), "1");
    EXPECT_EQ(co_await fixture.read_newest("rolled back", kNewMap), "");
    co_await fixture.wait_until_versions_dropped();
    EXPECT_THAT(co_await read_whole_range(*other, kNewMap), IsEmpty());
  });
}

TEST(SchemaChangeTest, IndexThatIsNewerThanTheSnapshotIsRefused) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer reader = fixture.begin_session(IsolationLevel::kRepeatableRead);
    co_await commit_change(fixture, PutTable{make_table(kSecondTable, {kNewMap})});
    EXPECT_EQ(get_error_code(co_await reader->read_range(kNewMap, {}, Direction::kForward, 1)),
              ErrorCode::kSerializationFailure);
  });
}

TEST(SchemaChangeTest, WritesToADroppedTableAreNotLogged) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const SessionPointer session = fixture.begin_session();
    co_await write_text(*session, "a", "1", kSecondTable);
    co_await write_text(*session, "a", "1");
    EXPECT_TRUE(co_await session->lock_schema());
    EXPECT_TRUE(session->change_catalog(DropTable{kSecondTable}));
    co_await commit_durably(*session);
    EXPECT_THAT(fixture.get_cluster().list_versions(kSecondTable, {}, Lsn::get_maximum()), IsEmpty());
    EXPECT_EQ(co_await fixture.read_newest("a", kSecondTable), "42P01");
    EXPECT_EQ(co_await fixture.read_newest("a"), "1");
  });
}

TEST(SchemaChangeTest, NewTableAvoidsUnresponsiveServers) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    fixture.get_cluster().stop_page_server("page-1");
    co_await sleep_for(1s);
    co_await commit_change(fixture, PutTable{make_table(kNewMap)});
    EXPECT_THAT(fixture.get_cluster().get_catalog()->find_map(kNewMap)->shards[0].replicas,
                testing::UnorderedElementsAre("page-2", "page-3"));
  });
}

TEST(SchemaChangeTest, ProposalsCannotBypassLocksOrTheControllerEpoch) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    EXPECT_EQ(get_error_code(co_await fixture.propose_change(DropTable{kFirstTable})), ErrorCode::kFeatureNotSupported);
    const Lsn old_epoch = (co_await fixture.propose_change(ClaimController{"controller-1"}))->lsn;
    const Lsn new_epoch = (co_await fixture.propose_change(ClaimController{"controller-2"}))->lsn;
    EXPECT_EQ(get_error_code(co_await fixture.get_engine().propose_change({RecordTime{1}, old_epoch})),
              ErrorCode::kPreconditionFailed);
    EXPECT_TRUE(co_await fixture.get_engine().propose_change({RecordTime{1}, new_epoch}));
  });
}

TEST(SequenceTest, ValuesContinueAfterTheCreatingTransactionAndNeverRepeat) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    SessionPointer session = fixture.begin_session();
    EXPECT_TRUE(co_await session->lock_schema());
    EXPECT_TRUE(session->change_catalog(PutSequence{{.id = kSequence, .name = "numbers"}}));
    for (int64_t expected = 1; expected <= 1000; ++expected) {
      EXPECT_EQ(*co_await session->get_next_sequence_value(kSequence), expected);
      if (expected == 3) co_await commit_durably(*session);
    }
    const int64_t first_reserved =
        (co_await fixture.propose_change(ReserveSequenceValues{kSequence, 10}))->first_sequence_value;
    for (int i = 0; i < 5000; ++i) {
      const int64_t value = *co_await session->get_next_sequence_value(kSequence);
      EXPECT_TRUE(value < first_reserved || value >= first_reserved + 10) << value;
    }
    const int64_t last_value = *co_await session->get_next_sequence_value(kSequence);
    fixture.start_new_term();
    session = fixture.begin_session();
    EXPECT_GT(*co_await session->get_next_sequence_value(kSequence), last_value);
  });
}

TEST(SequenceTest, ValueIsNotSentBeforeItsReservationIsDurable) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    co_await commit_change(fixture, PutSequence{{.id = kSequence, .name = "numbers"}});
    fixture.get_cluster().is_log_paused = true;
    const SessionPointer session = fixture.begin_session();
    EXPECT_EQ(*co_await session->get_next_sequence_value(kSequence), 1);
    EXPECT_EQ(get_error_code(co_await session->wait_until_durable()), ErrorCode::kOutcomeUnknown);
  });
}

TEST(SequenceTest, BoundsApplyToNextValueAndSetValue) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    constexpr int64_t kMinimum = std::numeric_limits<int64_t>::min();
    co_await commit_change(fixture, PutSequence{{kSequence, "countdown", -1, -2, kMinimum, -1}});
    const SessionPointer session = fixture.begin_session();
    EXPECT_EQ(*co_await session->get_next_sequence_value(kSequence), -1);
    EXPECT_EQ(get_error_code(co_await session->set_sequence_value(kSequence, 0, true)),
              ErrorCode::kNumericValueOutOfRange);
    EXPECT_TRUE(co_await session->set_sequence_value(kSequence, kMinimum + 4, true));
    EXPECT_EQ(*co_await session->get_next_sequence_value(kSequence), kMinimum + 2);
    EXPECT_EQ(*co_await session->get_next_sequence_value(kSequence), kMinimum);
    EXPECT_EQ(get_error_code(co_await session->get_next_sequence_value(kSequence)), ErrorCode::kSequenceLimitExceeded);
  });
}

TEST(HiddenKeyTest, KeysAscendAcrossTerms) {
  simulate_engine([](EngineFixture& fixture) -> Task<> {
    const std::string first = fixture.begin_session()->generate_hidden_key();
    const std::string second = fixture.begin_session()->generate_hidden_key();
    fixture.start_new_term();
    EXPECT_LT(first, second);
    EXPECT_LT(second, fixture.begin_session()->generate_hidden_key());
    co_return;
  });
}

}  // namespace
}  // namespace sidedb
