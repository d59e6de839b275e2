// CREATE TYPE ... AS ENUM, and ALTER TYPE ... ADD VALUE and RENAME VALUE.
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include "catalog/materialized_view.h"
#include "catalog/user_object_lookup.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/ddl/user_object_statements.h"
#include "sql/ddl/user_object_usage.h"
#include "sql/parser/quoting.h"
#include "sql/system/object_literals.h"
#include "types/enum_value.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumEnumLabelBytes = 63;

Status check_new_label(const EnumType& type, std::string_view name) {
  if (name.size() > kMaximumEnumLabelBytes) {
    return Error{ErrorCode::kInvalidName, fmt::format("invalid enum label \"{:.200}\"", name),
                 fmt::format("Labels must be {} bytes or less.", kMaximumEnumLabelBytes)};
  }
  if (std::ranges::count(type.labels, name, &EnumLabel::name) == 0) return Ok{};
  return make_error(ErrorCode::kDuplicateObject, "enum label \"{}\" already exists", name);
}

Result<size_t> find_label_index(const EnumType& type, std::string_view name) {
  const auto label = std::ranges::find(type.labels, name, &EnumLabel::name);
  if (label != type.labels.end()) return static_cast<size_t>(label - type.labels.begin());
  return make_error(ErrorCode::kInvalidParameterValue, "\"{}\" is not an existing enum label", name);
}

Status insert_label(EnumType& type, size_t index, std::string_view name) {
  std::vector<EnumLabel>& labels = type.labels;
  if (labels.size() == kMaximumEnumLabelCount)
    return make_error(ErrorCode::kProgramLimitExceeded, "an enum has at most {} labels", kMaximumEnumLabelCount);
  const EnumLabel none;
  const EnumLabel& lower = index > 0 ? labels[index - 1] : none;
  const EnumLabel& upper = index < labels.size() ? labels[index] : none;
  EnumLabel label{std::string(name), make_enum_sort_key(lower.sort_key, upper.sort_key), lower.sort_order + 1,
                  static_cast<uint32_t>(labels.size())};
  if (&upper != &none)
    label.sort_order =
        static_cast<float>(&lower == &none ? upper.sort_order - 1 : (lower.sort_order + upper.sort_order) / 2);
  labels.insert(labels.begin() + static_cast<ptrdiff_t>(index), std::move(label));
  if (std::ranges::adjacent_find(labels, {}, &EnumLabel::sort_order) == labels.end()) return Ok{};
  for (size_t i = 0; i < labels.size(); ++i) labels[i].sort_order = static_cast<double>(i + 1);
  return Ok{};
}

std::vector<ObjectId> list_using_tables(const Catalog& catalog, const UserObject& type) {
  std::vector<ObjectId> tables;
  for (const auto& [map, table] : catalog.tables) {
    if (!table->is_staging && std::ranges::count(table->environment.objects, type.id, &UserObject::id) > 0)
      tables.push_back(table->get_object_id());
  }
  return tables;
}

Task<Status> add_label(DdlContext& context, UserObject type, const PgQuery__AlterEnumStmt& statement) {
  auto& definition = std::get<EnumType>(type.definition);
  if (const Status status = check_new_label(definition, statement.new_val); !status) {
    co_return context.fail_unless_skipped(
        status.get_error(), statement.skip_if_new_val_exists != 0 && status.has_error(ErrorCode::kDuplicateObject));
  }
  size_t index = definition.labels.size();
  if (*statement.new_val_neighbor != '\0' || statement.new_val_is_after == 0) {
    SIDEDB_CO_ASSIGN(index, find_label_index(definition, statement.new_val_neighbor));
    index += statement.new_val_is_after != 0 ? 1 : 0;
  }
  SIDEDB_CO_TRY(insert_label(definition, index, statement.new_val));
  SIDEDB_CO_TRY(context.change_catalog(PutUserObject{type}));
  // Loads read the labels from their tables.
  for (const ObjectId table : list_using_tables(*context.get_catalog(), type)) {
    SIDEDB_CO_TRY(co_await context.lock_table(table));
    SIDEDB_CO_TRY(context.edit_table(table, [](Table& /*unchanged*/) {}));
  }
  co_return Ok{};
}

