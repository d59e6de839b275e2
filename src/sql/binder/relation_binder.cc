// Binds the FROM items that name a relation.
#include <algorithm>

#include "sql/binder/from_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/stored_definitions.h"
#include "sql/binder/view_expansion.h"
#include "sql/system/system_relation.h"

namespace sidedb {
namespace {

Result<FromItem> bind_with_query_reference(BindContext& context, const NameScope& scope, const NameScope& owner,
                                           const std::shared_ptr<WithQuery>& definition) {
  ++definition->reference_count;
  RowSource::Definition source = WithQuerySource{definition};
  if (definition->working_table) {
    bool is_in_subquery = false;
    for (const NameScope* link = &scope; link != &owner; link = link->parent)
      is_in_subquery |= link->parameters != nullptr;
    if (is_in_subquery || definition->reference_count > 1) {
      return make_error(ErrorCode::kInvalidRecursion,
                        "recursive reference to query \"{}\" must not appear within a subquery or more than once",
                        definition->name);
    }
    definition->is_recursive = true;
    source = WorkingTableSource{definition->working_table};
  } else if (definition->is_being_bound) {
    return make_error(ErrorCode::kInvalidRecursion,
                      "recursive query \"{}\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                      definition->name);
  } else if (!definition->query && definition->columns.empty()) {
    return make_unsupported_error(fmt::format(
        "a reference to WITH query \"{}\", which is defined later or has no RETURNING clause,", definition->name));
  }
  FromItem item = make_from_item(context, std::move(source), definition->columns);
  for (const size_t slot : item.source->outer_slots) add_dependency(scope, owner, slot);
  return item;
}

// The source is null unless name denotes a sequence.
Result<FromItem> bind_sequence_state(BindContext& context, const QualifiedName& name) {
  const Sequence* sequence = find_relation(context.get_catalog(), name, context.get_search_path()).sequence;
  if (sequence == nullptr) return FromItem();
  context.bind_sequence(*sequence);
  const std::string query =
      fmt::format("SELECT last_value, 0::int8 AS log_cnt, is_called FROM pg_get_sequence_data({}::oid::regclass)",
                  compute_oid(sequence->get_object_id()));
  return bind_view_query(context, query, nullptr);
}

// The source is null unless name is that of a WITH query, a system relation or a sequence.
Result<FromItem> bind_uncataloged_relation(BindContext& context, const NameScope& scope, const QualifiedName& name) {
  for (const NameScope* owner = &scope; owner != nullptr && name.schema_name.empty(); owner = owner->parent) {
    const auto definition = std::ranges::find(owner->with_queries, name.name, &WithQuery::name);
    if (definition != owner->with_queries.end()) return bind_with_query_reference(context, scope, *owner, *definition);
  }
  const View* view = scope.get_root().view;
  const auto has_name = [&](const ViewRelation& used) {
    return name == QualifiedName{used.written_schema_name, used.written_name};
  };
  if (view != nullptr && std::ranges::any_of(view->relations, has_name)) return FromItem();
  const SystemRelation* relation = find_system_relation(context.get_catalog(), name, context.get_search_path());
  if (relation == nullptr)
    return scope.get_root().relation_uses == nullptr ? bind_sequence_state(context, name) : FromItem();
  if (scope.get_root().relation_uses != nullptr && find_system_relation(context.get_catalog(), name, {}) != relation) {
    return make_unsupported_error(fmt::format("an unqualified relation of {} in a view", relation->schema_name));
  }
  if (name.schema_name.empty() && std::ranges::count(context.get_search_path(), relation->schema_name) > 0)
    context.get_plan().add_shadowing_names({std::string(relation->schema_name), name.name}, context.get_search_path());
  context.get_plan().reads_system_relation = true;
  if (!relation->view_query.empty()) return bind_view_query(context, relation->view_query, nullptr);
  return make_from_item(context, SystemSource{relation}, relation->columns);
}

// The text was valid when it was stored. If it no longer is, an earlier version accepted what this one does not.
Result<FromItem> bind_stored_view(BindContext& context, const View& view) {
  Result<FromItem> item = bind_view_query(context, view.definition, &view);
  if (item) return item;
  return make_stored_definition_error(item.get_error(), "view", view.name,
                                      "Read it with pg_get_viewdef(), and correct it with CREATE OR REPLACE VIEW.");
}

}  // namespace

Result<FromItem> bind_view_query(BindContext& context, std::string_view text, const View* view) {
  SIDEDB_ASSIGN(const auto tree, ParseTree::parse(text));
  const auto view_scope = context.enter_view(view);
  SIDEDB_ASSIGN(const QueryBlockPointer query,
                bind_query(context, {.view = view}, *tree->get_statement(0).select_stmt));
  return make_from_item(context, SubquerySource{query, view}, list_result_columns(*query));
}

Result<FromItem> bind_relation(BindContext& context, const NameScope& scope, const PgQuery__RangeVar& relation) {
  SIDEDB_ASSIGN(const QualifiedName name, read_relation_name(relation));
  SIDEDB_ASSIGN(FromItem item, bind_uncataloged_relation(context, scope, name));
  if (item.source) {
    SIDEDB_TRY(item.names.apply_alias(relation.alias, name.name));
    if (relation.alias == nullptr) item.names.ranges[0].schema_name = name.schema_name;
    if (const auto* system = std::get_if<SystemSource>(&item.source->definition))
      item.names.ranges[0].system_table_oid = system->relation->oid;
    return item;
  }
  const NameScope& root = scope.get_root();
  SIDEDB_ASSIGN(const NamedRelation named, resolve_named_relation(context, root.view, name));
  TableReference* reference = nullptr;
  if (const std::shared_ptr<const View>& view = named.relation.view) {
    context.add_view(view);
    SIDEDB_ASSIGN(item, bind_stored_view(context, *view));
  } else {
    reference = &context.add_table_reference(named.relation.table,
                                             relation.alias == nullptr ? name.name : relation.alias->aliasname);
    item = {make_row_source(BaseTableSource{reference}), list_table_names(*reference)};
  }
  if (root.relation_uses != nullptr)
    root.relation_uses->push_back({name, named.relation, reference, relation.location});
  SIDEDB_TRY(named.expose_columns(item.names, relation.alias));
  return item;
}

}  // namespace sidedb
