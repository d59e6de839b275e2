#include "sql/system/view_printer.h"

#include <fmt/ranges.h>

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <set>
#include "sql/binder/from_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/parser/column_name.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/message_traversal.h"
#include "sql/parser/parse_nodes.h"
#include "sql/parser/quoting.h"
#include "sql/parser/tokens.h"
#include "sql/system/object_literals.h"
#include "sql/system/overloaded_calls.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

// What a view's query names.
struct QueryNames {
  std::vector<const PgQuery__RangeVar*> relations;  // without the references to WITH queries
  std::vector<const PgQuery__ColumnRef*> schema_qualified_columns;
  std::set<const PgQuery__RangeVar*> positional_relations;  // the inputs of joins with column aliases
  std::vector<StarUse> stars;
  std::vector<RowTypeUse> row_types;
  std::set<const ParseNode*> unnamed_targets;
  std::set<std::string, std::less<>> with_queries;
  std::set<std::string, std::less<>> identifiers;
  std::set<std::string, std::less<>> range_references;  // the names without a schema that may denote a FROM item
  bool has_natural_join = false;
  bool has_view_column_names = true;  // its result columns have the names of the view's
};

// The text of a view that can no longer be bound is still printed, with what its syntax shows.
void add_bound_names(const Catalog& catalog, const View& view, const ParseNode& query, QueryNames& names) {
  Plan plan;
  BindContext context(catalog, {}, plan);
  const auto view_scope = context.enter_view(&view);
  std::vector<RelationUse> uses;
  const Result<QueryBlockPointer> block = bind_query(
      context, {.view = &view, .relation_uses = &uses, .star_uses = &names.stars, .row_type_uses = &names.row_types},
      *query.select_stmt);
  for (const StarUse& star : names.stars) {
    for (const auto& [range_name, name] : star.columns) {
      names.range_references.insert(range_name);
      names.identifiers.insert(name);
    }
  }
  std::erase_if(names.relations, [&](const PgQuery__RangeVar* relation) {
    return *relation->schemaname == '\0' && names.with_queries.contains(relation->relname) &&
           std::ranges::count(uses, relation->location, &RelationUse::location) == 0;
  });
  names.has_view_column_names =
      !block || std::ranges::equal(list_result_columns(**block), view.columns, {}, &ResultColumn::name, &Column::name);
}

void add_positional_relations(const PgQuery__JoinExpr& join, QueryNames& names) {
  for (const ParseNode* input : {join.larg, join.rarg}) {
    if (input->node_case == PG_QUERY__NODE__NODE_RANGE_VAR) names.positional_relations.insert(input->range_var);
    if (input->node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) add_positional_relations(*input->join_expr, names);
  }
}

QueryNames collect_names(const Catalog& catalog, const View& view, const ParseNode& query) {
  QueryNames names;
  visit_nodes(query, [&](const ParseNode& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) names.relations.push_back(node.range_var);
    if (node.node_case == PG_QUERY__NODE__NODE_COMMON_TABLE_EXPR)
      names.with_queries.emplace(node.common_table_expr->ctename);
    if (node.node_case == PG_QUERY__NODE__NODE_STRING) names.identifiers.emplace(get_string(node));
    if (node.node_case == PG_QUERY__NODE__NODE_RES_TARGET && *node.res_target->name == '\0')
      names.unnamed_targets.insert(node.res_target->val);
    if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
      const PgQuery__JoinExpr& join = *node.join_expr;
      names.has_natural_join |= join.is_natural != 0;
      if (join.alias != nullptr && join.alias->n_colnames > 0) add_positional_relations(join, names);
    }
    if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return;
    if (node.column_ref->n_fields > 2) {
      names.schema_qualified_columns.push_back(node.column_ref);
    } else if (node.column_ref->fields[0]->node_case == PG_QUERY__NODE__NODE_STRING) {
      names.range_references.emplace(get_string(*node.column_ref->fields[0]));
    }
  });
  add_bound_names(catalog, view, query, names);
  return names;
}

std::string get_written_column_name(const PgQuery__RangeVar& written, const ViewRelation& binding, size_t index) {
  if (written.alias == nullptr || index >= written.alias->n_colnames) return binding.columns[index].name;
  return std::string(get_string(*written.alias->colnames[index]));
}

// Edits a view's text so that it has its old meaning with the relations' current names and columns.
class ViewTextEditor {
 public:
  ViewTextEditor(const SystemCatalog& catalog, const View& view, std::span<const Token> tokens, QueryNames names)
      : catalog_(catalog), view_(view), tokens_(tokens), names_(std::move(names)) {}

