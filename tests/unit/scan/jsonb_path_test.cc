#include <gtest/gtest.h>

#include "duckdb_adapter/jsonb_path.h"

namespace sidedb {
namespace {

TEST(JsonbPath, IgnoresSeparatorsInStringsAndNestedValues) {
  constexpr std::string_view kDocument = R"({"a\"}, ": [1, {"b": ": ]"}, "\\"], "b": 1.50})";
  EXPECT_EQ(find_jsonb_field(kDocument, "b"), "1.50");
  EXPECT_EQ(find_jsonb_field(kDocument, "a"), std::nullopt);
  const std::string_view array = *find_jsonb_field(kDocument, "a\"}, ");
  EXPECT_EQ(find_jsonb_element(array, 1), R"({"b": ": ]"})");
  EXPECT_EQ(convert_jsonb_to_text(*find_jsonb_element(array, -1)), "\\");
  EXPECT_EQ(find_jsonb_element(array, 3), std::nullopt);
  EXPECT_EQ(find_jsonb_element(array, -4), std::nullopt);
  EXPECT_EQ(find_jsonb_element("[]", 0), std::nullopt);
  EXPECT_EQ(find_jsonb_field(array, "b"), std::nullopt);
}

}  // namespace
}  // namespace sidedb
