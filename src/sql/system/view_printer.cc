#include "sql/system/view_printer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/binder/from_binder.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"

namespace sidedb {
namespace {

struct QueryNames {
  std::map<size_t, const PgQuery__RangeVar*, std::greater<>> relations;  // by offset
  std::vector<std::string_view> with_queries;
  std::vector<std::string_view> unqualified_columns;
  bool uses_all_columns = false;
};

QueryNames collect_names(const ParseNode& query) {
  QueryNames names;
  visit_nodes(query, [&](const ParseNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) names.relations[node.range_var->location] = node.range_var;
    if (node.node_case == PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR)
      names.with_queries.emplace_back(node.common_table_expr->ctename);
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1 &&
        node.column_ref->fields[0]->node_case == PG_QUERY__NODE__NODE_STRING)
      names.unqualified_columns.push_back(get_string(*node.column_ref->fields[0]));
    names.uses_all_columns |= node.node_case == PG_QUERY__NODE__NODE_A_STAR ||
                              (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR && node.join_expr->is_natural != 0);
  });
  return names;
}

// The relation's name, or a subquery that restores the columns that it had when the view was created.
std::string format_source(const SystemCatalog& catalog, const ViewRelation& binding, const QueryNames& names,
                          bool has_column_aliases) {
  const RelationEntry& relation = *catalog.find_relation(compute_oid(binding.object_id));
  bool needs_subquery = std::ranges::any_of(relation.get_user_columns(), [&](const Column& column) {
    const bool is_added = binding.columns.empty() || column.id > binding.columns.back().id;
    return is_added && (names.uses_all_columns || std::ranges::count(names.unqualified_columns, column.name) > 0);
  });
  std::vector<std::string> targets;
  for (const ViewColumn& old_column : binding.columns) {
    const Column* column = catalog.find_user_column(relation.oid, old_column.id.value);
    std::string& target = targets.emplace_back(column == nullptr ? "NULL" : quote_identifier(column->name));
    if (column != nullptr && column->name == old_column.name) continue;
    target += " AS " + quote_identifier(old_column.name);
    needs_subquery |= column != nullptr || has_column_aliases;
  }
  const std::string name = catalog.format_relation_name(relation);
  return needs_subquery ? fmt::format("(SELECT {} FROM {})", fmt::join(targets, ", "), name) : name;
}

// Edits text from its end, so that the offsets of the earlier tokens stay valid.
Status replace_relation_names(const SystemCatalog& catalog, const View& view, std::span<const Token> tokens,
                              std::string& text) {
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(text));
  const QueryNames names = collect_names(tree->get_statement(0));
  for (const auto& [offset, written] : names.relations) {
    const auto binding = std::ranges::find_if(view.relations, [&](const ViewRelation& relation) {
      return relation.written_name == written->relname && relation.written_schema_name == written->schemaname;
    });
    if (binding == view.relations.end()) continue;
    const bool has_alias = written->alias != nullptr;
    std::string source = format_source(catalog, *binding, names, has_alias && written->alias->n_colnames > 0);
    const bool is_qualified = !binding->written_schema_name.empty();
    const std::string old_name = quote_identifier(written->relname);
    if (!is_qualified && source == old_name) continue;
    const auto token = std::ranges::lower_bound(tokens, offset, {}, &Token::begin);
    const bool is_renamed = source != old_name && !source.ends_with("." + old_name);
    const bool needs_name = token[-1].kind == PG_QUERY__TOKEN__TABLE || token[-1].kind == PG_QUERY__TOKEN__ONLY;
    if ((is_renamed && needs_name) || (!is_qualified && std::ranges::count(names.with_queries, written->relname) > 0))
      return make_unsupported_error(
          fmt::format(R"(the definition of view "{}" with the new name of {})", view.name, old_name));
    if (is_renamed && !has_alias) source += " " + old_name;
    text.replace(offset, token[is_qualified ? 2 : 0].end - offset, source);
  }
  return Ok{};
}

// Whether the view's columns have other names than those of its query.
Result<bool> has_renamed_columns(const SystemCatalog& catalog, const View& view) {
  Plan plan;
  BindContext context(catalog.get_catalog(), {}, plan);
  SIDEDB_ASSIGN(const FromItem query, bind_view_query(context, view.definition, &view));
  return !std::ranges::equal(query.names.columns, view.columns, {}, &Target::name, &Column::name);
}

}  // namespace

Result<std::string> print_view_query(const SystemCatalog& catalog, const RelationEntry& view) {
  std::string text(view.view != nullptr ? view.view->definition : view.system->view_query);
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
  text.resize(tokens.back().end);  // a comment may follow
  if (view.view == nullptr) return fmt::format(" {};", text.substr(tokens.front().begin));
  SIDEDB_TRY(replace_relation_names(catalog, *view.view, tokens, text));
  text.erase(0, tokens.front().begin);
  SIDEDB_ASSIGN(const bool needs_column_list, has_renamed_columns(catalog, *view.view));
  if (!needs_column_list) return fmt::format(" {};", text);
  std::vector<std::string> names;
  names.reserve(view.view->columns.size());
  for (const Column& column : view.view->columns) names.push_back(quote_identifier(column.name));
  return fmt::format(" SELECT * FROM ({}) {} ({});", text, quote_identifier(view.name), fmt::join(names, ", "));
}

}  // namespace sidedb