  void edit_text(std::string& text) {
    if (std::ranges::any_of(view_.relations, [&](const ViewRelation& binding) { return has_added_column(binding); })) {
      for (const StarUse& star : names_.stars) replace_star(star);
    }
    for (const PgQuery__RangeVar* written : names_.relations) {
      const auto binding = std::ranges::find_if(view_.relations, [&](const ViewRelation& relation) {
        return relation.written_name == written->relname && relation.written_schema_name == written->schemaname;
      });
      if (binding != view_.relations.end()) replace_relation(*written, *binding);
    }
    for (const RowTypeUse& use : names_.row_types) {
      use.node->node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION ? replace_function_alias(use) : replace_fields(use);
    }
    for (const auto& [begin, replacement] : replacements_)
      text.replace(begin, replacement.end - begin, replacement.text);
  }

 private:
  struct Replacement {
    size_t end = 0;
    std::string text;
  };

  size_t find_token(size_t offset) const {
    return std::ranges::lower_bound(tokens_, offset, {}, &Token::begin) - tokens_.begin();
  }

  bool has_token(size_t index, PgQuery__Token kind) const {
    return index < tokens_.size() && tokens_[index].kind == kind;
  }

  // An earlier replacement that starts at the same token takes precedence.
  void replace_tokens(size_t first, size_t last, std::string text) {
    // As in SELECT*FROM"t", only the replaced characters may separate it from its neighbors.
    const auto is_word_at = [&](size_t offset) {
      return offset < view_.definition.size() && absl::ascii_isalpha(view_.definition[offset]);
    };
    if (is_word_at(tokens_[first].begin - 1)) text.insert(0, " ");
    if (is_word_at(tokens_[last].end)) text += ' ';
    replacements_.try_emplace(tokens_[first].begin, tokens_[last].end, std::move(text));
  }

  const RelationEntry& get_relation(const ViewRelation& binding) const {
    return *catalog_.find_relation(compute_oid(binding.object_id));
  }

  bool has_added_column(const ViewRelation& binding) const {
    return std::ranges::any_of(get_relation(binding).get_user_columns(), [&](const Column& column) {
      return binding.columns.empty() || column.id > binding.columns.back().id;
    });
  }

  bool has_dropped_column(const ViewRelation& binding) const {
    return std::ranges::any_of(binding.columns, [&](const ViewColumn& column) {
      return catalog_.find_user_column(get_relation(binding).oid, column.id.value) == nullptr;
    });
  }

  std::string generate_alias() {
    while (true) {
      std::string alias = fmt::format("alias_{}", ++alias_count_);
      if (!names_.identifiers.contains(alias)) return alias;
    }
  }

  void replace_star(const StarUse& star) {
    // The parser invents the name of a subquery without an alias.
    const auto has_written_qualifier = [&](const StarUse::ColumnName& column) {
      return absl::StrContainsIgnoreCase(view_.definition, column.range_name);
    };
    if (star.location < 0 || star.columns.empty() || !std::ranges::all_of(star.columns, has_written_qualifier)) {
      has_remaining_star_ = true;
      return;
    }
    std::vector<std::string> references;
    references.reserve(star.columns.size());
    for (const auto& [range_name, name] : star.columns)
      references.push_back((range_name.empty() ? "" : quote_identifier(range_name) + ".") + quote_identifier(name));
    const size_t first = find_token(star.location);
    size_t last = first;
    while (has_token(last + 1, PG_QUERY__TOKEN__ASCII_46)) last += 2;
    replace_tokens(first, last, fmt::to_string(fmt::join(references, ", ")));
  }

  // For each current column, the name by which the query knows it. An added one gets a name that the query does not
  // use.
  std::vector<std::string> list_column_aliases(const PgQuery__RangeVar& written, const ViewRelation& binding) {
    std::vector<std::string> aliases;
    size_t needed_count = 0;
    for (const Column& column : get_relation(binding).get_user_columns()) {
      const size_t index = std::ranges::find(binding.columns, column.id, &ViewColumn::id) - binding.columns.begin();
      std::string alias = column.name;
      if (index < binding.columns.size()) {
        alias = get_written_column_name(written, binding, index);
      } else if (!has_remaining_star_ && (names_.has_natural_join || names_.identifiers.contains(alias))) {
        alias = generate_alias();
      }
      aliases.push_back(quote_identifier(alias));
      if (alias != column.name) needed_count = aliases.size();
    }
    aliases.resize(needed_count);
    return aliases;
  }

  // A subquery with the columns at their old positions, under the names by which the query knows them. Unlike the
  // relation, it has no primary key or row type.
  std::string format_old_columns(const PgQuery__RangeVar& written, const ViewRelation& binding,
                                 std::string_view relation_name) {
    std::vector<std::string> targets;
    for (size_t i = 0; i < binding.columns.size(); ++i) {
      if (const Column* column = catalog_.find_user_column(get_relation(binding).oid, binding.columns[i].id.value)) {
        const std::string name = get_written_column_name(written, binding, i);
        targets.push_back(quote_identifier(column->name) +
                          (name == column->name ? "" : " AS " + quote_identifier(name)));
      } else if (names_.positional_relations.contains(&written)) {
        targets.push_back("NULL AS " + generate_alias());
      }
    }
    return fmt::format("(SELECT {} FROM {})", fmt::join(targets, ", "), relation_name);
  }

