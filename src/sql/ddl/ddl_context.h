// What all DDL statements share: locks, names, ids and changes of the transaction's catalog.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/name_resolution.h"
#include "sql/binder/bind_context.h"

namespace sidedb {

// It lives for one statement. Each step of a statement changes the transaction's catalog at once, so the next step
// reads its definitions again.
class DdlContext {
 public:
  DdlContext(SessionState& session, bool is_in_block) : session_(session), is_in_block_(is_in_block) {}

  SessionState& get_session() const { return session_; }
  CatalogPointer get_catalog() const { return session_.engine.get_catalog(); }
  const SearchPath& get_search_path() const;
  BindOptions get_bind_options(DefinitionKind kind = DefinitionKind::kNone) const;
  // For load_time_zone() on another node.
  std::string get_time_zone_name() const;
  bool is_in_block() const { return is_in_block_; }
  // kActiveSqlTransaction, naming command, inside a transaction block.
  Status check_outside_block(std::string_view command) const;
  // The same, and also after an earlier statement of a pipeline. For a statement that ends with commit_statement().
  Status check_starts_transaction(std::string_view command) const;
  // Commits, and starts another transaction of the engine for the rest of the pipeline.
  Task<Status> commit_statement() const;
  void send_notice(std::string message, ErrorCode code = ErrorCode::kSuccessfulCompletion) const;
  // Returns error, or if is_skipped (IF EXISTS or IF NOT EXISTS) sends it as a notice.
  Status fail_unless_skipped(const Error& error, bool is_skipped) const;

  Task<Status> lock_schema(SchemaLockMode mode = SchemaLockMode::kChange);
  // For a new relation, in permanent_mode unless it is temporary.
  Task<Status> lock_schema_for(const PgQuery__RangeVar& name,
                               SchemaLockMode permanent_mode = SchemaLockMode::kAddition);
  // The mode for a change of an object in schema_name, which is permanent_mode unless that schema is temporary.
  SchemaLockMode choose_lock_mode(std::string_view schema_name, SchemaLockMode permanent_mode) const;
  // Precedes change_access() with the same lock_use.
  Task<Status> begin_access_change(SchemaLockUse lock_use);
  // Locks the relation's table or view, if it has one, and the schema. Returns the relation under those locks, or
  // kNone. It stays valid until the next call. The current user must own it, unless privileges is set: it must then
  // be a table on which the user has those. Its owner needs no MAINTAIN.
  Task<Result<CatalogRelation>> lock_relation(QualifiedName name, TableLockMode mode = TableLockMode::kAccessExclusive,
                                              PrivilegeSet privileges = 0);
  // The same, but a missing relation is an error unless is_optional.
  Task<Result<CatalogRelation>> lock_existing_relation(const PgQuery__RangeVar& name, bool is_optional = false,
                                                       TableLockMode mode = TableLockMode::kAccessExclusive,
                                                       PrivilegeSet privileges = 0);
  // The same for a table, which must exist.
  Task<Result<ObjectId>> lock_table(const PgQuery__RangeVar& name, TableLockMode mode = TableLockMode::kAccessExclusive,
                                    PrivilegeSet privileges = 0);
  // The schema is locked already.
  Task<Status> lock_table(ObjectId table);
  Task<Status> lock_view(const View& view);
  Task<Status> lock_sequence(SequenceId sequence);
  // kObjectInUse if the session has an open query on table, or a deferred check of a write to it.
  Status check_table_not_in_use(const Table& table) const;
  // For a relation that lock_relation() has not found. noun is such as "table".
  Error make_missing_error(const QualifiedName& name, std::string_view noun = "relation") const;

  // ---- These need the locks. ----

  // The first of count consecutive ids for new objects.
  uint32_t allocate_ids(uint32_t count = 1) const { return session_.engine.allocate_object_ids(count); }
  // kUndefinedTable if an earlier step of the statement has dropped it.
  Result<std::shared_ptr<const Table>> get_table(ObjectId table) const;
  Result<Table> copy_table(ObjectId table) const;
  // A PutTable loses the pending indexes that no longer fit the table, whose builds then fail. A new relation gets
  // the current user as its owner.
  Status change_catalog(CatalogChange change) const;
  // As EngineSession::change_access().
  Status change_access(const AccessEdit& edit, SchemaLockUse lock_use = SchemaLockUse::kHeld) const {
    return session_.engine.change_access(edit, lock_use);
  }
  Status edit_table(ObjectId table, absl::FunctionRef<void(Table&)> edit) const;
  Status edit_column(ObjectId table, ColumnId column, absl::FunctionRef<void(Column&)> edit) const;

  // For the actions of a commit, after which no query continues.
  void ignore_open_queries() { ignores_open_queries_ = true; }
  // For a statement that needs no look at the dependents of its relations, so that lock_relation() takes only
  // SchemaLockMode::kAddition. A mode below kAccessExclusive implies it.
  void keep_dependents() { keeps_dependents_ = true; }

  // The qualified name of a relation to be created, in a schema in which the current user may do that.
  Result<QualifiedName> qualify_new_name(const PgQuery__RangeVar& name) const;
  // The same for another object.
  Result<QualifiedName> qualify_new_name(QualifiedName name) const;
  // The same for an unused name. nullopt, after a notice, if it is taken and if_not_exists is set.
  Result<std::optional<QualifiedName>> choose_relation_name(const PgQuery__RangeVar& name, bool if_not_exists) const;
  // kDuplicateTable if a relation has the name, which is qualified.
  Status check_relation_name_unused(const QualifiedName& name) const;

  enum class NameKind : uint8_t { kRelation, kConstraint, kKeyConstraint /* both */ };
  // An unused name as PostgreSQL chooses it, such as "orders_customer_id_idx".
  std::string generate_name(const Table& table, std::span<const ColumnId> columns, std::string_view suffix,
                            NameKind kind) const;
  std::string generate_name(const Table& table, std::string_view column_names, std::string_view suffix,
                            NameKind kind) const;

 private:
  Task<Status> lock_map(MapId map, TableLockMode mode);

  SessionState& session_;
  bool is_in_block_;
  bool ignores_open_queries_ = false;
  bool keeps_dependents_ = false;
  CatalogPointer relation_catalog_;  // keeps the last result of lock_relation() valid
};

// The relation in the name of a column or constraint.
Result<QualifiedName> read_member_relation_name(ParseNodeList name_parts);
// Whether the entries of an index of previous are valid for table, which is a later definition.
bool does_index_fit(const Index& index, const Table& previous, const Table& table);

// nullopt unless type is that of a table, view, sequence or index.
std::optional<RelationKind> find_relation_kind(PgQuery__ObjectType type);
// Such as "table".
std::string_view get_relation_noun(RelationKind kind);
// kWrongObjectType unless relation has kind. A primary key counts as an index.
Status check_relation_kind(const CatalogRelation& relation, RelationKind kind);
// Such as "FOREIGN TABLE".
std::string format_object_type(PgQuery__ObjectType type);

bool has_constraint(const Table& table, std::string_view name);
// kDuplicateObject if table has such a constraint.
Status check_constraint_name_unused(const Table& table, std::string_view name);
Error make_missing_constraint_error(const Table& table, std::string_view name);
std::vector<ColumnId> list_key_columns(std::span<const KeyColumn> key);

}  // namespace sidedb
