// Resolves the relation names of a query. Inside a view, a name keeps the relation
// and the columns that it had when the view was created, whatever has been renamed or added since.
#pragma once

#include "sql/binder/relation_names.h"

namespace sidedb {

struct NamedRelation {
  QualifiedName written_name;
  CatalogRelation relation;                    // a table or a view
  const ViewRelation* view_binding = nullptr;  // inside a view

  // Makes the current columns of the relation those that the query can name, and adds their range variable.
  Status expose_columns(RelationNames& names, const PgQuery__Alias* alias) const;
};

// view is the one whose definition has the name, or null.
Result<NamedRelation> resolve_named_relation(BindContext& context, const View* view, const QualifiedName& name);

}  // namespace sidedb
