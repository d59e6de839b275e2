// Schemas and the objects in them. These types are stored in the log: see common/serialization.h before changing them.
#pragma once

#include <string>
#include <vector>

#include "catalog/user_object.h"
#include "common/row.h"
#include "types/characters.h"
#include "types/sql_type.h"

namespace sidedb {

constexpr std::string_view kDefaultSchemaName = "public";

// Of the schema that has one session's temporary objects. No other object depends on them.
constexpr std::string_view kTemporarySchemaPrefix = "pg_temp_";
constexpr bool is_temporary_schema(std::string_view name) { return name.starts_with(kTemporarySchemaPrefix); }

// A namespace of relations, which refer to it by name.
struct Schema {
  ObjectId id;  // zero for the initial schema
  std::string name;
  std::string comment;
  ObjectId database;  // here and below: see catalog/databases.h
};

// Classifies a default for loaders, which have no expression evaluator.
enum class DefaultKind : uint8_t { kNone, kConstant, kSequence, kCurrentTimestamp, kExpression };

struct ColumnDefault {
  DefaultKind kind = DefaultKind::kNone;
  std::string expression;     // SQL text
  std::string constant_text;  // kConstant: the value in the column type's text form
  SequenceId sequence;        // kSequence
};

// An identity column's default is kSequence, with a sequence that the column owns.
enum class IdentityKind : uint8_t { kNone, kByDefault, kAlways };

// A cell that owns its bytes.
struct StoredCell {
  CellKind kind = CellKind::kNull;
  int64_t integer = 0;
  std::string bytes;

  Cell get_cell() const { return {kind, integer, bytes}; }
};

// They are stored for the system catalogs, with the codes of pg_attribute; zero is the default. Only the collation has
// an effect.
struct ColumnHints {
  bool has_c_collation = false;  // COLLATE "C", which sorts like the default but has CharacterRules::kAscii
  char storage = 0;
  char compression = 0;
  int32_t statistics_target = -1;
};

struct Column {
  ColumnId id;  // also pg_attribute.attnum
  std::string name;
  SqlType type;
  bool is_not_null = false;
  ColumnDefault default_value;
  IdentityKind identity = IdentityKind::kNone;
  StoredCell absent_value;  // of the rows that do not store the column, because they are older than it
  std::string comment;
  ColumnHints hints;
  std::string generation_expression;         // of a generated column, in the form of CheckConstraint::expression
  std::vector<ColumnId> generation_columns;  // those that it reads

  bool is_generated() const { return !generation_expression.empty(); }
  // The type with the collation of a reference to the column.
  SqlType get_collated_type() const {
    return {type.id, type.modifier, hints.has_c_collation ? Collation::kC : type.collation};
  }
};

struct KeyColumn {
  ColumnId column;           // zero for an expression
  bool is_nullable = false;  // fixed when the key is created: it decides whether the encoding has a NULL marker
  bool is_descending = false;
  bool is_null_smallest = false;  // ASC NULLS FIRST or DESC NULLS LAST
  std::string expression;         // in the form of CheckConstraint::expression
  SqlType expression_type;
  std::string operator_class;  // only shown; empty for the default one

  bool operator==(const KeyColumn&) const = default;
};

// These have no effect either.
struct IndexHints {
  std::vector<std::string> storage_options;  // NAME=VALUE
  bool is_clustered = false;
  bool is_replica_identity = false;
};

// An entry's key is the index columns followed by the row's primary key; its row is empty. Entries may be stale, so
// readers verify each against its row.
struct Index {
  MapId id;  // changes when the index is rebuilt
  std::string name;
  std::vector<KeyColumn> columns;
  bool is_unique = false;
  bool is_constraint = false;      // it implements the UNIQUE constraint of the same name
  bool are_nulls_distinct = true;  // keys with a NULL never conflict
  ObjectId object_id;              // zero means the value of id: use get_object_id()
  std::string comment;
  std::string constraint_comment;
  bool is_older_than_primary_key = false;  // a foreign key depends on the oldest index of its columns
  IndexHints hints;
  std::string predicate;                     // of a partial index, which has entries only for the rows that satisfy it
  std::vector<ColumnId> expression_columns;  // those that predicate and the expressions of columns read
  std::vector<ColumnId> included_columns;    // only shown, because a reader needs the row of each entry anyway

