// ALTER COLUMN ... TYPE.
#include <algorithm>

#include "sql/access/access_checks.h"
#include "sql/binder/assignment_binder.h"
#include "sql/ddl/alter_column.h"
#include "sql/ddl/column_definition.h"
#include "sql/ddl/object_dropper.h"
#include "sql/ddl/routine_statements.h"
#include "sql/ddl/row_validation.h"
#include "sql/ddl/sequence_definition.h"
#include "sql/ddl/table_building.h"
#include "sql/ddl/table_expressions.h"
#include "sql/functions/enum_functions.h"
#include "sql/parser/expression_text.h"
#include "sql/parser/quoting.h"
#include "sql/system/builtin_objects.h"
#include "sql/system/expression_printer.h"

namespace sidedb {
namespace {

// True if every cell and key of source is the cell and key of the same value of target.
bool is_widening(SqlType source, SqlType target) {
  if (source == target) return true;
  if (is_integer_type(source.id) && is_integer_type(target.id))
    return get_type_size(source.id) <= get_type_size(target.id);
  const bool has_wider_modifier = target.modifier < 0 || (source.modifier >= 0 && source.modifier <= target.modifier);
  if (source.id == TypeId::kNumeric && target.id == TypeId::kNumeric) {
    return has_wider_modifier && get_cell_kind(source) == get_cell_kind(target) &&
           (target.modifier < 0 || get_numeric_scale(source) == get_numeric_scale(target));
  }
  const auto is_text = [](TypeId type) { return type == TypeId::kText || type == TypeId::kVarchar; };
  return has_wider_modifier &&
         ((is_text(source.id) && is_text(target.id)) || (source.id == target.id && is_timestamp_type(source.id)));
}

// The column's old value, or the result of USING, as a value of new_column.
Result<ExpressionPointer> bind_conversion(const DdlContext& context, RowExpressions& expressions,
                                          const Column& new_column, const ParseNode* using_expression) {
  const CatalogPointer catalog = context.get_catalog();
  const BindOptions options = context.get_bind_options();
  BindContext bind_context(*catalog, options, expressions.get_plan());
  TableReference& reference = expressions.get_plan().table_references.front();
  ExpressionPointer value = bind_context.bind_column(reference, reference.table->get_column_index(new_column.id));
  if (using_expression != nullptr) {
    SIDEDB_ASSIGN(value, expressions.bind_expression(*catalog, *using_expression, "transform expressions", options));
    SIDEDB_TRY(
        get_authorization(context.get_session()).check_requirements(expressions.get_plan().privilege_requirements));
  }
  return coerce_to_column(bind_context, std::move(value), new_column);
}

// As PostgreSQL does, it casts a default's value of the old type.
Result<ColumnDefault> convert_default(const DdlContext& context, const Column& old_column, const Column& new_column) {
  if (old_column.default_value.kind == DefaultKind::kNone) return ColumnDefault{};
  if (old_column.default_value.kind == DefaultKind::kSequence) {
    if (is_integer_type(new_column.type.id)) return old_column.default_value;
    return make_unsupported_error("a type other than an integer for a column whose default is a sequence");
  }
  SIDEDB_ASSIGN(ParsedExpression parsed, parse_expression(old_column.default_value.expression));
  if (old_column.default_value.kind == DefaultKind::kConstant) {
    // The expression may have had another value in the time zone in which it was written.
    const std::string& value = old_column.default_value.constant_text;
    SIDEDB_ASSIGN(const ColumnDefault in_utc, rebuild_column_default(context, old_column, parsed.get_node()));
    if (in_utc.constant_text != value) {
      SIDEDB_ASSIGN(parsed, parse_expression(fmt::format("{}::{}", quote_literal(value),
                                                         get_catalog_type_name(old_column.type.id))));
    }
  }
  const ParseNode& node = parsed.get_node();
  const bool is_untyped =
      node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->val_case == PG_QUERY__A__CONST__VAL_SVAL;
  if (is_untyped && old_column.type.id != new_column.type.id) {
    const TypeId type = old_column.type.id;
    SIDEDB_ASSIGN(parsed, parse_expression(fmt::format("{}::{}", old_column.default_value.expression,
                                                       is_enum_type(get_scalar_type(type))
                                                           ? format_type_name(type)
                                                           : std::string(get_catalog_type_name(type)))));
  }
  return rebuild_column_default(context, new_column, parsed.get_node());
}

// Whether value casts the first slot to an enum, directly or through text.
bool is_enum_cast_of_column(const Expression& value) {
  if (value.function == nullptr || value.function->name != kCastToEnumFunction) return false;
  const Expression* source = value.arguments[0]->arguments[0].get();
  if (source->kind == ExpressionKind::kCast && source->type.modifier < 0 &&
      is_enum_type(get_scalar_type(source->arguments[0]->type.id)))
    source = source->arguments[0].get();
  return source->kind == ExpressionKind::kSlot && source->index == 0;
}

bool has_common_column(std::span<const ColumnId> columns, std::span<const ColumnId> other_columns) {
  return std::ranges::find_first_of(columns, other_columns) != columns.end();
}

// As in PostgreSQL, the literals and conversions of the column's checks keep the types that they have in original.
// Under a widening change, a check that cannot be printed that way keeps its text.
Status fix_check_types(const DdlContext& context, const Table& original, ColumnId column, bool is_widened,
                       Table& table) {
  for (size_t i = 0; i < table.checks.size(); ++i) {
    CheckConstraint& check = table.checks[i];
    if (std::ranges::count(check.columns, column) == 0) continue;
    Result<std::string> text = normalize_check(SystemCatalog(context.get_session()), original, original.checks[i]);
    if (!text && is_widened) continue;
    if (!text) {
      Error error = make_unsupported_error(fmt::format("this type change under check constraint \"{}\"", check.name));
      error.hint = "Drop the constraint, and add it again afterwards.";
      return error;
    }
    check.expression = *std::move(text);
  }
  return Ok{};
}

Task<Status> revalidate_foreign_keys(DdlContext& context, ObjectId table, std::span<const ColumnId> changed_columns,
                                     std::span<const ColumnId> rewritten_columns) {
  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  std::set<ObjectId> children(definition->referencing_tables.begin(), definition->referencing_tables.end());
  children.insert(table);
  for (const ObjectId child_id : children) {
    SIDEDB_CO_ASSIGN(const auto child, context.get_table(child_id));
    for (const ForeignKey& key : child->foreign_keys) {
      const auto uses_any_column = [&](std::span<const ColumnId> columns) {
        return (child_id == table && has_common_column(key.columns, columns)) ||
               (key.referenced_table == table && has_common_column(key.referenced_columns, columns));
      };
      if (!uses_any_column(changed_columns)) continue;
      SIDEDB_CO_TRY(co_await context.lock_table(child_id));
      SIDEDB_CO_TRY(co_await context.lock_table(key.referenced_table));
      SIDEDB_CO_ASSIGN(const auto parent, context.get_table(key.referenced_table));
      SIDEDB_CO_TRY(check_foreign_key_types(*child, key, *parent));
      if (uses_any_column(rewritten_columns) && key.is_validated)
        SIDEDB_CO_TRY(co_await validate_foreign_key(context, child_id, key.id));
    }
  }
  co_return Ok{};
}

// original is the table before the statement's first type change. Returns whether the column's values were rewritten.
Task<Result<bool>> change_column_type(DdlContext& context, const Table& original, const Column& column,
                                      const PgQuery__ColumnDef& definition) {
  const ObjectId table = original.get_object_id();
  if (!list_dependent_views(*context.get_catalog(), table, column.id).empty()) {
    co_return Error{ErrorCode::kFeatureNotSupported, "cannot alter type of a column used by a view or rule"};
  }
  if (find_dependent_column(original, column.id) != nullptr)
    co_return Error{ErrorCode::kFeatureNotSupported, "cannot alter type of a column used by a generated column"};
  const auto reads_column = [&](const Trigger& trigger) { return does_trigger_read_column(trigger, column); };
  if (std::ranges::any_of(original.triggers, reads_column))
    co_return Error{ErrorCode::kFeatureNotSupported, "cannot alter type of a column used in a trigger definition"};
  if (column.is_generated() && definition.raw_default != nullptr)
    co_return make_unsupported_error("USING in a type change of a generated column");
  SIDEDB_CO_ASSIGN(const auto current_table, context.get_table(table));
  RowExpressions expressions(current_table);
  Table new_table = *expressions.get_reference().table;
  Column& new_column = new_table.columns[new_table.get_column_index(column.id)];
  SIDEDB_CO_TRY(set_column_type(context, new_column, definition));
  if (column.type.id != new_column.type.id)
    SIDEDB_CO_TRY(fix_check_types(context, original, column.id, is_widening(column.type, new_column.type), new_table));
  ColumnConversion conversion{column.id, &expressions};
  SIDEDB_CO_ASSIGN(conversion.value, bind_conversion(context, expressions, new_column, definition.raw_default));
  SIDEDB_CO_ASSIGN(new_column.default_value, convert_default(context, column, new_column));
  if (column.is_generated()) {
    SIDEDB_CO_ASSIGN(const ParsedExpression parsed, parse_expression(column.generation_expression));
    SIDEDB_CO_TRY(set_generation_expression(context, new_table, column.id, parsed.get_node()));
  }
  // A narrower type may have rounded a generated value, and an expression may have other results for the new type.
  bool changes_expression = column.is_generated();
  const bool keeps_expression_results =
      column.type.id == new_column.type.id &&
      column.get_collated_type().collation == new_column.get_collated_type().collation;
  for (Index& index : new_table.indexes) {
    for (KeyColumn& part : index.columns) {
      if (part.column == column.id && get_operator_class_oid(new_column.type.id, part.operator_class) == 0)
        part.operator_class.clear();
    }
    if (keeps_expression_results || std::ranges::count(index.expression_columns, column.id) == 0) continue;
    SIDEDB_CO_TRY(update_expression_types(context, new_table, index));
    changes_expression = true;
  }
  std::vector<KeyColumn> key_columns = new_table.primary_key;
  for (const Index& index : new_table.indexes) std::ranges::copy(index.columns, std::back_inserter(key_columns));
  if (std::ranges::count(key_columns, column.id, &KeyColumn::column) > 0)
    SIDEDB_CO_TRY(check_key_type(new_column.type.id));
  if (column.identity != IdentityKind::kNone) {
    Sequence sequence = context.get_catalog()->sequences.at(column.default_value.sequence);
    SIDEDB_CO_TRY(set_sequence_type(sequence, new_column.type.id));
    const SequenceOptions no_options;
    SIDEDB_CO_TRY(co_await change_sequence(context, std::move(sequence), no_options));
  }

  // The column's old value is in the first slot.
  const Expression& source =
      conversion.value->kind == ExpressionKind::kCast ? *conversion.value->arguments[0] : *conversion.value;
  const bool is_cast_of_column = source.kind == ExpressionKind::kSlot && source.index == 0;
  const bool keeps_values = !changes_expression && is_cast_of_column && is_widening(column.type, new_column.type) &&
                            is_widening(column.type, conversion.value->type);
  // Loaders print floats exactly, and intervals in the default style.
  const TextOptions& text_options = context.get_session().connection.get_settings().get_text_options();
  const bool rounds_floats = depends_on_float_digits(*conversion.value) && text_options.extra_float_digits <= 0;
  const bool prints_iso_intervals =
      text_options.has_iso_intervals &&
      (column.type.id == TypeId::kInterval || get_element_type(column.type.id) == TypeId::kInterval);
  if (is_cast_of_column && conversion.value->type == new_column.type && !rounds_floats && !prints_iso_intervals) {
    conversion.loader_cast = conversion.value->cast_context;
  }
  if (is_enum_cast_of_column(*conversion.value) && conversion.value->type == new_column.type)
    conversion.loader_cast = CastContext::kExplicit;
  if (keeps_values) {
    SIDEDB_CO_TRY(context.change_catalog(PutTable{new_table}));
  } else {
    SIDEDB_CO_TRY(co_await rewrite_table(context, new_table, conversion));
  }
  co_return !keeps_values;
}

}  // namespace

Task<Status> change_column_types(DdlContext& context, ObjectId table,
                                 std::span<const PgQuery__AlterTableCmd* const> commands) {
  SIDEDB_CO_ASSIGN(const auto original, context.get_table(table));
  std::vector<ColumnId> changed_columns;
  std::vector<ColumnId> rewritten_columns;
  for (const PgQuery__AlterTableCmd* command : commands) {
    SIDEDB_CO_ASSIGN(const auto current, context.get_table(table));
    SIDEDB_CO_ASSIGN(const size_t column_index, resolve_column_name(*current, command->name));
    const Column& column = current->columns[column_index];
    if (std::ranges::count(changed_columns, column.id) > 0)
      co_return make_error(ErrorCode::kFeatureNotSupported, "cannot alter type of column \"{}\" twice", column.name);
    SIDEDB_CO_ASSIGN(const bool is_rewritten,
                     co_await change_column_type(context, *original, column, *command->def->column_def));
    changed_columns.push_back(column.id);
    if (is_rewritten) rewritten_columns.push_back(column.id);
  }

  SIDEDB_CO_ASSIGN(const auto definition, context.get_table(table));
  for (const CheckConstraint& check : definition->checks) {
    if (!has_common_column(check.columns, changed_columns)) continue;
    SIDEDB_CO_TRY(RowExpressions(definition).bind_check(*context.get_catalog(), check));
    if (check.is_validated) SIDEDB_CO_TRY(co_await validate_check(context, table, check));
  }
  co_return co_await revalidate_foreign_keys(context, table, changed_columns, rewritten_columns);
}

}  // namespace sidedb
