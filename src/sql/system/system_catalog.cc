#include "sql/system/system_catalog.h"

#include <absl/base/no_destructor.h>

#include <algorithm>
#include <mutex>

#include "catalog/dependency.h"
#include "catalog/materialized_view.h"
#include "common/weak_cache.h"
#include "sql/binder/statement_binder.h"
#include "sql/parser/column_name.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "types/array.h"

namespace sidedb {
namespace {

constexpr uint32_t kInformationSchemaOid = 13000;

std::vector<ResultColumn> list_system_columns(const SystemRelation& relation) {
  if (relation.view_query.empty()) return relation.columns;
  thread_local absl::flat_hash_map<const SystemRelation*, std::vector<ResultColumn>> view_columns;
  std::vector<ResultColumn>& columns = view_columns[&relation];
  if (columns.empty()) {
    const auto tree = *ParseTree::parse(relation.view_query);
    const auto plan = plan_statement(tree->get_statement(0), Catalog(), {});
    // Planning fails only if the caller has almost exhausted the stack.
    if (plan) columns = (*plan)->columns;
  }
  return columns;
}

std::vector<ColumnId> list_column_ids(std::span<const KeyColumn> key) {
  std::vector<ColumnId> ids;
  for (const KeyColumn& column : key) ids.push_back(column.column);
  return ids;
}

}  // namespace

Value make_integer_array(TypeId array_type, std::span<const int64_t> elements) {
  ArrayBuilder builder;
  for (const int64_t element : elements) builder.append_cell({CellKind::kInteger, element});
  return *builder.build_array(is_vector_type(array_type) ? 0 : 1);
}

uint32_t RelationEntry::get_row_type_oid() const {
  if (view != nullptr) return compute_oid(view->id, OidKind::kRowType);
  return is_user_table() ? compute_oid(table->get_object_id(), OidKind::kRowType) : 0;
}

std::string RelationEntry::format_qualified_name() const {
  return quote_identifier(schema_name) + "." + quote_identifier(name);
}

std::span<const Column> RelationEntry::get_user_columns() const {
  if (view != nullptr) return view->columns;
  return is_user_table() ? table->columns : std::span<const Column>();
}

std::vector<Column> RelationEntry::list_columns() const {
  const std::span<const Column> user_columns = get_user_columns();
  std::vector<Column> columns(user_columns.begin(), user_columns.end());
  const auto add_column = [&](const std::string& column_name, SqlType type) {
    columns.push_back({ColumnId(columns.size() + 1), column_name, type, /*is_not_null=*/sequence != nullptr});
  };
  if (system != nullptr) {
    for (const ResultColumn& column : list_system_columns(*system)) add_column(column.name, column.type);
  } else if (sequence != nullptr) {
    add_column("last_value", {TypeId::kBigint});
    add_column("log_cnt", {TypeId::kBigint});
    add_column("is_called", {TypeId::kBoolean});
  } else if (kind == ClassKind::kIndex) {
    std::vector<ColumnId> ids = list_column_ids(get_key_columns());
    std::ranges::copy(get_included_columns(), std::back_inserter(ids));
    const std::vector<std::string> names = list_index_column_names(*table, get_key_columns(), get_included_columns());
    for (size_t i = 0; i < ids.size(); ++i) {
      add_column(names[i], ids[i] ? table->get_column(ids[i]).type : get_key_columns()[i].expression_type);
      if (ids[i]) columns.back().hints = table->get_column(ids[i]).hints;
      columns.back().hints.statistics_target = -1;
    }
  }
  return columns;
}

std::vector<std::string> list_index_column_names(const Table& table, std::span<const KeyColumn> key,
                                                 std::span<const ColumnId> included_columns) {
  std::vector<std::string> names;
  const auto add_name = [&](const std::string& stem) {
    std::string name = stem;
    for (int number = 1; std::ranges::count(names, name) != 0; ++number) name = fmt::format("{}{}", stem, number);
    names.push_back(std::move(name));
  };
  for (const KeyColumn& part : key) {
    if (part.column) {
      add_name(table.get_column(part.column).name);
      continue;
    }
    const Result<ParsedExpression> parsed = parse_expression(part.expression);
    const std::string name = parsed ? choose_column_name(parsed->get_node()) : "expr";
    add_name(name == "?column?" ? "expr" : name);
  }
  for (const ColumnId column : included_columns) add_name(table.get_column(column).name);
  return names;
}

std::vector<ConstraintEntry> list_constraints(const Table& table) {
  using enum OidKind;
  std::vector<ConstraintEntry> constraints;
  if (const ObjectId id = table.get_object_id(); !table.primary_key.empty()) {
    constraints.push_back({compute_oid(id, kKeyConstraint), 'p', table.primary_key_name, table.primary_key_comment,
                           list_column_ids(table.primary_key), compute_oid(id, kPrimaryKeyIndex), &table});
  }
  for (const Index& index : table.indexes) {
    if (!index.is_constraint) continue;
    const ObjectId id = index.get_object_id();
    constraints.push_back({compute_oid(id, kKeyConstraint), 'u', index.name, index.constraint_comment,
                           list_column_ids(index.columns), compute_oid(id), &table, &index});
  }
  for (const CheckConstraint& check : table.checks) {
    constraints.push_back({compute_oid(check.id), 'c', check.name, check.comment, check.columns, 0, &table});
    constraints.back().check = &check;
  }
  for (const ForeignKey& key : table.foreign_keys) {
    const uint32_t index_oid =
        key.referenced_index ? compute_oid(key.referenced_index) : compute_oid(key.referenced_table, kPrimaryKeyIndex);
    constraints.push_back({compute_oid(key.id), 'f', key.name, key.comment, key.columns, index_oid, &table});
    constraints.back().foreign_key = &key;
  }
  return constraints;
}

struct SystemCatalog::Entries {
  static std::shared_ptr<const Entries> acquire_instance(const CatalogPointer& catalog);
  explicit Entries(CatalogPointer source);
  void add_user_relations();

