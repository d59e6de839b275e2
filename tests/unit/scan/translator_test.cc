#include <gtest/gtest.h>

#include "duckdb_adapter/jsonb_path.h"
#include "duckdb_adapter/query_translator.h"

namespace sidedb {
namespace {

Result<TranslatedQuery> translate_text(const std::string& sql) {
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(sql));
  return translate_query(sql, *tree);
}

TEST(QueryTranslator, NamesOutputColumnsAtTheEndOfTheirExpressions) {
  EXPECT_EQ(translate_text("SELECT count(*), a, t.order + 1, 1 IS DISTINCT FROM b /* c */ FROM t ORDER BY 1")->sql,
            R"(SELECT "count" ( * ) AS "count" , "a" , "t" . order + 1 AS "?column?" , )"
            R"(1 IS DISTINCT FROM "b" AS "?column?" FROM "t" ORDER BY 1 )");
}

TEST(QueryTranslator, ReplacesWholeTypeNames) {
  EXPECT_EQ(translate_text("SELECT a::timestamp(3) with time zone AT TIME ZONE 'UTC' AS b")->sql,
            R"(SELECT "a" :: "sidedb_type 1184 3"       AT TIME ZONE 'UTC' AS "b" )");
  EXPECT_EQ(parse_translated_type_name("sidedb_type 1184 3"), (SqlType{TypeId::kTimestampTz, 3}));
  EXPECT_EQ(parse_translated_type_name("timestamp"), std::nullopt);
}

TEST(QueryTranslator, CountsTableReferences) {
  EXPECT_EQ(translate_text("SELECT (SELECT 1 FROM a) FROM b JOIN public.c USING (id)")->table_reference_count, 3);
}

TEST(QueryTranslator, ChecksNestedQueries) {
  EXPECT_TRUE(
      translate_text("SELECT 1 UNION (SELECT 1 FROM t FOR SHARE)").has_error(ErrorCode::kReadOnlySqlTransaction));
  EXPECT_TRUE(
      translate_text("SELECT sum(a) OVER (ORDER BY getenv('X')) FROM t").has_error(ErrorCode::kFeatureNotSupported));
  EXPECT_TRUE(
      translate_text("SELECT 1 WHERE EXISTS (TABLE pg_catalog.pg_class)").has_error(ErrorCode::kFeatureNotSupported));
}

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