  ObjectId get_object_id() const { return object_id ? object_id : ObjectId(id.value); }
  // True if it has an entry for every row, and no expression.
  bool is_plain() const;
  // The columns on which the entry of a row depends, in ascending order.
  std::vector<ColumnId> list_read_columns() const;
};

struct CheckConstraint {
  ObjectId id;
  std::string name;
  std::string expression;         // SQL text, with the current, unqualified names of the columns
  std::vector<ColumnId> columns;  // those that expression reads
  bool is_validated = true;       // false after NOT VALID: only new and updated rows are known to satisfy it
  std::string comment;
  bool is_no_inherit = false;  // only shown: tables do not inherit
};

// The values are those of pg_constraint.confdeltype.
enum class ReferentialAction : uint8_t {
  kNoAction = 'a',
  kRestrict = 'r',
  kCascade = 'c',
  kSetNull = 'n',
  kSetDefault = 'd',
};

struct ForeignKey {
  ObjectId id;
  std::string name;
  std::vector<ColumnId> columns;
  ObjectId referenced_table;
  std::vector<ColumnId> referenced_columns;  // parallel to columns
  ObjectId referenced_index;                 // the unique index on referenced_columns; zero for the primary key
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = true;  // as in CheckConstraint
  std::string comment;
};

// A column of a relation at the time when a view was created.
struct ViewColumn {
  ColumnId id;
  std::string name;
  bool is_referenced = false;  // such a column is neither dropped nor given another type while the view exists
};

// A table or view that a view's definition names, or of whose row type it selects columns.
struct ViewRelation {
  std::string written_schema_name;  // empty if the name is not qualified
  std::string written_name;         // empty for a row type
  ObjectId object_id;
  std::vector<ViewColumn> columns;
};

// The bits of pg_trigger.tgtype.
enum TriggerFlag : uint8_t {
  kForEachRow = 1,
  kBefore = 2,
  kOnInsert = 4,
  kOnDelete = 8,
  kOnUpdate = 16,
  kOnTruncate = 32
};

struct Trigger {
  ObjectId id;
  std::string name;
  ObjectId function;
  uint8_t flags = 0;              // of TriggerFlag
  std::vector<ColumnId> columns;  // of UPDATE OF
  std::string condition;          // of WHEN, as SQL text
  std::vector<std::string> arguments;
  bool is_enabled = true;
  std::string comment;
};

// What the stored expressions of a table need from the catalog, which loaders and page servers bind them without.
struct ExpressionEnvironment {
  CharacterRules character_rules = CharacterRules::kAscii;
  std::vector<UserObjectPointer> objects;  // the types and the extensions' functions that the table uses
};

// A row stores all columns, those of the primary key too.
struct Table {
  MapId id;  // changes when the table is truncated or rewritten
  std::string name;
  std::vector<Column> columns;         // in ascending id order, which is also the SQL order
  std::vector<KeyColumn> primary_key;  // empty: the key is a hidden value that no column holds
  std::string primary_key_name;
  std::vector<Index> indexes;
  ColumnId last_column_id;
  Lsn schema_lsn;  // set by the catalog: the record that last changed this definition
  std::string schema_name{kDefaultSchemaName};
  ObjectId object_id;                   // zero means the value of id: use get_object_id()
  std::vector<CheckConstraint> checks;  // in name order, in which they are evaluated
  std::vector<ForeignKey> foreign_keys;
  std::vector<ObjectId> referencing_tables;  // those with a foreign key to this one, which may be among them
  // Indexes that loaders are building. Transactions maintain them, but no query may use them. The map of each is that
  // of a staging table.
  std::vector<Index> pending_indexes;
  // A staging table holds what loaders build for DDL, until a PutTable takes over its maps. SQL cannot name it, and
  // lists of tables omit it.
  bool is_staging = false;
  std::string comment;
  std::string primary_key_comment;
  uint64_t truncation_count = 0;  // to the label of a load, a truncated table is another table
  std::string primary_key_index_comment;
  IndexHints primary_key_hints;
  std::vector<std::string> storage_options;  // NAME=VALUE; only shown
  char replica_identity = 'd';               // pg_class.relreplident; only shown
  // Only a materialized view has these two: see View::definition and View::relations.
  std::string view_definition;
  std::vector<ViewRelation> view_relations;
  bool is_populated = true;  // false after WITH NO DATA
  ExpressionEnvironment environment;
  std::vector<Trigger> triggers;           // in name order, in which they fire
  bool has_disabled_foreign_keys = false;  // after DISABLE TRIGGER ALL; use enforces_foreign_key()
  bool is_unlogged = false;                // only shown: every table is durable
  ObjectId database;
  ObjectId first_enabled_foreign_key;  // the first one from or to it since DISABLE TRIGGER ALL; zero if there is none

