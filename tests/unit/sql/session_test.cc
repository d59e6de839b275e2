// How the SQL layer uses its engine. The results of statements are compared with PostgreSQL in tests/sql.
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "pgwire/portal_store.h"
#include "runtime/system_environment.h"
#include "sql/session/sql_statement.h"
#include "sql/sql_session.h"
#include "sql/system/catalog_engine.h"
#include "unit/sql/memory_engine.h"

namespace sidedb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Rows = std::vector<std::string>;

class FakeConnection final : public SessionContext {
 public:
  const StartupRequest& get_startup_request() const override { return request_; }
  uint32_t get_process_id() const override { return 1; }
  SessionSettings& get_settings() override { return settings_; }
  void send_notice(Severity /*severity*/, const Error& /*notice*/) override {}
  PortalStore& get_portals() override { return portals_; }
  ComputationControl& get_computation_control() override { return control_; }
  Task<Result<std::optional<std::string_view>>> read_copy_data() override { co_return std::nullopt; }
  Task<Result<bool>> has_pipelined_request() override { co_return false; }

 private:
  StartupRequest request_{.database = "sidedb"};
  SessionSettings settings_;
  MemoryPool memory_{UINT64_MAX};
  ComputationControl control_{memory_};
  PortalStore portals_{control_};
};

// Formats each row as its values, separated by commas.
class RowCollector final : public ResultWriter {
 public:
  RowCollector(const WireStatement& statement, uint64_t row_limit, Rows& rows, ComputationControl& control)
      : encoder_{statement.columns}, row_limit_(row_limit), rows_(rows), control_(control) {}

  uint64_t get_remaining_row_count() const override {
    return row_limit_ == kNoLimit ? kNoLimit : row_limit_ - rows_.size();
  }
  ComputationControl& get_computation_control() const override { return control_; }
  Status write_row(std::span<const Value> values) override {
    Rows texts;
    for (size_t i = 0; i < values.size(); ++i) texts.push_back(format_value(encoder_.columns[i].type.id, values[i]));
    rows_.push_back(absl::StrJoin(texts, ","));
    return Ok{};
  }
  const DataRowEncoder& get_encoder() const override { return encoder_; }
  void write_encoded_rows(std::string_view /*messages*/, uint64_t /*row_count*/) override { FAIL(); }
  bool should_flush() const override { return false; }
  Task<Status> flush() override { co_return Ok{}; }

  static constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

 private:
  DataRowEncoder encoder_;
  uint64_t row_limit_;
  Rows& rows_;
  ComputationControl& control_;
};

class SqlSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    session_ = run_synchronously(loop_, [&]() -> Task<std::unique_ptr<SessionHandler>> {
      co_return create_sql_session(create_memory_engine(database_), settings_, cache_, connection_);
    });
    run_query("CREATE TABLE bookings (id bigint PRIMARY KEY, customer int NOT NULL, day int NOT NULL, note text)");
    run_query("CREATE INDEX ON bookings (customer, day)");
    for (int id = 0; id < 60; ++id) run_query(fmt::format("INSERT INTO bookings VALUES ({0}, {0} % 2, {0})", id));
    table_ = database_.catalog->find_table("bookings")->id;
    index_ = database_.catalog->find_table("bookings")->indexes[0].id;
    database_.prefetched_keys.clear();
    database_.write_counts.clear();
    database_.range_reads.clear();
  }

  WireStatementPointer prepare_statement(std::string_view sql) {
    return *run_synchronously(loop_, [&] { return session_->prepare_statement(sql, {}); });
  }

  Result<ExecutionResult> execute_portal(Portal& portal, Rows& rows, uint64_t row_limit = RowCollector::kNoLimit) {
    RowCollector collector(*portal.statement, row_limit, rows, connection_.get_computation_control());
    return run_synchronously(loop_, [&]() -> Task<Result<ExecutionResult>> {
      SIDEDB_CO_TRY(session_->bind_portal(portal));
      co_return co_await session_->execute_portal(portal, collector);
    });
  }

  Rows run_query(std::string_view sql) {
    Portal portal{prepare_statement(sql)};
    Rows rows;
    const Result<ExecutionResult> result = execute_portal(portal, rows);
    EXPECT_TRUE(result) << sql << ": " << result.get_error().message;
    EXPECT_TRUE(run_synchronously(loop_, [&] { return session_->end_implicit_transaction(); }));
    return rows;
  }

  std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  EventLoop& loop_ = environment_->create_event_loop("test", Priority::kForeground);
  MemoryDatabase database_;
  Settings settings_;
  StatementCache cache_;
  FakeConnection connection_;
  std::unique_ptr<SessionHandler> session_;
  MapId table_;
  MapId index_;
};

