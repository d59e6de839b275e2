// The tables of pg_catalog that describe relations and their parts.
#include <algorithm>

#include <absl/strings/match.h>

#include "catalog/dependency.h"
#include "sql/binder/from_binder.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/object_definitions.h"
#include "sql/system/object_literals.h"
#include "sql/system/role_catalogs.h"
#include "sql/system/routine_catalogs.h"
#include "sql/system/user_object_catalogs.h"
#include "sql/system/user_object_names.h"
#include "types/array.h"
#include "types/record.h"

namespace sidedb {
namespace {

constexpr std::string_view kClassColumns = R"(
    oid oid, relname name, relnamespace oid, reltype oid, reloftype oid 0, relowner oid, relam oid,
    relfilenode oid 0, reltablespace oid 0, relpages int4 0, reltuples float4 -1, relallvisible int4 0,
    reltoastrelid oid 0, relhasindex bool, relisshared bool f, relpersistence char, relkind char, relnatts int2,
    relchecks int2, relhasrules bool, relhastriggers bool, relhassubclass bool f, relrowsecurity bool f,
    relforcerowsecurity bool f, relispopulated bool, relreplident char, relispartition bool f, relrewrite oid 0,
    relfrozenxid xid 0, relminmxid xid 0, relacl _aclitem, reloptions _text, relpartbound pg_node_tree NULL)";

Value make_option_array(std::span<const std::string> options) {
  ArrayBuilder builder;
  for (const std::string& option : options) builder.append_cell({.kind = CellKind::kBytes, .bytes = option});
  return options.empty() ? Value() : *builder.build_array();
}

void generate_class(const SystemCatalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  static const Table empty_table;
  const bool is_table = relation.is_user_table();
  const Table& table = is_table ? *relation.table : empty_table;
  const uint32_t access_method = relation.kind == ClassKind::kTable   ? kHeapMethodOid
                                 : relation.kind == ClassKind::kIndex ? kBtreeMethodOid
                                                                      : 0;
  // PostgreSQL implements foreign keys as triggers, and psql looks for them only if relhastriggers is set.
  const bool has_triggers = !table.foreign_keys.empty() || !table.referencing_tables.empty() || !table.triggers.empty();
  const std::optional<NamedObject> object = find_secured_object(relation);
  add_row({relation.oid, relation.name, catalog.find_schema(relation.schema_name)->oid, relation.get_row_type_oid(),
           get_owner_oid(catalog, object), access_method, !table.primary_key.empty() || !table.indexes.empty(),
           is_temporary_schema(relation.schema_name)                  ? 't'
           : relation.table != nullptr && relation.table->is_unlogged ? 'u'
                                                                      : 'p',
           table.is_materialized_view() ? 'm' : static_cast<char>(relation.kind),
           is_table ? table.last_column_id.value : relation.list_columns().size(), table.checks.size(),
           relation.kind == ClassKind::kView || table.is_materialized_view(), has_triggers, table.is_populated,
           is_table ? table.replica_identity : 'n',
           make_access_list(catalog, relation.kind == ClassKind::kIndex ? std::nullopt : object),
           make_option_array(relation.kind == ClassKind::kIndex ? relation.get_index_hints().storage_options
                                                                : table.storage_options)});
}

constexpr std::string_view kAttributeColumns = R"(
    attrelid oid, attname name, atttypid oid, attlen int2, attnum int2, attcacheoff int4 -1, atttypmod int4,
    attndims int2, attbyval bool, attalign char, attstorage char, attcompression char, attnotnull bool,
    atthasdef bool, atthasmissing bool f, attidentity char, attgenerated char, attisdropped bool,
    attislocal bool t, attinhcount int2 0, attcollation oid, attstattarget int2, attacl _aclitem NULL,
    attoptions _text NULL, attfdwoptions _text NULL, attmissingval _text NULL)";

uint32_t get_collation_oid(const Column& column) {
  const Collation collation = column.get_collated_type().collation;
  return collation == Collation::kC || collation == Collation::kExplicitC
             ? kCCollationOid
             : get_type_properties(column.type.id).collation;
}

