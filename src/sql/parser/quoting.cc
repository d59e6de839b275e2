#include "sql/parser/quoting.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace sidedb {
namespace {

// The keywords of PostgreSQL 17 that cannot be names everywhere.
constexpr std::string_view kRestrictedKeywords =
    "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case "
    "cast char character check coalesce collate collation column concurrently constraint create cross current_catalog "
    "current_date current_role current_schema current_time current_timestamp current_user dec decimal default "
    "deferrable desc distinct do else end except exists extract false fetch float for foreign freeze from full grant "
    "greatest group grouping having ilike in initially inner inout int integer intersect interval into is isnull join "
    "json json_array json_arrayagg json_exists json_object json_objectagg json_query json_scalar json_serialize "
    "json_table json_value lateral leading least left like limit localtime localtimestamp merge_action national "
    "natural nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay "
    "placing position precision primary real references returning right row select session_user setof similar "
    "smallint some substring symmetric system_user table tablesample then time timestamp to trailing treat trim true "
    "union unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat "
    "xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ";

}  // namespace

std::string quote_identifier(std::string_view name) {
  static const absl::flat_hash_set<std::string_view> kKeywordSet = absl::StrSplit(kRestrictedKeywords, ' ');
  const bool has_plain_characters = std::ranges::all_of(name, [](char character) {
    return absl::ascii_islower(character) || absl::ascii_isdigit(character) || character == '_';
  });
  if (has_plain_characters && !name.empty() && !absl::ascii_isdigit(name[0]) && !kKeywordSet.contains(name))
    return std::string(name);
  return absl::StrCat("\"", absl::StrReplaceAll(name, {{"\"", "\"\""}}), "\"");
}

std::string quote_literal(std::string_view text) {
  return absl::StrCat(absl::StrContains(text, '\\') ? "E'" : "'",
                      absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}), "'");
}

}  // namespace sidedb
