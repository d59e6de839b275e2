#include "duckdb_adapter/query_resources.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <duckdb/main/database.hpp>

#include "runtime/memory_pressure.h"

namespace sidedb {
namespace {

TEST(QueryResourcesTest, UncountedResidentMemoryRequiresEviction) {
  constexpr uint64_t kMemoryBytes = 64 << 20;
  constexpr uint64_t kBlockBytes = 120 << 20;
  constexpr uint64_t kUncountedBytes = 400 << 20;
  duckdb::DBConfig config;
  config.options.maximum_memory = kMemoryBytes;
  config.options.maximum_threads = 1;
  limit_query_resources(config, {.memory_bytes = kMemoryBytes, .cache_bytes = read_anonymous_resident_bytes()});
  const duckdb::DuckDB database(nullptr, &config);
  const duckdb::AllocatedData block = duckdb::Allocator::Get(*database.instance).Allocate(kBlockBytes);
  EXPECT_FALSE(set_other_memory(*database.instance, 0));
  void* const pages =
      mmap(nullptr, kUncountedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  ASSERT_NE(pages, MAP_FAILED);
  EXPECT_TRUE(set_other_memory(*database.instance, 0));
  munmap(pages, kUncountedBytes);
  EXPECT_FALSE(set_other_memory(*database.instance, 0));
}

}  // namespace
}  // namespace sidedb
