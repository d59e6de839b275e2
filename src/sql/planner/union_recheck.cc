// The methods of Planner that recheck a join with a UNION ALL. PostgreSQL runs such a join again, with all rows of the
// union and only the current row of each other relation. Here a subquery over a copy of the join does that.
#include <algorithm>

#include "sql/planner/planner.h"
#include "sql/planner/recheck_predicate.h"

namespace sidedb {
namespace {

// True if each of left is identical to the value of right with the same index.
ExpressionPointer make_identity_test(const ExpressionList& left, const ExpressionList& right) {
  static const Function kIsIdentical{.name = "IS IDENTICAL",
                                     .result_type = TypeId::kBoolean,
                                     .compute = [](const FunctionCall& call) -> Result<Value> {
                                       return Value::make_boolean(call.arguments[0].is_identical_to(call.arguments[1]));
                                     },
                                     .flags = Function::kAcceptsNull};
  ExpressionList tests = {make_constant({TypeId::kBoolean}, Value::make_boolean(true))};
  for (size_t i = 0; i < left.size(); ++i) tests.push_back(make_call(kIsIdentical, {left[i], right[i]}));
  return make_conjunction(std::move(tests));
}

// True unless all of columns are NULL.
ExpressionPointer make_presence_test(const ExpressionList& columns) {
  ExpressionList tests = {make_constant({TypeId::kBoolean}, Value::make_boolean(false))};
  for (const ExpressionPointer& column : columns)
    tests.push_back(make_call(FunctionRegistry::get_instance().get_function(kIsNotNullFunction), {column}));
  return make_logical_expression(ExpressionKind::kOr, std::move(tests));
}

enum class UnionRows : uint8_t { kCurrent, kAll };

// Copies a FROM clause. A relation whose row is kept becomes a subquery that selects that row from arguments.
class JoinCopier {
 public:
  // With UnionRows::kCurrent, the copy has a row only if the current row of each uncorrelated union still matches.
  JoinCopier(Planner& planner, SlotSet& referenced_slots, UnionRows union_rows)
      : planner_(planner), referenced_slots_(referenced_slots), union_rows_(union_rows) {}

  QueryBlockPointer copy_query(const RowSourcePointer& source, const ExpressionPointer& predicate) {
    auto copy = std::make_shared<QueryBlock>();
    copy->source = copy_source(source, false);
    ExpressionList conjuncts = split_conjuncts(copy_condition(predicate));
    conjuncts.insert(conjuncts.end(), union_presence_tests_.begin(), union_presence_tests_.end());
    copy->predicate = make_conjunction(std::move(conjuncts));
    return copy;
  }

  const std::vector<Projection>& get_arguments() const { return arguments_; }
  // The slots that decide which rows of the relations that are read again match.
  const SlotSet& get_input_slots() const { return input_slots_; }

 private:
  RowSourcePointer copy_source(const RowSourcePointer& source, bool is_nullable) {
    if (const auto* join = std::get_if<JoinSource>(&source->definition)) return copy_join(*join, is_nullable);
    const QueryBlock* query = find_simple_subquery(*source);
    const bool is_read_again = contains_merged_union(*source) || is_computed_row(*source) ||
                               (query != nullptr && !source->outer_slots.empty());
    if (!is_read_again || source->is_volatile) return select_current_row(*source, is_nullable);
    if (union_rows_ == UnionRows::kCurrent && source->outer_slots.empty() &&
        std::holds_alternative<SetOperationSource>(source->definition)) {
      RowSourcePointer row = select_current_row(*source, is_nullable);
      if (is_nullable) union_presence_tests_.push_back(make_presence_test(row->columns));
      return row;
    }
    input_slots_.insert(source->outer_slots.begin(), source->outer_slots.end());
    reread_slots_.merge(list_output_slots(*source));
    return query != nullptr && query->source ? copy_subquery(*source, *query, is_nullable) : source;
  }