void add_column_row(const RelationEntry& relation, const Column& column, SystemRowSink add_row) {
  constexpr char kIdentityCodes[] = {'\0', 'd', 'a'};
  const TypeId type = column.type.id;
  const SqlType external_type = get_external_type(column.type);
  const TypeProperties properties = get_type_properties(type);
  const ColumnHints& hints = column.hints;
  add_row({relation.oid, column.name, external_type.id, get_type_size(type), column.id.value, external_type.modifier,
           is_array_type(type) && relation.kind != ClassKind::kView ? 1 : 0, properties.is_by_value,
           properties.alignment, hints.storage != 0 ? hints.storage : properties.storage, hints.compression,
           column.is_not_null, has_default_expression(column), kIdentityCodes[static_cast<size_t>(column.identity)],
           column.is_generated() ? 's' : '\0', false, get_collation_oid(column),
           hints.statistics_target < 0 ? Value() : Value::make_integer(hints.statistics_target)});
}

struct SystemColumn {
  std::string_view name;
  uint32_t type_oid;
  int16_t size;
};
// In descending order of their numbers, from -1. Queries cannot read them.
constexpr SystemColumn kSystemColumns[] = {{"ctid", 27, 6}, {"xmin", 28, 4}, {"cmin", 29, 4},
                                           {"xmax", 28, 4}, {"cmax", 29, 4}, {"tableoid", 26, 4}};

void generate_attributes(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  for (const Column& column : relation.list_columns()) add_column_row(relation, column, add_row);
  if (!relation.is_user_table()) return;
  int number = 0;
  for (const auto& [name, type_oid, size] : kSystemColumns) {
    add_row({relation.oid, name, type_oid, size, --number, -1, 0, size == 4, size == 4 ? 'i' : 's', 'p', '\0', true,
             false, '\0', '\0', false, 0, nullptr});
  }
  // The type of a dropped column is not kept, so its storage properties are those of text.
  auto column = relation.table->columns.begin();
  for (number = 1; std::cmp_less_equal(number, relation.table->last_column_id.value); ++number) {
    if (column != relation.table->columns.end() && std::cmp_equal(column->id.value, number)) {
      ++column;
      continue;
    }
    add_row({relation.oid, format_dropped_column_name(number), 0, -1, number, -1, 0, false, 'i', 'x', '\0', false,
             false, '\0', '\0', true, 0, nullptr});
  }
}

constexpr uint32_t kPgAttrdefOid = 2604;

uint32_t compute_default_oid(const Table& table, const Column& column) {
  constexpr uint32_t kOidsPerTable = 2048;  // exceeds every column number
  return compute_oid({}) + table.get_object_id().value * kOidsPerTable + column.id.value;
}

void generate_defaults(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  if (!relation.is_user_table()) return;
  for (const Column& column : relation.table->columns) {
    if (!has_default_expression(column)) continue;
    add_row({compute_default_oid(*relation.table, column), relation.oid, column.id.value,
             make_expression_reference(relation.oid, column.id)});
  }
}

constexpr std::string_view kIndexColumns = R"(
    indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, indnullsnotdistinct bool,
    indisprimary bool, indisexclusion bool f, indimmediate bool t, indisclustered bool, indisvalid bool t,
    indcheckxmin bool f, indisready bool t, indislive bool t, indisreplident bool, indkey int2vector,
    indcollation oidvector, indclass oidvector, indoption int2vector, indexprs pg_node_tree, indpred pg_node_tree)";

void add_index_row(const RelationEntry& relation, SystemRowSink add_row) {
  constexpr int64_t kDescending = 1;
  constexpr int64_t kNullsFirst = 2;
  std::vector<int64_t> numbers;
  std::vector<int64_t> collations;
  std::vector<int64_t> classes;
  std::vector<int64_t> options;
  for (const KeyColumn& key : relation.get_key_columns()) {
    const Column column = key.column ? relation.table->get_column(key.column) : Column{.type = key.expression_type};
    numbers.push_back(key.column.value);
    collations.push_back(get_collation_oid(column));
    classes.push_back(get_operator_class_oid(column.type.id, key.operator_class));
    options.push_back((key.is_descending ? kDescending : 0) |
                      (key.is_descending != key.is_null_smallest ? kNullsFirst : 0));
  }
  for (const ColumnId column : relation.get_included_columns()) numbers.push_back(column.value);
  const bool is_primary = relation.index == nullptr;
  const bool has_expression = std::ranges::count(numbers, 0) > 0;
  const bool is_partial = !is_primary && !relation.index->predicate.empty();
  add_row({relation.oid, compute_oid(relation.table->get_object_id()), numbers.size(), options.size(),
           relation.is_unique_index(), !is_primary && !relation.index->are_nulls_distinct, is_primary,
           relation.get_index_hints().is_clustered, relation.get_index_hints().is_replica_identity,
           make_integer_array(TypeId::kInt2Vector, numbers), make_integer_array(TypeId::kOidVector, collations),
           make_integer_array(TypeId::kOidVector, classes), make_integer_array(TypeId::kInt2Vector, options),
           has_expression ? make_expression_reference(relation.oid, kIndexExpressions) : Value(),
           is_partial ? make_expression_reference(relation.oid, kIndexPredicate) : Value()});
}

