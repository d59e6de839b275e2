// The state shared by the binders of one statement: name lookup in the catalog, slots, parameters and coercion.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "sql/binder/variable_resolver.h"
#include "sql/executor/plan.h"
#include "sql/functions/function.h"
#include "sql/parser/column_name.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

// Whether SQL text defines a view, a default or a CHECK constraint.
enum class DefinitionKind : uint8_t {
  kNone,
  kNew,
  kStored,  // it is from the catalog, so what only an earlier release accepted keeps its meaning
};

class SearchEstimator;

// Where a call of a user's routine stands.
enum class RoutineUse : uint8_t { kValue, kRows, kProcedure };

struct BindOptions {
  TimeZone time_zone;  // of timestamptz literals
  // Those that the client declared; kUnspecified ones are inferred. nullopt: parameters are not allowed.
  std::optional<std::span<const TypeId>> parameter_types;
  MapId newest_usable_index = MapId::get_maximum();
  const FunctionRegistry* functions = &FunctionRegistry::get_instance();
  const SearchPath* search_path = &get_default_search_path();
  // For COPY. If set, INSERT ... VALUES runs once for each row of this node, which sets the parameters.
  std::function<PlanNodePointer()> make_insert_input;
  // False if the bound query is for another executor: it then gets no semi joins, and the planner's limits do not
  // apply.
  bool is_for_planner = true;
  std::span<const Value> parameter_values;  // if it is not empty, parameters are bound as these constants
  // The parameters stand for literals. Binding fails if one would be read as two types, which a literal can be.
  bool has_extracted_literals = false;
  DefinitionKind definition_kind = DefinitionKind::kNone;
  SearchEstimator* estimator = nullptr;  // null: the planner assumes the sizes of tables
  // These are called when a string literal is bound, and when it gets its type.
  std::function<void(const ParseNode& node, const ExpressionPointer& literal)> observe_literal_node;
  std::function<void(const Expression& literal, TypeId type)> observe_literal;
  // It is called with the location of each name of a user's type or function that has no OID qualifier.
  std::function<void(int32_t location, const UserObject& object)> observe_object_name;
  VariableResolver* variables = nullptr;  // of a statement in a routine; they are its only parameters
};

struct QueryBindingState;

// Fills a plan, which must outlive it, as must the catalog.
class BindContext {
 public:
  BindContext(const Catalog& catalog, const BindOptions& options, Plan& plan);

  const Catalog& get_catalog() const { return catalog_; }
  const BindOptions& get_options() const { return options_; }
  Plan& get_plan() const { return plan_; }
  const SearchPath& get_search_path() const { return *options_.search_path; }
  QueryBindingState& get_query_state();
  SubqueryColumnNames& get_subquery_column_names() { return subquery_column_names_; }

  // Until the result is destroyed, text has the meaning that it has in a view, which no session setting changes.
  // view, if it is given, resolves regclass literals.
  [[nodiscard]] auto enter_view(const View* view = nullptr) {
    static const SearchPath empty_path;
    const BindOptions session_options = options_;
    options_.time_zone = {};
    options_.search_path = &empty_path;
    options_.variables = nullptr;
    options_.observe_object_name = nullptr;
    options_.definition_kind = DefinitionKind::kStored;
    ++view_depth_;
    return absl::MakeCleanup([this, session_options, outer_view = std::exchange(view_, view)] {
      options_ = session_options;
      view_ = outer_view;
      --view_depth_;
    });
  }
  // True if a literal would have had another value in UTC.
  bool has_local_time_literal() const { return has_local_time_literal_; }

  // Searches the path, and makes the plan invalid once name denotes another relation.
  Result<CatalogRelation> resolve_relation(const QualifiedName& name);

  // All collations sort like C, but PostgreSQL fails if two of them meet, which the binder does not detect. So this
  // refuses a statement that names POSIX, ucs_basic or pg_c_utf8 together with another collation.
  Status add_explicit_collation(std::string_view name);