  const CatalogPointer catalog;
  std::vector<std::shared_ptr<const View>> defining_views;  // of the materialized views
  std::vector<SchemaEntry> schemas{{kCatalogSchemaOid, kCatalogSchemaName},
                                   {kInformationSchemaOid, kInformationSchemaName}};
  absl::flat_hash_map<std::string_view, const SchemaEntry*> schemas_by_name;
  std::vector<RelationEntry> relations;  // in OID order
  // Each map is filled on first use, under its flag.
  mutable std::once_flag relation_name_flag;
  mutable absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const RelationEntry*> relations_by_name;
  mutable std::once_flag constraint_flag;
  mutable absl::flat_hash_map<int64_t, ConstraintEntry> constraints;
};

std::shared_ptr<const SystemCatalog::Entries> SystemCatalog::Entries::acquire_instance(const CatalogPointer& catalog) {
  static absl::NoDestructor<WeakCache<const Catalog*, const Entries>> instances;
  return instances->find_or_create_value(catalog.get(), [&] { return std::make_shared<const Entries>(catalog); });
}

SystemCatalog::Entries::Entries(CatalogPointer source) : catalog(std::move(source)) {
  for (const Schema& schema : catalog->schemas)
    schemas.push_back({schema.id ? compute_oid(schema.id) : kInitialSchemaOid, schema.name, schema.comment});
  for (const SchemaEntry& schema : schemas) schemas_by_name.emplace(schema.name, &schema);
  for (const SystemRelation& relation : list_system_relations()) {
    const ClassKind kind = relation.view_query.empty() ? ClassKind::kTable : ClassKind::kView;
    relations.emplace_back(relation.oid, kind, relation.schema_name, relation.name).system = &relation;
  }
  add_user_relations();
  std::ranges::stable_sort(relations, {}, &RelationEntry::oid);
}

void SystemCatalog::Entries::add_user_relations() {
  using enum ClassKind;
  for (const auto& [map, table] : catalog->tables) {
    if (table->is_staging) continue;
    const ObjectId id = table->get_object_id();
    relations.push_back({compute_oid(id), kTable, table->schema_name, table->name, table->comment, table.get()});
    if (table->is_materialized_view())
      relations.back().view = defining_views.emplace_back(make_defining_view(*table)).get();
    if (!table->primary_key.empty()) {
      relations.push_back({compute_oid(id, OidKind::kPrimaryKeyIndex), kIndex, table->schema_name,
                           table->primary_key_name, table->primary_key_index_comment, table.get()});
    }
    for (const Index& index : table->indexes) {
      relations.push_back({compute_oid(index.get_object_id()), kIndex, table->schema_name, index.name, index.comment,
                           table.get(), &index});
    }
  }
  for (const auto& [id, view] : catalog->views)
    relations.emplace_back(compute_oid(id), kView, view->schema_name, view->name, view->comment).view = view.get();
  for (const auto& [id, sequence] : catalog->sequences) {
    const uint32_t oid = compute_oid(sequence.get_object_id());
    relations.emplace_back(oid, kSequence, sequence.schema_name, sequence.name, sequence.comment).sequence = &sequence;
  }
}

SystemCatalog::SystemCatalog(const SessionState& session, const CatalogPointer& catalog)
    : session_(session),
      catalog_(catalog ? catalog : session.engine.get_catalog()),
      entries_(Entries::acquire_instance(catalog_)) {}

std::span<const SchemaEntry> SystemCatalog::list_schemas() const { return entries_->schemas; }
std::span<const RelationEntry> SystemCatalog::list_relations() const { return entries_->relations; }

std::vector<std::string_view> SystemCatalog::list_searched_schemas(bool includes_implicit) const {
  std::vector<std::string_view> names;
  for (const std::string& name : session_.connection.get_settings().get_search_path()) {
    const SchemaEntry* schema = find_schema(name);
    if (schema != nullptr && std::ranges::count(names, name) == 0 && (includes_implicit || !is_temporary_schema(name)))
      names.push_back(schema->name);
  }
  if (includes_implicit && std::ranges::count(names, kCatalogSchemaName) == 0)
    names.insert(names.begin() + (!names.empty() && is_temporary_schema(names.front()) ? 1 : 0), kCatalogSchemaName);
  return names;
}

const SchemaEntry* SystemCatalog::find_schema(int64_t oid) const {
  const auto found = std::ranges::find(entries_->schemas, oid, &SchemaEntry::oid);
  return found == entries_->schemas.end() ? nullptr : &*found;
}

const SchemaEntry* SystemCatalog::find_schema(std::string_view name) const {
  const auto found = entries_->schemas_by_name.find(name);
  return found == entries_->schemas_by_name.end() ? nullptr : found->second;
}

const RelationEntry* SystemCatalog::find_relation(int64_t oid) const {
  const auto found = std::ranges::equal_range(entries_->relations, oid, {}, &RelationEntry::oid);
  return found.empty() ? nullptr : &found.front();
}

const RelationEntry* SystemCatalog::find_relation(std::string_view schema_name, std::string_view name) const {
  std::call_once(entries_->relation_name_flag, [this] {
    entries_->relations_by_name.reserve(entries_->relations.size());
    for (const RelationEntry& relation : entries_->relations)
      entries_->relations_by_name[{relation.schema_name, relation.name}] = &relation;
  });
  if (const uint64_t hash = session_.connection.get_settings().get_search_path_hash(); hash != search_path_hash_) {
    searched_schemas_ = list_searched_schemas(/*includes_implicit=*/true);
    search_path_hash_ = hash;
  }
  schema_name = resolve_schema_alias(schema_name, get_search_path());
  using Names = std::span<const std::string_view>;
  for (const std::string_view candidate : schema_name.empty() ? Names(searched_schemas_) : Names(&schema_name, 1)) {
    const auto found = entries_->relations_by_name.find({candidate, name});
    if (found != entries_->relations_by_name.end()) return found->second;
  }
  return nullptr;
}

std::string SystemCatalog::format_relation_name(const RelationEntry& relation) const {
  return is_visible(relation) ? quote_identifier(relation.name) : relation.format_qualified_name();
}

const RelationEntry* SystemCatalog::find_row_type(int64_t type_oid) const {
  const RelationEntry* relation = find_relation(type_oid - static_cast<int64_t>(OidKind::kRowType));
  return relation != nullptr && relation->get_row_type_oid() != 0 ? relation : nullptr;
}

const Column* SystemCatalog::find_user_column(int64_t relation_oid, int64_t column_number) const {
  const RelationEntry* relation = find_relation(relation_oid);
  if (relation == nullptr) return nullptr;
  const auto found = std::ranges::equal_range(relation->get_user_columns(), ColumnId(column_number), {}, &Column::id);
  return found.empty() ? nullptr : &found.front();
}

const ConstraintEntry* SystemCatalog::find_constraint(int64_t oid) const {
  std::call_once(entries_->constraint_flag, [this] {
    for (const RelationEntry& relation : entries_->relations) {
      if (!relation.is_user_table()) continue;
      for (const ConstraintEntry& constraint : list_constraints(*relation.table))
        entries_->constraints[constraint.oid] = constraint;
    }
  });
  const auto found = entries_->constraints.find(oid);
  return found == entries_->constraints.end() ? nullptr : &found->second;
}

const SystemCatalog& get_system_catalog(ExecutionContext& context) {
  static const char state_owner = 0;
  auto& catalog = context.get_node_state<std::optional<SystemCatalog>>(&state_owner);
  return catalog ? *catalog : catalog.emplace(*context.session);
}

const SystemCatalog& get_snapshot_catalog(ExecutionContext& context) {
  static const char state_owner = 0;
  auto& catalog = context.get_node_state<std::optional<SystemCatalog>>(&state_owner);
  if (catalog) return *catalog;
  const SystemCatalog& newest = get_system_catalog(context);
  const CatalogPointer& snapshot = context.session->transaction.snapshot_catalog;
  if (!snapshot || snapshot.get() == &newest.get_catalog()) return newest;
  return catalog.emplace(*context.session, snapshot);
}

}  // namespace sidedb