  RowSourcePointer copy_join(const JoinSource& join, bool is_nullable) {
    const bool is_outer_join = join.kind == JoinKind::kLeft || join.kind == JoinKind::kFull;
    JoinSource copy{is_outer_join ? join.kind : JoinKind::kInner};
    copy.left = copy_source(join.left, is_nullable || join.kind == JoinKind::kFull);
    if (join.row_list_condition && union_rows_ == UnionRows::kAll) {  // the list can drive an index scan of the union
      return make_row_source(JoinSource{JoinKind::kSemi, copy.left, join.right, copy_condition(join.condition)});
    }
    copy.right = copy_source(join.right, is_nullable || is_outer_join);
    copy.condition = copy_condition(get_rechecked_condition(join));
    if (is_outer_join && contains_merged_union(*join.right)) collect_slots(join.condition, input_slots_);
    return make_row_source(std::move(copy));
  }

  RowSourcePointer copy_subquery(RowSource& source, const QueryBlock& query, bool is_nullable) {
    const size_t first_argument = arguments_.size();
    RowSourcePointer inner_source = copy_source(query.source, is_nullable);
    // As columns, the kept rows pass through the buffers between the subquery and the recheck.
    const SlotSet column_slots = list_output_slots(source);
    for (const Projection& argument : std::span(arguments_).subspan(first_argument)) {
      const size_t slot = argument.expression->index;
      if (!column_slots.contains(slot)) append_column(source, argument.expression, slot);
    }
    auto copy = std::make_shared<QueryBlock>(query);
    copy->outer_slots.insert(inner_source->outer_slots.begin(), inner_source->outer_slots.end());
    copy->source = std::move(inner_source);
    copy->predicate = copy_condition(query.predicate);
    return make_row_source(SubquerySource{std::move(copy)}, source.columns);
  }

  // With is_nullable, a row of NULLs counts as one that an outer join has not found.
  RowSourcePointer select_current_row(const RowSource& source, bool is_nullable) {
    auto row = std::make_shared<QueryBlock>();
    ExpressionList columns;
    for (const size_t slot : list_output_slots(source)) {
      if (std::holds_alternative<BaseTableSource>(source.definition)) referenced_slots_.insert(slot);
      if (!referenced_slots_.contains(slot)) continue;
      columns.push_back(make_slot_reference({}, slot));
      const size_t argument_slot = arguments_.emplace_back(columns.back(), planner_.allocate_slot()).slot;
      row->outer_slots.insert(argument_slot);
      row->targets.push_back(make_slot_reference({}, argument_slot));
      if (!is_nullable) constant_columns_.push_back({row->targets.back(), slot});
    }
    if (is_nullable) row->predicate = make_presence_test(row->targets);
    return make_row_source(SubquerySource{std::move(row)}, std::move(columns));
  }

  ExpressionPointer copy_condition(const ExpressionPointer& condition) {
    ExpressionList conjuncts;
    for (ExpressionPointer& conjunct : remove_anti_joins(split_conjuncts(condition))) {
      if (reads_any_slot(conjunct, reread_slots_)) {
        collect_slots(conjunct, input_slots_);
      } else if (conjunct->volatility == Volatility::kVolatile) {
        continue;  // it selects no row of a union, and the rest of the recheck evaluates it
      }
      conjuncts.push_back(inline_projections(conjunct, constant_columns_));
    }
    return make_conjunction(std::move(conjuncts));
  }

