#include <algorithm>

#include "sql/binder/assignment_binder.h"
#include "sql/ddl/ddl_statements.h"

namespace sidedb {
namespace {

// PostgreSQL's limit.
constexpr size_t kMaximumColumnCount = 1600;

constexpr std::pair<std::string_view, TypeId> kSerialTypes[] = {
    {"smallserial", TypeId::kSmallint}, {"serial2", TypeId::kSmallint}, {"serial", TypeId::kInteger},
    {"serial4", TypeId::kInteger},      {"bigserial", TypeId::kBigint}, {"serial8", TypeId::kBigint}};

std::optional<TypeId> find_serial_type(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_typmods != 0 || type_name.n_array_bounds != 0) return std::nullopt;
  for (const auto& [name, type] : kSerialTypes) {
    if (name == get_string(*type_name.names[0])) return type;
  }
  return std::nullopt;
}

Error make_unsupported_constraint_error(const PgQuery__Constraint& constraint) {
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE:
      return make_unsupported_error("UNIQUE");
    case PG_QUERY__CONSTR_TYPE__CONSTR_CHECK:
      return make_unsupported_error("CHECK");
    case PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN:
      return make_unsupported_error("FOREIGN KEY");
    case PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION:
      return make_unsupported_error("EXCLUDE");
    case PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY:
      return make_unsupported_error("GENERATED AS IDENTITY");
    case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      return make_unsupported_error("a GENERATED column");
    default:
      return make_unsupported_error("a DEFERRABLE or INITIALLY clause");
  }
}

// Recognizes the defaults that a loader can compute without evaluating expressions.
void classify_default(const Expression& value, const Column& column, ColumnDefault& definition) {
  const Expression& source = value.kind == ExpressionKind::kCast ? *value.arguments[0] : value;
  const std::string_view function_name = source.kind == ExpressionKind::kCall ? source.function->name : "";
  if (value.kind == ExpressionKind::kConstant) {
    definition.kind = value.constant.is_null() ? DefaultKind::kNone : DefaultKind::kConstant;
    if (!value.constant.is_null()) definition.constant_text = format_value(column.type.id, value.constant);
  } else if (function_name == "nextval" && source.arguments[0]->kind == ExpressionKind::kConstant &&
             !source.arguments[0]->constant.is_null() && is_integer_type(column.type.id)) {
    definition.kind = DefaultKind::kSequence;
    definition.sequence = SequenceId(static_cast<uint32_t>(source.arguments[0]->constant.get_integer()));
  } else if (function_name == "now" && column.type.id == TypeId::kTimestampTz && value.type == column.type) {
    definition.kind = DefaultKind::kCurrentTimestamp;
  } else {
    definition.kind = DefaultKind::kExpression;
  }
}

// Builds the definitions of a table and of its serial columns' sequences. The schema is locked.
class TableBuilder {
 public:
  TableBuilder(SessionState& session, std::string_view name)
      : session_(session), catalog_(session.engine.get_catalog()) {
    table_.id = MapId(catalog_->last_object_id + 1);
    table_.name = name;
  }

