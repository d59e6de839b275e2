#include "sql/binder/insert_binder.h"

#include <algorithm>
#include <set>

#include "sql/binder/assignment_binder.h"
#include "sql/binder/clause_binder.h"
#include "sql/binder/query_binder.h"
#include "sql/executor/modification_nodes.h"
#include "sql/executor/prefetch_node.h"
#include "sql/executor/statement_view.h"
#include "sql/offload/offload_nodes.h"
#include "sql/planner/index_matching.h"

namespace sidedb {
namespace {

constexpr size_t kLargeBlockBytes = size_t{4} << 10;

class InsertBinder {
 public:
  InsertBinder(BindContext& context, const NameScope& scope, const PgQuery__InsertStmt& statement,
               TableReference& target)
      : context_(context),
        scope_(scope),
        statement_(statement),
        target_(target),
        table_(*target.table),
        defaults_(table_.columns.size()) {}

  Result<PlanNodePointer> bind_statement() {
    SIDEDB_TRY(bind_column_list());
    const auto& make_input = context_.get_options().make_insert_input;
    PlanNodePointer input = make_input ? make_input() : nullptr;
    if (statement_.select_stmt == nullptr) {
      SIDEDB_TRY(add_row({}));
    } else if (const PgQuery__SelectStmt& source = *statement_.select_stmt->select_stmt;
               source.n_values_lists > 0 && check_supported_fields(source.base, {"values_lists"})) {
      SIDEDB_TRY(bind_values(source));
    } else {
      SIDEDB_ASSIGN(BoundQuery query, bind_select(context_, scope_, source, true));
      ExpressionList values;
      for (const Target& target : query.targets) values.push_back(target.expression);
      SIDEDB_TRY(add_row(values));
      input = plan_query_input(std::move(query));
    }
    if (rows_.size() == 1) context_.get_plan().target_write.column_values = rows_.front();
    add_constant_checks(!input && rows_.size() == 1);
    if (!input) input = context_.get_query_state().planner.describe_node(make_single_row_node(), 0, "Result");
    SIDEDB_ASSIGN(ConflictClause conflict_clause, bind_conflict_clause());
    context_.add_constant_check(conflict_clause.predicate);
    return make_insert_node(std::move(input), target_, std::move(rows_), std::move(conflict_clause));
  }

  Result<ExpressionList> bind_single_row(ParseNodeList nodes) {
    SIDEDB_TRY(bind_column_list());
    SIDEDB_TRY(bind_row(nodes));
    return std::move(rows_.front());
  }

 private:
  Status bind_column_list() {
    for (const ParseNode* node : SIDEDB_NODE_LIST(statement_, cols)) {
      SIDEDB_TRY(check_supported_fields(node->res_target->base, {"name"}));
      SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table_, node->res_target->name));
      if (std::ranges::count(column_indexes_, column_index) > 0) {
        return make_error(ErrorCode::kDuplicateColumn, "column \"{}\" specified more than once",
                          node->res_target->name);
      }
      column_indexes_.push_back(column_index);
    }
    for (size_t i = 0; statement_.n_cols == 0 && i < table_.columns.size(); ++i) column_indexes_.push_back(i);
    return Ok{};
  }

  Status bind_values(const PgQuery__SelectStmt& source) {
    for (const ParseNode* row : SIDEDB_NODE_LIST(source, values_lists)) {
      if (row->list->n_items != source.values_lists[0]->list->n_items) {
        return Error{ErrorCode::kSyntaxError, "VALUES lists must all be the same length"};
      }
      SIDEDB_ASSIGN(const size_t value_count, bind_row(SIDEDB_NODE_LIST(*row->list, items)));
      if (source.n_values_lists > 1) order_volatile_values(rows_.back(), value_count);
    }
    return Ok{};
  }

  // Returns the number of listed values.
  Result<size_t> bind_row(ParseNodeList nodes) {
    ClauseBinder binder(context_, scope_, {"VALUES"});
    ExpressionList values;
    for (const ParseNode* item : nodes) {
      if (item->node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) {
        values.emplace_back();
      } else if (is_star(*item) && item->column_ref->n_fields > 1) {
        SIDEDB_ASSIGN(const std::vector<Target> fields, expand_star(context_, scope_, *item->column_ref));
        for (const Target& field : fields) values.push_back(field.expression);
      } else {
        SIDEDB_ASSIGN(values.emplace_back(), binder.bind_expression(*item));
      }
    }
    SIDEDB_TRY(add_row(values));
    return values.size();
  }

