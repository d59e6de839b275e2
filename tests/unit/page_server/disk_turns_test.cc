#include "page_server/disk_turns.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

constexpr TimePoint kStart(1h);

ScanRange make_scan(uint64_t id, uint32_t column) {
  return {.map = MapId(1), .request = {.columns = {ColumnId(column)}}, .scan_id = id};
}

void read_batch(DiskTurns& turns, const ScanRange& scan, Duration duration) {
  DiskTurns::Ticket ticket(turns, scan, kStart - duration);
  ASSERT_TRUE(ticket.try_start_read(kStart - duration));
  ticket.finish_read(kStart);
  turns.record_batch(scan, /*is_behind=*/false, kStart);
}

TEST(DiskTurnsTest, DeferredScanKeepsItsPositionBehindTheReader) {
  DiskTurns turns;
  const ScanRange scans[] = {make_scan(1, 1), make_scan(2, 1), make_scan(3, 1)};
  std::optional<DiskTurns::Ticket> deferred(std::in_place, turns, scans[0], kStart);
  deferred.reset();
  std::optional<DiskTurns::Ticket> reader(std::in_place, turns, scans[1], kStart + 1ms);
  ASSERT_TRUE(reader->try_start_read(kStart + 1ms));
  DiskTurns::Ticket latest(turns, scans[2], kStart + 2ms);
  deferred.emplace(turns, scans[0], kStart + 3ms);
  EXPECT_FALSE(deferred->try_start_read(kStart + 3ms));
  reader.reset();
  EXPECT_FALSE(latest.try_start_read(kStart + 4ms));
  EXPECT_TRUE(deferred->try_start_read(kStart + 4ms));
}

TEST(DiskTurnsTest, ReadWaitsOneReadTimePerScanThatIsBehindOnItsColumns) {
  DiskTurns turns;
  const ScanRange leader = make_scan(1, 1);
  read_batch(turns, leader, 10ms);
  for (const ScanRange& scan : {make_scan(2, 1), make_scan(3, 1), make_scan(4, 1), make_scan(5, 2)}) {
    turns.record_batch(scan, /*is_behind=*/true, kStart);
  }
  DiskTurns::Ticket ticket(turns, leader, kStart);
  EXPECT_FALSE(ticket.try_start_read(kStart + 29ms));
  turns.record_batch(make_scan(2, 1), /*is_behind=*/false, kStart + 29ms);
  EXPECT_TRUE(ticket.try_start_read(kStart + 29ms));
}

TEST(DiskTurnsTest, PauseIsBounded) {
  DiskTurns turns;
  const ScanRange leader = make_scan(1, 1);
  read_batch(turns, leader, 1min);
  turns.record_batch(make_scan(2, 1), /*is_behind=*/true, kStart);
  DiskTurns::Ticket ticket(turns, leader, kStart);
  EXPECT_FALSE(ticket.try_start_read(kStart + DiskTurns::kMaximumPause - 1ms));
  EXPECT_TRUE(ticket.try_start_read(kStart + DiskTurns::kMaximumPause));
}

}  // namespace
}  // namespace sidedb
