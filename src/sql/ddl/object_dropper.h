// Drops objects, and with CASCADE those that depend on them.
#pragma once

#include <set>

#include "sql/ddl/ddl_context.h"

namespace sidedb {

// The schema is locked, and so is the table of each object that a caller names. It locks the tables of dependent ones.
class ObjectDropper {
 public:
  ObjectDropper(DdlContext& context, PgQuery__DropBehavior behavior)
      : context_(context), is_cascade_(behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE) {}

  // Tables, views or sequences, which may depend on each other.
  Task<Status> drop_relations(std::set<ObjectId> relations);
  // Types, functions and extensions. relations, which may depend on them, are dropped as well.
  Task<Status> drop_user_objects(std::set<ObjectId> objects, std::set<ObjectId> relations = {});
  Task<Status> drop_index(ObjectId table, ObjectId index);
  // The same, but the index stays.
  Task<Status> drop_index_dependents(ObjectId table, ObjectId index);
  // The table has the constraint.
  Task<Status> drop_constraint(ObjectId table, std::string name);
  Task<Status> drop_column(ObjectId table, ColumnId column);
  // The defaults, CHECK constraints and views that have a literal with the OID of the object that description names.
  Task<Status> drop_dependent_expressions(uint32_t oid, std::string description);
  // Fails without CASCADE. Both are descriptions such as "table orders".
  Status require_cascade(std::string_view dropped, std::string_view dependent) const;

 private:
  using ForeignKeyFilter = absl::FunctionRef<bool(const ForeignKey&)>;

  Task<Status> drop_relation(ObjectId id);
  Task<Status> drop_user_object(ObjectId id);
  // The members of an extension, and the functions that use a type.
  Task<Status> drop_dependent_objects(uint32_t oid, std::string_view description);
  // The columns, defaults, constraints, indexes and triggers of table that use a type or a function.
  Task<Status> drop_dependent_parts(ObjectId table, uint32_t oid, std::string_view description);
  Status drop_trigger(const Table& table, const Trigger& trigger, std::string_view description);
  Task<Status> drop_table(std::shared_ptr<const Table> table, std::string_view description);
  Task<Status> drop_dependent_defaults(Sequence sequence, std::string_view description);
  Task<Status> drop_default(const Table& table, const Column& column, std::string_view description);
  // Those that read relation, or only its column if that is set.
  Task<Status> drop_dependent_views(ObjectId relation, ColumnId column, std::string_view description);
  Task<Status> drop_referencing_keys(ObjectId parent, ForeignKeyFilter is_dependent, std::string_view description);
  Task<Status> drop_foreign_keys(ObjectId child, ForeignKeyFilter is_dropped);
  Task<Status> drop_primary_key(ObjectId table);

  DdlContext& context_;
  bool is_cascade_;
  std::set<ObjectId> dropped_objects_;               // the user objects whose drop has begun
  std::set<ObjectId> targets_;                       // the relations that are dropped in any case
  std::optional<std::set<uint32_t>> possible_oids_;  // list_possible_oids(), computed on first use
};

// The views that read relation, or only its column if that is set.
std::vector<std::shared_ptr<const View>> list_dependent_views(const Catalog& catalog, ObjectId relation,
                                                              ColumnId column);

}  // namespace sidedb
