#include "catalog/name_resolution.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <optional>

namespace sidedb {
namespace {

// Removes one identifier from the start of text. nullopt if there is none or its closing quote is missing.
std::optional<std::string> consume_identifier(std::string_view& text, char separator) {
  if (!absl::ConsumePrefix(&text, "\"")) {
    const auto is_end = [&](char character) { return character == separator || absl::ascii_isspace(character); };
    const std::string_view word(text.begin(), std::ranges::find_if(text, is_end));
    text.remove_prefix(word.size());
    return word.empty() ? std::nullopt : std::optional(absl::AsciiStrToLower(word));
  }
  for (std::string identifier;; identifier += '"') {
    const size_t quote_offset = text.find('"');
    if (quote_offset == std::string_view::npos) return std::nullopt;
    identifier += text.substr(0, quote_offset);
    text.remove_prefix(quote_offset + 1);
    if (!absl::ConsumePrefix(&text, "\"")) return identifier;
  }
}

std::optional<std::vector<std::string>> split_identifiers(std::string_view text, char separator) {
  std::vector<std::string> identifiers;
  if (absl::StripAsciiWhitespace(text).empty()) return identifiers;
  while (true) {
    text = absl::StripLeadingAsciiWhitespace(text);
    std::optional<std::string> identifier = consume_identifier(text, separator);
    if (!identifier) return std::nullopt;
    identifiers.push_back(*std::move(identifier));
    text = absl::StripLeadingAsciiWhitespace(text);
    if (text.empty()) return identifiers;
    if (text.front() != separator) return std::nullopt;
    text.remove_prefix(1);
  }
}

CatalogRelation find_relation_in_schema(const Catalog& catalog, std::string_view schema_name, std::string_view name) {
  using enum RelationKind;
  for (const auto& [id, table] : catalog.tables) {
    if (table->is_staging || table->schema_name != schema_name || table->database != catalog.database) continue;
    if (table->name == name) return {kTable, table};
    if (!table->primary_key.empty() && table->primary_key_name == name) return {kPrimaryKey, table};
    const auto index = std::ranges::find(table->indexes, name, &Index::name);
    if (index != table->indexes.end()) return {.kind = kIndex, .table = table, .index = &*index};
  }
  for (const auto& [id, view] : catalog.views) {
    if (view->name == name && view->schema_name == schema_name && view->database == catalog.database)
      return {.kind = kView, .view = view};
  }
  for (const auto& [id, sequence] : catalog.sequences) {
    if (sequence.name == name && sequence.schema_name == schema_name && sequence.database == catalog.database)
      return {.kind = kSequence, .sequence = &sequence};
  }
  return {};
}

}  // namespace

const SearchPath& get_default_search_path() {
  static const SearchPath search_path{std::string(kDefaultSchemaName)};
  return search_path;
}

Result<SearchPath> parse_search_path(std::string_view value, std::string_view user_name) {
  std::optional<SearchPath> search_path = split_identifiers(value, ',');
  if (!search_path) {
    return Error{ErrorCode::kInvalidParameterValue,
                 fmt::format(R"(invalid value for parameter "search_path": "{}")", value), "List syntax is invalid."};
  }
  std::ranges::replace(*search_path, std::string("$user"), std::string(user_name));
  return *std::move(search_path);
}

Result<QualifiedName> parse_qualified_name(std::string_view text) {
  const std::optional<std::vector<std::string>> parts = split_identifiers(text, '.');
  if (!parts || parts->empty()) return make_error(ErrorCode::kInvalidName, "invalid name syntax: \"{}\"", text);
  if (parts->size() > 2) return Error{ErrorCode::kFeatureNotSupported, "a database-qualified name is not supported"};
  return QualifiedName{parts->size() == 2 ? parts->front() : "", parts->back()};
}

ObjectId CatalogRelation::get_object_id() const {
  if (view) return view->id;
  if (sequence != nullptr) return sequence->get_object_id();
  return index != nullptr ? index->get_object_id() : table->get_object_id();
}

QualifiedName CatalogRelation::get_qualified_name() const {
  if (view) return {view->schema_name, view->name};
  if (sequence != nullptr) return {sequence->schema_name, sequence->name};
  if (index != nullptr) return {table->schema_name, index->name};
  return {table->schema_name, kind == RelationKind::kTable ? table->name : table->primary_key_name};
}

CatalogRelation find_relation(const Catalog& catalog, const QualifiedName& name, const SearchPath& search_path) {
  if (!name.schema_name.empty())
    return find_relation_in_schema(catalog, resolve_schema_alias(name.schema_name, search_path), name.name);
  for (const std::string& schema_name : search_path) {
    if (catalog.find_schema(schema_name) == nullptr) continue;
    if (CatalogRelation relation = find_relation_in_schema(catalog, schema_name, name.name)) return relation;
  }
  return {};
}

Result<CatalogRelation> resolve_relation(const Catalog& catalog, const QualifiedName& name,
                                         const SearchPath& search_path) {
  if (CatalogRelation relation = find_relation(catalog, name, search_path)) return relation;
  return make_error(ErrorCode::kUndefinedTable, "relation \"{}\" does not exist", name);
}

Result<std::shared_ptr<const Table>> resolve_table(const Catalog& catalog, const QualifiedName& name,
                                                   const SearchPath& search_path) {
  SIDEDB_ASSIGN(CatalogRelation relation, resolve_relation(catalog, name, search_path));
  SIDEDB_TRY(check_relation_session(relation, search_path));
  if (relation.kind == RelationKind::kTable) return std::move(relation.table);
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a table", name.name);
}

CatalogRelation find_relation(const Catalog& catalog, ObjectId id) {
  if (auto table = catalog.find_table(id)) return {RelationKind::kTable, std::move(table)};
  if (auto view = catalog.find_view(id)) return {.kind = RelationKind::kView, .view = std::move(view)};
  const auto sequence = catalog.sequences.find(SequenceId(id.value));
  if (sequence == catalog.sequences.end()) return {};
  return {.kind = RelationKind::kSequence, .sequence = &sequence->second};
}

Status check_relation_session(const CatalogRelation& relation, const SearchPath& search_path) {
  const std::string schema_name = relation.get_qualified_name().schema_name;
  if (!is_temporary_schema(schema_name) || std::ranges::count(search_path, schema_name) > 0) return Ok{};
  return Error{ErrorCode::kFeatureNotSupported, "cannot access temporary tables of other sessions"};
}

std::string_view resolve_schema_alias(std::string_view schema_name, const SearchPath& search_path) {
  if (schema_name != "pg_temp") return schema_name;
  const auto temporary_schema = std::ranges::find_if(search_path, is_temporary_schema);
  return temporary_schema == search_path.end() ? schema_name : *temporary_schema;
}

const Schema* find_current_schema(const Catalog& catalog, const SearchPath& search_path) {
  for (const std::string& schema_name : search_path) {
    if (is_temporary_schema(schema_name)) continue;
    if (const Schema* schema = catalog.find_schema(schema_name)) return schema;
  }
  return nullptr;
}

}  // namespace sidedb
