// Log records with valid checksums and arbitrary contents, through the parser and Catalog::apply().
#include "catalog/catalog.h"
#include "catalog/log_record.h"
#include "fuzz/mutator.h"
#include "simulation/cluster/workload_schema.h"

namespace sidedb {
namespace {

// Each change is valid if it is applied at the LSN that is its position, from 1.
std::vector<CatalogChange> list_valid_changes() {
  const MapId table(1);
  const MapId other_table(3);
  const SequenceId sequence(10);
  return {StartTerm{Term(1), "primary"},
          PutTable{make_table(0, table), {"a", "b"}, 2},
          PutTable{make_table(1, other_table), {"b", "c"}, 2},
          PutSequence{{.id = sequence, .name = "sequence", .owner_table = table}},
          ReserveSequenceValues{sequence, 100},
          ClaimController{"controller"},
          RecordTime{1'000'000},
          SplitShard{table, ShardId(1), {"d", "m"}},
          ChangeReplicas{table, ShardId(5), Lsn(8), {"a", "b"}, {"c"}},
          ChangeReplicas{table, ShardId(5), Lsn(9), {"a", "c"}, {}, Lsn(9)},
          BeginLoad{"first", {table}},
          BeginLoad{"second", {table, other_table}, ConflictPolicy::kKeepNewer, Lsn(7)},
          SealLoad{LoadId(11), 77, Lsn(12), 5, 6, {{table, "z"}}},
          RecordTime{1'000'000'000'000},
          PublishLoad{LoadId(11), {table}, 77, Lsn(13)},
          AbortLoad{LoadId(12)},
          PutTable{make_table(1, other_table)},
          DropSequence{sequence},
          DropTable{table}};
}

// What the readers of a catalog assume without checking.
void check_invariants(const Catalog& catalog) {
  for (const auto& [id, table] : catalog.tables) {
    for (const MapId map : table->list_maps()) ASSERT_TRUE(catalog.find_map(map) && catalog.find_map(map)->table == id);
  }
  for (const auto& [id, map] : catalog.maps) {
    ASSERT_TRUE(catalog.find_table(map->table));
    std::string previous_end;
    for (const Shard& shard : map->shards) {
      ASSERT_TRUE(!shard.replicas.empty() && !shard.range.is_empty());
      ASSERT_EQ(shard.range.begin, std::exchange(previous_end, shard.range.end));
      ASSERT_EQ(shard.range.end.empty(), &shard == &map->shards.back());
    }
  }
  for (const auto& [id, load] : catalog.open_loads) {
    for (const MapId table : load.begin.tables) ASSERT_TRUE(catalog.find_table(table));
  }
}

Result<CatalogPointer> apply_record(const Catalog& catalog, std::string_view bytes, Lsn lsn) {
  SIDEDB_ASSIGN(const LogRecord record, parse_log_record(bytes));
  MutationReader reader(record.mutations);
  for (Mutation mutation; reader.read_next(mutation);) compute_checksum(mutation.key, compute_checksum(mutation.row));
  SIDEDB_ASSIGN(const std::vector<CatalogChange> changes, parse_catalog_changes(record.catalog_changes));
  return catalog.apply(changes, lsn);
}

class CatalogFuzzTest : public testing::Test, public FuzzTest {
 protected:
  std::string encode_record(CatalogChange change, bool is_mutated) {
    const bool has_mutated_bytes = is_mutated && mutator.draw_integer(3) == 0;
    if (is_mutated && !has_mutated_bytes) mutator.mutate_value(change);
    std::string record;
    begin_log_record(record, {&change, 1});
    append_mutation(record, {MapId(1), VersionKind::kRow, "key", "row"});
    if (has_mutated_bytes) mutator.mutate_bytes(record);
    record.resize(std::max(record.size(), kLogRecordHeaderBytes + sizeof(int64_t) + sizeof(DurablePosition)));
    finish_log_record(record);
    return record;
  }
};

TEST_P(CatalogFuzzTest, AcceptedRecordsKeepTheInvariants) {
  const std::vector<CatalogChange> changes = list_valid_changes();
  for (size_t i = 0; i < 1000 && !HasFailure(); ++i) {
    CatalogPointer catalog = std::make_shared<Catalog>();
    for (size_t position = 0; position < changes.size(); ++position) {
      const bool is_mutated = i > 0 && mutator.draw_integer(6) == 0;
      const CatalogChange& change =
          is_mutated && mutator.draw_integer(4) == 0 ? mutator.draw_element(changes) : changes[position];
      const Result<CatalogPointer> next = apply_record(*catalog, encode_record(change, is_mutated), Lsn(position + 1));
      ASSERT_TRUE(next || i > 0) << "valid change " << position << ": " << next.get_error().message;
      if (next) catalog = *next;
      check_invariants(*catalog);
    }
  }
}

SIDEDB_INSTANTIATE_FUZZ_TEST(CatalogFuzzTest, 2);

TEST(PendingIndexRecordTest, DoesNotTakeAMapThatItsTableUses) {
  Table table = make_table(0, MapId(1));
  table.pending_indexes.push_back(table.indexes.at(0));
  const CatalogChange change = PutTable{table, {"a"}, 1};
  const Result<CatalogPointer> catalog = Catalog().apply({&change, 1}, Lsn(1));
  ASSERT_TRUE(catalog);
  check_invariants(**catalog);
}

// encode_record() cannot produce these sizes, because finish_log_record() needs all fixed fields.
TEST(TruncatedLogRecordTest, IsMalformedDespiteAValidChecksum) {
  constexpr size_t kVersionOffset = 2 * sizeof(uint32_t);
  std::string record;
  begin_log_record(record, {});
  for (record.pop_back(); record.size() > kLogRecordHeaderBytes; record.pop_back()) {
    store_fixed(record.data(), static_cast<uint32_t>(record.size()));
    store_fixed(record.data() + sizeof(uint32_t),
                static_cast<uint32_t>(compute_checksum(record.substr(kVersionOffset))));
    const Result<LogRecord> parsed = parse_log_record(record);
    ASSERT_TRUE(parsed.has_error(ErrorCode::kDataCorrupted)) << record.size();
    EXPECT_TRUE(parsed.get_error().message.ends_with("is malformed")) << parsed.get_error().message;
  }
}

}  // namespace
}  // namespace sidedb
