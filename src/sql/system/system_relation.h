// The built-in relations of pg_catalog and information_schema. They are immutable, and shared by all threads.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/name_resolution.h"
#include "sql/executor/execution_context.h"

namespace sidedb {

// Takes one value for each column of the relation. It fails if the statement exceeds its memory limit.
using SystemRowSink = absl::FunctionRef<Status(std::vector<Value> row)>;

// A virtual relation, whose rows a function generates, or a view.
struct SystemRelation {
  std::string_view schema_name;
  std::string_view name;
  std::vector<ResultColumn> columns;  // empty for a view
  // Called at most once for each reference in a statement. Joins and correlated subqueries hash the rows.
  Status (*generate_rows)(const Catalog& catalog, ExecutionContext& context, SystemRowSink add_row) = nullptr;
  std::string_view view_query;  // if generate_rows is null: a SELECT of system relations
};

std::span<const SystemRelation> list_system_relations();
// Null if there is none. pg_catalog is searched even if search_path does not have it.
const SystemRelation* find_system_relation(const QualifiedName& name, const SearchPath& search_path);

}  // namespace sidedb