  void replace_relation(const PgQuery__RangeVar& written, const ViewRelation& binding) {
    const RelationEntry& relation = get_relation(binding);
    std::string source = names_.with_queries.contains(relation.name) ? relation.format_qualified_name()
                                                                     : catalog_.format_relation_name(relation);
    const bool needs_subquery = names_.positional_relations.contains(&written)
                                    ? has_added_column(binding) || has_dropped_column(binding)
                                    : has_remaining_star_ && has_added_column(binding);
    const auto column_aliases = needs_subquery ? std::vector<std::string>() : list_column_aliases(written, binding);
    const size_t first = find_token(written.location);
    size_t last = first;
    while (has_token(last + 1, PG_QUERY__TOKEN__ASCII_46)) last += 2;
    const bool keeps_alias =
        written.alias == nullptr ? relation.name == written.relname : written.alias->n_colnames == 0;
    if (keeps_alias && !needs_subquery && column_aliases.empty()) {
      replace_column_qualifiers(written, relation.format_qualified_name());
      return replace_tokens(first, last, std::move(source));
    }
    const std::string alias = quote_identifier(choose_alias(written, binding));
    replace_column_qualifiers(written, alias);
    source = fmt::format("{} {}", needs_subquery ? format_old_columns(written, binding, source) : source, alias);
    if (!column_aliases.empty()) source += fmt::format(" ({})", fmt::join(column_aliases, ", "));
    replace_from_item(first, last, written.alias, std::move(source));
  }

  // The index of the parenthesis that matches the one at index. step is 1 for an opening one, and else -1.
  size_t find_matching_parenthesis(size_t index, int step) const {
    for (int depth = 0;; index += step) {
      depth += has_token(index, PG_QUERY__TOKEN__ASCII_40) - has_token(index, PG_QUERY__TOKEN__ASCII_41);
      if (depth == 0 || index >= tokens_.size()) return index;
    }
  }

