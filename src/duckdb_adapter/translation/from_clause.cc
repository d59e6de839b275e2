// Translates tables, views, subqueries and joins in FROM.
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/table_scan.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/scan_binder.h"
#include "sql/binder/name_scope.h"
#include "sql/binder/view_expansion.h"
#include "sql/stack_limit.h"

namespace sidedb {
namespace {

Relation apply_alias(Relation relation, const PgQuery__Alias* alias, std::string_view default_name) {
  get_or_throw(relation.apply_alias(alias, default_name));
  return relation;
}

std::string_view get_join_keyword(PgQuery__JoinType type) {
  if (type == PG_QUERY__JOIN_TYPE__JOIN_LEFT) return "LEFT";
  if (type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT) return "RIGHT";
  return type == PG_QUERY__JOIN_TYPE__JOIN_FULL ? "FULL" : "INNER";
}

// next_item is about to be translated and joined to relation.
void mark_function_input(const TranslationContext& context, Relation& relation, const ParseNode& next_item) {
  if (next_item.node_case != PG_QUERY__NODE__NODE_RANGE_FUNCTION || !relation.function_input_sql.empty()) return;
  relation.function_input_sql = relation.sql;
  relation.function_input_slot_count = context.writer.get_slot_count();
}

// The order of a nested loop over left and right.
OrderState combine_orders(const Relation& left, const Relation& right) {
  const bool is_ordered = right.is_lateral ? right.order != OrderState::kNone || left.order != OrderState::kNone
                                           : right.order != OrderState::kNone && left.order != OrderState::kNone;
  return is_ordered ? OrderState::kUnavailable : OrderState::kNone;
}

// Each method takes the items before its own, which LATERAL can refer to.
class FromTranslator {
 public:
  FromTranslator(TranslationContext& context, const QueryScope* parent, ParseNodeList items)
      : context_(context), parent_(parent), sole_item_(items.size() == 1 ? items[0] : nullptr) {}

  Relation translate_item(const ParseNode& node, const Relation& preceding_items) {
    const CorrelationCheck check(context_);
    const size_t fallible_operation_count = context_.counts.fallible_operations;
    Relation item = translate_node(node, preceding_items);
    item.is_lateral = check.check_from_item(node, first_slot_,
                                            &node == sole_item_ ? ItemPosition::kSole : ItemPosition::kAmongOthers);
    context_.has_fallible_subquery |=
        item.is_lateral && context_.counts.fallible_operations != fallible_operation_count;
    if (check.is_correlated()) item.order = lose_order(item.order);
    return item;
  }

 private:
  Relation translate_node(const ParseNode& node, const Relation& preceding_items) {
    const QueryScope lateral_scope{.parent = parent_, .input = &preceding_items};
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return translate_named_relation(*node.range_var);
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
        const PgQuery__RangeSubselect& item = *node.range_subselect;
        const Subquery query =
            translate_select(context_, item.lateral != 0 ? &lateral_scope : parent_, *item.subquery->select_stmt);
        return apply_alias(context_.make_relation(query), item.alias, "unnamed_subquery");
      }
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return ScanBinder(context_, lateral_scope).translate_function(*node.range_function);
      case PG_QUERY__NODE__NODE_JOIN_EXPR:
        return translate_join(*node.join_expr, preceding_items);
      default:
        throw_error(make_unsupported_error(node));
    }
  }

  Relation translate_named_relation(const PgQuery__RangeVar& reference) {
    ++context_.table_reference_count;
    const QualifiedName name = get_or_throw(read_relation_name(reference));
    for (const QueryScope* scope = parent_; scope != nullptr && name.schema_name.empty(); scope = scope->parent) {
      const auto table = std::ranges::find(scope->common_tables, name.name, &CommonTable::name);
      if (table == scope->common_tables.end()) continue;
      if (!table->definition) throw_unsupported_error(fmt::format("this reference to \"{}\" in WITH RECURSIVE", name));
      ++table->reference_count;
      if (table->is_recursive_term_open) ++context_.recursive_reference_count;
      ++context_.union_count;
      Relation relation = context_.make_relation(table->definition->sql, table->definition->columns);
      relation.order = table->definition->order;
      return apply_alias(std::move(relation), reference.alias, name.name);
    }
    const NamedRelation named = get_or_throw(resolve_named_relation(context_.binding, context_.expanded_view, name));
    Relation relation =
        named.relation.view ? translate_view(*named.relation.view) : translate_table(named.relation.table);
    get_or_throw(named.expose_columns(relation, reference.alias));
    return relation;
  }

