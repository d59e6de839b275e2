#include "sql/ddl/storage_hints.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <cmath>

#include "sql/system/builtin_objects.h"
#include "types/scalar_text.h"

namespace sidedb {
namespace {

constexpr int32_t kMaximumStatisticsTarget = 10'000;

enum class OptionType : uint8_t { kBoolean, kBooleanOrAuto, kInteger, kReal };
using enum OptionType;

// The bits of StorageOption::targets.
constexpr uint8_t kForTable = 1;
constexpr uint8_t kForToast = 2;
constexpr uint8_t kForIndex = 4;

struct StorageOption {
  std::string_view name;
  uint8_t targets = 0;
  OptionType type = kBoolean;
  double minimum = 0;
  double maximum = std::numeric_limits<int32_t>::max();
};

// Those of PostgreSQL 17 for tables and B-trees.
constexpr StorageOption kStorageOptions[] = {
    {"autovacuum_analyze_scale_factor", kForTable, kReal, 0, 100},
    {"autovacuum_analyze_threshold", kForTable, kInteger},
    {"autovacuum_enabled", kForTable | kForToast, kBoolean},
    {"autovacuum_freeze_max_age", kForTable | kForToast, kInteger, 100'000, 2e9},
    {"autovacuum_freeze_min_age", kForTable | kForToast, kInteger, 0, 1e9},
    {"autovacuum_freeze_table_age", kForTable | kForToast, kInteger, 0, 2e9},
    {"autovacuum_multixact_freeze_max_age", kForTable | kForToast, kInteger, 10'000, 2e9},
    {"autovacuum_multixact_freeze_min_age", kForTable | kForToast, kInteger, 0, 1e9},
    {"autovacuum_multixact_freeze_table_age", kForTable | kForToast, kInteger, 0, 2e9},
    {"autovacuum_vacuum_cost_delay", kForTable | kForToast, kReal, 0, 100},
    {"autovacuum_vacuum_cost_limit", kForTable | kForToast, kInteger, 1, 10'000},
    {"autovacuum_vacuum_insert_scale_factor", kForTable | kForToast, kReal, 0, 100},
    {"autovacuum_vacuum_insert_threshold", kForTable | kForToast, kInteger, -1},
    {"autovacuum_vacuum_scale_factor", kForTable | kForToast, kReal, 0, 100},
    {"autovacuum_vacuum_threshold", kForTable | kForToast, kInteger},
    {"deduplicate_items", kForIndex, kBoolean},
    {"fillfactor", kForTable | kForIndex, kInteger, 10, 100},
    {"log_autovacuum_min_duration", kForTable | kForToast, kInteger, -1},
    {"oids", kForTable, kBoolean},
    {"parallel_workers", kForTable, kInteger, 0, 1024},
    {"toast_tuple_target", kForTable, kInteger, 128, 8160},
    {"user_catalog_table", kForTable, kBoolean},
    {"vacuum_cleanup_index_scale_factor", kForIndex, kReal, 0, 1e10},
    {"vacuum_index_cleanup", kForTable | kForToast, kBooleanOrAuto},
    {"vacuum_truncate", kForTable | kForToast, kBoolean}};

// target is one bit of StorageOption::targets.
Status check_storage_option(uint8_t target, std::string_view name, std::string_view value) {
  const auto* option = std::ranges::find(kStorageOptions, name, &StorageOption::name);
  if (option == std::end(kStorageOptions) || (option->targets & target) == 0)
    return make_error(ErrorCode::kInvalidParameterValue, "unrecognized parameter \"{}\"", name);
  if (option->type == kInteger || option->type == kReal) {
    double number = 0;
    const bool is_number = absl::SimpleAtod(value, &number);
    if (option->type == kInteger) number = std::rint(number);
    if (is_number && number >= option->minimum && number <= option->maximum) return Ok{};
    return make_error(ErrorCode::kInvalidParameterValue, R"(value "{}" for option "{}" is not a number from {} to {})",
                      value, name, option->minimum, option->maximum);
  }
  if (option->type == kBooleanOrAuto && absl::EqualsIgnoreCase(value, "auto")) return Ok{};
  const Result<bool> is_enabled = parse_boolean(value);
  if (!is_enabled)
    return make_error(ErrorCode::kInvalidParameterValue, R"(invalid value "{}" for option "{}")", value, name);
  return name == "oids" && *is_enabled ? make_unsupported_error("a table WITH OIDS") : Status(Ok{});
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
  if (index != table.indexes.end() &&
      !(index->is_unique && index->is_plain() && std::ranges::all_of(index->columns, is_not_null))) {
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
    const ParseNodeList parameters = SIDEDB_NODE_LIST(*command.def->list, items);
    if (relation.kind == RelationKind::kTable)
      return is_set ? set_storage_options(table, parameters) : reset_storage_options(table.storage_options, parameters);
    SIDEDB_ASSIGN(IndexHints* const hints, find_index_hints(table, relation.get_qualified_name().name));
    return is_set ? set_storage_options(*hints, parameters) : reset_storage_options(hints->storage_options, parameters);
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

// target is kForTable or kForIndex.
Status apply_storage_options(std::vector<std::string>& options, uint8_t target, ParseNodeList parameters) {
  std::set<std::pair<std::string_view, std::string_view>> seen_names;
  for (const ParseNode* node : parameters) {
    const std::string_view scope = node->def_elem->defnamespace;
    const std::string_view name = node->def_elem->defname;
    if (!scope.empty() && (scope != "toast" || target != kForTable))
      return make_error(ErrorCode::kInvalidParameterValue, "unrecognized parameter namespace \"{}\"", scope);
    if (!seen_names.emplace(scope, name).second)
      return make_error(ErrorCode::kInvalidParameterValue, "parameter \"{}\" specified more than once", name);
    SIDEDB_ASSIGN(const std::string value, get_option_value(*node->def_elem));
    SIDEDB_TRY(check_storage_option(scope.empty() ? target : kForToast, name, value));
    if (!scope.empty() || name == "oids") continue;
    erase_option(options, name);
    options.push_back(fmt::format("{}={}", name, value));
  }
  return Ok{};
}

}  // namespace

Status set_storage_options(Table& table, ParseNodeList parameters) {
  return apply_storage_options(table.storage_options, kForTable, parameters);
}

Status set_storage_options(IndexHints& index, ParseNodeList parameters) {
  return apply_storage_options(index.storage_options, kForIndex, parameters);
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
  SIDEDB_ASSIGN(Table table, context.copy_table(relation.table->get_object_id()));
  SIDEDB_TRY(edit_hints(table, relation, command));
  return context.change_catalog(PutTable{std::move(table)});
}

bool is_in_replica_identity(const Table& table, ColumnId column) {
  return std::ranges::any_of(table.indexes, [&](const Index& index) {
    return index.hints.is_replica_identity && std::ranges::count(index.columns, column, &KeyColumn::column) != 0;
  });
}

}  // namespace sidedb
