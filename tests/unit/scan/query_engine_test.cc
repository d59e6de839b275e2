// Runs queries on real segments, without a cluster.
#include "duckdb_adapter/query_engine.h"

#include <future>
#include <random>

#include "pgwire/message_io.h"
#include "types/key_encoding.h"
#include "unit/storage/storage_fixture.h"

namespace sidedb {
namespace {

#ifdef __SANITIZE_THREAD__  // it cannot see DuckDB hand a task to another thread
constexpr uint64_t kThreadCount = 1;
#else
constexpr uint64_t kThreadCount = 3;
#endif

using Rows = std::vector<std::string>;

std::string encode_key(int64_t id) {
  std::string key;
  append_key_part(key, {{TypeId::kBigint}}, Cell::make_integer(id));
  return key;
}

// The table items (id bigint PRIMARY KEY, amount integer, category text, address text).
class ViewSource : public TableSource {
 public:
  ViewSource() {
    catalog_.tables[MapId(1)] = std::make_shared<Table>(Table{MapId(1),
                                                              "items",
                                                              {{ColumnId(1), "id", {TypeId::kBigint}},
                                                               {ColumnId(2), "amount", {TypeId::kInteger}},
                                                               {ColumnId(3), "category", {TypeId::kText}},
                                                               {ColumnId(4), "address", {TypeId::kText}}},
                                                              {{ColumnId(1)}}});
  }

  Lsn get_lsn() const override { return Lsn::get_maximum(); }
  const Catalog& get_catalog() const override { return catalog_; }
  uint64_t estimate_row_count(MapId /*table*/) const override { return 1000; }

  std::unique_ptr<BatchStream> start_scan(TableScan scan) const override {
    ScanRequest& request = scan.request;
    request.lsn = get_lsn();
    request.target_bytes = 32 << 10;
    last_request = request;
    auto stream = std::make_unique<Stream>(*this);
    for (bool is_done = request.range.is_empty(); !is_done;) {
      ScanResponse response = *scan_range(view, request);
      stream->batches.push_back(*ScanBatch::parse_bytes(std::move(response.batch)));
      is_done = response.resume_key.empty();
      request.range.begin = response.resume_key;
    }
    return stream;
  }

  ShardView view;
  // What a stream returns after its batches; nullopt for a page server that does not answer.
  std::optional<Result<ScanBatchPointer>> stream_end = ScanBatchPointer();
  mutable ScanRequest last_request;
  mutable std::atomic<bool> has_reached_end = false;

 private:
  struct Stream : BatchStream {
    explicit Stream(const ViewSource& owner) : source(owner) {}

    std::optional<Result<ScanBatchPointer>> read_batch(Duration /*timeout*/) override {
      if (const size_t index = next_index++; index < batches.size()) return batches[index];
      source.has_reached_end = true;
      source.has_reached_end.notify_all();
      return source.stream_end;
    }

    const ViewSource& source;
    std::vector<ScanBatchPointer> batches;
    std::atomic<size_t> next_index = 0;
  };

  Catalog catalog_;
};

struct Item {
  std::optional<int64_t> amount;
  std::optional<std::string> category;
  std::string address;
};

class QueryEngineTest : public StorageTest {
 public:
  // Adds a run that replaces a random third of the rows. Each run has other dictionaries.
  void add_run(uint64_t lsn, int category_count) {
    std::vector<KeyedVersion> versions;
    for (int64_t id = -10'000; id < 20'000; ++id) {
      if (random() % 3 != 0) continue;
      Item& item = items[id] = {.address = make_address(random())};
      if (random() % 10 != 0) item.amount = static_cast<int64_t>(random() % 1000) - 500;
      if (random() % 10 != 0) item.category = fmt::format("long category {}", random() % category_count);
      const std::string row = make_row(
          {Cell::make_integer(id), item.amount ? Cell::make_integer(*item.amount) : Cell::make_null(),
           item.category ? Cell::make_bytes(*item.category) : Cell::make_null(), Cell::make_bytes(item.address)});
      versions.push_back({encode_key(id), {VersionKind::kRow, make_stamp(lsn), row}});
    }
    source->view.runs.push_back(build_run(versions));
  }

  std::unique_ptr<Query> create_query(const std::string& sql) const {
    return engine->create_query({*ParseTree::parse(sql), source});
  }

