#include "log_client/append_buffer.h"

#include <gtest/gtest.h>

#include <thread>

#include "entry_builder.h"

namespace sidedb {
namespace {

TEST(AppendBuffer, GroupsRecordsUntilTheyAreTaken) {
  AppendBuffer buffer(Term(3), make_position(1, 100));
  EXPECT_TRUE(buffer.append_record("abc").needs_wakeup);
  EXPECT_FALSE(buffer.append_record("de").needs_wakeup);
  const std::vector<LogEntry> entries = buffer.take_entries().entries;
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].get_start(), make_position(1, 100));
  EXPECT_EQ(entries[0].get_boundary(), make_position(3, 105));
  EXPECT_EQ(entries[0].bytes, "abcde");

  EXPECT_FALSE(buffer.append_record("f").needs_wakeup);
  EXPECT_EQ(buffer.take_entries().entries.at(0).get_start(), make_position(3, 105));
  EXPECT_TRUE(buffer.take_entries().entries.empty());
  EXPECT_TRUE(buffer.append_record("g").needs_wakeup);
}

TEST(AppendBuffer, GivesALargeRecordFragmentsOfItsOwn) {
  AppendBuffer buffer(Term(1), {});
  buffer.append_record("abc");
  const Lsn large_lsn = buffer.append_record(std::string(2 * kMaximumLogEntryBytes + 1, 'x')).lsn;
  const Lsn last_lsn = buffer.append_record("de").lsn;
  std::vector<Lsn> boundary_lsns;
  for (const LogEntry& entry : buffer.take_entries().entries) boundary_lsns.push_back(entry.boundary_lsn);
  EXPECT_EQ(boundary_lsns, (std::vector{Lsn(3), Lsn(3), Lsn(3), large_lsn, last_lsn}));
}

TEST(AppendBuffer, StoresEachRecordAtItsLsnUnderConcurrentAppends) {
  AppendBuffer buffer(Term(1), {});
  std::vector<std::vector<Lsn>> lsns(8);
  const auto make_record = [](size_t thread_index) { return std::string(50 + thread_index, 'a' + thread_index); };
  {
    std::vector<std::jthread> threads;
    threads.reserve(lsns.size());
    for (size_t index = 0; index < lsns.size(); ++index) {
      threads.emplace_back([&, index] {
        for (int i = 0; i < 5000; ++i) lsns[index].push_back(buffer.append_record(make_record(index)).lsn);
      });
    }
  }
  std::string log;
  for (const LogEntry& entry : buffer.take_entries().entries) {
    ASSERT_EQ(entry.start_lsn, Lsn(log.size()));
    ASSERT_LE(entry.bytes.size(), kMaximumLogEntryBytes);
    log += entry.bytes;
  }
  for (size_t index = 0; index < lsns.size(); ++index) {
    const std::string record = make_record(index);
    for (const Lsn lsn : lsns[index]) ASSERT_EQ(log.substr(lsn.value - record.size(), record.size()), record);
  }
}

}  // namespace
}  // namespace sidedb
