// Translates one SELECT into nested ones: grouping, then targets and window functions, then DISTINCT, ORDER BY and
// LIMIT. DuckDB's optimizer merges their projections.
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/grouping.h"
#include "duckdb_adapter/translation/query_translator.h"
#include "duckdb_adapter/translation/scan_binder.h"
#include "pgwire/result_limits.h"
#include "sql/parser/column_name.h"

namespace sidedb {
namespace {

// DuckDB's limit for LIMIT and OFFSET is 2^62.
constexpr int64_t kMaximumRowCount = int64_t{1} << 60;

struct TargetOrder {
  size_t target_index;
  std::string direction;
};

class QueryBlockTranslator {
 public:
  QueryBlockTranslator(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select)
      : context_(context),
        select_(select),
        scope_{.parent = parent,
               .input = &input_,
               .windows = SIDEDB_NODE_LIST(select, window_clause),
               .first_slot = context.writer.get_slot_count()} {}

  Subquery translate_block(bool keeps_unknown_types) {
    if (select_.into_clause != nullptr) throw_error(make_read_only_error("SELECT INTO"));
    if (select_.n_locking_clause != 0) throw_error(make_read_only_error("SELECT FOR UPDATE or FOR SHARE"));
    if (select_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) throw_unsupported_error("WITH TIES");
    if (select_.larg != nullptr || select_.n_values_lists != 0) {
      input_ = context_.make_relation(translate_row_combination(context_, scope_.parent, select_));
      targets_ = input_.columns;
      if (select_.op > PG_QUERY__SET_OPERATION__SETOP_UNION)
        context_.check_no_recursion(recursion_count_, "INTERSECT or EXCEPT");
    } else {
      input_ = translate_from_clause(context_, scope_.parent, SIDEDB_NODE_LIST(select_, from_clause));
      bind_targets();
    }
    output_count_ = targets_.size();
    const ExpressionPointer predicate = binder_.bind_filter(select_.where_clause, "WHERE");
    if (predicate) context_.check_no_aggregate(*predicate, "WHERE");
    if (!input_.function_input_sql.empty()) filter_function_input(predicate);
    const ExpressionPointer having_predicate = binder_.bind_filter(select_.having_clause, "HAVING");
    if (having_predicate) context_.check_no_window(*having_predicate, "HAVING");
    for (const ParseNode* node : SIDEDB_NODE_LIST(select_, sort_clause)) {
      ordering_.push_back({add_key_target(*node->sort_by->node, "ORDER BY"), write_sort_direction(*node->sort_by)});
    }
    grouping_.bind_keys(select_, [&](const ParseNode& node) { return bind_group_key(node); });
    bind_distinct_clause();
    const std::string offset = bind_row_count(select_.limit_offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
    const std::string limit = bind_row_count(select_.limit_count, "LIMIT", ErrorCode::kInvalidRowCountInLimit);
    if (!keeps_unknown_types || is_plain_distinct()) get_or_throw(resolve_target_types(context_.binding, targets_));
    // PostgreSQL may never evaluate the constants of a nested query.
    if (&select_ == context_.outermost_select) {
      for (const Target& target : targets_) context_.binding.add_constant_check(target.expression);
      for (const auto& filter : {predicate, having_predicate}) context_.binding.add_constant_check(filter);
    }
    Subquery query = write_targets(predicate, having_predicate);
    if (is_plain_distinct()) query = remove_duplicates(context_, query);
    if (!ordering_.empty() || !distinct_targets_.empty() || !limit.empty() || !offset.empty())
      query = write_ordering(query, limit + offset);
    return query;
  }

 private:
  bool is_plain_distinct() const {
    return select_.n_distinct_clause != 0 && select_.distinct_clause[0]->node_case == PG_QUERY__NODE__NODE__NOT_SET;
  }

  void bind_targets() {
    for (const ParseNode* node : SIDEDB_NODE_LIST(select_, target_list)) {
      const PgQuery__ResTarget& target = *node->res_target;
      if (!is_star(*target.val)) {
        targets_.push_back(
            {*target.name == '\0' ? choose_column_name(*target.val) : target.name, binder_.bind_value(*target.val)});
      } else if (select_.n_from_clause == 0 && target.val->column_ref->n_fields == 1) {
        throw_error({ErrorCode::kSyntaxError, "SELECT * with no tables specified is not valid"});
      } else {
        std::ranges::move(binder_.expand_star(*target.val->column_ref), std::back_inserter(targets_));
      }
      get_or_throw(check_result_column_count(targets_.size()));
    }
  }

  // The expression of a key of ORDER BY, GROUP BY or DISTINCT ON, which may name an output column.
  ExpressionPointer bind_key(const ParseNode& node, std::string_view clause_name) {
    const auto is_input_column = [&](std::string_view name) {
      return clause_name == "GROUP BY" && get_or_throw(find_column(input_.columns, name)) != nullptr;
    };
    Target* const target =
        get_or_throw(find_key_target(std::span(targets_).first(output_count_), node, clause_name, is_input_column));
    const ExpressionPointer key = get_or_throw(
        context_.binding.resolve_unknown_type(target != nullptr ? target->expression : binder_.bind_value(node)));
    if (target != nullptr) target->expression = key;
    return key;
  }

  // Returns the index of the key's target, which is added after the output columns if it is not one of them.
  size_t add_key_target(const ParseNode& node, std::string_view clause_name) {
    const ExpressionPointer key = bind_key(node, clause_name);
    auto target = std::ranges::find(targets_, key, &Target::expression);
    if (target == targets_.end())
      target = std::ranges::find_if(
          targets_, [&](const Target& other) { return are_expressions_equal(*other.expression, *key); });
    if (target != targets_.end()) return target - targets_.begin();
    if (select_.larg != nullptr) throw_unsupported_error("an expression in the ORDER BY of a set operation");
    targets_.push_back({"key", key});
    return targets_.size() - 1;
  }

  ExpressionPointer bind_group_key(const ParseNode& node) {
    ExpressionPointer key = bind_key(node, "GROUP BY");
    context_.check_no_aggregate(*key, "GROUP BY");
    return key;
  }

  void bind_distinct_clause() {
    if (is_plain_distinct()) {
      if (targets_.size() == output_count_) return;
      if (context_.contains_slot(*targets_.back().expression, SlotKind::kSubquery))
        throw_unsupported_error("a subquery in the ORDER BY of SELECT DISTINCT");
      throw_error(
          {ErrorCode::kInvalidColumnReference, "for SELECT DISTINCT, ORDER BY expressions must appear in select list"});
    }
    for (const ParseNode* node : SIDEDB_NODE_LIST(select_, distinct_clause))
      distinct_targets_.insert(add_key_target(*node, "DISTINCT ON"));
    std::vector<size_t> sorted_targets;
    std::ranges::transform(ordering_, std::back_inserter(sorted_targets), &TargetOrder::target_index);
    get_or_throw(check_distinct_on_order(distinct_targets_, sorted_targets));
  }

  std::string bind_row_count(const ParseNode* node, std::string_view clause_name, ErrorCode negative_count_code) {
    if (node == nullptr) return "";
    const std::string description = fmt::format("argument of {}", clause_name);
    const ExpressionPointer expression =
        get_or_throw(context_.binding.coerce_for_assignment(binder_.bind_value(*node), {TypeId::kBigint}, description));
    const Value count = evaluate_constant(*expression, "an " + description).value_or(Value());
    if (count.is_null()) return "";
    if (count.get_integer() < 0) throw_error(make_error(negative_count_code, "{} must not be negative", clause_name));
    return fmt::format(" {} {}", clause_name, std::min(count.get_integer(), kMaximumRowCount));
  }

  // DuckDB moves no filter below a lateral join, so the function would run, and could fail, on rows that WHERE rejects.
  void filter_function_input(const ExpressionPointer& predicate) {
    ExpressionList conjuncts = split_conjuncts(predicate);
    std::erase_if(conjuncts, [&](const ExpressionPointer& conjunct) {
      bool reads_other_slot = false;
      context_.visit_slots(*conjunct, [&](size_t slot) {
        reads_other_slot |= slot < scope_.first_slot || slot >= input_.function_input_slot_count;
      });
      return reads_other_slot || conjunct->volatility == Volatility::kVolatile;
    });
    const std::string& items = input_.function_input_sql;
    const std::string condition =
        context_.writer.write_predicate(make_logical_expression(ExpressionKind::kAnd, std::move(conjuncts)));
    // DuckDB would move the filter back above a left join, unless an OFFSET is in between.
    const std::string_view barrier = input_.sql.find(" LEFT JOIN ") == std::string::npos ? "" : " OFFSET 0";
    input_.sql.replace(
        input_.sql.find(items), items.size(),
        fmt::format("(FROM {} WHERE {}{}) AS {}", items, condition, barrier, context_.generate_name("t")));
  }

  Subquery write_targets(const ExpressionPointer& predicate, ExpressionPointer having_predicate) {
    const auto write_filter = [&](const ExpressionPointer& filter) {
      return filter ? " WHERE " + context_.writer.write_predicate(filter) : "";
    };
    const std::string rows = input_.sql + write_filter(predicate);
    const auto has_aggregate = [&](const Target& target) { return context_.contains_aggregate(*target.expression); };
    if (select_.n_group_clause == 0 && !having_predicate && std::ranges::none_of(targets_, has_aggregate))
      return context_.project_targets(targets_, rows);
    context_.check_no_recursion(recursion_count_, "a grouped query");
    // DuckDB would omit the total for an outer row without matches.
    if (grouping_.has_grand_total() && !context_.list_outer_columns(first_reference_, scope_.first_slot).empty()) {
      throw_unsupported_error("ROLLUP, CUBE or an empty grouping set in a correlated subquery");
    }
    for (Target& target : targets_) target.expression = grouping_.substitute_keys(target.expression);
    having_predicate = grouping_.substitute_keys(having_predicate);
    return context_.project_targets(targets_, grouping_.write_relation(rows) + write_filter(having_predicate));
  }

  Subquery write_ordering(Subquery query, const std::string& row_limits) {
    const Relation relation = context_.make_relation(query);
    const auto write_column = [&](size_t index) {
      return context_.writer.write_expression(*relation.columns[index].expression);
    };
    std::vector<std::string> sort_keys;
    sort_keys.reserve(ordering_.size());
    for (const TargetOrder& order : ordering_)
      sort_keys.push_back(write_sort_key(write_column(order.target_index)) + order.direction);
    const std::string ordering = sort_keys.empty() ? "" : " ORDER BY " + absl::StrJoin(sort_keys, ", ");
    std::string input = relation.sql;
    if (!distinct_targets_.empty()) {
      const auto append_key = [&](std::string* output, size_t index) {
        *output += write_partition_key(write_column(index));
      };
      input += fmt::format(" QUALIFY row_number() OVER (PARTITION BY {}{}) = 1",
                           absl::StrJoin(distinct_targets_, ", ", append_key), ordering);
    }
    query.sql =
        context_.project_targets(std::span(relation.columns).first(output_count_), input + ordering + row_limits).sql;
    query.columns.resize(output_count_);
    return query;
  }

  TranslationContext& context_;
  const PgQuery__SelectStmt& select_;
  const size_t first_reference_ = context_.referenced_columns.size();
  const size_t recursion_count_ = context_.recursive_reference_count;
  Relation input_;
  const QueryScope scope_;
  ScanBinder binder_{context_, scope_};
  Grouping grouping_{context_, scope_.first_slot};
  std::vector<Target> targets_;
  size_t output_count_ = 0;
  std::vector<TargetOrder> ordering_;
  std::set<size_t> distinct_targets_;  // of DISTINCT ON
};

}  // namespace

Subquery translate_query_block(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                               bool keeps_unknown_types) {
  return QueryBlockTranslator(context, parent, select).translate_block(keeps_unknown_types);
}

}  // namespace sidedb