  // The first column of the result, fetched row_limit rows at a time.
  static Result<Rows> fetch_column_in_order(Query& query, uint64_t row_limit) {
    SIDEDB_ASSIGN(const QueryDescription description, query.describe({}));
    SIDEDB_TRY(query.start({}, {}));
    const std::vector<WireFormat> formats(description.columns.size());
    Rows rows;
    for (bool is_last = false; !is_last;) {
      SIDEDB_ASSIGN(const EncodedRows encoded, query.fetch_rows({description.columns, formats}, row_limit));
      EXPECT_LE(encoded.row_count, row_limit);
      is_last = encoded.is_last;
      for (ByteReader reader(encoded.messages); !reader.is_at_end();) {
        reader.read_bytes(kMessageHeaderBytes + sizeof(int16_t));
        rows.emplace_back(reader.read_bytes(load_big_endian<uint32_t>(reader.read_bytes(sizeof(uint32_t)).data())));
      }
    }
    return rows;
  }

  // The same, sorted.
  static Result<Rows> fetch_column(Query& query, uint64_t row_limit = UINT64_MAX) {
    SIDEDB_ASSIGN(Rows rows, fetch_column_in_order(query, row_limit));
    std::ranges::sort(rows);
    return rows;
  }

  void expect_filtered_rows(const std::string& condition, absl::FunctionRef<bool(int64_t, const Item&)> is_expected) {
    Rows expected;
    for (const auto& [id, item] : items) {
      if (!is_expected(id, item)) continue;
      expected.push_back(
          fmt::format("{}|{}|{}|{}", id, item.amount.value_or(999), item.category.value_or("-"), item.address));
    }
    std::ranges::sort(expected);
    const std::string sql =
        "SELECT id || '|' || coalesce(amount, 999) || '|' || coalesce(category, '-') || '|' || address FROM items "
        "WHERE ";
    EXPECT_TRUE(*fetch_column(*create_query(sql + condition), 777) == expected) << condition;
  }