  // A row is computed in the order of the table's columns. For several rows, PostgreSQL computes the value_count listed
  // values first, as they are written. So the first volatile column computes those into slots.
  void order_volatile_values(ExpressionList& row, size_t value_count) {
    // An uncorrelated subquery is asynchronous, and counts as stable whatever it calls.
    const auto may_have_effect = [](const ExpressionPointer& value) {
      return value->volatility == Volatility::kVolatile || value->is_asynchronous;
    };
    if (std::ranges::count_if(row, may_have_effect) < 2) return;
    ExpressionPointer& first_value = *std::ranges::find_if(row, may_have_effect);
    ExpressionList assignments;
    for (const size_t column_index : std::span(column_indexes_).first(value_count)) {
      ExpressionPointer& value = row[column_index];
      if (!may_have_effect(value)) continue;
      const size_t slot = context_.allocate_slots();
      assignments.push_back(make_assignment(slot, value));
      value = make_slot_reference(value->type, slot);
    }
    if (assignments.empty()) return;
    first_value = make_expression({.kind = ExpressionKind::kLet,
                                   .type = first_value->type,
                                   .arguments = {make_conjunction(std::move(assignments)), first_value},
                                   .index = context_.allocate_slots()});
  }

  // values follow the column list; a null one stands for DEFAULT.
  Status add_row(const ExpressionList& values) {
    if (values.size() > column_indexes_.size()) {
      return Error{ErrorCode::kSyntaxError, "INSERT has more expressions than target columns"};
    }
    if (values.size() < statement_.n_cols) {
      return Error{ErrorCode::kSyntaxError, "INSERT has more target columns than expressions"};
    }
    // A short row of VALUES becomes one with all columns of the table. The allocator counts only a large one.
    const size_t row_bytes = table_.columns.size() * sizeof(ExpressionPointer);
    if (row_bytes < kLargeBlockBytes) Computation::count_allocation(row_bytes);
    SIDEDB_TRY(Computation::check_current());
    if (rows_.empty())
      target_.assigned_columns.insert(column_indexes_.begin(), column_indexes_.begin() + std::ssize(values));
    ExpressionList& row = rows_.emplace_back(table_.columns.size());
    for (size_t i = 0; i < values.size(); ++i) {
      if (!values[i]) continue;
      const Column& column = table_.columns[column_indexes_[i]];
      SIDEDB_ASSIGN(ExpressionPointer value, coerce_to_column(context_, values[i], column));
      if (column.identity != IdentityKind::kNone &&
          statement_.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE)
        continue;
      if (column.is_generated() || (column.identity == IdentityKind::kAlways &&
                                    statement_.override != PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE)) {
        Error error = make_identity_error(
            column, fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name));
        if (!column.is_generated()) error.hint = "Use OVERRIDING SYSTEM VALUE to override.";
        return error;
      }
      row[column_indexes_[i]] = std::move(value);
    }
    for (size_t i = 0; i < row.size(); ++i) {
      if (row[i]) continue;
      if (!defaults_[i]) {
        SIDEDB_ASSIGN(defaults_[i], bind_column_default(context_, table_.columns[i]));
      }
      row[i] = defaults_[i];
    }
    if (!table_.primary_key.empty()) context_.get_plan().add_key_prefetch(table_.id, list_key_equalities(row));
    return Ok{};
  }

  std::vector<KeyEquality> list_key_equalities(const ExpressionList& row) const {
    std::vector<KeyEquality> key;
    for (const KeyCodec::Part& part : target_.codec.get_primary_key_codec().get_parts()) {
      key.push_back({part.format, {row[part.column_index]}});
    }
    return key;
  }

  // If query supplies the whole primary key, the keys of consecutive rows are looked up concurrently.
  PlanNodePointer plan_query_input(BoundQuery query) const {
    // A volatile routine sees the rows that are inserted before its call.
    if (calls_volatile_routines(context_.get_plan())) return std::move(query.root);
    FrameLayout layout;
    for (size_t i = 0; i < query.targets.size(); ++i) layout.slots.push_back(query.first_output_slot + i);
    std::vector<TypeId> types;
    types.reserve(query.targets.size());
    for (const Target& target : query.targets) types.push_back(target.expression->type.id);
    const size_t first_slot = query.first_output_slot;
    PlanNodePointer input = make_insert_offload_node(materialize_query(std::move(query)), context_.get_plan(),
                                                     first_slot, std::move(types));
    const ExpressionList& row = rows_.front();
    const auto is_supplied = [&](const KeyCodec::Part& part) {
      return !defaults_[part.column_index] && !row[part.column_index]->is_asynchronous;
    };
    if (table_.primary_key.empty() ||
        !std::ranges::all_of(target_.codec.get_primary_key_codec().get_parts(), is_supplied))
      return input;
    KeySearch search{.equalities = list_key_equalities(row), .is_point_lookup = true, .reads_slots = true};
    return make_key_prefetch_node(std::move(input), std::move(layout), make_scan_node(target_, std::move(search)));
  }

  // A single row is evaluated before any other work, so its casts of parameters need no second evaluation, unless they
  // follow a column with a side effect, such as nextval().
  void add_constant_checks(bool is_single_row) {
    for (const ExpressionList& row : rows_) {
      bool is_first_work = is_single_row;
      for (const ExpressionPointer& value : row) {
        if (!is_first_work || !is_operation_on_constants(*value)) context_.add_constant_check(value);
        is_first_work &= value->volatility != Volatility::kVolatile;
      }
    }
  }

  // Sets the arbiters of clause to the unique keys for which is_arbiter(name, codec) holds; codec is null for the
  // primary key. Returns false if there is none.
  bool select_arbiters(ConflictClause& clause, const auto& is_arbiter) const {
    clause.is_primary_key_arbiter = !table_.primary_key.empty() && is_arbiter(table_.primary_key_name, nullptr);
    for (size_t i = 0; i < table_.indexes.size(); ++i) {
      const Index& index = table_.indexes[i];
      if (index.is_unique && is_arbiter(index.is_constraint ? index.name : "", &target_.codec.get_index_codec(i)))
        clause.arbiter_indexes.push_back(i);
    }
    return clause.is_primary_key_arbiter || !clause.arbiter_indexes.empty();
  }

  Status bind_conflict_constraint(std::string_view name, ConflictClause& clause) const {
    if (select_arbiters(clause, [&](std::string_view key_name, const auto&) { return key_name == name; })) return Ok{};
    if (std::ranges::count(table_.checks, name, &CheckConstraint::name) > 0 ||
        std::ranges::count(table_.foreign_keys, name, &ForeignKey::name) > 0) {
      return Error{ErrorCode::kWrongObjectType, "constraint in ON CONFLICT clause has no associated index"};
    }
    return make_error(ErrorCode::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)", name,
                      table_.name);
  }

  Status bind_conflict_target(const PgQuery__InferClause* target, ConflictClause& clause) const {
    if (target == nullptr) {
      select_arbiters(clause, [](std::string_view, const auto&) { return true; });
      // An index that is being built or dropped also rejects duplicates. As in PostgreSQL, no target infers it.
      for (size_t i = 0; i < table_.pending_indexes.size(); ++i) {
        if (table_.pending_indexes[i].is_unique) clause.arbiter_indexes.push_back(table_.indexes.size() + i);
      }
      return Ok{};
    }
    SIDEDB_TRY(check_supported_fields(target->base, {"index_elems", "conname", "where_clause"}));
    if (*target->conname != '\0') return bind_conflict_constraint(target->conname, clause);
    ExpressionBinder binder(context_, {"index expressions", {&target_}});
    std::set<size_t> column_indexes;
    ExpressionList expressions;
    for (const ParseNode* node : SIDEDB_NODE_LIST(*target, index_elems)) {
      SIDEDB_TRY(check_supported_fields(node->index_elem->base, {"name", "expr"}));
      if (node->index_elem->expr != nullptr) {
        SIDEDB_ASSIGN(expressions.emplace_back(), binder.bind_expression(*node->index_elem->expr));
        continue;
      }
      SIDEDB_ASSIGN(const size_t column_index, resolve_column_name(table_, node->index_elem->name));
      column_indexes.insert(column_index);
    }
    SIDEDB_ASSIGN(const ExpressionPointer predicate, binder.bind_predicate(target->where_clause));
    const auto has_columns = [&](std::string_view, const IndexCodec* index) {
      const IndexMatcher matcher(target_, index);
      std::set<size_t> named_parts = column_indexes;
      for (const ExpressionPointer& expression : expressions)
        named_parts.insert(matcher.find_column_index(*expression).value_or(SIZE_MAX));
      std::set<size_t> key_parts;
      const KeyCodec& key = index != nullptr ? index->get_key_codec() : target_.codec.get_primary_key_codec();
      for (const KeyCodec::Part& part : key.get_parts()) key_parts.insert(part.column_index);
      return key_parts == named_parts && matcher.is_predicate_implied(split_conjuncts(predicate));
    };
    if (select_arbiters(clause, has_columns)) return Ok{};
    return Error{ErrorCode::kInvalidColumnReference,
                 "there is no unique or exclusion constraint matching the ON CONFLICT specification"};
  }

  Result<ConflictClause> bind_conflict_clause() {
    const PgQuery__OnConflictClause* clause = statement_.on_conflict_clause;
    if (clause == nullptr) return ConflictClause{};
    ConflictClause result{ConflictAction::kDoNothing};
    SIDEDB_TRY(bind_conflict_target(clause->infer, result));
    if (clause->action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_NOTHING) return result;
    if (clause->infer == nullptr) {
      return Error{ErrorCode::kSyntaxError,
                   "ON CONFLICT DO UPDATE requires inference specification or constraint name"};
    }
    if (target_.name == "excluded")
      return make_unsupported_error("ON CONFLICT DO UPDATE on a table named \"excluded\" without another alias");
    TableReference& excluded = context_.add_table_reference(target_.table, "excluded");
    RelationNames names = list_table_names(target_);
    SIDEDB_TRY(names.append_names(list_table_names(excluded)));
    const NameScope scope{.parent = &scope_, .names = &names};
    result.action = ConflictAction::kUpdate;
    result.excluded = &excluded;
    const size_t subquery_count = context_.get_plan().subqueries.size();
    SIDEDB_ASSIGN(result.assignments,
                  bind_assignments(context_, scope, target_, SIDEDB_NODE_LIST(*clause, target_list)));
    for (size_t i = 0; i < table_.columns.size(); ++i) {
      if (result.assignments.column_values[i]) target_.updated_columns.insert(i);
    }
    SIDEDB_ASSIGN(result.predicate, ClauseBinder(context_, scope, {"WHERE"}).bind_predicate(clause->where_clause));
    result.has_subquery = context_.get_plan().subqueries.size() != subquery_count;
    return result;
  }

  BindContext& context_;
  const NameScope& scope_;
  const PgQuery__InsertStmt& statement_;
  TableReference& target_;
  const Table& table_;
  std::vector<size_t> column_indexes_;
  ExpressionList defaults_;  // by column; bound on first use
  std::vector<ExpressionList> rows_;
};

}  // namespace

Result<PlanNodePointer> bind_insert(BindContext& context, const NameScope& scope, const PgQuery__InsertStmt& statement,
                                    TableReference& target) {
  return InsertBinder(context, scope, statement, target).bind_statement();
}

Result<ExpressionList> bind_merge_insert(BindContext& context, const NameScope& scope,
                                         const PgQuery__MergeWhenClause& clause, TableReference& target) {
  PgQuery__InsertStmt statement = PG_QUERY__INSERT_STMT__INIT;
  statement.n_cols = clause.n_target_list;
  statement.cols = clause.target_list;
  statement.override = clause.override;
  return InsertBinder(context, scope, statement, target).bind_single_row(SIDEDB_NODE_LIST(clause, values));
}

}  // namespace sidedb
