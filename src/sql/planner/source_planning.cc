// The methods of Planner for the items of a FROM clause.
#include <fmt/ranges.h>

#include <algorithm>

#include "sql/executor/prefetch_node.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/predicate_analysis.h"
#include "sql/system/system_relation_node.h"

namespace sidedb {
namespace {

std::string_view get_index_name(const Table& table, const KeySearch& search) {
  return search.index_position ? table.indexes[*search.index_position].name : table.primary_key_name;
}

std::string describe_scan(const TableReference& reference, const KeySearch& search) {
  const Table& table = *reference.table;
  const std::string target = reference.name == table.name ? table.name : table.name + " " + reference.name;
  const bool is_backward = search.direction == Direction::kBackward;
  if (!search.index_position && search.equalities.empty() && search.bounds.empty() && !is_backward) {
    return "Seq Scan on " + target;
  }
  return fmt::format("Index Scan {}using {} on {}", is_backward ? "Backward " : "", get_index_name(table, search),
                     target);
}

std::string describe_alternatives(const Table& table, std::span<const SearchUnion> alternatives) {
  std::string description;
  for (const SearchUnion& searches : alternatives) {
    std::set<std::string_view> names;
    for (const KeySearch& search : searches) names.insert(get_index_name(table, search));
    description += fmt::format("{} {}", description.empty() ? ", narrowed by" : " or", fmt::join(names, " + "));
  }
  return description;
}

PlanNodePointer filter_rows(PlanNodePointer input, ExpressionList conjuncts) {
  return make_filter_node(std::move(input), make_conjunction(std::move(conjuncts)));
}

// The conjuncts with correlated subqueries come last, and their reads for several rows overlap.
PlanNodePointer filter_table_rows(PlanNodePointer input, const RowSource& table, ExpressionList conjuncts,
                                  bool is_single_row) {
  const bool is_volatile = std::ranges::count(conjuncts, Volatility::kVolatile, &Expression::volatility) > 0;
  if (is_single_row || is_volatile) return filter_rows(std::move(input), std::move(conjuncts));
  ExpressionList simple_conjuncts;
  ExpressionList subquery_conjuncts;
  for (const ExpressionPointer& conjunct : conjuncts) {
    (list_correlated_subqueries({&conjunct, 1}).empty() ? simple_conjuncts : subquery_conjuncts).push_back(conjunct);
  }
  input = filter_rows(std::move(input), std::move(simple_conjuncts));
  input = make_prefetch_node(std::move(input), make_output_layout(table), {},
                             list_correlated_subqueries(subquery_conjuncts));
  return filter_rows(std::move(input), std::move(subquery_conjuncts));
}

// An expression that has one value in the whole statement, and that conjuncts require slot to equal; otherwise null.
ExpressionPointer find_required_value(size_t slot, const ExpressionList& conjuncts) {
  for (const ExpressionPointer& conjunct : conjuncts) {
    const std::optional<HashEquality> equality = match_hash_equality(*conjunct, {slot});
    if (equality && equality->key->kind == ExpressionKind::kSlot && !equality->probe->reads_slots &&
        !equality->probe->is_asynchronous)
      return equality->probe;
  }
  return nullptr;
}

SystemRelationScan make_system_scan(const RowSource& source, const ExpressionList& conjuncts,
                                    const SlotSet& referenced_slots) {
  const SystemRelation& relation = *std::get<SystemSource>(source.definition).relation;
  SystemRelationScan scan{&relation, make_output_layout(source).slots};
  for (size_t i = 0; i < scan.slots.size(); ++i) {
    if (referenced_slots.contains(scan.slots[i])) scan.referenced_slots.push_back(scan.slots[i]);
    if (relation.columns[i].name == relation.relation_column)
      scan.relation_oid = find_required_value(scan.slots[i], conjuncts);
  }
  return scan;
}

}  // namespace

QueryBlock* Planner::find_inlined_query(const RowSource& source) {
  if (const auto* subquery = std::get_if<SubquerySource>(&source.definition)) return subquery->query.get();
  const auto* reference = std::get_if<WithQuerySource>(&source.definition);
  if (reference == nullptr) return nullptr;
  const WithQuery& definition = *reference->definition;
  return definition.requires_materialization || definition.reference_count > 1 ? nullptr : definition.query.get();
}

Planner::SubqueryRequest Planner::translate_request(const QueryBlock& query, const ExpressionList& columns,
                                                    const RowRequest& request) {
  SubqueryRequest result;
  for (size_t i = 0; i < columns.size(); ++i) result.outputs.push_back({query.targets[i], columns[i]->index});
  for (const ExpressionPointer& conjunct : request.conjuncts) {
    if (ExpressionPointer pushed = push_into_query(conjunct, query, result.outputs)) {
      std::ranges::move(split_conjuncts(pushed), std::back_inserter(result.request.conjuncts));
    } else {
      result.residual_conjuncts.push_back(conjunct);
    }
  }
  result.has_order =
      query.is_row_by_row() && query.sort_keys.empty() && !query.limit && !query.offset && query.locks.empty();
  for (SortKey key : request.order) {
    const auto output = std::ranges::find(result.outputs, key.slot, &Projection::slot);
    result.has_order &= output != result.outputs.end() && output->expression->kind == ExpressionKind::kSlot;
    if (!result.has_order) break;
    key.slot = output->expression->index;
    result.request.order.push_back(key);
  }
  if (!result.has_order) result.request.order.clear();
  result.request.has_limit = request.has_limit && (result.has_order || request.order.empty());
  return result;
}

Result<PlannedRows> Planner::plan_source(const RowSource& source, RowRequest request) {
  if (std::holds_alternative<BaseTableSource>(source.definition)) return plan_table(source, std::move(request));
  if (std::holds_alternative<JoinSource>(source.definition)) return plan_joins(*this, source, std::move(request));
  if (std::holds_alternative<SetOperationSource>(source.definition)) return plan_set_operation(source, request);
  if (const QueryBlock* query = find_inlined_query(source)) return plan_subquery(*query, source.columns, request);
  if (const auto* system = std::get_if<SystemSource>(&source.definition)) {
    PlanNodePointer scan = make_system_relation_node(make_system_scan(source, request.conjuncts, referenced_slots_));
    scan = describe_node(std::move(scan), 0, fmt::format("Catalog Scan on {}", system->relation->name));
    return PlannedRows{filter_rows(std::move(scan), std::move(request.conjuncts))};
  }
  SIDEDB_ASSIGN(PlanNodePointer root, plan_unfiltered_source(source));
  return PlannedRows{filter_rows(std::move(root), std::move(request.conjuncts))};
}

AccessPath Planner::choose_path(const TableReference& reference, RowRequest request) const {
  return choose_access_path(reference, {std::move(request.conjuncts), std::move(request.order), request.has_limit,
                                        newest_usable_index_, estimator_});
}

PlannedRows Planner::plan_table(const RowSource& source, RowRequest request) {
  const TableReference& reference = *std::get<BaseTableSource>(source.definition).reference;
  AccessPath path = choose_path(reference, std::move(request));
  plan_.depends_on_parameter_values |= path.depends_on_parameter_values;
  KeySearch& search = path.search;
  // The scan evaluates its keys synchronously, so subqueries among them run first.
  std::vector<Projection> key_values;
  const auto prepare_search = [&](KeySearch& prepared) {
    if (prepared.index_position) {
      const Index& index = reference.table->indexes[*prepared.index_position];
      plan_.newest_scanned_index = std::max(plan_.newest_scanned_index, MapId(index.get_object_id().value));
    }
    prepared.visit_values([&](ExpressionPointer& value) {
      if (!value->is_asynchronous) return;
      key_values.push_back({value, allocate_slot()});
      value = make_slot_reference(value->type, key_values.back().slot);
    });
  };
  prepare_search(search);
  for (SearchUnion& searches : path.alternatives) std::ranges::for_each(searches, prepare_search);
  PlannedRows rows{nullptr, path.provides_order, search.is_single_key()};
  if (rows.is_single_row) plan_.add_key_prefetch(reference.table->id, search.equalities);
  const std::string label =
      plan_.description ? describe_scan(reference, search) + describe_alternatives(*reference.table, path.alternatives)
                        : "";
  std::unique_ptr<const PrefetchableScan> scan =
      make_scan_node(reference, std::move(search), std::move(path.alternatives));
  if (key_values.empty()) {
    rows.first_scan.node = scan.get();
    rows.root = std::move(scan);
  } else {
    rows.root = make_nested_loop_node(make_projection_node(make_single_row_node(), key_values), std::move(scan));
  }
  rows.root = describe_node(std::move(rows.root), 0, label);
  if (path.residual_predicate) {
    rows.root = describe_node(
        filter_table_rows(std::move(rows.root), source, split_conjuncts(path.residual_predicate), rows.is_single_row),
        1, "Filter");
  }
  return rows;
}

Result<PlannedRows> Planner::plan_subquery(const QueryBlock& query, const ExpressionList& columns,
                                           const RowRequest& request) {
  SubqueryRequest inner = translate_request(query, columns, request);
  std::erase_if(inner.outputs, [&](const Projection& output) {
    return !referenced_slots_.contains(output.slot) && output.expression->volatility != Volatility::kVolatile;
  });
  SIDEDB_ASSIGN(PlannedRows rows, plan_query(query, std::move(inner.outputs), std::move(inner.request)));
  rows.root = filter_rows(std::move(rows.root), std::move(inner.residual_conjuncts));
  rows.provides_order = rows.is_single_row || (rows.provides_order && inner.has_order);
  return rows;
}

Result<PlannedRows> Planner::plan_set_operation(const RowSource& source, const RowRequest& request) {
  const auto& operation = std::get<SetOperationSource>(source.definition);
  RowRequest operand_request;
  ExpressionList residual_conjuncts;
  (operation.options.working_table ? residual_conjuncts : operand_request.conjuncts) = request.conjuncts;
  SIDEDB_ASSIGN(PlannedRows left, plan_subquery(*operation.left, source.columns, operand_request));
  SIDEDB_ASSIGN(PlannedRows right, plan_subquery(*operation.right, source.columns, operand_request));
  std::vector<SortKey> columns;
  for (const ExpressionPointer& column : source.columns) columns.push_back({column->index, column->type.id});
  constexpr std::string_view kNames[] = {"Union", "Intersect", "Except"};
  const SetOperationOptions& options = operation.options;
  const std::string label =
      fmt::format("{}{}{}", options.working_table ? "Recursive " : "",
                  kNames[static_cast<size_t>(options.set_operator)], options.keeps_duplicates ? " All" : "");
  PlanNodePointer root = make_set_operation_node(std::move(left.root), std::move(right.root), columns, options);
  return PlannedRows{filter_rows(describe_node(std::move(root), 2, label), std::move(residual_conjuncts))};
}

Result<PlanNodePointer> Planner::plan_unfiltered_source(const RowSource& source) {
  FrameLayout layout = make_output_layout(source);
  if (const auto* values = std::get_if<ValuesSource>(&source.definition)) {
    return describe_node(make_values_node(values->rows, layout.slots), 0, "Values Scan");
  }
  if (const auto* function = std::get_if<FunctionSource>(&source.definition)) {
    return describe_node(make_function_node(function->calls, function->ordinality_slot), 0, "Function Scan");
  }
  if (const auto* working = std::get_if<WorkingTableSource>(&source.definition)) {
    is_repeatable_ = false;
    return describe_node(make_working_table_node(working->table, layout.slots), 0, "WorkTable Scan");
  }
  return plan_with_query_scan(*std::get<WithQuerySource>(source.definition).definition, std::move(layout.slots));
}

Result<PlanNodePointer> Planner::plan_with_query_scan(WithQuery& definition, std::vector<size_t> slots) {
  const bool is_first_scan = !definition.rows;
  is_repeatable_ &= definition.query && !definition.query->is_volatile;
  if (is_first_scan) {
    std::vector<Projection> outputs;
    FrameLayout layout;
    for (const ExpressionPointer& target : definition.query->targets) {
      outputs.push_back({target, layout.slots.emplace_back(allocate_slot())});
    }
    SIDEDB_ASSIGN(PlannedRows rows, plan_query(*definition.query, std::move(outputs)));
    definition.rows = std::make_shared<Materialization>(std::move(rows.root), std::move(layout),
                                                        definition.query->outer_slots, std::vector<SortKey>(),
                                                        definition.query->is_volatile || definition.is_recursive);
  }
  return describe_node(make_materialized_scan_node(definition.rows, std::move(slots)), is_first_scan ? 1 : 0,
                       "CTE Scan on " + definition.name);
}

Planner::HashedRows Planner::hash_rows(PlanNodePointer input, FrameLayout layout, const ExpressionList& conjuncts) {
  const SlotSet slots(layout.slots.begin(), layout.slots.end());
  HashedRows hashed;
  std::vector<Projection> key_projections;
  ExpressionList residual_conjuncts;
  SlotSet key_slots;
  for (const ExpressionPointer& conjunct : conjuncts) {
    const std::optional<HashEquality> equality = match_hash_equality(*conjunct, slots);
    if (!equality) {
      residual_conjuncts.push_back(conjunct);
      continue;
    }
    size_t slot = equality->key->index;
    // Each probe needs its own slot, also where two are compared with one column.
    if (equality->key->kind != ExpressionKind::kSlot || !key_slots.insert(slot).second) {
      slot = key_projections.emplace_back(equality->key, allocate_slot()).slot;
    }
    hashed.rows.keys.push_back({slot, equality->key->type.id});
    hashed.probes.push_back({equality->probe, slot});
  }
  hashed.rows.input = make_projection_node(std::move(input), std::move(key_projections));
  hashed.rows.layout = std::move(layout);
  hashed.residual = make_conjunction(std::move(residual_conjuncts));
  return hashed;
}

}  // namespace sidedb