  std::mt19937_64 random{1};
  std::map<int64_t, Item> items;
  std::shared_ptr<ViewSource> source = std::make_shared<ViewSource>();
  std::unique_ptr<QueryEngine> engine = *QueryEngine::create({kThreadCount, 256 << 20, testing::TempDir()});
};

TEST_F(QueryEngineTest, FiltersMatchTheModelOnOverlappingRuns) {
  for (const int category_count : {5, 40, 2500}) {
    add_run(category_count, category_count);
    expect_filtered_rows("true", [](int64_t, const Item&) { return true; });
    expect_filtered_rows("category IS NULL", [](int64_t, const Item& item) { return !item.category; });
    for (int i = 0; i < 4; ++i) {
      const int64_t id_limit = static_cast<int64_t>(random() % 30'000) - 10'000;
      const int64_t amount_limit = static_cast<int64_t>(random() % 1000) - 500;
      const std::string category = fmt::format("long category {}", random() % 5);
      const std::string digit = std::to_string(random() % 10);
      expect_filtered_rows(
          fmt::format("id > {} AND amount <= {} AND category <> '{}'", id_limit, amount_limit, category),
          [&](int64_t id, const Item& item) {
            return id > id_limit && item.amount && item.amount <= amount_limit && item.category &&
                   item.category != category;
          });
      expect_filtered_rows(
          fmt::format("id < {} AND address LIKE '%{}%' AND category >= '{}'", id_limit, digit, category),
          [&](int64_t id, const Item& item) {
            return id < id_limit && item.address.find(digit) != std::string::npos && item.category >= category;
          });
    }
  }
}

// GROUPING SETS are not rewritten, so they give DuckDB's own answer. The wider groupings overflow the dictionary.
TEST_F(QueryEngineTest, PartialAggregationDoesNotChangeResults) {
  for (uint64_t lsn = 1; lsn <= 5; ++lsn) add_run(lsn, lsn == 2 ? 2500 : 7);
  // With the lower memory limit, the tables of groups overflow.
  for (const uint64_t memory_bytes : {1 << 30, 32 << 20}) {
    engine = *QueryEngine::create({1, memory_bytes, testing::TempDir()});
    for (const std::string_view groups :
         {"category", "address", "nullif(id / 2, 9000)::text", "substr(address, 1, (id % 40 + 40)::int % 40)",
          "category, amount / 100", "amount > 0, category", "address, category", "id", "id / 4, category", "amount",
          "id % 1000 * 1000000007", "id / 9000, category, amount IS NULL, substr(address, 1, 1)"}) {
      const auto list_groups = [&](const std::string& grouping) {
        return *fetch_column(
            *create_query(fmt::format("SELECT concat_ws('|', {0}, count(*), count(category), sum(amount), avg(id), "
                                      "min(amount)) FROM items GROUP BY {1} HAVING count(*) < 20000",
                                      groups, grouping)));
      };
      // DuckDB alone aggregates several grouping sets.
      const Rows expected = list_groups(fmt::format("GROUPING SETS (({}), ())", groups));
      EXPECT_GT(expected.size(), 7);
      EXPECT_TRUE(list_groups(std::string(groups)) == expected) << groups;
    }
  }
}

TEST_F(QueryEngineTest, PushedDownStringFiltersMatchTheModel) {
  add_run(1, 5);
  add_run(2, 2500);
  const auto check_filter = [&](const std::string& condition, auto is_match) {
    Rows expected;
    for (const auto& [id, item] : items) {
      if (is_match(item)) expected.push_back(std::to_string(id));
    }
    std::ranges::sort(expected);
    EXPECT_TRUE(*fetch_column(*create_query("SELECT id FROM items WHERE " + condition)) == expected) << condition;
  };
  const std::string address = items.begin()->second.address;
  // The last pattern occurs across the boundary of adjacent strings.
  for (const std::string& pattern :
       {address.substr(1, 1), address.substr(0, 7), address, address.substr(address.size() - 3) + "1"}) {
    check_filter("address LIKE '%" + pattern + "%'",
                 [&](const auto& item) { return item.address.find(pattern) != std::string::npos; });
    check_filter("address LIKE '%" + pattern + "'", [&](const auto& item) { return item.address.ends_with(pattern); });
  }
  check_filter("address > '" + address + "'", [&](const auto& item) { return item.address > address; });
  check_filter("address <= '" + address + "'", [&](const auto& item) { return item.address <= address; });
  check_filter("category LIKE '%12%'",
               [](const auto& item) { return item.category.value_or("").find("12") != std::string::npos; });
}

TEST_F(QueryEngineTest, GroupsMatchTheModelAcrossDictionaries) {
  add_run(1, 5);
  add_run(2, 40);
  std::map<std::string, int64_t> sums;
  for (const auto& [id, item] : items) sums[item.category.value_or("-")] += id;
  Rows expected;
  for (const auto& [category, sum] : sums) expected.push_back(fmt::format("{}|{}", category, sum));
  std::ranges::sort(expected);
  EXPECT_EQ(
      *fetch_column(*create_query("SELECT coalesce(category, '-') || '|' || sum(id) FROM items GROUP BY category")),
      expected);
}

// The empty grouping set gives the outer aggregate a constant vector of one row. See third_party/duckdb.
TEST_F(QueryEngineTest, ConstantKeyDoesNotDuplicateLaterGroups) {
  add_run(1, 40);
  const std::string sql =
      "SELECT count(*) FROM (SELECT amount FROM items GROUP BY GROUPING SETS ((), (amount, category)) UNION SELECT "
      "amount FROM items) t";
  const Rows expected = *fetch_column(*create_query("SELECT count(DISTINCT amount) + 1 FROM items"));
  for (int i = 0; i < 20; ++i) ASSERT_EQ(*fetch_column(*create_query(sql)), expected);
}

TEST_F(QueryEngineTest, RequestsOnlyTheNeededColumnsAndKeys) {
  ASSERT_TRUE(fetch_column(*create_query("SELECT category FROM items WHERE id > 5 AND id <= 9")));
  EXPECT_THAT(source->last_request.columns, testing::UnorderedElementsAre(ColumnId(1), ColumnId(3)));
  EXPECT_EQ(source->last_request.range, (KeyRange{encode_key(6), encode_key(10)}));

  ASSERT_TRUE(fetch_column(*create_query("SELECT id FROM items WHERE category = 'a'")));
  ASSERT_EQ(source->last_request.bounds.size(), 1);
  EXPECT_EQ(source->last_request.bounds[0].minimum, ColumnBounds::Bound("a"));
  EXPECT_EQ(source->last_request.bounds[0].maximum, ColumnBounds::Bound("a"));

  ASSERT_TRUE(fetch_column(*create_query("SELECT count(*) FROM items")));
  EXPECT_THAT(source->last_request.columns, testing::IsEmpty());
}

TEST_F(QueryEngineTest, ScanErrorKeepsItsCodeAndText) {
  add_run(1, 5);
  source->stream_end = Error{ErrorCode::kSnapshotTooOld, "history is \"gone\"", "detail", "hint"};
  for (const char* sql : {"SELECT count(*) FROM items", "SELECT address FROM items"}) {
    const Result<Rows> rows = fetch_column(*create_query(sql));
    ASSERT_TRUE(rows.has_error(ErrorCode::kSnapshotTooOld)) << sql;
    EXPECT_EQ(rows.get_error().message, "history is \"gone\"");
    EXPECT_EQ(rows.get_error().hint, "hint");
  }
}

TEST_F(QueryEngineTest, InterruptEndsTheWaitForBatches) {
  source->stream_end = std::nullopt;
  const std::unique_ptr<Query> query = create_query("SELECT count(*) FROM items");
  std::future<Result<Rows>> rows = std::async(std::launch::async, [&] { return fetch_column(*query); });
  source->has_reached_end.wait(false);
  query->interrupt({ErrorCode::kAdminShutdown, "terminated"});
  EXPECT_TRUE(rows.get().has_error(ErrorCode::kAdminShutdown));
}

// Every 20,000th row is larger than a slice of the encoder.
TEST_F(QueryEngineTest, LargeResultKeepsItsOrder) {
  constexpr int kRowCount = 100'000;
  Rows expected;
  for (int n = kRowCount; n > 0; --n)
    expected.push_back(std::string(n % 20'000 == 0 ? 600'000 : n % 90, 'x') + std::to_string(n));
  const std::string sql = fmt::format(
      "SELECT repeat('x', CASE WHEN n % 20000 = 0 THEN 600000 ELSE n % 90 END) || n FROM generate_series(1, {}) n "
      "ORDER BY n DESC",
      kRowCount);
  for (const uint64_t row_limit : {UINT64_MAX, uint64_t{30'001}, uint64_t{100}})
    EXPECT_TRUE(*fetch_column_in_order(*create_query(sql), row_limit) == expected) << row_limit;
}

TEST_F(QueryEngineTest, ChecksNestedQueries) {
  const auto describe_query = [&](const std::string& sql) { return create_query(sql)->describe({}); };
  EXPECT_EQ(
      describe_query("SELECT (SELECT 1 FROM items) FROM items a JOIN public.items USING (id)")->table_reference_count,
      3);
  for (const char* sql : {"CREATE VIEW items AS SELECT 1", "EXPLAIN ANALYZE DELETE FROM items",
                          "SELECT 1 UNION SELECT 1 FROM (SELECT FROM items FOR SHARE) locked"}) {
    EXPECT_TRUE(describe_query(sql).has_error(ErrorCode::kReadOnlySqlTransaction)) << sql;
  }
  for (const char* sql : {"SELECT sum(id) OVER (ORDER BY getenv('X')) FROM items", "SELECT * FROM duckdb_settings()"}) {
    EXPECT_TRUE(describe_query(sql).has_error(ErrorCode::kUndefinedFunction)) << sql;
  }
  EXPECT_TRUE(
      describe_query("SELECT 1 WHERE EXISTS (TABLE pg_catalog.pg_class)").has_error(ErrorCode::kFeatureNotSupported));
}

TEST_F(QueryEngineTest, CountsEveryRowWhenThePartialGroupTableIsEnlarged) {
  // With the fixture's memory limit, the table is never enlarged.
  const std::string sql =
      "SELECT count(*) || '|' || sum(n) || '|' || sum(n * k) FROM (SELECT i::bigint * i % 2147483647 % 600011 AS k, "
      "count(*) AS n FROM generate_series(1, 1500000) AS numbers(i) GROUP BY 1) AS groups";
  const Rows expected = *fetch_column(*create_query(sql));
  EXPECT_THAT(expected, testing::ElementsAre(testing::HasSubstr("|1500000|")));
  engine = *QueryEngine::create({kThreadCount, uint64_t{4} << 30, testing::TempDir()});
  EXPECT_EQ(*fetch_column(*create_query(sql)), expected);
}

}  // namespace
}  // namespace sidedb