  // Whether writes to this table are checked against key, which is from or to it, and run its actions.
  bool enforces_foreign_key(const ForeignKey& key) const {
    return !has_disabled_foreign_keys || (first_enabled_foreign_key && key.id >= first_enabled_foreign_key);
  }
  bool is_materialized_view() const { return !view_definition.empty(); }
  // The identity of the table for its whole life.
  ObjectId get_object_id() const { return object_id ? object_id : ObjectId(id.value); }
  const Column* find_column(std::string_view column_name) const;
  // The position in columns of a column that exists.
  size_t get_column_index(ColumnId column) const;
  const Column& get_column(ColumnId column) const { return columns[get_column_index(column)]; }
  // The table's map, then those of its indexes, without the pending ones.
  std::vector<MapId> list_maps() const;
};

struct View {
  ObjectId id;
  std::string schema_name;
  std::string name;
  std::string definition;       // a SELECT, whose names are resolved through relations
  std::vector<Column> columns;  // they correspond to its result columns by position
  std::vector<ViewRelation> relations;
  std::string comment;
  ObjectId database;

  // Views are locked as tables are. No map has this id, because maps and objects share one counter.
  MapId get_lock_id() const { return MapId(id.value); }
};

struct Sequence {
  SequenceId id;
  std::string name;
  int64_t start = 1;  // setval() and RESTART change it
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = std::numeric_limits<int64_t>::max();
  MapId owner_table;  // the sequence is dropped with this table
  // The values start + i * increment for i below reserved_count may have been handed out.
  uint64_t reserved_count = 0;
  std::string schema_name{kDefaultSchemaName};
  ColumnId owner_column;
  TypeId type = TypeId::kBigint;
  int64_t declared_start = 1;  // START WITH
  std::string comment;
  int64_t cache_size = 1;  // only shown: the primary decides how many values it reserves
  ObjectId database;

  ObjectId get_object_id() const { return ObjectId(id.value); }
};

// One ObjectId stands for up to four rows of pg_catalog.
enum class OidKind : uint8_t {
  kObject,
  kPrimaryKeyIndex,  // of a table
  kKeyConstraint,    // a table's PRIMARY KEY or an index's UNIQUE constraint
  kRowType,          // of a table or view
};

// The OID in pg_catalog.
constexpr uint32_t compute_oid(ObjectId object, OidKind kind = OidKind::kObject) {
  return kFirstUserOid + object.value * kOidsPerObject + static_cast<uint32_t>(kind);
}

}  // namespace sidedb