  // As resolve_type().
  Result<SqlType> resolve_type_name(const PgQuery__TypeName& type_name);
  // True for stored text, in which a name without an OID qualifier is that of a built-in function.
  bool has_only_oid_names() const {
    return options_.definition_kind == DefinitionKind::kStored && !options_.observe_object_name;
  }
  // These make the plan invalid once the definition changes. written_name is at location of the text.
  void add_named_object(const UserObjectPointer& object, const QualifiedName& written_name, int32_t location);
  void add_row_type(SqlType type);
  // The constant encode_enum_definition() of an enum, or of the elements of an array.
  Result<ExpressionPointer> bind_enum_definition(TypeId type) const;

  // Returns the first of slot_count new, consecutive slots.
  size_t allocate_slots(size_t slot_count = 1);
  // For the target of a modification.
  Result<TableReference*> add_table_reference(const PgQuery__RangeVar& relation);
  TableReference& add_table_reference(std::shared_ptr<const Table> table, std::string name);
  void add_view(std::shared_ptr<const View> view);
  ExpressionPointer bind_column(TableReference& reference, size_t column_index, bool is_row_field = false);
  // A parameter whose type is not known yet has type kUnknown until it is coerced.
  Result<ExpressionPointer> bind_parameter(int32_t number);
  // For the second use of an operand: an untyped parameter gets the type that the first use has inferred.
  Result<ExpressionPointer> apply_inferred_type(ExpressionPointer expression);
  // kIndeterminateDatatype if a parameter still has no type.
  Status check_parameter_types() const;
  // The sequence's id as a bigint constant.
  ExpressionPointer bind_sequence(const Sequence& sequence);
  // Makes every execution report the errors of the constant parts of expression, which may be null. Call it with whole
  // expressions, in the order in which PostgreSQL's planner simplifies them.
  void add_constant_check(const ExpressionPointer& expression);

  // kCannotCoerce if cast_context has no such cast. Only an explicit cast removes a modifier.
  Result<ExpressionPointer> coerce_expression(ExpressionPointer expression, SqlType target,
                                              CastContext cast_context = CastContext::kImplicit);
  // As an assignment; kDatatypeMismatch names the target with description, such as "argument of WHERE".
  Result<ExpressionPointer> coerce_for_assignment(ExpressionPointer expression, SqlType target,
                                                  std::string_view description);
  // Adds the catalog lookup that a parameter or cast of an enum, regclass or the like needs. Other types need none.
  Result<ExpressionPointer> resolve_object_reference(ExpressionPointer expression) const;
  // Makes an untyped literal or parameter text.
  Result<ExpressionPointer> resolve_unknown_type(ExpressionPointer expression);
  // Coerces expressions to their common type and returns it.
  Result<SqlType> coerce_to_common_type(std::span<ExpressionPointer> expressions, std::string_view construct);

 private:
  void add_lock(MapId map, const TableReference* reference);
  Result<ExpressionPointer> resolve_enum(ExpressionPointer expression) const;
  Result<ExpressionPointer> assign_type(const Expression& untyped, TypeId type);

  const Catalog& catalog_;
  BindOptions options_;
  Plan& plan_;
  bool has_local_time_literal_ = false;
  const View* view_ = nullptr;  // the one that is being expanded
  size_t view_depth_ = 0;
  SubqueryColumnNames subquery_column_names_;
  std::string explicit_collation_;                  // the latest one
  std::shared_ptr<QueryBindingState> query_state_;  // created on first use
};

// The row type of a table or view is kFeatureNotSupported instead of undefined.
Result<SqlType> resolve_type(const PgQuery__TypeName& type_name, const Catalog& catalog, const SearchPath& search_path);

// The index in Table::columns, or kUndefinedColumn.
Result<size_t> resolve_column_name(const Table& table, std::string_view name);
// The relation names in a regclass or regclass[] literal that have yet to be looked up.
std::vector<QualifiedName> list_regclass_names(const Expression& literal);

// The element type of an array type, and any other type itself.
inline TypeId get_scalar_type(TypeId type) { return is_array_type(type) ? get_element_type(type) : type; }

std::vector<TypeId> list_expression_types(std::span<const ExpressionPointer> expressions);

}  // namespace sidedb