TEST_F(SqlSessionTest, LatestRowsOfACustomerAreOneBackwardIndexRead) {
  EXPECT_THAT(run_query("SELECT id FROM bookings WHERE customer = 1 ORDER BY day DESC LIMIT 3"),
              ElementsAre("59", "57", "55"));
  EXPECT_THAT(database_.range_reads, ElementsAre(MemoryDatabase::RangeRead{index_, Direction::kBackward, 3}));
  EXPECT_THAT(database_.read_keys, SizeIs(3));
  EXPECT_EQ(database_.prefetched_keys, database_.read_keys);
}

TEST_F(SqlSessionTest, JoinsAndCorrelatedSubqueriesPrefetchTheirRows) {
  for (const char* sql : {"SELECT day FROM generate_series(7, 9) id JOIN bookings USING (id)",
                          "SELECT (SELECT day FROM bookings WHERE id = n) FROM generate_series(7, 9) n"}) {
    database_.read_keys.clear();
    database_.prefetched_keys.clear();
    EXPECT_THAT(run_query(sql), ElementsAre("7", "8", "9"));
    EXPECT_THAT(database_.read_keys, SizeIs(3));
    EXPECT_EQ(database_.prefetched_keys, database_.read_keys);
  }
}

TEST_F(SqlSessionTest, SystemRelationsNeedOnlyACatalog) {
  session_ = run_synchronously(loop_, [&]() -> Task<std::unique_ptr<SessionHandler>> {
    co_return create_sql_session(create_catalog_engine(database_.catalog, Lsn(7)), settings_, cache_, connection_);
  });
  EXPECT_THAT(
      run_query("SELECT count(*), sidedb_current_lsn() FROM information_schema.information_schema_catalog_name"),
      ElementsAre("1,7"));
  Portal portal{prepare_statement("INSERT INTO bookings VALUES (99, 1, 1)")};
  Rows rows;
  EXPECT_TRUE(execute_portal(portal, rows).has_error(ErrorCode::kFeatureNotSupported));
}

TEST_F(SqlSessionTest, StaleIndexEntriesAreSkippedUntilTheLimitIsMet) {
  auto old_entries = database_.maps[index_];
  run_query("DELETE FROM bookings WHERE id = 59");
  run_query("UPDATE bookings SET customer = 0 WHERE id = 57");
  run_query("UPDATE bookings SET day = 52 WHERE id = 55");
  database_.maps[index_].merge(old_entries);
  EXPECT_THAT(run_query("SELECT id, day FROM bookings WHERE customer = 1 ORDER BY day DESC LIMIT 3"),
              ElementsAre("53,53", "55,52", "51,51"));
  EXPECT_THAT(run_query("SELECT count(*) FROM bookings WHERE customer >= 0"), ElementsAre("59"));
}

TEST_F(SqlSessionTest, IndexEntriesAreWrittenOnlyWhenTheirKeyChanges) {
  run_query("UPDATE bookings SET note = 'a' WHERE id = 1");
  run_query("UPDATE bookings SET day = day WHERE id = 1");
  EXPECT_EQ(database_.write_counts[table_], 2);
  EXPECT_EQ(database_.write_counts[index_], 0);
  run_query("UPDATE bookings SET day = 100 WHERE id = 1");
  EXPECT_EQ(database_.write_counts[index_], 2);
  EXPECT_THAT(database_.maps[index_], SizeIs(60));
  EXPECT_THAT(database_.range_reads, IsEmpty());
}

TEST_F(SqlSessionTest, PrefetchRequestsTheKeyThatExecutionReads) {
  Portal portal{prepare_statement("UPDATE bookings SET note = $1 WHERE id = $2 + 1")};
  session_->prefetch_pipeline(std::array{PipelinedBind{portal.statement.get(), {{"a"}, {"not a number"}}}});
  EXPECT_THAT(database_.prefetched_keys, IsEmpty());
  session_->prefetch_pipeline(std::array{PipelinedBind{portal.statement.get(), {{"a"}, {"6"}}}});
  portal.parameters = {Value::make_string("a"), Value::make_integer(6)};
  Rows rows;
  EXPECT_EQ(execute_portal(portal, rows)->row_count, 1);
  EXPECT_THAT(database_.read_keys, SizeIs(1));
  EXPECT_EQ(database_.prefetched_keys, database_.read_keys);
}