  Relation translate_view(const View& view) {
    get_or_throw(check_stack_depth());
    get_or_throw(context_.binding.get_query_state().count_relation());
    const auto tree = get_or_throw(ParseTree::parse(view.definition));
    const auto view_scope = context_.binding.enter_view();
    const View* enclosing_view = std::exchange(context_.expanded_view, &view);
    const Subquery query = translate_select(context_, nullptr, *tree->get_statement(0).select_stmt);
    context_.expanded_view = enclosing_view;
    return context_.make_relation(query);
  }

  Relation translate_table(const std::shared_ptr<const Table>& table) {
    if (table->columns.empty()) throw_unsupported_error("a scan of a table without columns");
    const auto list_slots = [&](const std::vector<KeyColumn>& key) {
      std::vector<size_t> slots;
      slots.reserve(key.size());
      for (const KeyColumn& part : key)
        slots.push_back(context_.writer.get_slot_count() + table->get_column_index(part.column));
      return slots;
    };
    const std::vector<size_t> key_slots = list_slots(table->primary_key);
    Relation relation;
    if (!key_slots.empty()) relation.unique_keys.push_back(key_slots);
    for (const Index& index : table->indexes) {
      if (index.is_unique) relation.unique_keys.push_back(list_slots(index.columns));
    }
    for (const Column& column : table->columns) {
      relation.columns.push_back(
          {column.name,
           context_.add_column(column.name, column.type,
                               VectorType::convert_from(get_scanned_type(context_.request, column)), key_slots)});
    }
    relation.sql = context_.write_alias(fmt::format("{}({})", kTableScanFunction, table->id.value), relation.columns);
    return relation;
  }

  Relation translate_operand(const ParseNode& node, const Relation& preceding_items, bool is_nullable) {
    const size_t recursion_count = context_.recursive_reference_count;
    Relation operand = translate_item(node, preceding_items);
    if (is_nullable) context_.check_no_recursion(recursion_count, "the nullable side of an outer join");
    return operand;
  }

  Relation translate_join(const PgQuery__JoinExpr& join, const Relation& preceding_items) {
    const CorrelationCheck check(context_);
    Relation left = translate_operand(
        *join.larg, preceding_items,
        join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER && join.jointype != PG_QUERY__JOIN_TYPE__JOIN_LEFT);
    mark_function_input(context_, left, *join.rarg);
    Relation lateral_items = preceding_items;
    // A name may repeat here, if an alias of this join hides one of the two.
    std::ranges::copy(left.columns, std::back_inserter(lateral_items.columns));
    std::ranges::copy(left.ranges, std::back_inserter(lateral_items.ranges));
    const size_t first_right_slot = context_.writer.get_slot_count();
    Relation right = translate_operand(
        *join.rarg, lateral_items,
        join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER && join.jointype != PG_QUERY__JOIN_TYPE__JOIN_RIGHT);
    auto [names, conditions] = get_or_throw(merge_join_names(context_.binding, join, left, right));
    Relation result{std::move(names)};
    result.order = combine_orders(left, right);
    const QueryScope scope{.parent = parent_, .input = &result};
    ScanBinder binder(context_, scope);
    if (join.quals != nullptr) {
      const ConstructCounts earlier_counts = context_.counts;
      conditions.push_back(binder.bind_filter(join.quals, "JOIN/ON"));
      context_.check_not_volatile(earlier_counts, "a join condition");
      context_.check_no_aggregate(*conditions.back(), "JOIN conditions");
    }
    const ExpressionPointer predicate = make_logical_expression(ExpressionKind::kAnd, std::move(conditions));
    check.check_join(join.jointype, predicate, right, first_right_slot);
    const std::string condition = context_.writer.write_predicate(predicate);
    result.sql = fmt::format("({} {} JOIN {} ON {})", left.sql, get_join_keyword(join.jointype), right.sql, condition);
    if (join.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER || join.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT) {
      result.function_input_sql = left.function_input_sql;
      result.function_input_slot_count = left.function_input_slot_count;
    }
    return join.alias == nullptr ? result : apply_alias(std::move(result), join.alias, "");
  }

  TranslationContext& context_;
  const QueryScope* parent_;
  const ParseNode* sole_item_;
  const size_t first_slot_ = context_.writer.get_slot_count();
};

}  // namespace

Relation translate_from_clause(TranslationContext& context, const QueryScope* parent, ParseNodeList items) {
  Relation result{{}, items.empty() ? kSingleRow : ""};
  FromTranslator translator(context, parent, items);
  for (const ParseNode* node : items) {
    mark_function_input(context, result, *node);
    const Relation item = translator.translate_item(*node, result);
    if (node == items.front()) {
      result = item;
      continue;
    }
    result.sql += ", " + item.sql;
    result.unique_keys.clear();
    result.order = combine_orders(result, item);
    get_or_throw(result.append_names(item));
  }
  return result;
}

}  // namespace sidedb
