#include "sql/ddl/storage_hints.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "sql/system/builtin_objects.h"
#include "types/scalar_text.h"

namespace sidedb {
namespace {

struct IntegerOption {
  std::string_view name;
  int32_t minimum;
  int32_t maximum;
};
constexpr IntegerOption kIntegerOptions[] = {
    {"fillfactor", 10, 100}, {"parallel_workers", 0, 1024}, {"toast_tuple_target", 128, 8160}};
constexpr std::string_view kBooleanOptions[] = {"deduplicate_items", "autovacuum_enabled", "vacuum_truncate", "oids",
                                                "user_catalog_table"};
constexpr int32_t kMaximumStatisticsTarget = 10'000;

Status check_storage_option(std::string_view name, std::string_view value) {
  const auto make_value_error = [&] {
    return make_error(ErrorCode::kInvalidParameterValue, R"(invalid value "{}" for option "{}")", value, name);
  };
  if (const auto* option = std::ranges::find(kIntegerOptions, name, &IntegerOption::name);
      option != std::end(kIntegerOptions)) {
    double number = 0;
    const bool is_valid = absl::SimpleAtod(value, &number) && number >= option->minimum && number <= option->maximum;
    return is_valid ? Status(Ok{}) : make_value_error();
  }
  if (std::ranges::count(kBooleanOptions, name) != 0) {
    const Result<bool> is_enabled = parse_boolean(value);
    if (!is_enabled) return make_value_error();
    return name == "oids" && *is_enabled ? make_unsupported_error("a table WITH OIDS") : Status(Ok{});
  }
  if (name == "vacuum_index_cleanup") return Ok{};
  if (!absl::StrContains(name, "vacuum_"))
    return make_error(ErrorCode::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
  double number = 0;
  return absl::SimpleAtod(value, &number) && number >= -1 ? Status(Ok{}) : make_value_error();
}

Result<std::string> get_option_value(const PgQuery__DefElem& parameter) {
  if (parameter.arg == nullptr) return "true";
  // The grammar reads a bare word, such as off, as a type name.
  if (parameter.arg->node_case == PG_QUERY__NODE__NODE_TYPE_NAME)
    return std::string(get_string(*parameter.arg->type_name->names[0]));
  return get_constant_text(*parameter.arg);
}

void erase_option(std::vector<std::string>& options, std::string_view name) {
  std::erase_if(options, [&](std::string_view option) { return option.substr(0, option.find('=')) == name; });
}

Status reset_storage_options(std::vector<std::string>& options, ParseNodeList parameters) {
  for (const ParseNode* node : parameters) {
    if (node->def_elem->arg != nullptr)
      return Error{ErrorCode::kSyntaxError, "RESET must not include values for parameters"};
    if (*node->def_elem->defnamespace == '\0') erase_option(options, node->def_elem->defname);
  }
  return Ok{};
}

Result<IndexHints*> find_index_hints(Table& table, std::string_view name) {
  if (name == table.primary_key_name) return &table.primary_key_hints;
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  if (index != table.indexes.end()) return &index->hints;
  return make_error(ErrorCode::kUndefinedObject, R"(index "{}" for table "{}" does not exist)", name, table.name);
}

// Sets flag for the index with this name, which may be empty, and clears it for the others.
Status select_index(Table& table, std::string_view name, bool IndexHints::* flag) {
  table.primary_key_hints.*flag = false;
  for (Index& index : table.indexes) index.hints.*flag = false;
  if (name.empty()) return Ok{};
  SIDEDB_ASSIGN(IndexHints* const hints, find_index_hints(table, name));
  hints->*flag = true;
  return Ok{};
}

Status set_replica_identity(Table& table, const PgQuery__ReplicaIdentityStmt& identity) {
  const std::string_view name = identity.name;
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  const auto is_not_null = [&](const KeyColumn& key) { return table.get_column(key.column).is_not_null; };
  if (index != table.indexes.end() && !(index->is_unique && std::ranges::all_of(index->columns, is_not_null))) {
    return make_error(
        ErrorCode::kWrongObjectType,
        "index \"{}\" cannot be used as replica identity, because it is not unique or a column is nullable", name);
  }
  table.replica_identity = identity.identity_type[0];
  return select_index(table, name, &IndexHints::is_replica_identity);
}

Status edit_hints(Table& table, const CatalogRelation& relation, const PgQuery__AlterTableCmd& command) {
  const bool is_set = command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions;
  if (is_set || command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions) {
    std::vector<std::string>* options = &table.storage_options;
    if (relation.kind != RelationKind::kTable) {
      SIDEDB_ASSIGN(IndexHints* const hints, find_index_hints(table, relation.get_qualified_name().name));
      options = &hints->storage_options;
    }
    const ParseNodeList parameters = SIDEDB_NODE_LIST(*command.def->list, items);
    return is_set ? set_storage_options(*options, parameters) : reset_storage_options(*options, parameters);
  }
  SIDEDB_TRY(check_relation_kind(relation, RelationKind::kTable));
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity)
    return set_replica_identity(table, *command.def->replica_identity_stmt);
  return select_index(table, command.name, &IndexHints::is_clustered);
}

Status check_toastable_type(const Column& column) {
  if (get_type_properties(column.type.id).storage != 'p') return Ok{};
  return make_unsupported_error(
      fmt::format("compression or external storage of type {}", format_type_name(column.type.id)));
}

Status set_storage(Column& column, std::string_view name) {
  constexpr std::pair<std::string_view, char> kStorageCodes[] = {
      {"plain", 'p'}, {"external", 'e'}, {"extended", 'x'}, {"main", 'm'}};
  for (const auto& [storage_name, code] : kStorageCodes) {
    if (!absl::EqualsIgnoreCase(name, storage_name)) continue;
    column.hints.storage = code;
    return code == 'p' ? Ok{} : check_toastable_type(column);
  }
  return make_error(ErrorCode::kInvalidParameterValue, "invalid storage type \"{}\"", name);
}

}  // namespace

Status set_storage_options(std::vector<std::string>& options, ParseNodeList parameters) {
  std::set<std::pair<std::string_view, std::string_view>> seen_names;
  for (const ParseNode* node : parameters) {
    const std::string_view scope = node->def_elem->defnamespace;
    const std::string_view name = node->def_elem->defname;
    if (!scope.empty() && scope != "toast")
      return make_error(ErrorCode::kInvalidParameterValue, "unrecognized parameter namespace \"{}\"", scope);
    if (!seen_names.emplace(scope, name).second)
      return make_error(ErrorCode::kInvalidParameterValue, "parameter \"{}\" specified more than once", name);
    SIDEDB_ASSIGN(const std::string value, get_option_value(*node->def_elem));
    SIDEDB_TRY(check_storage_option(name, value));
    if (!scope.empty() || name == "oids") continue;
    erase_option(options, name);
    options.push_back(fmt::format("{}={}", name, value));
  }
  return Ok{};
}

Status set_compression(Column& column, std::string_view method) {
  column.hints.compression = '\0';
  if (method.empty() || method == "default") return Ok{};
  SIDEDB_TRY(check_toastable_type(column));
  if (method != "pglz" && method != "lz4")
    return make_error(ErrorCode::kInvalidParameterValue, "invalid compression method \"{}\"", method);
  column.hints.compression = method[0];
  return Ok{};
}

Status set_column_hint(Column& column, const PgQuery__AlterTableCmd& command) {
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetCompression)
    return set_compression(column, get_string(*command.def));
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetStorage)
    return set_storage(column, get_string(*command.def));
  const int32_t target = command.def->integer->ival;
  if (target < -1) return make_error(ErrorCode::kInvalidParameterValue, "statistics target {} is too low", target);
  column.hints.statistics_target = std::min(target, kMaximumStatisticsTarget);
  return Ok{};
}

Status set_relation_hint(const DdlContext& context, const CatalogRelation& relation,
                         const PgQuery__AlterTableCmd& command) {
  if (relation.view) return make_unsupported_error("a view option");
  if (!relation.table) return check_relation_kind(relation, RelationKind::kTable);
  Table table = *context.get_table(relation.table->get_object_id());
  SIDEDB_TRY(edit_hints(table, relation, command));
  return context.change_catalog(PutTable{std::move(table)});
}

bool is_in_replica_identity(const Table& table, ColumnId column) {
  return std::ranges::any_of(table.indexes, [&](const Index& index) {
    return index.hints.is_replica_identity && std::ranges::count(index.columns, column, &KeyColumn::column) != 0;
  });
}

}  // namespace sidedb