TEST_F(SqlSessionTest, SuspendedPortalKeepsTheRowsOfItsFirstExecution) {
  run_query("BEGIN");
  Portal portal{prepare_statement("SELECT id FROM bookings WHERE id < 3")};
  Rows first_rows;
  EXPECT_TRUE(execute_portal(portal, first_rows, 2)->is_suspended);
  run_query("DELETE FROM bookings");
  Rows last_rows;
  EXPECT_FALSE(execute_portal(portal, last_rows, 2)->is_suspended);
  EXPECT_THAT(first_rows, ElementsAre("0", "1"));
  EXPECT_THAT(last_rows, ElementsAre("2"));
}

TEST_F(SqlSessionTest, CachedStatementIsSharedUntilItsTableChanges) {
  const std::string_view sql = "SELECT note FROM bookings WHERE id = $1";
  const WireStatementPointer statement = prepare_statement(sql);
  run_query("CREATE TABLE unrelated (a int)");
  EXPECT_EQ(prepare_statement(sql), statement);
  run_query("CREATE INDEX ON bookings (note)");
  EXPECT_NE(prepare_statement(sql), statement);
}

TEST_F(SqlSessionTest, StatementsThatDifferInLiteralsShareAPlan) {
  const auto get_plan = [&](std::string_view sql) { return static_cast<SqlStatement&>(*prepare_statement(sql)).plan; };
  EXPECT_EQ(get_plan("UPDATE bookings SET note = 'a', day = day + -1 WHERE id = 1"),
            get_plan("UPDATE bookings SET note = 'b', day = day + 2 WHERE id = 2"));
  EXPECT_NE(get_plan("SELECT id, day FROM bookings WHERE id > 1 ORDER BY 1, 1"),
            get_plan("SELECT id, day FROM bookings WHERE id > 1 ORDER BY 1, 2"));
}

TEST_F(SqlSessionTest, SortBeyondMemoryBytesFails) {
  settings_.memory_bytes = 1000;
  Portal portal{prepare_statement("SELECT id FROM bookings ORDER BY -day")};
  Rows rows;
  EXPECT_TRUE(execute_portal(portal, rows).has_error(ErrorCode::kOutOfMemory));
}

TEST_F(SqlSessionTest, ViewsOfAnEarlierReleaseRunOrFailAlone) {
  run_query("CREATE VIEW stored AS SELECT ''::text AS x");
  const auto store_definition = [&](std::string_view definition) {
    View view = *database_.catalog->views.begin()->second;
    view.definition = definition;
    const CatalogChange change = PutView{std::move(view)};
    database_.catalog = *database_.catalog->apply({&change, 1}, Lsn(database_.catalog->lsn.value + 1));
  };
  store_definition(R"(SELECT 'a' COLLATE "POSIX" AS x WHERE 'a' < 'b' COLLATE "C")");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre("a"));
  store_definition("SELECT concat('1.5 weeks0'::interval, '{1hr30min, 1.5 s 3 ms ago}'::interval[]) AS x");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre("10 days 12:00:00{01:30:00,-00:00:01.503}"));
  store_definition("SELECT concat_ws(' ', 'Jan. 31, 2024'::date, '10:00 Europe/Berlin'::time) AS x");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre("2024-01-31 10:00:00"));
  store_definition("SELECT concat(('1hr' || '30min')::interval, '{1h2m}'::text[]::interval[]) AS x");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre("01:30:00{01:02:00}"));
  store_definition("SELECT json_build_object(ROW(1), 2)::text AS x");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre(R"({"{\"f1\":1}" : 2})"));

  for (const char* definition : {"SELECT '=r/sidedb'::aclitem::text AS x",
                                 R"(SELECT s."?column?"::text AS x FROM (SELECT (SELECT 1::int)) s)"}) {
    store_definition(definition);
    EXPECT_TRUE(run_synchronously(loop_, [&] {
                  return session_->prepare_statement("SELECT x FROM stored", {});
                }).has_error(ErrorCode::kFeatureNotSupported));
    EXPECT_THAT(run_query("SELECT definition FROM pg_views WHERE schemaname = 'public'"),
                ElementsAre(fmt::format(" {};", definition)));
  }
  run_query("CREATE OR REPLACE VIEW stored AS SELECT 'b'::text AS x");
  EXPECT_THAT(run_query("SELECT x FROM stored"), ElementsAre("b"));
}