// Gives the values that a definition contains the labels of a later definition of their enum.
class LabelRenamer {
 public:
  LabelRenamer(const Catalog& old_catalog, const UserObject& new_type)
      : catalog_(old_catalog),
        type_(get_type_id(new_type)),
        old_definition_(encode_enum_definition(*find_user_type(old_catalog, type_))),
        new_definition_(encode_enum_definition(new_type)) {}

  bool has_type(const Column& column) const { return get_scalar_type(column.type.id) == type_; }

  Result<std::string> edit_view(const View& view) const {
    return map_typed_literals(catalog_, view, type_, std::ref(*this));
  }

  Result<Table> edit_table(const Table& table) const {
    Table edited = table;
    for (std::string* text : list_column_expressions(edited)) {
      SIDEDB_ASSIGN(*text, map_typed_literals(catalog_, table, *text, type_, std::ref(*this)));
    }
    for (Column& column : edited.columns) SIDEDB_TRY(edit_column(table, column));
    return edited;
  }

  Result<std::string> operator()(TypeId type, std::string_view text) const {
    SIDEDB_ASSIGN(Value value, parse_text_value(type, text));
    SIDEDB_ASSIGN(value, resolve_enum_value(old_definition_, type, value));
    SIDEDB_ASSIGN(value, resolve_enum_value(new_definition_, type, value));
    return format_value(type, value);
  }

 private:
  Status edit_column(const Table& table, Column& column) const {
    ColumnDefault& value = column.default_value;
    if (value.kind == DefaultKind::kConstant && has_type(column)) {
      SIDEDB_ASSIGN(value.constant_text, (*this)(column.type.id, value.constant_text));
      value.expression = quote_literal(value.constant_text);
    } else {
      SIDEDB_ASSIGN(value.expression, map_typed_literals(catalog_, table, value.expression, type_, std::ref(*this)));
    }
    if (!has_type(column) || column.absent_value.kind != CellKind::kBytes) return Ok{};
    SIDEDB_ASSIGN(const Value absent_value,
                  resolve_enum_value(new_definition_, column.type.id, Value::make_string(column.absent_value.bytes)));
    column.absent_value.bytes = absent_value.get_string();
    return Ok{};
  }

  const Catalog& catalog_;
  const TypeId type_;
  const std::string old_definition_;
  const std::string new_definition_;
};