  Planner& planner_;
  SlotSet& referenced_slots_;
  const UnionRows union_rows_;
  ExpressionList union_presence_tests_;
  std::vector<Projection> arguments_;
  // Conditions read these from the arguments, so a union is searched by an index or a hash table in any join order.
  std::vector<Projection> constant_columns_;
  SlotSet reread_slots_;
  SlotSet input_slots_;
};

}  // namespace

ExpressionPointer Planner::make_recheck_call(SubqueryFunction definition, QueryBlockPointer query,
                                             std::span<const Projection> arguments) {
  const auto function = std::make_shared<SubqueryFunction>(std::move(definition));
  function->result_type = TypeId::kBoolean;
  function->is_correlated = true;
  function->is_recheck = true;
  ExpressionList values;
  for (const auto& [value, slot] : arguments) {
    function->argument_slots.push_back(slot);
    query->outer_slots.insert(slot);
    values.push_back(value);
  }
  add_subquery({function.get(), std::move(query)});
  plan_.subqueries.push_back(function);
  return make_call(*function, std::move(values));
}

void Planner::prepend_union_search(const QueryBlock& query, const ExpressionList& conjuncts, ExpressionPointer& recheck,
                                   std::vector<Projection>& old_values) {
  const auto make_search = [&](JoinCopier& copier) {
    QueryBlockPointer copy = copier.copy_query(query.source, make_conjunction(conjuncts));
    SubqueryFunction search(SubqueryKind::kExists);
    search.exported_slots = list_output_slots(*query.source);
    return make_recheck_call(std::move(search), std::move(copy), copier.get_arguments());
  };
  JoinCopier current_row_copier(*this, referenced_slots_, UnionRows::kCurrent);
  const ExpressionPointer current_row_test = make_search(current_row_copier);
  JoinCopier copier(*this, referenced_slots_, UnionRows::kAll);
  const ExpressionPointer search = make_search(copier);
  ExpressionList old_inputs;
  ExpressionList new_inputs;
  for (const RowLockRequest& lock : query.locks) {
    for (const ColumnSlot& column : lock.reference->column_slots) {
      if (!copier.get_input_slots().contains(column.slot)) continue;
      new_inputs.push_back(make_slot_reference({}, column.slot));
      old_inputs.push_back(make_slot_reference({}, old_values.emplace_back(new_inputs.back(), allocate_slot()).slot));
    }
  }
  const ExpressionPointer step = make_logical_expression(
      ExpressionKind::kOr, {make_identity_test(old_inputs, new_inputs), current_row_test, search});
  recheck = recheck ? make_conjunction({step, recheck}) : step;
}

ExpressionPointer Planner::copy_union_subquery(const SubqueryFunction& original, const ExpressionList& old_arguments,
                                               const ExpressionList& new_arguments) {
  const BoundSubquery subquery = get_subquery(original);
  const bool is_comparison = original.kind == SubqueryKind::kAny;
  auto old_matches = std::make_shared<QueryBlock>();
  old_matches->source =
      is_comparison ? make_row_source(SubquerySource{std::make_shared<QueryBlock>(*subquery.query)}, subquery.columns)
                    : subquery.query->source;
  old_matches->predicate = is_comparison ? original.results[0] : subquery.query->predicate;
  JoinCopier copier(*this, referenced_slots_, UnionRows::kAll);
  QueryBlockPointer new_matches = copier.copy_query(old_matches->source, old_matches->predicate);
  // Both queries read the argument slots of original. The inner one runs for each row of the outer one.
  std::vector<Projection> outer_arguments;
  std::vector<Projection> inner_arguments = copier.get_arguments();
  for (size_t i = 0; i < new_arguments.size(); ++i) {
    outer_arguments.push_back({old_arguments[i], original.argument_slots[i]});
    const size_t slot = outer_arguments.emplace_back(new_arguments[i], allocate_slot()).slot;
    inner_arguments.push_back({make_slot_reference(new_arguments[i]->type, slot), original.argument_slots[i]});
  }
  SubqueryFunction search(SubqueryKind::kAny);
  search.results = {
      make_recheck_call(SubqueryFunction(SubqueryKind::kExists), std::move(new_matches), inner_arguments)};
  return make_logical_expression(ExpressionKind::kOr,
                                 {make_identity_test(old_arguments, new_arguments),
                                  make_recheck_call(std::move(search), std::move(old_matches), outer_arguments)});
}

}  // namespace sidedb