TEST_F(SqlSessionTest, DefaultOfAnEarlierReleaseMayMixCollations) {
  run_query("CREATE TABLE t (x text DEFAULT now()::text)");
  Table table = *database_.catalog->find_table("t");
  table.columns[0].default_value.expression = R"(('a' COLLATE "C") || ('b' COLLATE "POSIX"))";
  const CatalogChange change = PutTable{std::move(table)};
  database_.catalog = *database_.catalog->apply({&change, 1}, Lsn(database_.catalog->lsn.value + 1));
  EXPECT_THAT(run_query("INSERT INTO t DEFAULT VALUES RETURNING x"), ElementsAre("ab"));
}

TEST_F(SqlSessionTest, OnlyStoredDefinitionsCastTextInTheSpellingOfAnEarlierRelease) {
  run_query("CREATE TABLE t (x interval DEFAULT now() - now(), y text CHECK (y <> ''))");
  Table table = *database_.catalog->find_table("t");
  table.columns[0].default_value.expression = "'1hr30min'::text::interval";
  table.checks[0].expression = "COALESCE(y, '1hr30min')::interval = '90 min'";
  const CatalogChange change = PutTable{std::move(table)};
  database_.catalog = *database_.catalog->apply({&change, 1}, Lsn(database_.catalog->lsn.value + 1));
  EXPECT_THAT(run_query("INSERT INTO t DEFAULT VALUES RETURNING x"), ElementsAre("01:30:00"));

  Portal portal{prepare_statement("ALTER TABLE t ALTER x SET DEFAULT '1hr30min'::text::interval")};
  Rows rows;
  EXPECT_TRUE(execute_portal(portal, rows).has_error(ErrorCode::kFeatureNotSupported));
}

TEST_F(SqlSessionTest, DefaultsAreClassifiedForLoaders) {
  run_query(
      "CREATE TABLE t (a int DEFAULT NULL, b numeric(4,2) DEFAULT 1 + 2, c serial, d timestamptz DEFAULT "
      "current_timestamp, e timestamp DEFAULT now())");
  const std::vector<Column>& columns = database_.catalog->find_table("t")->columns;
  EXPECT_EQ(columns[0].default_value.kind, DefaultKind::kNone);
  EXPECT_EQ(columns[1].default_value.kind, DefaultKind::kConstant);
  EXPECT_EQ(columns[1].default_value.constant_text, "3.00");
  EXPECT_EQ(columns[2].default_value.sequence, database_.catalog->find_sequence("t_c_seq")->id);
  EXPECT_EQ(columns[3].default_value.kind, DefaultKind::kCurrentTimestamp);
  EXPECT_EQ(columns[4].default_value.kind, DefaultKind::kExpression);
}

// The engine grants a lock that has become free, even if its waiter has been interrupted meanwhile.
TEST_F(SqlSessionTest, InterruptedTransactionDoesNotCommitAfterItsDeferredChecks) {
  run_query("CREATE TABLE invoices (booking bigint REFERENCES bookings INITIALLY DEFERRED)");
  for (const char* sql : {"INSERT INTO invoices VALUES (1)", "INSERT INTO bookings VALUES (60, 0, 0)"}) {
    Portal insertion{prepare_statement(sql)};
    Rows rows;
    ASSERT_TRUE(execute_portal(insertion, rows));
    session_->interrupt({ErrorCode::kTransactionTimeout, "transaction timeout"});
    const Status status = run_synchronously(loop_, [&] { return session_->end_implicit_transaction(); });
    session_->clear_interrupt();
    EXPECT_TRUE(status.has_error(ErrorCode::kTransactionTimeout)) << sql;
  }
  EXPECT_THAT(run_query("TABLE invoices"), IsEmpty());
  EXPECT_THAT(run_query("SELECT id FROM bookings"), SizeIs(60));
}

}  // namespace
}  // namespace sidedb
