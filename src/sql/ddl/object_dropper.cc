#include "sql/ddl/object_dropper.h"

#include <algorithm>

#include "catalog/materialized_view.h"
#include "sql/binder/from_binder.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/system/object_literals.h"

namespace sidedb {
namespace {

bool is_view_valid(const DdlContext& context, const View& view) {
  const CatalogPointer catalog = context.get_catalog();
  Plan plan;
  BindContext binding(*catalog, context.get_bind_options(), plan);
  return static_cast<bool>(bind_view_query(binding, view.definition, &view));
}

}  // namespace

Task<Status> ObjectDropper::drop_relations(std::set<ObjectId> relations) {
  targets_.insert(relations.begin(), relations.end());
  for (const ObjectId relation : relations) SIDEDB_CO_TRY(co_await drop_relation(relation));
  co_return Ok{};
}

Status ObjectDropper::require_cascade(std::string_view dropped, std::string_view dependent) const {
  if (!is_cascade_) {
    return Error{ErrorCode::kDependentObjectsStillExist,
                 fmt::format("cannot drop {} because other objects depend on it", dropped),
                 fmt::format("{} depends on {}", dependent, dropped),
                 "Use DROP ... CASCADE to drop the dependent objects too."};
  }
  context_.send_notice(fmt::format("drop cascades to {}", dependent));
  return Ok{};
}

Task<Status> ObjectDropper::drop_relation(ObjectId id) {
  // Also bounds the stack, which a chain of dependent views would otherwise fill.
  co_await yield_to_loop();
  const CatalogPointer catalog = context_.get_catalog();
  const CatalogRelation relation = find_relation(*catalog, id);
  if (!relation) co_return Ok{};
  const std::string description =
      fmt::format("{} {}", get_relation_noun(relation.kind), relation.get_qualified_name().name);
  // Before its dependents, since replaced views may depend on each other.
  if (relation.view) {
    SIDEDB_CO_TRY(co_await context_.lock_view(*relation.view));
    SIDEDB_CO_TRY(context_.change_catalog(DropView{id}));
  }
  SIDEDB_CO_TRY(co_await drop_dependent_views(id, {}, description));
  SIDEDB_CO_TRY(co_await drop_dependent_expressions(compute_oid(id), description));
  SIDEDB_CO_TRY(co_await drop_dependent_expressions(compute_oid(id, OidKind::kRowType), description));
  SIDEDB_CO_TRY(co_await drop_dependent_objects(compute_oid(id, OidKind::kRowType), description));
  if (relation.table) {
    const std::shared_ptr<const Table> table = context_.get_catalog()->find_table(id);
    if (!table) co_return Ok{};  // it has depended on such a function
    co_return co_await drop_table(table, description);
  }
  if (relation.view) co_return Ok{};
  SIDEDB_CO_TRY(co_await drop_dependent_defaults(*relation.sequence, description));
  co_return context_.change_catalog(DropSequence{relation.sequence->id});
}

Task<Status> ObjectDropper::drop_table(std::shared_ptr<const Table> table, std::string_view description) {
  SIDEDB_CO_TRY(context_.check_table_not_in_use(*table));
  const auto is_any = [](const ForeignKey&) { return true; };
  SIDEDB_CO_TRY(co_await drop_foreign_keys(table->get_object_id(), is_any));
  SIDEDB_CO_TRY(co_await drop_referencing_keys(table->get_object_id(), is_any, description));
  std::vector index_oids{compute_oid(table->get_object_id(), OidKind::kPrimaryKeyIndex)};
  for (const Index& index : table->indexes) index_oids.push_back(compute_oid(index.get_object_id()));
  for (const uint32_t oid : index_oids)
    SIDEDB_CO_TRY(co_await drop_dependent_expressions(oid, std::string(description)));
  for (const Sequence& sequence : list_owned_sequences(*context_.get_catalog(), *table)) {
    SIDEDB_CO_TRY(co_await drop_relation(sequence.get_object_id()));
  }
  co_return context_.change_catalog(DropTable{table->id});
}

Task<Status> ObjectDropper::drop_dependent_defaults(Sequence sequence, std::string_view description) {
  const CatalogPointer catalog = context_.get_catalog();
  for (const auto& [map, table] : catalog->tables) {
    const ObjectId id = table->get_object_id();
    if (targets_.contains(id)) continue;
    for (const Column& column : table->columns) {
      if (list_dependencies(*catalog, *table, column).contains(compute_oid(sequence.get_object_id())))
        SIDEDB_CO_TRY(co_await drop_default(*table, column, description));
    }
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_default(const Table& table, const Column& column, std::string_view description) {
  if (column.identity != IdentityKind::kNone) {
    co_return make_error(ErrorCode::kDependentObjectsStillExist,
                         "cannot drop {} because column {} of table {} requires it", description, column.name,
                         table.name);
  }
  SIDEDB_CO_TRY(
      require_cascade(description, fmt::format("default value for column {} of table {}", column.name, table.name)));
  SIDEDB_CO_TRY(co_await context_.lock_table(table.get_object_id()));
  co_return context_.edit_column(table.get_object_id(), column.id, [](Column& edited) { edited.default_value = {}; });
}

Task<Status> ObjectDropper::drop_dependent_expressions(uint32_t oid, std::string description) {
  const CatalogPointer catalog = context_.get_catalog();
  if (!possible_oids_) possible_oids_ = list_possible_oids(*catalog);
  if (!possible_oids_->contains(oid)) co_return Ok{};
  for (const auto& [map, table] : catalog->tables) {
    const ObjectId id = table->get_object_id();
    if (table->is_staging || targets_.contains(id)) continue;
    for (const Column& column : table->columns) {
      if (list_dependencies(*catalog, *table, column).contains(oid))
        SIDEDB_CO_TRY(co_await drop_default(*table, column, description));
    }
    for (const CheckConstraint& check : table->checks) {
      if (!list_dependencies(*catalog, *table, check).contains(oid)) continue;
      SIDEDB_CO_TRY(require_cascade(description, fmt::format("constraint {} on table {}", check.name, table->name)));
      SIDEDB_CO_TRY(co_await context_.lock_table(id));
      SIDEDB_CO_TRY(co_await drop_constraint(id, check.name));
    }
    for (const Trigger& trigger : table->triggers) {
      if (!list_literal_oids(*catalog, *table, trigger.condition).contains(oid)) continue;
      if (is_cascade_) SIDEDB_CO_TRY(co_await context_.lock_table(id));
      SIDEDB_CO_TRY(drop_trigger(*table, trigger, description));
    }
  }
  const auto has_literal = [&](const RoutineParameter& parameter) {
    return list_literal_oids(*catalog, Table(), parameter.default_expression).contains(oid);
  };
  for (const auto& [id, object] : catalog->user_objects) {
    if (object->get_routine() == nullptr || targets_.contains(id) ||
        std::ranges::none_of(object->get_routine()->parameters, has_literal))
      continue;
    SIDEDB_CO_TRY(require_cascade(description, "function " + object->name));
    SIDEDB_CO_TRY(co_await drop_user_object(id));
  }
  for (const std::shared_ptr<const View>& view : list_view_definitions(*catalog)) {
    const ObjectId id = view->id;
    if (targets_.contains(id) || !find_relation(*context_.get_catalog(), id) ||
        !has_object_literal(*catalog, *view, oid))
      continue;
    SIDEDB_CO_TRY(require_cascade(description, "view " + view->name));
    SIDEDB_CO_TRY(co_await drop_relation(id));
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_dependent_views(ObjectId relation, ColumnId column, std::string_view description) {
  for (const std::shared_ptr<const View>& view : list_dependent_views(*context_.get_catalog(), relation, column)) {
    if (!targets_.contains(view->id)) SIDEDB_CO_TRY(require_cascade(description, "view " + view->name));
    SIDEDB_CO_TRY(co_await drop_relation(view->id));
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_referencing_keys(ObjectId parent, ForeignKeyFilter is_dependent,
                                                  std::string_view description) {
  const auto is_dropped = [&](const ForeignKey& key) { return key.referenced_table == parent && is_dependent(key); };
  SIDEDB_CO_ASSIGN(const auto definition, context_.get_table(parent));
  for (const ObjectId id : definition->referencing_tables) {
    SIDEDB_CO_ASSIGN(const auto child, context_.get_table(id));
    for (const ForeignKey& foreign_key : child->foreign_keys) {
      if (!is_dropped(foreign_key) || targets_.contains(id)) continue;
      SIDEDB_CO_TRY(
          require_cascade(description, fmt::format("constraint {} on table {}", foreign_key.name, child->name)));
    }
    SIDEDB_CO_TRY(co_await drop_foreign_keys(id, is_dropped));
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_foreign_keys(ObjectId child, ForeignKeyFilter is_dropped) {
  SIDEDB_CO_ASSIGN(const auto definition, context_.get_table(child));
  for (const ForeignKey& dropped : definition->foreign_keys) {
    if (!is_dropped(dropped)) continue;
    const ObjectId parent = dropped.referenced_table;
    SIDEDB_CO_TRY(co_await context_.lock_table(child));
    SIDEDB_CO_TRY(co_await context_.lock_table(parent));
    SIDEDB_CO_TRY(context_.edit_table(child, [&](Table& table) {
      std::erase_if(table.foreign_keys, [&](const ForeignKey& key) { return key.id == dropped.id; });
    }));
    SIDEDB_CO_ASSIGN(const auto changed_child, context_.get_table(child));
    if (std::ranges::count(changed_child->foreign_keys, parent, &ForeignKey::referenced_table) > 0) continue;
    SIDEDB_CO_TRY(context_.edit_table(parent, [&](Table& table) { std::erase(table.referencing_tables, child); }));
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_index_dependents(ObjectId table, ObjectId index) {
  const auto is_dependent = [&](const ForeignKey& key) { return key.referenced_index == index; };
  SIDEDB_CO_ASSIGN(const auto definition, context_.get_table(table));
  const std::string description = "index " + std::ranges::find(definition->indexes, index, &Index::get_object_id)->name;
  SIDEDB_CO_TRY(co_await drop_dependent_expressions(compute_oid(index), description));
  co_return co_await drop_referencing_keys(table, is_dependent, description);
}

Task<Status> ObjectDropper::drop_index(ObjectId table, ObjectId index) {
  const auto is_dropped = [&](const Index& candidate) { return candidate.get_object_id() == index; };
  SIDEDB_CO_TRY(co_await drop_index_dependents(table, index));
  co_return context_.edit_table(table, [&](Table& edited) { std::erase_if(edited.indexes, is_dropped); });
}

Task<Status> ObjectDropper::drop_primary_key(ObjectId table) {
  const auto is_dependent = [](const ForeignKey& key) { return !key.referenced_index; };
  SIDEDB_CO_ASSIGN(const auto old_definition, context_.get_table(table));
  const std::string description = "index " + old_definition->primary_key_name;
  SIDEDB_CO_TRY(co_await drop_referencing_keys(table, is_dependent, description));
  SIDEDB_CO_TRY(co_await drop_dependent_expressions(compute_oid(table, OidKind::kPrimaryKeyIndex), description));
  SIDEDB_CO_ASSIGN(Table definition, context_.copy_table(table));
  definition.primary_key.clear();
  definition.primary_key_name = definition.primary_key_comment = definition.primary_key_index_comment = "";
  definition.primary_key_hints = {};
  // A view that groups by the primary key may read the other columns only because of it.
  std::vector<std::shared_ptr<const View>> views = list_dependent_views(*context_.get_catalog(), table, {});
  std::erase_if(views, [&](const auto& view) { return !is_view_valid(context_, *view); });
  SIDEDB_CO_TRY(co_await rewrite_table(context_, std::move(definition)));
  std::erase_if(views, [&](const auto& view) { return is_view_valid(context_, *view); });
  // A view that only reads such a view is dropped as its dependent.
  for (const std::shared_ptr<const View>& view : views) {
    SIDEDB_CO_TRY(require_cascade(description, "view " + view->name));
    SIDEDB_CO_TRY(co_await drop_relation(view->id));
  }
  co_return Ok{};
}

Task<Status> ObjectDropper::drop_constraint(ObjectId table, std::string name) {
  SIDEDB_CO_ASSIGN(const auto definition, context_.get_table(table));
  if (definition->primary_key_name == name) co_return co_await drop_primary_key(table);
  for (const Index& index : definition->indexes) {
    if (index.is_constraint && index.name == name) co_return co_await drop_index(table, index.get_object_id());
  }
  const auto has_name = [&](const auto& constraint) { return constraint.name == name; };
  if (std::ranges::any_of(definition->foreign_keys, has_name)) co_return co_await drop_foreign_keys(table, has_name);
  co_return context_.edit_table(table, [&](Table& edited) { std::erase_if(edited.checks, has_name); });
}

Task<Status> ObjectDropper::drop_column(ObjectId table, ColumnId column) {
  SIDEDB_CO_ASSIGN(auto definition, context_.get_table(table));
  const std::string description =
      fmt::format("column {} of table {}", definition->get_column(column).name, definition->name);
  while (const Column* generated = find_dependent_column(*definition, column)) {
    SIDEDB_CO_TRY(
        require_cascade(description, fmt::format("column {} of table {}", generated->name, definition->name)));
    SIDEDB_CO_TRY(co_await drop_column(table, generated->id));
    SIDEDB_CO_ASSIGN(definition, context_.get_table(table));
  }
  for (const Trigger& trigger : definition->triggers) {
    if (does_trigger_read_column(trigger, definition->get_column(column)))
      SIDEDB_CO_TRY(drop_trigger(*definition, trigger, description));
  }
  const auto has_column = [&](const std::vector<ColumnId>& columns) { return std::ranges::count(columns, column) > 0; };
  const auto constrains_column = [&](const auto& constraint) { return has_column(constraint.columns); };
  const auto references_column = [&](const ForeignKey& key) { return has_column(key.referenced_columns); };
  // First, because these may name an index that is dropped with the column.
  SIDEDB_CO_TRY(context_.edit_table(table, [&](Table& edited) {
    std::erase_if(edited.checks, constrains_column);
    ColumnDefault& default_value = edited.columns[edited.get_column_index(column)].default_value;
    if (default_value.kind == DefaultKind::kExpression) default_value = {};
  }));
  SIDEDB_CO_TRY(co_await drop_dependent_views(table, column, description));
  SIDEDB_CO_TRY(co_await drop_foreign_keys(table, constrains_column));
  SIDEDB_CO_TRY(co_await drop_referencing_keys(table, references_column, description));
  for (const Index& index : definition->indexes) {
    if (has_column(index.list_read_columns()) || has_column(index.included_columns))
      SIDEDB_CO_TRY(co_await drop_index(table, index.get_object_id()));
  }
  if (has_column(list_key_columns(definition->primary_key))) SIDEDB_CO_TRY(co_await drop_primary_key(table));
  SIDEDB_CO_TRY(context_.edit_table(table, [&](Table& edited) {
    std::erase_if(edited.columns, [&](const Column& candidate) { return candidate.id == column; });
  }));
  SIDEDB_CO_ASSIGN(definition, context_.get_table(table));
  for (const Sequence& sequence : list_owned_sequences(*context_.get_catalog(), *definition, column)) {
    SIDEDB_CO_TRY(co_await drop_relation(sequence.get_object_id()));
  }
  co_return Ok{};
}

std::vector<std::shared_ptr<const View>> list_dependent_views(const Catalog& catalog, ObjectId relation,
                                                              ColumnId column) {
  const auto is_column_read = [&](const ViewColumn& read) { return read.id == column && read.is_referenced; };
  const auto is_read = [&](const ViewRelation& read) {
    return read.object_id == relation && (!column || std::ranges::any_of(read.columns, is_column_read));
  };
  std::vector<std::shared_ptr<const View>> views;
  for (const std::shared_ptr<const View>& view : list_view_definitions(catalog)) {
    if (std::ranges::any_of(view->relations, is_read)) views.push_back(view);
  }
  return views;
}

}  // namespace sidedb