void generate_indexes(const SystemCatalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  if (!relation.is_user_table()) return;
  const Table& table = *relation.table;
  if (!table.primary_key.empty())
    add_index_row(*catalog.find_relation(compute_oid(table.get_object_id(), OidKind::kPrimaryKeyIndex)), add_row);
  for (const Index& index : table.indexes)
    add_index_row(*catalog.find_relation(compute_oid(index.get_object_id())), add_row);
}

constexpr std::string_view kConstraintColumns = R"(
    oid oid, conname name, connamespace oid, contype char, condeferrable bool, condeferred bool, convalidated bool,
    conrelid oid, contypid oid 0, conindid oid, conparentid oid 0, confrelid oid, confupdtype char, confdeltype char,
    confmatchtype char, conislocal bool t, coninhcount int2 0, connoinherit bool, conkey _int2, confkey _int2,
    conpfeqop _oid NULL, conppeqop _oid NULL, conffeqop _oid NULL, confdelsetcols _int2 NULL, conexclop _oid NULL,
    conbin pg_node_tree)";

Value make_column_number_array(std::span<const ColumnId> columns) {
  std::vector<int64_t> numbers;
  for (const ColumnId column : columns) numbers.push_back(column.value);
  return numbers.empty() ? Value() : make_integer_array(TypeId::kSmallintArray, numbers);
}

void generate_constraints(const SystemCatalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  if (!relation.is_user_table()) return;
  static const ForeignKey empty_key;
  for (const ConstraintEntry& constraint : list_constraints(*relation.table)) {
    const bool is_foreign = constraint.foreign_key != nullptr;
    const ForeignKey& key = is_foreign ? *constraint.foreign_key : empty_key;
    const auto get_key_code = [&](auto code) { return is_foreign ? static_cast<char>(code) : ' '; };
    add_row({constraint.oid, constraint.name, catalog.find_schema(relation.schema_name)->oid, constraint.type,
             key.is_deferrable, key.is_initially_deferred, constraint.is_validated(), relation.oid,
             constraint.index_oid, is_foreign ? compute_oid(key.referenced_table) : 0, get_key_code(key.on_update),
             get_key_code(key.on_delete), get_key_code(key.is_match_full ? 'f' : 's'),
             constraint.check == nullptr || constraint.check->is_no_inherit,
             make_column_number_array(constraint.columns), make_column_number_array(key.referenced_columns),
             constraint.check != nullptr ? make_expression_reference(constraint.oid) : Value()});
  }
}

constexpr std::string_view kSequenceColumns = R"(
    seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, seqcache int8,
    seqcycle bool f)";

void generate_sequence(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  if (const Sequence* sequence = relation.sequence) {
    add_row({relation.oid, sequence->type, sequence->declared_start, sequence->increment, sequence->maximum,
             sequence->minimum, sequence->cache_size});
  }
}

constexpr std::string_view kRuleColumns = R"(
    oid oid, rulename name _RETURN, ev_class oid, ev_type char 1, ev_enabled char O, is_instead bool t,
    ev_qual pg_node_tree NULL, ev_action pg_node_tree NULL)";

// The rule of a view has the view's OID.
void generate_rule(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  if (relation.view != nullptr) add_row({relation.oid, relation.oid});
}

void generate_schema_comments(const SystemCatalog& catalog, SystemRowSink add_row) {
  generate_user_object_comments(catalog, add_row);
  for (const SchemaEntry& schema : catalog.list_schemas()) {
    if (!schema.comment.empty()) add_row({schema.oid, kPgNamespaceOid, 0, schema.comment});
  }
}

