// Translates one SELECT into nested ones: grouping, then targets and window functions, then DISTINCT, ORDER BY and
// LIMIT. DuckDB's optimizer merges their projections.
#include <absl/strings/str_join.h>

#include <ranges>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/translation/correlation_check.h"
#include "duckdb_adapter/translation/expression_translator.h"
#include "duckdb_adapter/translation/grouping.h"
#include "duckdb_adapter/translation/postponed_targets.h"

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
  QueryBlockTranslator(TranslationContext& context, const QueryBlock& query) : context_(context), query_(query) {}

  Subquery translate_block() {
    translate_input();
    context_.define_projections(query_.group_projections);
    context_.define_projections(query_.window_projections);
    context_.define_projections(query_.key_projections);
    define_set_calls();
    translate_targets();
    const size_t volatile_call_count = context_.counts.volatile_calls;
    const ExpressionPointer predicate = translator_.translate_expression(query_.predicate);
    // DuckDB takes two equal calls for one value.
    if (context_.counts.volatile_calls > volatile_call_count + 1)
      context_.refuse_shape("several volatile functions in WHERE");
    if (!input_.function_input_sql.empty()) filter_function_input(predicate);
    has_correlated_filter_ = predicate && correlation_.is_correlated();
    const ExpressionPointer having_predicate = translator_.translate_expression(query_.having_predicate);
    if (having_predicate && having_predicate->volatility == Volatility::kVolatile)
      context_.refuse_shape("a volatile function in HAVING");
    for (const SortKey& key : query_.sort_keys) ordering_.push_back({add_key_target(key), write_sort_direction(key)});
    ExpressionList group_keys;
    for (const SortKey& key : query_.group_keys) group_keys.push_back(translator_.translate_key(key));
    grouping_.add_keys(query_, group_keys);
    if (query_.is_distinct_on) {
      for (const SortKey& key : *query_.distinct_keys) distinct_targets_.insert(add_key_target(key));
    }
    const std::string offset = write_row_count(query_.offset, "OFFSET", ErrorCode::kInvalidRowCountInOffset);
    const std::string limit = write_row_count(query_.limit, "LIMIT", ErrorCode::kInvalidRowCountInLimit);
    Subquery query = write_query(predicate, having_predicate, limit, offset);
    if (is_plain_distinct()) cast_distinct_rows(query);
    return query;
  }

 private:
  void translate_input() {
    if (!query_.source) {
      input_.sql = kSingleRow;
    } else if (combined_rows_ = translate_row_combination(context_, *query_.source); combined_rows_) {
      input_ = context_.make_relation(*combined_rows_);
      context_.define_columns(query_.source->columns, input_);
    } else {
      input_ = translate_from_clause(context_, *query_.source);
    }
  }

  // DuckDB's calls are in the select list, and it has one level of them.
  void define_set_calls() {
    if (query_.set_calls.size() > 1 || !std::ranges::all_of(query_.group_set_calls, &std::vector<SetCall>::empty))
      throw_unsupported_error("a set-returning function in another or in GROUP BY");
    for (const SetCall& call : query_.set_calls | std::views::join) {
      if (call.column_count > 1)
        throw_unsupported_error(fmt::format("function {} outside of FROM", call.expression->function->name));
      context_.projections_by_slot[call.first_slot] = call.expression;
    }
  }

  void translate_targets() {
    for (size_t i = 0; i < output_count_; ++i) {
      const ExpressionPointer& target = query_.targets[i];
      const bool is_cast_later = is_plain_distinct() && target->kind == ExpressionKind::kCast;
      const ExpressionPointer& bound = is_cast_later ? target->arguments[0] : target;
      if (bound->kind == ExpressionKind::kSlot) target_indexes_.emplace(bound->index, i);
      targets_.push_back({query_.target_names[i], translator_.translate_expression(bound)});
    }
  }

  // The targets of DISTINCT are its keys, unless a set operation casts them. A cast can make distinct values equal.
  void cast_distinct_rows(Subquery& query) {
    if (std::ranges::count(query_.targets, ExpressionKind::kCast, &Expression::kind) == 0) return;
    Relation rows = context_.make_relation(query);
    for (size_t i = 0; i < output_count_; ++i) {
      ExpressionPointer& column = rows.columns[i].expression;
      if (query_.targets[i]->kind == ExpressionKind::kCast) column = replace_arguments(query_.targets[i], {column});
    }
    Subquery cast_rows = context_.project_targets(rows.columns, rows.sql);
    query.sql = std::move(cast_rows.sql);
    query.columns = std::move(cast_rows.columns);
  }

  Subquery write_query(const ExpressionPointer& predicate, const ExpressionPointer& having_predicate,
                       const std::string& limit, const std::string& offset) {
    const bool is_grouped = query_.is_aggregated;
    const bool has_set_call = !query_.set_calls.empty();
    const bool is_total = query_.has_single_group();
    const bool is_single_row =
        !has_set_call && (is_total || (!is_grouped && (input_.sql == kSingleRow || fixes_unique_key(predicate))));
    correlation_.check_block(query_, targets_);
    // DuckDB would generate all of the function's rows first.
    if (has_set_call && !limit.empty() && ordering_.empty() && input_.sql == kSingleRow)
      context_.refuse_shape("LIMIT of a set-returning function");
    // PostgreSQL sorts the rows by the keys of a window.
    const auto has_keys = [](const Window& window) { return !window.partition_keys.empty() || !window.order.empty(); };
    OrderState order =
        is_grouped || std::ranges::any_of(query_.windows, has_keys) ? OrderState::kNone : get_input_order();
    // DISTINCT ON keeps the first row in the order of its input.
    const bool keeps_first_rows = !distinct_targets_.empty() && order == OrderState::kStreamed;
    const bool has_reordering_target = has_target_slot(SlotKind::kWindow) || has_target_slot(SlotKind::kSubquery);
    if (is_grouped || query_.distinct_keys || !ordering_.empty() || !query_.windows.empty())
      ++context_.counts.buffering_blocks;
    const bool needs_input_order = query_.distinct_keys
                                       ? !distinct_targets_.empty() && ordering_.size() <= distinct_targets_.size()
                                       : ordering_.empty() && !(limit + offset).empty() && !has_free_join_order();
    // DuckDB reads the whole input of a correlated query, and a recursive one may have no end.
    const bool may_read_recursion = context_.counts.recursion_reads != recursion_read_count_;
    const bool has_finite_ordered_input = input_.order == OrderState::kStreamed && !may_read_recursion;
    // As in a correlated EXISTS (SELECT 1 FROM sorted_view ... LIMIT 1).
    const bool has_constant_rows = has_finite_ordered_input && !has_set_call &&
                                   std::ranges::none_of(targets_, &Expression::reads_slots, &Target::expression);
    if (needs_input_order && order == OrderState::kUnavailable && !has_constant_rows) {
      if (context_.restores_row_order() && !input_.position && has_finite_ordered_input) number_input_rows();
      if (input_.position) add_sort_column(*input_.position);
      context_.lacks_row_order |= !input_.position;
    }
    if (has_correlated_filter_) join_outer_values_above_projection();
    if (query_.distinct_keys) order = OrderState::kNone;
    // The rows of a set-returning function keep their order if its input has any.
    const bool needs_any_order = context_.restores_row_order() && has_set_call && order == OrderState::kNone &&
                                 ordering_.empty() && !query_.distinct_keys && !is_total && input_.sql != kSingleRow &&
                                 !correlation_.is_correlated();
    if (needs_any_order) order = OrderState::kStreamed;
    const bool must_sort =
        has_reordering_target || (needs_any_order && (is_grouped || window_input_.has_parallel_input()));
    // The sort above the subqueries would otherwise read all rows of the input, which may have no end.
    const bool limits_input = needs_input_order && !limit.empty() && order == OrderState::kStreamed && must_sort &&
                              !has_set_call && !query_.distinct_keys && query_.windows.empty();
    if (keeps_first_rows || (ordering_.empty() && order == OrderState::kStreamed && must_sort))
      add_sort_column({window_input_.use_column(), " ASC NULLS LAST"});
    // DuckDB numbers rows on one thread, which is cheaper than a sort. It would remove a number that nothing reads.
    const std::string serial_filter =
        needs_any_order && !must_sort ? fmt::format(" WHERE {} > 0", window_input_.use_column()) : "";
    if (has_set_call && order == OrderState::kNone && !query_.distinct_keys)
      order = input_.sql == kSingleRow || is_total ? OrderState::kStreamed : OrderState::kUnavailable;
    if (correlation_.is_correlated()) order = lose_order(order);
    const std::vector<Target> postponed_targets = has_set_call && can_postpone_set_calls()
                                                      ? postpone_set_calls(context_, targets_, output_count_)
                                                      : std::vector<Target>();
    std::string rows = write_input(predicate);
    if (limits_input) rows = fmt::format("(FROM {}{}{}) AS {}", rows, limit, offset, context_.generate_name("t"));
    Subquery query = is_grouped ? write_groups(rows, having_predicate)
                                : context_.project_targets(
                                      targets_, window_input_.write_rows(rows, get_input_order()) + serial_filter);
    if (is_plain_distinct()) query = remove_duplicates(context_, query);
    if (!ordering_.empty() || !distinct_targets_.empty() || !limit.empty() || !offset.empty())
      query = write_ordering(query, postponed_targets, limits_input ? "" : limit + offset);
    else if (context_.restores_row_order() && has_set_call && correlation_.is_correlated() && rows == kSingleRow &&
             !is_grouped && !query_.distinct_keys && !has_reordering_target)
      add_set_call_position(query);
    else if (combined_rows_ && !combined_rows_->position_column.empty() &&
             std::ranges::count(query_.targets, ExpressionKind::kCast, &Expression::kind) == 0)
      query = *combined_rows_;  // the targets of VALUES are its columns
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
        context_.visit_slots(*conjunct->arguments[1 - side], [&](size_t slot) { reads_input |= slot >= first_slot_; });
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

  // Whether the input is a join that PostgreSQL may run with either side as the outer one.
  bool has_free_join_order() const {
    return query_.source && std::holds_alternative<JoinSource>(query_.source->definition) &&
           !correlation_.is_correlated() && context_.counts.correlated_queries == correlated_query_count_;
  }

  OrderState get_input_order() const { return correlation_.is_correlated() ? lose_order(input_.order) : input_.order; }

  // Makes a column with the order of the input the last sort key. DuckDB's window and join operators do not keep it.
  void add_sort_column(const SortKeyText& column) {
    ++context_.counts.order_sorts;
    const SlotDefinition position{SlotKind::kWindow, {column.sql, {TypeId::kBigint}}};
    ordering_.push_back({targets_.size(), column.direction});
    targets_.push_back({"key", make_slot_reference({TypeId::kBigint}, context_.writer.add_slot(position))});
  }

  // The input of a correlated query keeps its order until it is joined with the outer values.
  void number_input_rows() {
    RowNumbering numbering(context_);
    input_.position = {numbering.use_column(), " ASC NULLS LAST"};
    input_.sql = numbering.write_rows(input_.sql, OrderState::kStreamed);
  }

  // query has only a select list. Its set-returning functions advance together, and those that have ended give NULL.
  void add_set_call_position(Subquery& query) {
    std::vector<std::string> ordinalities;
    for (const SetCall& call : query_.set_calls.front()) {
      ordinalities.push_back(fmt::format(
          "({}).ordinality", context_.writer.write_generated_rows(*translator_.translate_expression(call.expression))));
    }
    std::string columns;
    for (const Target& target : targets_) columns += context_.writer.write_expression(*target.expression).sql + ", ";
    query.position_column = context_.generate_name("position");
    query.positioned_rows_sql = fmt::format("SELECT {}coalesce({}) AS {} FROM {}", columns,
                                            absl::StrJoin(ordinalities, ", "), query.position_column, kSingleRow);
  }

  bool can_postpone_set_calls() const {
    const auto has_set_call = [&](size_t index) { return contains_set_call(*targets_[index].expression); };
    return !ordering_.empty() && (!query_.distinct_keys || query_.postpones_set_calls) &&
           std::ranges::none_of(ordering_, has_set_call, &TargetOrder::target_index) &&
           std::ranges::none_of(distinct_targets_, has_set_call);
  }

  bool is_plain_distinct() const { return query_.distinct_keys && !query_.is_distinct_on; }

  // Returns the index of the key's target, which is added after the output columns if it is not one of them.
  size_t add_key_target(const SortKey& key) {
    const auto [entry, is_new] = target_indexes_.emplace(key.slot, targets_.size());
    if (is_new) targets_.push_back({"key", translator_.translate_key(key)});
    return entry->second;
  }

  std::string write_row_count(const ExpressionPointer& bound, std::string_view clause_name,
                              ErrorCode negative_count_code) {
    if (!bound) return "";
    const ExpressionPointer expression = translator_.translate_expression(bound);
    const Value count = evaluate_constant(*expression, fmt::format("an argument of {}", clause_name)).value_or(Value());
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
        reads_other_slot |= slot < first_slot_ || slot >= input_.function_input_slot_count;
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

  // DuckDB joins the outer values of a correlated query below the projection of a sole FROM item, and moves no
  // condition that can fail through a projection. That join would stay a cross product. A second item keeps it above.
  void join_outer_values_above_projection() {
    if (input_.is_projection) input_.sql += fmt::format(", {} AS {}", kSingleRow, context_.generate_name("t"));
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
    if (!input_.order_clause.empty()) {
      // The input's sort moves above them. Directly below a LIMIT, it keeps only the first rows.
      std::string items = input_.sql;
      items.erase(items.rfind(input_.order_clause), input_.order_clause.size());
      return fmt::format("(FROM {}{}) AS {}", write_filtered_rows(items, predicate), input_.order_clause,
                         context_.generate_name("t"));
    }
    ++context_.counts.order_sorts;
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

  Subquery write_groups(const std::string& input, ExpressionPointer having_predicate) {
    const std::string rows = aggregate_input_.write_rows(input, get_input_order());
    context_.check_no_recursion(recursion_count_, "a grouped query");
    if (aggregate_input_.has_window_columns() && correlation_.is_correlated())
      context_.refuse_shape("a spilling percentile in a correlated subquery");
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
    if (!correlation_.is_correlated() || sort_keys.empty()) return query;
    const std::string rows = row_limits.empty() ? input : fmt::format("(FROM {}{}{})", input, ordering, row_limits);
    const std::string key = write_binary_sort_key(sort_keys);
    if (output_count_ == 1)
      query.keyed_rows_sql = fmt::format("SELECT row({}, {}) FROM {}", write_column(0).sql, key, rows);
    if (context_.restores_row_order()) {
      query.position_column = context_.generate_name("position");
      std::string columns;
      for (size_t i = 0; i < output_count_; ++i) columns += write_column(i).sql + ", ";
      query.positioned_rows_sql = fmt::format("SELECT {}{} AS {} FROM {}", columns, key, query.position_column, rows);
    }
    return query;
  }

  TranslationContext& context_;
  const QueryBlock& query_;
  const CorrelationCheck correlation_{context_};
  const size_t recursion_count_ = context_.recursive_reference_count;
  const size_t correlated_query_count_ = context_.counts.correlated_queries;  // before this block
  const size_t recursion_read_count_ = context_.counts.recursion_reads;       // too
  std::optional<Subquery> combined_rows_;  // the input, if it is VALUES or a set operation
  Relation input_;
  bool has_correlated_filter_ = false;
  RowNumbering aggregate_input_{context_};
  RowNumbering window_input_{context_};
  const size_t first_slot_ = context_.writer.get_slot_count();  // earlier columns belong to outer queries
  const BlockInputs inputs_{query_, input_, aggregate_input_, window_input_};
  ExpressionTranslator translator_{context_, &inputs_};
  Grouping grouping_{context_, first_slot_};
  std::vector<Target> targets_;
  std::map<size_t, size_t> target_indexes_;  // by the binder's slot
  const size_t output_count_ = query_.targets.size();
  std::vector<TargetOrder> ordering_;
  std::set<size_t> distinct_targets_;  // of DISTINCT ON
};

}  // namespace

Subquery translate_query_block(TranslationContext& context, const QueryBlock& query) {
  return QueryBlockTranslator(context, query).translate_block();
}

}  // namespace sidedb
