// The bound and planned form of a SELECT, INSERT, UPDATE or DELETE. Immutable once built.
#pragma once

#include "catalog/name_resolution.h"
#include "catalog/privileges.h"
#include "sql/executor/plan_node.h"

namespace sidedb {

// Primary keys that the statement will read, known from its constants and parameters alone.
struct KeyPrefetch {
  MapId table;
  std::vector<KeyEquality> equalities;
};

struct RelationLock {
  MapId map;
  const TableReference* reference = nullptr;  // has the mode; null for a view
  size_t view_depth = 0;                      // the number of views through which the statement reads the relation
};

// What an INSERT, UPDATE or DELETE does with a row of its target.
struct TargetWrite {
  ExpressionPointer predicate;   // may be null
  ExpressionList column_values;  // as in RowAssignments; empty for DELETE, and for an INSERT of several rows
  bool has_join = false;
};

class PlanDescription;
struct PlanVariant;

struct Plan {
  std::deque<TableReference> table_references;
  std::vector<std::pair<SequenceId, QualifiedName>> sequences;  // those resolved by name
  std::vector<std::shared_ptr<const View>> views;
  std::vector<UserObjectPointer> user_objects;  // the types and functions that it uses
  // All those of its catalog: after any change, a name may denote another object or overload.
  SharedMap<ObjectId, UserObjectPointer> catalog_user_objects;
  std::vector<std::shared_ptr<const Table>> row_type_tables;  // those of which it uses only the row type
  std::vector<std::shared_ptr<const Table>> cascade_tables;   // those that foreign keys' actions may write
  std::vector<RelationLock> locks;  // for all of table_references and views, in the order in which they are taken
  std::vector<QualifiedName> shadowing_names;  // the search path would prefer these to a relation that the plan uses
  MapId newest_scanned_index;
  std::vector<PrivilegeRequirement> privilege_requirements;  // sessions share a plan, so each execution checks them

  PlanNodePointer root;
  TargetWrite target_write;
  std::vector<std::shared_ptr<const Function>> subqueries;  // those that its expressions call
  std::vector<std::shared_ptr<const Function>> routines;    // the same
  std::vector<const Function*> volatile_functions;          // the built-in ones that it calls, without repetitions
  std::shared_ptr<PlanDescription> description;             // only for EXPLAIN
  size_t slot_count = 0;
  std::vector<TypeId> parameter_types;
  std::vector<KeyPrefetch> key_prefetches;
  std::vector<size_t> prefetch_parameters;  // the indexes of the parameters that key_prefetches read
  ExpressionList constant_checks;           // for check_constant_subexpressions(), before the first row

  std::string_view command_tag;      // without the row count
  std::string_view writing_command;  // what a read-only transaction refuses; empty if the plan only reads
  bool returns_rows = false;
  ResultDependency result_dependency = ResultDependency::kAnyRow;  // applies unless returns_rows or no row is written
  bool must_run_to_completion = false;  // it writes rows, so a portal cannot leave a part of it for later
  bool calls_routines = false;
  bool reads_system_relation = false;
  ReadSettings read_settings;
  std::vector<ResultColumn> columns;
  size_t first_output_slot = 0;  // the result columns are consecutive

  // For choose_plan_variant(). Only the event loop of the plan's sessions accesses variants.
  using Variants = absl::InlinedVector<std::shared_ptr<const PlanVariant>, 4>;
  bool depends_on_statistics = false;
  bool depends_on_parameter_values = false;      // as constants, they might match a further index
  bool has_extracted_literals = false;           // as in BindOptions
  std::vector<TypeId> declared_parameter_types;  // BindOptions::parameter_types, if depends_on_statistics
  mutable Variants variants;                     // the newest first

  // True if every table, view and sequence has the definition that the plan was built for. Tables are compared by
  // identity, which also tells a transaction's uncommitted definition from any later one.
  bool is_valid_for(const Catalog& catalog) const;
  // The test of types and functions for a stored definition, which names them by their OIDs.
  bool has_current_user_objects(const Catalog& catalog) const;
  bool reads_table(MapId table) const;
  void add_privilege_requirement(PrivilegeRequirement requirement);
  // For a relation that search_path has led to.
  void add_shadowing_names(const QualifiedName& relation, std::span<const std::string> search_path);
  // Adds a prefetch if the equalities need no session, row or volatile function, and the plan's limit is not reached.
  void add_key_prefetch(MapId table, std::vector<KeyEquality> equalities);
  // A key that fails to evaluate is skipped.
  void append_prefetch_keys(std::span<const Value> parameters, RowKeyList& output) const;
};

}  // namespace sidedb
