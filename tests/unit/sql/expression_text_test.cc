#include "sql/parser/expression_text.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

TEST(ExpressionTextTest, AcceptsExactlyOneExpression) {
  EXPECT_TRUE(parse_expression("(a, b) > (1, 2)"));
  for (const std::string_view text : {"", "-- a", "FROM t", "a, b", "a UNION SELECT b", "a; SELECT b"})
    EXPECT_TRUE(parse_expression(text).has_error(ErrorCode::kSyntaxError)) << text;
}

}  // namespace
}  // namespace sidedb
