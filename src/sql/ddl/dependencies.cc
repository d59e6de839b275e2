#include "sql/ddl/dependencies.h"

#include "sql/ddl/column_definition.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/system/object_literals.h"
#include "sql/system/user_object_names.h"

namespace sidedb {
namespace {

std::set<uint32_t> list_expression_dependencies(const Catalog& catalog, const Table& table, const std::string& text) {
  std::set<uint32_t> oids = list_named_oids(text);
  oids.merge(list_literal_oids(catalog, table, text));
  return oids;
}

}  // namespace

std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table, const CheckConstraint& check) {
  return list_expression_dependencies(catalog, table, check.expression);
}

std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table, const Column& column) {
  std::set<uint32_t> oids = list_expression_dependencies(catalog, table, column.default_value.expression);
  for (const SequenceId sequence : list_default_sequences(catalog, column))
    oids.insert(compute_oid(ObjectId(sequence.value)));
  return oids;
}

std::set<uint32_t> list_dependencies(const Catalog& catalog, const Table& table) {
  std::set<uint32_t> oids = list_used_objects(table);
  for (const Column& column : table.columns) oids.merge(list_dependencies(catalog, table, column));
  for (const CheckConstraint& check : table.checks) oids.merge(list_dependencies(catalog, table, check));
  return oids;
}

}  // namespace sidedb
