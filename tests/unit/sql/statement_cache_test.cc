#include "sql/statement_cache.h"

#include <gtest/gtest.h>

#include "sql/session/sql_statement.h"

namespace sidedb {
namespace {

constexpr uint64_t kStatementBytes = uint64_t{1} << 20;

TEST(StatementCacheTest, EvictsByTheSizeOfStatements) {
  StatementCache cache;
  for (int i = 0; i < 100; ++i) {
    cache.insert_statement(std::to_string(i), std::make_shared<SqlStatement>(), kStatementBytes);
    EXPECT_NE(cache.find_statement("0"), nullptr);
  }
  EXPECT_EQ(cache.find_statement("50"), nullptr);
  EXPECT_NE(cache.find_statement("90"), nullptr);
}

TEST(StatementCacheTest, IgnoresAStatementThatWouldTakeMostOfItsShare) {
  StatementCache cache(32);
  cache.insert_statement("large", std::make_shared<SqlStatement>(), kStatementBytes);
  EXPECT_EQ(cache.find_statement("large"), nullptr);
}

}  // namespace
}  // namespace sidedb
