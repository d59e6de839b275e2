// Binds the items of a FROM clause. relation_binder.cc binds those that name a relation.
#pragma once

#include "sql/binder/name_scope.h"

namespace sidedb {

struct FromItem {
  RowSourcePointer source;  // null for an empty clause
  RelationNames names;
};

// The cross join of nodes.
Result<FromItem> bind_from_clause(BindContext& context, const NameScope& scope, ParseNodeList nodes);
// text is a SELECT. view resolves its names, and is null for a system view.
Result<FromItem> bind_view_query(BindContext& context, std::string_view text, const View* view);
// A WITH query, system relation, view or table.
Result<FromItem> bind_relation(BindContext& context, const NameScope& scope, const PgQuery__RangeVar& relation);

// Either side may be empty.
Result<FromItem> make_cross_join(const BindContext& context, FromItem left, const FromItem& right);
// Gives each of columns a new slot. The item has no range variable yet.
FromItem make_from_item(BindContext& context, RowSource::Definition definition, std::span<const ResultColumn> columns);
std::vector<ResultColumn> list_result_columns(const QueryBlock& query);

}  // namespace sidedb