void generate_comments(const SystemCatalog& /*catalog*/, const RelationEntry& relation, SystemRowSink add_row) {
  if (!relation.comment.empty()) add_row({relation.oid, kPgClassOid, 0, relation.comment});
  for (const Column& column : relation.get_user_columns()) {
    if (!column.comment.empty()) add_row({relation.oid, kPgClassOid, column.id.value, column.comment});
  }
  if (!relation.is_user_table()) return;
  for (const ConstraintEntry& constraint : list_constraints(*relation.table)) {
    if (!constraint.comment.empty()) add_row({constraint.oid, kPgConstraintOid, 0, constraint.comment});
  }
  for (const Trigger& trigger : relation.table->triggers) {
    if (!trigger.comment.empty()) add_row({compute_oid(trigger.id), kPgTriggerOid, 0, trigger.comment});
  }
}

constexpr std::string_view kDependencyColumns =
    "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4, deptype char";

void add_constraint_dependencies(const ConstraintEntry& constraint, SystemRowSink add_row) {
  const auto add_column_dependencies = [&](ObjectId table, std::span<const ColumnId> columns, char type) {
    for (const ColumnId column : columns)
      add_row({kPgConstraintOid, constraint.oid, 0, kPgClassOid, compute_oid(table), column.value, type});
  };
  add_column_dependencies(constraint.table->get_object_id(), constraint.columns, 'a');
  if (const ForeignKey* key = constraint.foreign_key) {
    add_column_dependencies(key->referenced_table, key->referenced_columns, 'n');
    add_row({kPgConstraintOid, constraint.oid, 0, kPgClassOid, constraint.index_oid, 0, 'n'});
  } else if (constraint.check != nullptr) {
    add_column_dependencies(constraint.table->get_object_id(), constraint.columns, 'n');
  } else {
    add_row({kPgClassOid, constraint.index_oid, 0, kPgConstraintOid, constraint.oid, 0, 'i'});
  }
}

// Whether view reads a column of table that only the primary key in its GROUP BY determines.
bool needs_primary_key(const Catalog& catalog, const View& view, const Table& table) {
  if (table.primary_key.empty() || !absl::StrContainsIgnoreCase(view.definition, "group")) return false;
  const auto can_bind = [&](const Catalog& candidate) {
    Plan plan;
    BindContext context(candidate, {}, plan);
    return bind_view_query(context, view.definition, &view).is_ok();
  };
  const auto keyless_table = std::make_shared<Table>(table);
  keyless_table->primary_key.clear();
  Catalog keyless_catalog = catalog;
  keyless_catalog.tables[table.id] = keyless_table;
  return !can_bind(keyless_catalog) && can_bind(catalog);
}

void add_rule_dependencies(const Catalog& catalog, const View& view, SystemRowSink add_row) {
  const uint32_t oid = compute_oid(view.id);
  add_row({kPgRewriteOid, oid, 0, kPgClassOid, oid, 0, 'i'});
  std::set<uint32_t> literal_oids = list_literal_oids(catalog, view);
  for (const ViewRelation& source : view.relations) literal_oids.erase(compute_oid(source.object_id));
  add_usage_dependencies(catalog, kPgRewriteOid, oid, 0, literal_oids, add_row);
  for (const ViewRelation& source : view.relations) {
    const uint32_t source_oid = compute_oid(source.object_id);
    if (const auto table = catalog.find_table(source.object_id); table && needs_primary_key(catalog, view, *table))
      add_row(
          {kPgRewriteOid, oid, 0, kPgConstraintOid, compute_oid(source.object_id, OidKind::kKeyConstraint), 0, 'n'});
    if (std::ranges::none_of(source.columns, &ViewColumn::is_referenced))
      add_row({kPgRewriteOid, oid, 0, kPgClassOid, source_oid, 0, 'n'});
    for (const ViewColumn& column : source.columns) {
      if (column.is_referenced) add_row({kPgRewriteOid, oid, 0, kPgClassOid, source_oid, column.id.value, 'n'});
    }
  }
}

