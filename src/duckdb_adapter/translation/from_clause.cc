// Translates tables, subqueries, joins and generate_series in FROM.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/functions/scan_functions.h"
#include "duckdb_adapter/table_scan.h"
#include "duckdb_adapter/translation/scan_binder.h"

namespace sidedb {
namespace {

using enum TypeId;

// Makes the columns and range variables of right visible in left.
void append_names(Relation& left, const Relation& right) {
  for (const RangeVariable& range : right.ranges) {
    if (std::ranges::count(left.ranges, range.name, &RangeVariable::name) != 0) {
      throw_error(make_error(ErrorCode::kDuplicateAlias, "table name \"{}\" specified more than once", range.name));
    }
    left.ranges.push_back(range);
  }
  left.columns.insert(left.columns.end(), right.columns.begin(), right.columns.end());
}

Relation apply_alias(Relation relation, const PgQuery__Alias* alias, std::string_view default_name) {
  if (alias != nullptr)
    rename_columns(std::span(relation.columns), SIDEDB_NODE_LIST(*alias, colnames), alias->aliasname);
  relation.ranges = {{std::string(alias == nullptr ? default_name : alias->aliasname), relation.columns}};
  return relation;
}

std::string_view get_join_keyword(PgQuery__JoinType type) {
  if (type == PG_QUERY__JOIN_TYPE__JOIN_LEFT) return "LEFT";
  if (type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT) return "RIGHT";
  return type == PG_QUERY__JOIN_TYPE__JOIN_FULL ? "FULL" : "INNER";
}

std::vector<std::string> list_join_columns(const PgQuery__JoinExpr& join, const Relation& left, const Relation& right) {
  std::vector<std::string> names;
  for (const ParseNode* node : SIDEDB_NODE_LIST(join, using_clause)) {
    if (std::ranges::count(names, get_string(*node)) != 0) {
      throw_error(make_error(ErrorCode::kDuplicateColumn, "column name \"{}\" appears more than once in USING clause",
                             get_string(*node)));
    }
    names.emplace_back(get_string(*node));
  }
  for (const Target& column : left.columns) {
    if (join.is_natural != 0 && find_column(right.columns, column.name) != nullptr) names.push_back(column.name);
  }
  return names;
}

ExpressionPointer take_join_column(Relation& relation, const std::string& name) {
  const Target* column = find_column(relation.columns, name);
  if (column == nullptr)
    throw_error(
        make_error(ErrorCode::kUndefinedColumn, "column \"{}\" specified in USING clause does not exist", name));
  ExpressionPointer expression = column->expression;
  relation.columns.erase(relation.columns.begin() + (column - relation.columns.data()));
  return expression;
}

// Each method takes the items before its own, which LATERAL can refer to.
class FromTranslator {
 public:
  FromTranslator(TranslationContext& context, const QueryScope* parent) : context_(context), parent_(parent) {}

  Relation translate_item(const ParseNode& node, const Relation& preceding_items) {
    const QueryScope lateral_scope{.parent = parent_, .input = &preceding_items};
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return apply_alias(translate_table(*node.range_var), node.range_var->alias, node.range_var->relname);
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
        const PgQuery__RangeSubselect& item = *node.range_subselect;
        const Subquery query =
            translate_select(context_, item.lateral != 0 ? &lateral_scope : parent_, *item.subquery->select_stmt);
        return apply_alias(context_.make_relation(query), item.alias, "unnamed_subquery");
      }
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return translate_function(*node.range_function, lateral_scope);
      case PG_QUERY__NODE__NODE_JOIN_EXPR:
        return translate_join(*node.join_expr, preceding_items);
      default:
        throw_error(make_unsupported_error(node));
    }
  }

