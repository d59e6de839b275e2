#include "sql/system/user_object_names.h"

#include <absl/strings/str_replace.h>

#include "sql/access/access_checks.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/constraints/stored_expressions.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"
#include "types/oid_qualifier.h"

namespace sidedb {
namespace {

struct NamedOid {
  uint32_t oid = 0;
  size_t begin = 0;
  size_t end = 0;  // of the name after the qualifier
};

std::vector<NamedOid> find_oid_qualifiers(const std::string& text) {
  std::vector<NamedOid> names;
  if (!absl::StrContains(text, kOidQualifierPrefix)) return names;
  const Result<std::vector<Token>> tokens = scan_tokens(text);
  for (size_t i = 0; tokens && i + 2 < tokens->size(); ++i) {
    const Token& token = (*tokens)[i];
    const auto oid = parse_oid_qualifier(std::string_view(text).substr(token.begin, token.end - token.begin));
    if (oid && (*tokens)[i + 1].kind == PG_QUERY__TOKEN__ASCII_46)
      names.push_back({*oid, token.begin, (*tokens)[i + 2].end});
  }
  return names;
}

}  // namespace

Result<std::string> qualify_names_with_oids(
    const SessionState& session, std::string text, size_t text_offset,
    absl::FunctionRef<Result<PrivilegeRequirements>(const BindOptions&)> bind_text) {
  std::map<size_t, uint32_t> oids_by_offset;
  BindOptions options{.search_path = &session.connection.get_settings().get_search_path(),
                      .definition_kind = DefinitionKind::kStored};
  options.observe_object_name = [&](int32_t location, const UserObject& object) {
    oids_by_offset[location - text_offset] = compute_oid(object.id);
  };
  SIDEDB_ASSIGN(const PrivilegeRequirements requirements, bind_text(options));
  SIDEDB_TRY(get_authorization(session).check_requirements(requirements));
  if (oids_by_offset.empty()) return text;
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
  for (size_t first = tokens.size(); first-- > 0;) {
    const auto oid = oids_by_offset.find(tokens[first].begin);
    if (oid == oids_by_offset.end()) continue;
    size_t last = first;
    while (last + 2 < tokens.size() && tokens[last + 1].kind == PG_QUERY__TOKEN__ASCII_46) last += 2;
    const bool follows_word = first > 0 && tokens[first - 1].end == tokens[first].begin &&
                              text[tokens[first].begin] == '"' && absl::ascii_isalnum(text[tokens[first].begin - 1]);
    text.replace(tokens[first].begin, tokens[last].begin - tokens[first].begin,
                 fmt::format("{}{}.", follows_word ? " " : "", format_oid_qualifier(oid->second)));
  }
  return text;
}

Result<std::string> qualify_names_with_oids(const SessionState& session, const Table& table, std::string_view text) {
  return qualify_names_with_oids(
      session, std::string(text), kExpressionPrefix.size(),
      [&](const BindOptions& options) -> Result<PrivilegeRequirements> {
        SIDEDB_ASSIGN(const ParsedExpression parsed, parse_expression(text));
        RowExpressions expressions(std::make_shared<const Table>(table));
        const CatalogPointer catalog = session.engine.get_catalog();
        SIDEDB_TRY(expressions.bind_expression(*catalog, parsed.get_node(), "DEFAULT", options));
        return std::move(expressions.get_plan().privilege_requirements);
      });
}

Result<std::string> qualify_names_with_oids(const SessionState& session, const View& view) {
  return qualify_names_with_oids(
      session, view.definition, 0, [&](const BindOptions& options) -> Result<PrivilegeRequirements> {
        SIDEDB_ASSIGN(const auto tree, ParseTree::parse(view.definition));
        const CatalogPointer catalog = session.engine.get_catalog();
        Plan plan;
        BindContext context(*catalog, options, plan);
        SIDEDB_TRY(bind_query(context, {.view = &view}, *tree->get_statement(0).select_stmt));
        // As in PostgreSQL, only the queries of the view need the other privileges.
        PrivilegeRequirements requirements = std::move(plan.privilege_requirements);
        std::erase_if(requirements,
                      [](const auto& requirement) { return requirement.object.kind != ObjectKind::kSchema; });
        for (const ViewRelation& relation : view.relations) {
          if (relation.written_name.empty()) continue;
          std::ranges::move(list_requirements(*catalog, find_relation(*catalog, relation.object_id), 0),
                            std::back_inserter(requirements));
        }
        return requirements;
      });
}

std::string print_user_object_names(const Catalog& catalog, const SearchPath& search_path, std::string text) {
  const std::vector<NamedOid> names = find_oid_qualifiers(text);
  for (const auto& [oid, begin, end] : std::views::reverse(names)) {
    if (const UserObjectPointer object = find_user_object(catalog, oid))
      text.replace(begin, end - begin, format_user_object_name(catalog, search_path, *object));
  }
  return text;
}

Error print_user_type_names(const Catalog& catalog, const SearchPath& search_path, Error error) {
  for (std::string* text : {&error.message, &error.detail}) {
    for (const auto& [id, object] : catalog.user_objects) {
      if (!absl::StrContains(*text, kOidQualifierPrefix)) break;
      if (!object->is_type()) continue;
      absl::StrReplaceAll(
          {{format_type_name(get_type_id(*object)), format_user_object_name(catalog, search_path, *object)}}, text);
    }
  }
  return error;
}

std::string format_user_object_name(const Catalog& catalog, const SearchPath& search_path, const UserObject& object) {
  if (is_user_object_visible(catalog, object, search_path)) return quote_identifier(object.name);
  return fmt::format("{}.{}", quote_identifier(object.schema_name), quote_identifier(object.name));
}

std::set<uint32_t> list_named_oids(const std::string& text) {
  std::set<uint32_t> oids;
  for (const NamedOid& name : find_oid_qualifiers(text)) oids.insert(name.oid);
  return oids;
}

}  // namespace sidedb