// Unlike other definitions, those of triggers and functions keep their literals.
Status check_label_not_named(const Catalog& catalog, const UserObject& type, std::string_view label) {
  const auto check_text = [&](std::string_view text, std::string_view noun, std::string_view name) -> Status {
    // A literal escapes quotes and backslashes, so only the parts between them must occur.
    const std::vector<std::string_view> parts = absl::StrSplit(label, absl::ByAnyChar(R"('"\)"));
    if (!std::ranges::all_of(parts, [&](std::string_view part) { return absl::StrContains(text, part); })) return Ok{};
    return make_unsupported_error(fmt::format(R"(renaming a label that {} "{}" may name)", noun, name));
  };
  for (const ObjectId table : list_using_tables(catalog, type)) {
    for (const Trigger& trigger : catalog.find_table(table)->triggers)
      SIDEDB_TRY(check_text(trigger.condition, "the condition of trigger", trigger.name));
  }
  for (const auto& [id, object] : catalog.user_objects) {
    if (object->get_routine() == nullptr || !list_used_objects(*object).contains(compute_oid(type.id))) continue;
    for (const RoutineParameter& parameter : object->get_routine()->parameters)
      SIDEDB_TRY(check_text(parameter.default_expression, "a default of function", object->name));
  }
  return Ok{};
}

// Rows store their labels, so the tables with a column of the type are rewritten.
Task<Status> rename_label(DdlContext& context, UserObject type, const PgQuery__AlterEnumStmt& statement) {
  auto& definition = std::get<EnumType>(type.definition);
  SIDEDB_CO_ASSIGN(const size_t index, find_label_index(definition, statement.old_val));
  SIDEDB_CO_TRY(check_new_label(definition, statement.new_val));
  SIDEDB_CO_TRY(check_label_not_named(*context.get_catalog(), type, statement.old_val));
  definition.labels[index].name = statement.new_val;
  const std::vector<ObjectId> tables = list_using_tables(*context.get_catalog(), type);
  for (const ObjectId table : tables) SIDEDB_CO_TRY(co_await context.lock_table(table));
  const CatalogPointer catalog = context.get_catalog();
  const LabelRenamer renamer(*catalog, type);
  SIDEDB_CO_TRY(context.change_catalog(PutUserObject{type}));
  for (const ObjectId id : tables) {
    SIDEDB_CO_ASSIGN(const auto old_table, context.get_table(id));
    SIDEDB_CO_TRY(context.check_table_not_in_use(*old_table));
    SIDEDB_CO_ASSIGN(Table table, renamer.edit_table(*old_table));
    SIDEDB_CO_TRY(co_await rewrite_table(context, std::move(table)));
  }
  for (const std::shared_ptr<const View>& view : list_view_definitions(*catalog)) {
    SIDEDB_CO_ASSIGN(const std::string text, renamer.edit_view(*view));
    if (text == view->definition) continue;
    if (catalog->find_view(view->id)) {
      SIDEDB_CO_TRY(co_await context.lock_view(*view));
      View edited = *view;
      edited.definition = text;
      SIDEDB_CO_TRY(context.change_catalog(PutView{std::move(edited)}));
    } else {
      SIDEDB_CO_TRY(co_await context.lock_table(view->id));
      SIDEDB_CO_TRY(context.edit_table(view->id, [&](Table& table) { table.view_definition = text; }));
    }
  }
  co_return Ok{};
}

}  // namespace

Task<Status> create_enum(DdlContext& context, const PgQuery__CreateEnumStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema(SchemaLockMode::kAddition));
  SIDEDB_CO_ASSIGN(QualifiedName name, read_relation_name(SIDEDB_NODE_LIST(statement, type_name)));
  SIDEDB_CO_ASSIGN(name, context.qualify_new_name(std::move(name)));
  EnumType type;
  for (const ParseNode* label : SIDEDB_NODE_LIST(statement, vals)) {
    if (Status status = check_new_label(type, get_string(*label)); !status) {
      Error error = status.get_error();
      if (error.code == ErrorCode::kDuplicateObject) error.code = ErrorCode::kUniqueViolation;  // as in PostgreSQL
      co_return error;
    }
    SIDEDB_CO_TRY(insert_label(type, type.labels.size(), get_string(*label)));
  }
  SIDEDB_CO_TRY(add_user_object(context, {{}, name.schema_name, name.name, std::move(type)}));
  co_return Ok{};
}

Task<Status> alter_enum(DdlContext& context, const PgQuery__AlterEnumStmt& statement) {
  SIDEDB_CO_TRY(co_await context.lock_schema());
  PgQuery__List name_parts{.n_items = statement.n_type_name, .items = statement.type_name};
  const ParseNode name{.node_case = PG_QUERY__NODE__NODE_LIST, .list = &name_parts};
  SIDEDB_CO_ASSIGN(const auto type, resolve_owned_object(context, PG_QUERY__OBJECT_TYPE__OBJECT_TYPE, name));
  if (type->get_enum() == nullptr) co_return make_error(ErrorCode::kWrongObjectType, "{} is not an enum", type->name);
  // The parse tree has an empty string for an absent label too. Only ADD VALUE has a position.
  const bool is_rename =
      *statement.old_val != '\0' || (statement.new_val_is_after == 0 && *statement.new_val_neighbor == '\0');
  if (is_rename && *statement.old_val == '\0') co_return make_unsupported_error("RENAME VALUE '' or BEFORE ''");
  if (is_rename) co_return co_await rename_label(context, *type, statement);
  co_return co_await add_label(context, *type, statement);
}

}  // namespace sidedb