 private:
  Relation translate_table(const PgQuery__RangeVar& reference) {
    ++context_.table_reference_count;
    const std::string name(get_or_throw(get_relation_name(reference)));
    for (const QueryScope* scope = parent_; scope != nullptr && *reference.schemaname == '\0'; scope = scope->parent) {
      const auto table = std::ranges::find(scope->common_tables, name, &CommonTable::name);
      if (table == scope->common_tables.end()) continue;
      if (!table->definition) throw_unsupported_error(fmt::format("this reference to \"{}\" in WITH RECURSIVE", name));
      ++table->reference_count;
      if (table->is_recursive_term_open) ++context_.recursive_reference_count;
      ++context_.union_count;
      return context_.make_relation(table->definition->sql, table->definition->columns);
    }
    if (!context_.catalog.find_table(name) &&
        (name.starts_with("pg_") || context_.catalog.find_sequence(name) != nullptr)) {
      throw_unsupported_error("a system catalog or a sequence on the scan endpoint");
    }
    const std::shared_ptr<const Table> table = get_or_throw(resolve_table_name(context_.catalog, name));
    std::vector<size_t> key_slots;
    for (const KeyColumn& key : table->primary_key)
      key_slots.push_back(context_.writer.get_slot_count() + table->get_column_index(key.column));
    Relation relation;
    for (const Column& column : table->columns) {
      relation.columns.push_back({column.name, context_.add_column(column.name, column.type,
                                                                   VectorType::convert_from(column.type), key_slots)});
    }
    const std::string argument = context_.writer.write_constant({kText}, Value::make_string(name)).sql;
    relation.sql = context_.write_alias(fmt::format("{}({})", kTableScanFunction, argument), relation.columns);
    return relation;
  }

  Relation translate_operand(const ParseNode& node, const Relation& preceding_items, bool is_nullable) {
    const size_t recursion_count = context_.recursive_reference_count;
    Relation operand = translate_item(node, preceding_items);
    if (is_nullable) context_.check_no_recursion(recursion_count, "the nullable side of an outer join");
    return operand;
  }

  Relation translate_join(const PgQuery__JoinExpr& join, const Relation& preceding_items) {
    if (join.join_using_alias != nullptr) throw_unsupported_error("an alias of USING");
    Relation left = translate_operand(
        *join.larg, preceding_items,
        join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER && join.jointype != PG_QUERY__JOIN_TYPE__JOIN_LEFT);
    Relation lateral_items = preceding_items;
    append_names(lateral_items, left);
    Relation right = translate_operand(
        *join.rarg, lateral_items,
        join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER && join.jointype != PG_QUERY__JOIN_TYPE__JOIN_RIGHT);
    Relation result;
    const QueryScope scope{.parent = parent_, .input = &result};
    ScanBinder binder(context_, scope);
    ExpressionList conditions;
    for (const std::string& name : list_join_columns(join, left, right)) {
      ExpressionList columns = {take_join_column(left, name), take_join_column(right, name)};
      const ExpressionList operands = columns;
      const SqlType type = get_or_throw(context_.binding.coerce_to_common_type(columns, "JOIN/USING"));
      conditions.push_back(binder.make_operation("=", operands));
      // An inner join prefers the side that needs no conversion.
      const bool prefers_right =
          join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER && operands[0]->type != type && operands[1]->type == type;
      const ExpressionPointer merged =
          join.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL
              ? make_expression({.kind = ExpressionKind::kCoalesce, .type = type, .arguments = columns})
              : columns[prefers_right || join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ? 1 : 0];
      result.columns.push_back(
          {name, get_or_throw(context_.binding.coerce_expression(merged, type, CastContext::kExplicit))});
    }
    append_names(result, left);
    append_names(result, right);
    if (join.quals != nullptr) {
      conditions.push_back(binder.bind_filter(join.quals, "JOIN/ON"));
      context_.check_no_aggregate(*conditions.back(), "JOIN conditions");
    }
    const std::string condition =
        context_.writer.write_predicate(make_logical_expression(ExpressionKind::kAnd, std::move(conditions)));
    result.sql = fmt::format("({} {} JOIN {} ON {})", left.sql, get_join_keyword(join.jointype), right.sql, condition);
    return join.alias == nullptr ? result : apply_alias(std::move(result), join.alias, "");
  }

