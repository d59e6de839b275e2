// Writes that arrive late or at the same time, in an archive in a directory.
#include <gmock/gmock.h>

#include <filesystem>
#include <thread>

#include "archive/checkpoints.h"
#include "archive/log_replay.h"
#include "archive/restore_point.h"
#include "runtime/system_environment.h"

namespace sidedb {
namespace {

constexpr MapId kTable{1};

class ArchiveWritersTest : public testing::Test {
 protected:
  ~ArchiveWritersTest() override {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  // Blocking calls need a thread of the environment.
  void run_in_environment(const std::function<void()>& function) {
    run_synchronously(environment_->create_event_loop("test", Priority::kForeground), [&]() -> Task<Ok> {
      function();
      co_return Ok{};
    });
  }

  LayerId write_layer(Lsn lsn, LayerKind kind, const std::vector<std::string>& keys) {
    const LayerId layer{lsn, kTable, kind};
    LayerWriter writer(timeline_.archive, timeline_.format_layer_directory(layer));
    for (const std::string& key : keys) EXPECT_TRUE(writer.add_entry({lsn, VersionKind::kRow, key, "row"}));
    EXPECT_TRUE(write_layer_index(timeline_, layer, {writer.finish_slice()->blocks}));
    return layer;
  }

  // A table with the keys a, b, c and d in four layers, a checkpoint at LSN 35, and an empty log up to LSN 50.
  CheckpointName write_base() {
    const auto catalog = std::make_shared<Catalog>();
    catalog->tables[kTable] = std::make_shared<Table>();
    ArchiveState state{{Lsn(35), 1}, catalog};
    state.layers[kTable] = {{write_layer(Lsn(10), LayerKind::kFull, {"a"})},
                            {write_layer(Lsn(20), LayerKind::kLoad, {"b"})},
                            {write_layer(Lsn(30), LayerKind::kLoad, {"c"})},
                            {write_layer(Lsn(35), LayerKind::kLoad, {"d"})}};
    const CheckpointName name{state.position};
    EXPECT_TRUE(timeline_.archive.write_value(timeline_.format_name(name), state));
    EXPECT_TRUE(
        timeline_.archive.write_value(timeline_.format_name(ChunkName{Lsn(35), Lsn(50)}), LogChunk{Lsn(35), Lsn(50)}));
    EXPECT_TRUE(timeline_.write_head({state.position, {Lsn(50), 2}}));
    return name;
  }

  // The keys at lsn, or the message of the error.
  std::string read_keys(Lsn lsn) {
    const Result<std::vector<LayerSlice>> slices = read_restore_point(timeline_, lsn, {})->list_slices(kTable);
    if (!slices) return slices.get_error().message;
    std::string keys;
    EXPECT_TRUE(merge_slices(timeline_.archive, *slices, {}, [&](const LayerEntry& entry) -> Status {
      keys += entry.key;
      return Ok{};
    }));
    return keys;
  }

  const std::unique_ptr<SystemEnvironment> environment_ = SystemEnvironment::create();
  const std::string path_ = fmt::format("{}sidedb-archive-{}", testing::TempDir(), environment_->draw_random());
  const Timeline timeline_{Archive(*open_object_store("file://" + path_, *environment_), path_), TimelineId(1)};
};

TEST_F(ArchiveWritersTest, LateCheckpointKeepsTheLayersOfItsRepetition) {
  run_in_environment([&] {
    const CheckpointName base = write_base();
    const LayerId full = write_layer(Lsn(25), LayerKind::kFull, {"a", "b"});
    const CheckpointName repetition = write_checkpoint(timeline_, base, Lsn(40), {}, kUnlimitedTime)->name;
    ASSERT_TRUE(write_checkpoint(timeline_, repetition, Lsn(50), {}, kUnlimitedTime));
    ASSERT_TRUE(write_checkpoint(timeline_, base, Lsn(40), {&full, 1}, kUnlimitedTime));
    EXPECT_EQ(read_keys(Lsn(40)), "abcd");
    EXPECT_EQ(read_keys(Lsn(50)), "abcd");
  });
}

// Such a head has no segments and no steps.
TEST_F(ArchiveWritersTest, TimeThatTheClockRepeatedUnderAnEarlierReleaseIsRefused) {
  run_in_environment([&] {
    constexpr int64_t kSecond = 1'000'000;
    const ArchivePosition first = write_base().position;
    const auto write_records = [&](Lsn begin_lsn, std::vector<ArchivedRecord> records, int64_t last_time) {
      const Lsn end_lsn = records.back().lsn;
      ASSERT_TRUE(timeline_.archive.write_value(timeline_.format_name(ChunkName{begin_lsn, end_lsn}),
                                                LogChunk{begin_lsn, end_lsn, std::move(records)}));
      ASSERT_TRUE(timeline_.write_head({first, {end_lsn, last_time}}));
    };
    const auto find_hint = [&](int64_t time) {
      const auto timeline = find_timeline(timeline_.archive, {.unix_microseconds = time});
      return timeline ? "no error" : timeline.get_error().hint;
    };
    write_records(Lsn(50), {{Lsn(60), 10 * kSecond}, {Lsn(70), 3600 * kSecond}}, 20 * kSecond);
    EXPECT_THAT(find_hint(15 * kSecond), testing::HasSubstr("at LSN 60 and at LSN 70."));
    write_records(Lsn(70), {{Lsn(80), 30 * kSecond}, {Lsn(90), 50 * kSecond}, {Lsn(99), 3700 * kSecond}},
                  3800 * kSecond);
    EXPECT_EQ(find_hint(5 * kSecond), "no error");
    EXPECT_THAT(find_hint(15 * kSecond), testing::HasSubstr("at LSN 60 and at LSN 79."));
    EXPECT_THAT(find_hint(40 * kSecond), testing::HasSubstr("at LSN 60 and at LSN 80."));
    EXPECT_EQ(find_hint(3650 * kSecond), "no error");
  });
}

TEST_F(ArchiveWritersTest, OneOfSeveralClustersClaimsTheArchive) {
  std::atomic<int> owner_count = 0;
  {
    std::vector<std::jthread> threads;
    for (uint64_t id = 1; id <= 8; ++id)
      threads.emplace_back([&, id] { owner_count += timeline_.archive.claim_for_cluster(ClusterId(id)) ? 1 : 0; });
  }
  EXPECT_EQ(owner_count, 1);
}

}  // namespace
}  // namespace sidedb