  Status add_element(const ParseNode& element) {
    if (element.node_case == PG_QUERY__NODE__NODE_COLUMN_DEF) return add_column(*element.column_def);
    if (element.node_case != PG_QUERY__NODE__NODE_CONSTRAINT) return make_unsupported_error(element);
    const PgQuery__Constraint& constraint = *element.constraint;
    if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY)
      return make_unsupported_constraint_error(constraint);
    std::vector<std::string_view> column_names;
    for (const ParseNode* name : SIDEDB_NODE_LIST(constraint, keys)) column_names.push_back(get_string(*name));
    return declare_primary_key(constraint, std::move(column_names));
  }

  Status add_to_catalog() {
    SIDEDB_TRY(build_primary_key());
    SIDEDB_TRY(session_.engine.change_catalog(PutTable{table_}));
    session_.transaction.created_tables.push_back(table_.id);
    for (Sequence& sequence : sequences_) {
      const std::string column_name = std::move(sequence.name);
      sequence.name = generate_relation_name(*session_.engine.get_catalog(), table_.name, column_name, "seq");
      session_.current_sequence_values.erase(sequence.id);
      SIDEDB_TRY(session_.engine.change_catalog(PutSequence{sequence}));
    }
    return Ok{};
  }

 private:
  Status add_column(const PgQuery__ColumnDef& definition) {
    SIDEDB_TRY(check_supported_fields(definition.base, {"colname", "type_name", "is_local", "constraints"}));
    if (table_.find_column(definition.colname) != nullptr) {
      return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once", definition.colname);
    }
    if (table_.columns.size() == kMaximumColumnCount) {
      return make_error(ErrorCode::kTooManyColumns, "tables can have at most {} columns", kMaximumColumnCount);
    }
    ++table_.last_column_id.value;
    Column& column = table_.columns.emplace_back(Column{table_.last_column_id, definition.colname});
    const std::optional<TypeId> serial_type = find_serial_type(*definition.type_name);
    if (serial_type) {
      make_column_serial(column, *serial_type);
    } else {
      SIDEDB_ASSIGN(column.type, resolve_type(*definition.type_name));
    }
    bool is_declared_nullable = false;
    bool has_default = serial_type.has_value();
    for (const ParseNode* node : SIDEDB_NODE_LIST(definition, constraints)) {
      const PgQuery__Constraint& constraint = *node->constraint;
      if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT && std::exchange(has_default, true)) {
        return make_error(ErrorCode::kSyntaxError, "multiple default values specified for column \"{}\"", column.name);
      }
      is_declared_nullable |= constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
      SIDEDB_TRY(add_column_constraint(column, constraint, definition.colname));
    }
    if (is_declared_nullable && column.is_not_null) {
      return make_error(ErrorCode::kSyntaxError, "conflicting NULL/NOT NULL declarations for column \"{}\"",
                        column.name);
    }
    return Ok{};
  }

  // The sequence carries the column's name until add_to_catalog() chooses its own.
  void make_column_serial(Column& column, TypeId type) {
    const SequenceId id(table_.id.value + 1 + static_cast<uint32_t>(sequences_.size()));
    sequences_.push_back(
        {.id = id, .name = column.name, .maximum = get_integer_maximum(type), .owner_table = table_.id});
    column.type = {type};
    column.is_not_null = true;
    column.default_value = {.kind = DefaultKind::kSequence, .sequence = id};
  }

  Status add_column_constraint(Column& column, const PgQuery__Constraint& constraint, std::string_view column_name) {
    switch (constraint.contype) {
      case PG_QUERY__CONSTR_TYPE__CONSTR_NULL:
        return Ok{};
      case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
        column.is_not_null = true;
        return Ok{};
      case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
        return set_default(column, *constraint.raw_expr);
      case PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY:
        return declare_primary_key(constraint, {column_name});
      default:
        return make_unsupported_constraint_error(constraint);
    }
  }

  Status set_default(Column& column, const ParseNode& node) const {
    Plan plan;
    BindContext context(*catalog_, {session_.connection.get_settings().get_time_zone()}, plan);
    SIDEDB_ASSIGN(const ExpressionPointer value, bind_default_expression(context, node, column));
    SIDEDB_ASSIGN(column.default_value.expression, deparse_expression(node));
    classify_default(*value, column, column.default_value);
    return Ok{};
  }

  Status declare_primary_key(const PgQuery__Constraint& constraint, std::vector<std::string_view> column_names) {
    SIDEDB_TRY(check_supported_fields(constraint.base, {"contype", "conname", "keys"}));
    if (!primary_key_columns_.empty()) {
      return make_error(ErrorCode::kInvalidTableDefinition, "multiple primary keys for table \"{}\" are not allowed",
                        table_.name);
    }
    primary_key_columns_ = std::move(column_names);
    table_.primary_key_name = constraint.conname;
    return Ok{};
  }

  Status build_primary_key() {
    if (primary_key_columns_.empty()) return Ok{};
    for (const std::string_view name : primary_key_columns_) {
      SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table_, name));
      if (std::ranges::count(primary_key_columns_, name) > 1) {
        return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" appears twice in primary key constraint", name);
      }
      table_.columns[column_index].is_not_null = true;
      SIDEDB_TRY(append_key_column(table_.primary_key, table_.columns[column_index], false));
    }
    std::string& name = table_.primary_key_name;
    if (name.empty()) name = generate_relation_name(*catalog_, table_.name, "", "pkey");
    if (name != table_.name && !catalog_->has_relation(name)) return Ok{};
    return make_error(ErrorCode::kDuplicateTable, "relation \"{}\" already exists", name);
  }

  SessionState& session_;
  CatalogPointer catalog_;
  Table table_;
  std::vector<Sequence> sequences_;
  std::vector<std::string_view> primary_key_columns_;  // view the parse tree
};

}  // namespace

Task<Status> create_table(SessionState& session, const PgQuery__CreateStmt& statement) {
  SIDEDB_CO_TRY(check_supported_fields(statement.base, {"relation", "table_elts", "if_not_exists"}));
  SIDEDB_CO_ASSIGN(const std::string_view name, get_relation_name(*statement.relation));
  SIDEDB_CO_TRY(co_await lock_schema_for_ddl(session));
  session.begin_statement();
  SIDEDB_CO_ASSIGN(const bool is_available, check_name_available(session, name, statement.if_not_exists != 0));
  if (!is_available) co_return Ok{};
  TableBuilder builder(session, name);
  for (const ParseNode* element : SIDEDB_NODE_LIST(statement, table_elts)) SIDEDB_CO_TRY(builder.add_element(*element));
  co_return builder.add_to_catalog();
}

}  // namespace sidedb