  Relation translate_function(const PgQuery__RangeFunction& item, const QueryScope& scope) {
    const ParseNode& node = *item.functions[0]->list->items[0];
    const bool is_series =
        node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
        get_or_throw(get_builtin_name(SIDEDB_NODE_LIST(*node.func_call, funcname))) == kSeriesFunction;
    if (!is_series || item.ordinality != 0 || item.is_rowsfrom != 0 || item.n_coldeflist != 0)
      throw_unsupported_error("a function in FROM other than a plain generate_series");
    get_or_throw(check_supported_fields(node.func_call->base, {"funcname", "args", "funcformat"}));
    const auto subquery_scope = context_.writer.enter_subquery();
    ScanBinder binder(context_, scope);
    ExpressionList arguments;
    for (const ParseNode* argument : SIDEDB_NODE_LIST(*node.func_call, args)) {
      arguments.push_back(binder.bind_value(*argument));
      context_.check_no_aggregate(*arguments.back(), "functions in FROM");
    }
    arguments = binder.make_operation(kSeriesFunction, std::move(arguments), CallSyntax::kFunction)->arguments;
    const SqlType type{arguments[0]->type.id};
    if (arguments.size() == 2)
      arguments.push_back(
          get_or_throw(context_.binding.coerce_expression(make_constant({kInteger}, Value::make_integer(1)), type)));
    const OutputColumn column{
        item.alias == nullptr ? std::string(kSeriesFunction) : item.alias->aliasname, type, {type.id}};
    return apply_alias(context_.make_relation({write_series(binder, arguments), {column}}), item.alias,
                       kSeriesFunction);
  }

  // arguments are the start, the stop and the step.
  std::string write_series(ScanBinder& binder, const ExpressionList& arguments) {
    ExpressionWriter& writer = context_.writer;
    const VectorType type{arguments[0]->type.id};
    const ExpressionPointer& step = arguments[2];
    const Value zero = get_or_throw(parse_text_value(step->type.id, "0"));
    const Value step_value = evaluate_constant(*step, "a step of generate_series").value_or(Value());
    const std::weak_ordering direction = compare_values(step->type.id, step_value, zero);
    if (direction == 0) throw_error({ErrorCode::kInvalidParameterValue, "step size cannot equal zero"});
    const auto write_value = [&](const ExpressionPointer& value) {
      return writer.convert_fragment(writer.write_expression(*value), type);
    };
    if (is_integer_type(type.id)) {
      const std::vector<Fragment> bounds = {write_value(arguments[0]), write_value(arguments[1]), write_value(step)};
      return fmt::format("SELECT {} FROM generate_series({}) AS series(value)", write_native_cast("value", type).sql,
                         join_fragments(bounds));
    }
    // Each value is the sum of the previous one and the step, in the session's time zone.
    const auto write_term = [&](const ExpressionPointer& value, std::string_view input) {
      const ExpressionPointer is_in_range = binder.make_operation(direction > 0 ? "<=" : ">=", {value, arguments[1]});
      return fmt::format("SELECT {} FROM {} WHERE {}", write_value(value).sql, input,
                         writer.write_predicate(is_in_range));
    };
    const std::string name = context_.generate_name("series");
    const Relation previous = context_.make_relation(name, std::array{OutputColumn{"value", {type.id}, type}});
    return fmt::format("WITH RECURSIVE {0} AS ({1} UNION ALL {2}) FROM {0}", name, write_term(arguments[0], kSingleRow),
                       write_term(binder.make_operation("+", {previous.columns[0].expression, step}), previous.sql));
  }

  TranslationContext& context_;
  const QueryScope* parent_;
};

}  // namespace

Relation translate_from_clause(TranslationContext& context, const QueryScope* parent, ParseNodeList items) {
  Relation result{items.empty() ? kSingleRow : ""};
  for (const ParseNode* node : items) {
    const Relation item = FromTranslator(context, parent).translate_item(*node, result);
    result.sql += (result.sql.empty() ? "" : ", ") + item.sql;
    append_names(result, item);
  }
  return result;
}

}  // namespace sidedb