// pg_dump needs them to create an object before the default or check that uses it.
void add_expression_dependencies(const Catalog& catalog, const Table& table, SystemRowSink add_row) {
  const auto add_rows = [&](uint32_t class_oid, uint32_t oid, const std::set<uint32_t>& used_oids) {
    add_usage_dependencies(catalog, class_oid, oid, 0, used_oids, add_row);
  };
  for (const Column& column : table.columns) {
    if (has_default_expression(column))
      add_rows(kPgAttrdefOid, compute_default_oid(table, column), list_dependencies(catalog, table, column));
  }
  for (const CheckConstraint& check : table.checks)
    add_rows(kPgConstraintOid, compute_oid(check.id), list_dependencies(catalog, table, check));
}

// pg_dump needs them to create types and functions first.
void add_user_object_dependencies(const Catalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  if (relation.index != nullptr)
    add_usage_dependencies(catalog, kPgClassOid, relation.oid, 0, list_used_objects(*relation.index), add_row);
  if (relation.view != nullptr)
    add_usage_dependencies(catalog, kPgRewriteOid, relation.oid, 0, list_used_objects(*relation.view), add_row);
  if (!relation.is_user_table()) return;
  const Table& table = *relation.table;
  for (const Column& column : table.columns)
    add_usage_dependencies(catalog, kPgClassOid, relation.oid, column.id.value, list_used_objects(column), add_row);
  for (const Trigger& trigger : table.triggers) {
    add_row({kPgTriggerOid, compute_oid(trigger.id), 0, kPgClassOid, relation.oid, 0, 'a'});
    add_usage_dependencies(catalog, kPgTriggerOid, compute_oid(trigger.id), 0, list_used_objects(trigger), add_row);
  }
}

void generate_dependencies(const SystemCatalog& catalog, const RelationEntry& relation, SystemRowSink add_row) {
  if (!catalog.get_catalog().user_objects.empty())
    add_user_object_dependencies(catalog.get_catalog(), relation, add_row);
  const auto add_owner = [&](const Table& table, ColumnId column, char type) {
    add_row({kPgClassOid, relation.oid, 0, kPgClassOid, compute_oid(table.get_object_id()), column.value, type});
  };
  if (relation.index != nullptr && !relation.index->is_constraint) {
    for (const ColumnId column : relation.index->list_read_columns()) add_owner(*relation.table, column, 'a');
  }
  if (relation.system != nullptr || relation.kind == ClassKind::kIndex) return;
  add_row({kPgClassOid, relation.oid, 0, kPgNamespaceOid, catalog.find_schema(relation.schema_name)->oid, 0, 'n'});
  if (const uint32_t type_oid = relation.get_row_type_oid(); type_oid != 0)
    add_row({kPgTypeOid, type_oid, 0, kPgClassOid, relation.oid, 0, 'i'});
  if (relation.view != nullptr) {
    add_rule_dependencies(catalog.get_catalog(), *relation.view, add_row);
  } else if (relation.table != nullptr) {
    for (const ConstraintEntry& constraint : list_constraints(*relation.table))
      add_constraint_dependencies(constraint, add_row);
    add_expression_dependencies(catalog.get_catalog(), *relation.table, add_row);
  } else if (const auto owner = catalog.get_catalog().find_table(relation.sequence->owner_table)) {
    const auto column = std::ranges::find(owner->columns, relation.sequence->owner_column, &Column::id);
    if (column != owner->columns.end())
      add_owner(*owner, column->id, column->identity == IdentityKind::kNone ? 'a' : 'i');
  }
}

}  // namespace

std::vector<SystemRelation> define_relation_catalogs() {
  return {
      {kPgClassOid, "pg_class", kClassColumns, nullptr, generate_class, "oid"},
      {1249, "pg_attribute", kAttributeColumns, nullptr, generate_attributes, "attrelid"},
      {kPgAttrdefOid, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin pg_node_tree", nullptr, generate_defaults,
       "adrelid"},
      {2610, "pg_index", kIndexColumns, nullptr, generate_indexes, "indrelid"},
      {kPgConstraintOid, "pg_constraint", kConstraintColumns, nullptr, generate_constraints, "conrelid"},
      {2224, "pg_sequence", kSequenceColumns, nullptr, generate_sequence, "seqrelid"},
      {kPgRewriteOid, "pg_rewrite", kRuleColumns, nullptr, generate_rule, "ev_class"},
      {2609, "pg_description", "objoid oid, classoid oid, objsubid int4, description text", generate_schema_comments,
       generate_comments},
      {2608, "pg_depend", kDependencyColumns, generate_user_object_dependencies, generate_dependencies},
  };
}

}  // namespace sidedb
