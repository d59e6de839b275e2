// Logs and checkpoints hold these bytes. If a test here fails, the change breaks stored data: append instead.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "catalog/catalog.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

TEST(StoredBytesTest, CatalogChangesKeepTheirEncoding) {
  const Column column{.id = ColumnId(1),
                      .name = "c",
                      .type = {TypeId::kInteger},
                      .is_not_null = true,
                      .default_value = {DefaultKind::kConstant, "1", "1"},
                      .hints = {.storage = 'x'}};
  const Table table{
      .id = MapId(2),
      .name = "t",
      .columns = {column},
      .primary_key = {{ColumnId(1)}},
      .indexes = {{.id = MapId(3), .name = "i", .columns = {{ColumnId(1), true, true}}, .comment = "c"}},
      .checks = {{.id = ObjectId(4), .name = "k", .expression = "true", .comment = "c"}},
      .foreign_keys = {{.id = ObjectId(5), .name = "f", .on_delete = ReferentialAction::kCascade, .comment = "c"}},
      .replica_identity = 'f'};
  const std::vector<std::pair<CatalogChange, std::string_view>> cases = {
      {StartTerm{Term(1), "p", kClusterVersion1, Lsn(2)}, "0004010170010102"},
      {PutTable{table, {"a"}, 2},
       "01031602017401090101630117010301013101310000000200f00101010100010803016901030101010000010001630000067075626c696"
       "300010604016b047472756500010163010d050166000000006163000000010163000000000000000000cc0101016102"},
      {DropTable{MapId(1)}, "020101"},
      {PutSequence{{.id = SequenceId(1), .name = "s", .cache_size = 2}, SequencePart::kPosition},
       "03020e010173020202feffffffffffffffff010000067075626c6963001402000401"},
      {DropSequence{SequenceId(1)}, "040101"},
      {ReserveSequenceValues{SequenceId(1), 2}, "05020102"},
      {ClaimController{"c"}, "06010163"},
      {SplitShard{MapId(1), ShardId(2), {"k"}}, "0703010201016b"},
      {ChangeReplicas{MapId(1), ShardId(2), Lsn(3), {"a"}, {"b"}, Lsn(4)}, "080601020301016101016204"},
      {RecordTime{1}, "090102"},
      {BeginLoad{"l", {MapId(1)}, ConflictPolicy::kKeepNewer, Lsn(3), 4, LoadMode::kUpdate, 5, Term(6), "z", 7, true},
       "0a0b016c0101020304010506017a010e01"},
      {SealLoad{LoadId(1), 2, Lsn(3), 4, 5, {{MapId(6), "k"}}, LoadIdentity{7, 8, 9}},
       "0b0701020304050106016b0103070809"},
      {PublishLoad{LoadId(1), {MapId(2)}, 3, Lsn(4), true}, "0c05010102030401"},
      {AbortLoad{LoadId(1)}, "0d0101"},
      {PutSchema{{ObjectId(1), "s", "c"}}, "0e01030101730163"},
      {DropSchema{"s"}, "0f010173"},
      {PutView{{ObjectId(1), "s", "v", "q", {}, {{"s", "t", ObjectId(2), {{ColumnId(3), "c", true}}}}, "c"}},
       "1001070101730176017100010401730174020103030163010163"},
      {DropView{ObjectId(1)}, "110101"},
      {PutMember{{"n", MemberState::kDraining, Role::kScanWorker, "h", 2, "z", "d", {"i"}, {{"s", 3}}, Lsn(4)}},
       "12010a016e0107016802017a01640101690101730304"},
      {ResumeLoad{LoadId(1), 2, 3}, "1303010203"},
      {ChangeAccess{}, "1400"},
      {RaiseClusterVersion{kClusterVersion1}, "150101"}};
  for (const auto& [change, expected_hex] : cases) EXPECT_EQ(absl::BytesToHexString(serialize(change)), expected_hex);
}

TEST(StoredBytesTest, TheClusterVersionNeverFalls) {
  const std::vector<CatalogChange> changes = {RaiseClusterVersion{ClusterVersion(2)},
                                              StartTerm{Term(1), "p", kClusterVersion1}};
  const CatalogPointer catalog = *Catalog().apply(changes, Lsn(1));
  EXPECT_EQ(deserialize<Catalog>(serialize(*catalog))->cluster_version, ClusterVersion(2));
}

}  // namespace
}  // namespace sidedb