  // Gives the current columns of the functions in a FROM item the names by which the query knows them.
  void replace_function_alias(const RowTypeUse& use) {
    const PgQuery__RangeFunction& range = *use.node->range_function;
    const ParseNode& call = *range.functions[0]->list->items[0];
    const size_t written_count = range.alias == nullptr ? 0 : range.alias->n_colnames;
    bool keeps_alias = written_count <= use.columns.size();
    std::vector<std::string> aliases;
    for (const auto& [current_name, value, query_name] : use.columns) {
      const size_t i = aliases.size();
      const bool may_conflict = names_.has_natural_join || names_.identifiers.contains(current_name);
      const std::string alias = !query_name.empty() ? query_name : may_conflict ? generate_alias() : current_name;
      keeps_alias &= alias == (i < written_count ? get_string(*range.alias->colnames[i]) : current_name);
      aliases.push_back(quote_identifier(alias));
    }
    if (keeps_alias || call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return;
    size_t first = find_token(call.func_call->location) - (range.is_rowsfrom != 0 ? 1 : 0);
    while (first < tokens_.size() && !has_token(first, PG_QUERY__TOKEN__ASCII_40)) ++first;
    first = find_matching_parenthesis(first, 1);
    size_t last = first + (range.ordinality != 0 ? 2 : 0);
    if (range.alias != nullptr) last += has_token(last + 1, PG_QUERY__TOKEN__AS) ? 2 : 1;
    if (written_count > 0) last += 2 * written_count + 1;
    const std::string name = range.alias != nullptr ? range.alias->aliasname : choose_column_name(call);
    replace_tokens(first, last,
                   fmt::format("){} {} ({})", range.ordinality != 0 ? " WITH ORDINALITY" : "", quote_identifier(name),
                               fmt::join(aliases, ", ")));
  }

  // In (record).name or (record).*.
  void replace_fields(const RowTypeUse& use) {
    const auto is_renamed = [](const RowTypeUse::Column& column) { return column.current_name != column.query_name; };
    if (!use.has_added_column && std::ranges::none_of(use.columns, is_renamed)) return;
    int32_t location = -1;  // the last one in record
    map_locations(use.node->a_indirection->arg->base, [&](int32_t other) {
      location = std::max(location, other);
      return other;
    });
    size_t last = find_token(location);
    while (last < tokens_.size() &&
           !(has_token(last - 2, PG_QUERY__TOKEN__ASCII_41) && has_token(last - 1, PG_QUERY__TOKEN__ASCII_46)))
      ++last;
    if (last == tokens_.size()) return;
    const size_t first = find_matching_parenthesis(last - 2, -1);
    // A FROM item has the query's names as aliases. They apply to item.name, but not to (item).name.
    const size_t begin = tokens_[use.is_whole_row ? find_token(location) : first].begin;
    const size_t end = tokens_[use.is_whole_row ? find_token(location) : last - 2].end;
    const std::string_view record = std::string_view(view_.definition).substr(begin, end - begin);
    std::vector<std::string> fields;
    for (const RowTypeUse::Column& column : use.columns) {
      const std::string& name = use.is_whole_row ? column.query_name : column.current_name;
      fields.push_back(fmt::format("{}.{}", record, quote_identifier(name)));
      if (name != column.query_name && names_.unnamed_targets.contains(use.node))
        fields.back() += " AS " + quote_identifier(column.query_name);
    }
    // Other replacements may be inside record.
    if (!use.is_whole_row) fields.front().erase(0, record.size() + 1);
    replace_tokens(use.is_whole_row ? first : last, last, fmt::to_string(fmt::join(fields, ", ")));
  }

  std::string choose_alias(const PgQuery__RangeVar& written, const ViewRelation& binding) {
    if (written.alias != nullptr) return written.alias->aliasname;
    // Tables of two schemas may have the same name, but aliases may not.
    const bool has_namesake = std::ranges::any_of(view_.relations, [&](const ViewRelation& other) {
      return other.written_name == binding.written_name && other.object_id != binding.object_id;
    });
    return has_namesake && !names_.range_references.contains(binding.written_name) ? generate_alias()
                                                                                   : binding.written_name;
  }

  // Replaces the name from token first to token last, together with its ONLY, * and alias.
  void replace_from_item(size_t first, size_t last, const PgQuery__Alias* alias, std::string text) {
    if (has_token(first - 1, PG_QUERY__TOKEN__ASCII_40) && has_token(first - 2, PG_QUERY__TOKEN__ONLY)) {
      --first;
      ++last;
    }
    if (has_token(first - 1, PG_QUERY__TOKEN__ONLY)) --first;
    if (has_token(last + 1, PG_QUERY__TOKEN__ASCII_42)) ++last;
    if (alias != nullptr) last += has_token(last + 1, PG_QUERY__TOKEN__AS) ? 2 : 1;
    if (alias != nullptr && alias->n_colnames > 0) last += 2 * alias->n_colnames + 1;
    if (has_token(first - 1, PG_QUERY__TOKEN__TABLE)) {
      --first;
      text.insert(0, "SELECT * FROM ");
    }
    replace_tokens(first, last, std::move(text));
  }

  // In the references of the form schema.table.column to written.
  void replace_column_qualifiers(const PgQuery__RangeVar& written, const std::string& qualifier) {
    if (written.alias != nullptr) return;
    for (const PgQuery__ColumnRef* column : names_.schema_qualified_columns) {
      const size_t table_index = column->n_fields - 2;
      if (get_string(*column->fields[table_index]) != written.relname) continue;
      if (*written.schemaname != '\0' && get_string(*column->fields[table_index - 1]) != written.schemaname) continue;
      const size_t first = find_token(column->location);
      replace_tokens(first, first + 2 * table_index, qualifier);
    }
  }

  const SystemCatalog& catalog_;
  const View& view_;
  std::span<const Token> tokens_;
  QueryNames names_;
  // By offset, from the end, so that applying one leaves the offsets of the others valid.
  std::map<size_t, Replacement, std::greater<>> replacements_;
  size_t alias_count_ = 0;
  bool has_remaining_star_ = false;  // a * would show added columns
};

}  // namespace

Result<std::string> print_view_query(const SystemCatalog& catalog, const RelationEntry& view) {
  std::string text =
      view.view != nullptr ? replace_oids_by_names(catalog, *view.view) : std::string(view.system->view_query);
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(text));
  text.resize(tokens.back().end);  // a comment may follow
  if (view.view == nullptr) return fmt::format(" {};", text.substr(tokens.front().begin));
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(text));
  View printed_view = *view.view;
  printed_view.definition = text;
  const QueryNames query_names = collect_names(catalog.get_catalog(), printed_view, tree->get_statement(0));
  ViewTextEditor(catalog, printed_view, tokens, query_names).edit_text(text);
  text = add_argument_casts(catalog.get_catalog(), text.substr(tokens.front().begin));
  text = print_user_object_names(catalog.get_catalog(), catalog.get_search_path(), std::move(text));
  if (query_names.has_view_column_names) return fmt::format(" {};", text);
  std::vector<std::string> names;
  names.reserve(view.view->columns.size());
  for (const Column& column : view.view->columns) names.push_back(quote_identifier(column.name));
  return fmt::format(" SELECT * FROM ({}) {} ({});", text, quote_identifier(view.name), fmt::join(names, ", "));
}

}  // namespace sidedb
