#include "sql/parser/query_templates.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

TEST(QueryTemplatesTest, GivesTheLexersResultForEveryPairOfLiterals) {
  constexpr std::string_view kLiterals[] = {"1",        "007",     "3000000000", "99999999999999999999",
                                            "2.50",     "2.",      ".5",         "-1",
                                            "1e5",      "0x1F",    "1_000",      "''",
                                            "'a 1'",    "'it''s'", "'\\'",       "E'\\''",
                                            "'a'\n'b'", "'open",   "$1",         "$$1$$",
                                            "1 -- '",   "1::int",  "NULL"};
  constexpr std::string_view kFormats[] = {"UPDATE t1 SET a = {} WHERE b = {}",
                                           "SELECT a FROM t WHERE a ={}AND{}< b",
                                           "SELECT a, {} FROM t WHERE a = {} ORDER BY 2",
                                           "SELECT a FROM t /* = {} */ WHERE a = {}",
                                           "SELECT \"a = {}\" FROM t WHERE a IN (0, {}.x)",
                                           "INSERT INTO t VALUES ({}, f({}))"};
  for (const std::string_view format : kFormats) {
    for (const std::string_view learned : kLiterals) {
      for (const std::string_view first : kLiterals) {
        QueryTemplates templates;
        templates.parameterize_query(fmt::format(fmt::runtime(format), learned, learned));
        for (const std::string_view second : {learned, first}) {
          const std::string query = fmt::format(fmt::runtime(format), first, second);
          ASSERT_TRUE(templates.parameterize_query(query) == extract_literals(query)) << query << " after " << learned;
        }
      }
    }
  }
}

TEST(QueryTemplatesTest, KeepsOneTemplatePerTextAndBoundsTheirNumber) {
  QueryTemplates templates;
  for (int i = 0; i < 100; ++i)
    templates.parameterize_query(fmt::format("DELETE FROM t WHERE a = {0} OR b = '{0}'", i));
  EXPECT_EQ(templates.get_template_count(), 1);
  for (size_t i = 0; i < 1000; ++i) templates.parameterize_query("DELETE FROM t WHERE a = 1" + std::string(i, ' '));
  EXPECT_LE(templates.get_template_count(), 256);
}

}  // namespace
}  // namespace sidedb
