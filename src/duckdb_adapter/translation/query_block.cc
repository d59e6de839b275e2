// Translates one SELECT into nested ones: grouping, then targets and window functions, then DISTINCT, ORDER BY and
// LIMIT. DuckDB's optimizer merges their projections.
#include <absl/strings/str_join.h>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/grouping.h"
#include "duckdb_adapter/translation/postponed_targets.h"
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
               .first_slot = context.writer.get_slot_count(),
               .aggregate_input = &aggregate_input_,
               .window_input = &window_input_,
               .has_keyed_window = &has_keyed_window_} {}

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
    const size_t volatile_call_count = context_.counts.volatile_calls;
    const ExpressionPointer predicate = binder_.bind_filter(select_.where_clause, "WHERE");
    // DuckDB takes two equal calls for one value.
    if (context_.counts.volatile_calls > volatile_call_count + 1)
      context_.refuse_shape("several volatile functions in WHERE");
    if (predicate) context_.check_no_aggregate(*predicate, "WHERE");
    if (!input_.function_input_sql.empty()) filter_function_input(predicate);
    const ExpressionPointer having_predicate = binder_.bind_filter(select_.having_clause, "HAVING");
    if (having_predicate) context_.check_no_window(*having_predicate, "HAVING");
    if (having_predicate && having_predicate->volatility == Volatility::kVolatile)
      context_.refuse_shape("a volatile function in HAVING");
    for (const ParseNode* node : SIDEDB_NODE_LIST(select_, sort_clause)) {
      ordering_.push_back({add_key_target(*node->sort_by->node, "ORDER BY"), write_sort_direction(*node->sort_by)});
    }
    grouping_.bind_keys(select_, [&](const ParseNode& node) { return bind_group_key(node); });
    if (grouping_.has_several_sets() && has_duplicate_key_targets_)
      throw_unsupported_error("two equal output columns as keys of grouping sets");
    bind_distinct_clause();
    const std::string offset = bind_row_count(select_.limit_offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
    const std::string limit = bind_row_count(select_.limit_count, "LIMIT", ErrorCode::kInvalidRowCountInLimit);
    if (!keeps_unknown_types || is_plain_distinct()) get_or_throw(resolve_target_types(context_.binding, targets_));
    // PostgreSQL may never evaluate the constants of a nested query.
    if (&select_ == context_.outermost_select) {
      for (const Target& target : targets_) context_.binding.add_constant_check(target.expression);
      for (const auto& filter : {predicate, having_predicate}) context_.binding.add_constant_check(filter);
    }
    return write_query(predicate, having_predicate, limit, offset);
  }

 private:
  Subquery write_query(const ExpressionPointer& predicate, const ExpressionPointer& having_predicate,
                       const std::string& limit, const std::string& offset) {
    const bool is_grouped = select_.n_group_clause != 0 || having_predicate || has_target_slot(SlotKind::kAggregate) ||
                            has_target_slot(SlotKind::kGrouping);
    const bool has_set_call =
        std::ranges::any_of(targets_, [](const Target& target) { return contains_set_call(*target.expression); });
    const bool is_total = is_grouped && !grouping_.has_keys() && !grouping_.has_several_sets();
    const bool is_single_row =
        !has_set_call && (is_total || (!is_grouped && (input_.sql == kSingleRow || fixes_unique_key(predicate))));
    correlation_.check_block(select_, {.targets = targets_,
                                       .is_total = is_total,
                                       .has_grouping_sets = grouping_.has_several_sets(),
                                       .has_set_call = has_set_call});
    // DuckDB would generate all of the function's rows first.
    if (has_set_call && !limit.empty() && ordering_.empty() && input_.sql == kSingleRow)
      context_.refuse_shape("LIMIT of a set-returning function");
    // PostgreSQL sorts the rows by the keys of a window.
    OrderState order = is_grouped || has_keyed_window_ ? OrderState::kNone : get_input_order();
    // DISTINCT ON keeps the first row in the order of its input.
    const bool keeps_first_rows = !distinct_targets_.empty() && order == OrderState::kStreamed;
    const bool has_reordering_target = has_target_slot(SlotKind::kWindow) || has_target_slot(SlotKind::kSubquery);
    if (select_.n_distinct_clause != 0) order = OrderState::kNone;
    if (keeps_first_rows || (ordering_.empty() && order == OrderState::kStreamed && has_reordering_target))
      sort_by_input_order();
    if (has_set_call && order == OrderState::kNone && select_.n_distinct_clause == 0)
      order = input_.sql == kSingleRow || is_total ? OrderState::kStreamed : OrderState::kUnavailable;
    if (correlation_.is_correlated()) order = lose_order(order);
    const std::vector<Target> postponed_targets = has_set_call && can_postpone_set_calls()
                                                      ? postpone_set_calls(context_, targets_, output_count_)
                                                      : std::vector<Target>();
    Subquery query = is_grouped ? write_groups(predicate, having_predicate)
                                : context_.project_targets(
                                      targets_, window_input_.write_rows(write_input(predicate), get_input_order()));
    if (is_plain_distinct()) query = remove_duplicates(context_, query);
    if (!ordering_.empty() || !distinct_targets_.empty() || !limit.empty() || !offset.empty())
      query = write_ordering(query, postponed_targets, limit + offset);
    query.order = ordering_.empty()              ? order
                  : correlation_.is_correlated() ? OrderState::kUnavailable
                                                 : OrderState::kStreamed;
    query.has_at_most_one_row = is_single_row || limit == " LIMIT 1";
    return query;
  }

  // Whether predicate equates each column of a unique key with a value that is the same for all rows of the input.
  bool fixes_unique_key(const ExpressionPointer& predicate) const {
    std::set<size_t> fixed_slots;
    for (const ExpressionPointer& conjunct : split_conjuncts(predicate)) {
      if (conjunct->kind != ExpressionKind::kCall || conjunct->function->name != "=" ||
          conjunct->volatility == Volatility::kVolatile)
        continue;
      for (const size_t side : {0, 1}) {
        bool reads_input = false;
        context_.visit_slots(*conjunct->arguments[1 - side],
                             [&](size_t slot) { reads_input |= slot >= scope_.first_slot; });
        const Expression& column = *conjunct->arguments[side];
        if (column.kind == ExpressionKind::kSlot && !reads_input) fixed_slots.insert(column.index);
      }
    }
    return std::ranges::any_of(input_.unique_keys, [&](const std::vector<size_t>& key) {
      return std::ranges::all_of(key, [&](size_t slot) { return fixed_slots.contains(slot); });
    });
  }

  bool has_target_slot(SlotKind kind) const {
    return std::ranges::any_of(targets_,
                               [&](const Target& target) { return context_.contains_slot(*target.expression, kind); });
  }

  OrderState get_input_order() const { return correlation_.is_correlated() ? lose_order(input_.order) : input_.order; }

  // Makes the order of the input the last sort key. DuckDB's window and join operators do not keep it.
  void sort_by_input_order() {
    const SlotDefinition position{SlotKind::kWindow, {window_input_.use_column(), {TypeId::kBigint}}};
    ordering_.push_back({targets_.size(), ""});
    targets_.push_back({"key", make_slot_reference({TypeId::kBigint}, context_.writer.add_slot(position))});
  }

  bool can_postpone_set_calls() const {
    const auto has_set_call = [&](size_t index) { return contains_set_call(*targets_[index].expression); };
    return !ordering_.empty() && (select_.n_sort_clause != 0 || distinct_targets_.empty()) && !is_plain_distinct() &&
           std::ranges::none_of(ordering_, has_set_call, &TargetOrder::target_index) &&
           std::ranges::none_of(distinct_targets_, has_set_call);
  }

  bool is_plain_distinct() const {
    return select_.n_distinct_clause != 0 && select_.distinct_clause[0]->node_case == PG_QUERY__NODE__NODE__NOT_SET;
  }

  void bind_targets() {
    for (const ParseNode* node : SIDEDB_NODE_LIST(select_, target_list)) {
      const PgQuery__ResTarget& target = *node->res_target;
      if (!is_star(*target.val)) {
        ExpressionPointer value = binder_.bind_value(*target.val);
        const SubqueryColumnNames& subquery_names = context_.binding.get_subquery_column_names();
        targets_.push_back(
            {*target.name == '\0' ? choose_column_name(*target.val, subquery_names) : target.name, std::move(value)});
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
    if (target == nullptr) return key;
    target->expression = key;
    if (clause_name == "GROUP BY") {
      // PostgreSQL keeps such keys apart, so one can be NULL while the other is not.
      has_duplicate_key_targets_ |= std::ranges::any_of(std::span(targets_.data(), target), [&](const Target& other) {
        return are_expressions_equal(*other.expression, *key);
      });
    }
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

  std::string write_filter(const ExpressionPointer& filter) {
    return filter ? " WHERE " + context_.writer.write_predicate(filter) : "";
  }

  // The FROM and WHERE clauses.
  std::string write_input(const ExpressionPointer& predicate) {
    if (!predicate || get_input_order() != OrderState::kStreamed ||
        !context_.contains_slot(*predicate, SlotKind::kSubquery))
      return write_filtered_rows(input_.sql, predicate);
    // The joins of the subqueries do not keep the order.
    RowNumbering numbering(context_);
    const std::string position = numbering.use_column();
    const std::string rows = write_filtered_rows(numbering.write_rows(input_.sql, OrderState::kStreamed), predicate);
    return fmt::format("(FROM {} ORDER BY {}) AS {}", rows, position, context_.generate_name("t"));
  }

  std::string write_filtered_rows(const std::string& items, const ExpressionPointer& predicate) {
    if (!predicate || predicate->volatility != Volatility::kVolatile) return items + write_filter(predicate);
    // DuckDB would move a volatile condition below joins and groupings, unless an OFFSET is in between.
    ExpressionList stable_conjuncts;
    ExpressionList volatile_conjuncts;
    for (const ExpressionPointer& conjunct : split_conjuncts(predicate))
      (conjunct->volatility == Volatility::kVolatile ? volatile_conjuncts : stable_conjuncts).push_back(conjunct);
    const std::string stable_filter = write_filter(make_logical_expression(ExpressionKind::kAnd, stable_conjuncts));
    return fmt::format("(FROM {}{} OFFSET 0) AS {}{}", items, stable_filter, context_.generate_name("t"),
                       write_filter(make_logical_expression(ExpressionKind::kAnd, volatile_conjuncts)));
  }

  Subquery write_groups(const ExpressionPointer& predicate, ExpressionPointer having_predicate) {
    const std::string rows = aggregate_input_.write_rows(write_input(predicate), get_input_order());
    context_.check_no_recursion(recursion_count_, "a grouped query");
    for (Target& target : targets_) target.expression = grouping_.substitute_keys(target.expression);
    having_predicate = grouping_.substitute_keys(having_predicate);
    return context_.project_targets(
        targets_,
        window_input_.write_rows(grouping_.write_relation(rows) + write_filter(having_predicate), OrderState::kNone));
  }

  Subquery write_ordering(Subquery query, std::vector<Target> postponed_targets, const std::string& row_limits) {
    const Relation relation = context_.make_relation(query);
    const auto write_column = [&](size_t index) {
      return context_.writer.write_expression(*relation.columns[index].expression);
    };
    std::vector<SortKeyText> sort_keys;
    sort_keys.reserve(ordering_.size());
    for (const TargetOrder& order : ordering_)
      sort_keys.push_back({write_sort_key(write_column(order.target_index)), order.direction});
    std::string ordering;
    for (const SortKeyText& key : sort_keys)
      ordering += (ordering.empty() ? " ORDER BY " : ", ") + key.sql + key.direction;
    std::string input = relation.sql;
    if (!distinct_targets_.empty()) {
      const auto append_key = [&](std::string* output, size_t index) {
        *output += write_partition_key(write_column(index));
      };
      input += fmt::format(" QUALIFY row_number() OVER (PARTITION BY {}{}) = 1",
                           absl::StrJoin(distinct_targets_, ", ", append_key), ordering);
    }
    if (!postponed_targets.empty()) {
      return project_postponed_targets(context_, std::move(postponed_targets),
                                       context_.project_targets(relation.columns, input + ordering), row_limits);
    }
    query.sql =
        context_.project_targets(std::span(relation.columns).first(output_count_), input + ordering + row_limits).sql;
    query.columns.resize(output_count_);
    if (correlation_.is_correlated() && output_count_ == 1 && !sort_keys.empty()) {
      const std::string rows = row_limits.empty() ? input : fmt::format("(FROM {}{}{})", input, ordering, row_limits);
      query.keyed_rows_sql =
          fmt::format("SELECT row({}, {}) FROM {}", write_column(0).sql, write_binary_sort_key(sort_keys), rows);
    }
    return query;
  }

  TranslationContext& context_;
  const PgQuery__SelectStmt& select_;
  const CorrelationCheck correlation_{context_};
  const size_t recursion_count_ = context_.recursive_reference_count;
  Relation input_;
  bool has_keyed_window_ = false;
  RowNumbering aggregate_input_{context_};
  RowNumbering window_input_{context_};
  const QueryScope scope_;
  ScanBinder binder_{context_, scope_};
  Grouping grouping_{context_, scope_.first_slot};
  std::vector<Target> targets_;
  size_t output_count_ = 0;
  std::vector<TargetOrder> ordering_;
  std::set<size_t> distinct_targets_;  // of DISTINCT ON
  bool has_duplicate_key_targets_ = false;
};

}  // namespace

Subquery translate_query_block(TranslationContext& context, const QueryScope* parent, const PgQuery__SelectStmt& select,
                               bool keeps_unknown_types) {
  return QueryBlockTranslator(context, parent, select).translate_block(keeps_unknown_types);
}

}  // namespace sidedb
