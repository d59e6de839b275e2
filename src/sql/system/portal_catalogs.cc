#include "sql/system/portal_catalogs.h"

#include "pgwire/portal_store.h"
#include "sql/session/cursors.h"
#include "sql/session/plan_execution.h"
#include "sql/system/object_lookup.h"
#include "sql/system/system_catalog.h"
#include "types/array.h"
#include "types/object_reference.h"
#include "types/record.h"

namespace sidedb {
namespace {

std::string_view get_source_text(const WireStatement& statement) {
  const auto* planned = dynamic_cast<const SqlStatement*>(&statement);
  if (planned != nullptr && !planned->text_with_literals.empty()) return planned->text_with_literals;
  return statement.is_empty ? "" : static_cast<const ParsedStatement&>(statement).tree->get_statement_text(0);
}

Value make_type_array(const SystemCatalog& catalog, std::span<const TypeId> types) {
  ArrayBuilder builder;
  for (const TypeId type : types) {
    const auto oid = static_cast<uint32_t>(type);
    builder.append_value(TypeId::kRegtype,
                         make_object_reference({oid, format_object_name(catalog, TypeId::kRegtype, oid)}));
  }
  return *builder.build_array();
}

void generate_prepared_statements(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const StatementSummary& summary : catalog.get_session().connection.get_portals().list_named_statements()) {
    const WireStatement& statement = *summary.statement;
    std::vector<TypeId> result_types;
    result_types.reserve(statement.columns.size());
    for (const ResultColumn& column : statement.columns) result_types.push_back(get_declared_type(column.type).id);
    const bool is_from_sql = summary.origin == StatementOrigin::kSql;
    add_row({summary.name, is_from_sql ? summary.shown_text : get_source_text(statement), summary.creation_timestamp,
             make_type_array(catalog, statement.parameter_types),
             statement.returns_rows ? make_type_array(catalog, result_types) : Value(), is_from_sql});
  }
}

void generate_cursors(const SystemCatalog& catalog, SystemRowSink add_row) {
  for (const auto& [name, bound] : catalog.get_session().connection.get_portals().get_named_portals()) {
    if (!bound.portal.statement) continue;
    const auto* declaration = static_cast<const ParsedStatement*>(bound.declaration.get());
    const PgQuery__DeclareCursorStmt* cursor =
        declaration != nullptr ? declaration->get_node().declare_cursor_stmt : nullptr;
    add_row({name, get_source_text(*(bound.declaration ? bound.declaration : bound.portal.statement)),
             cursor != nullptr && is_holdable(*cursor), cursor != nullptr && is_scrollable(*cursor),
             bound.creation_timestamp});
  }
}

}  // namespace

std::vector<SystemRelation> define_portal_catalogs() {
  return {
      {0, "pg_prepared_statements",
       "name text, statement text, prepare_time timestamptz, parameter_types _regtype, result_types _regtype, "
       "from_sql bool, generic_plans int8 NULL, custom_plans int8 NULL",
       generate_prepared_statements},
      {0, "pg_cursors",
       "name text, statement text, is_holdable bool, is_binary bool f, is_scrollable bool, creation_time timestamptz",
       generate_cursors}};
}

}  // namespace sidedb
