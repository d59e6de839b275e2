#include "duckdb_adapter/query_rewriter.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/explain_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/function_registry.h"
#include "duckdb_adapter/query_translator.h"
#include "sql/parser/parse_nodes.h"

namespace sidedb {

const char* const kCompatibilityMacros = R"sql(
  CREATE MACRO "~*"(string, pattern) AS regexp_matches(string, pattern, 'is');
  CREATE MACRO "!~*"(string, pattern) AS NOT regexp_matches(string, pattern, 'is');
)sql";

namespace {

using duckdb::ExpressionClass;
using duckdb::FunctionExpression;
using duckdb::LogicalType;
using ExpressionPointer = duckdb::unique_ptr<duckdb::ParsedExpression>;
using NamePair = std::pair<std::string_view, const char*>;

// The limit of the protocol.
constexpr size_t kMaximumParameterCount = 65'535;
constexpr int32_t kMaximumScaledPrecision = 18;
constexpr std::string_view kArithmeticFunctions[] = {"+", "-", "*", "/", "%", "mod", "round", "trunc"};
constexpr NamePair kLikeWithEscape[] = {
    {"~~", "like_escape"}, {"!~~", "not_like_escape"}, {"~~*", "ilike_escape"}, {"!~~*", "not_ilike_escape"}};
// DuckDB's vectorized date_part agrees with PostgreSQL on these.
constexpr std::string_view kVectorizedFields[] = {"year", "quarter", "month", "week", "day",
                                                  "dow",  "isodow",  "doy",   "hour", "minute"};

const char* find_replacement(std::span<const NamePair> replacements, std::string_view name) {
  const auto replacement = std::ranges::find(replacements, name, &NamePair::first);
  return replacement == replacements.end() ? nullptr : replacement->second;
}

bool contains_name(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

ExpressionPointer make_constant(duckdb::Value value) {
  return duckdb::make_uniq<duckdb::ConstantExpression>(std::move(value));
}

ExpressionPointer make_cast(ExpressionPointer operand, LogicalType type) {
  return duckdb::make_uniq<duckdb::CastExpression>(std::move(type), std::move(operand));
}

template <typename... Arguments>
ExpressionPointer make_call(const char* name, Arguments... arguments) {
  duckdb::vector<ExpressionPointer> children;
  (children.push_back(std::move(arguments)), ...);
  return duckdb::make_uniq<FunctionExpression>(name, std::move(children));
}

// A numeric becomes a DECIMAL if it fits, so that comparisons with columns stay fast and are pushed down.
SqlType choose_constant_type(TypeId id, const Value& value) {
  if (id != TypeId::kNumeric || value.is_null() || value.get_numeric().is_nan()) return {id};
  const int32_t scale = value.get_numeric().get_scale();
  const bool fits =
      scale <= kMaximumScaledPrecision && value.get_numeric().fit_to_precision(kMaximumScaledPrecision, scale);
  return fits ? make_numeric_type(kMaximumScaledPrecision, scale) : SqlType{id};
}

// The cast keeps an integer in ORDER BY from naming a column.
ExpressionPointer make_typed_constant(TypeId id, const Value& value) {
  const SqlType type = choose_constant_type(id, value);
  return make_cast(make_constant(convert_to_duckdb_value(type, value)), get_logical_type(type));
}

// The value of a constant, which may be inside a cast to its own type.
const duckdb::Value* find_constant(const duckdb::ParsedExpression& expression) {
  if (expression.expression_class == ExpressionClass::CAST) {
    const auto& cast = expression.Cast<duckdb::CastExpression>();
    const duckdb::Value* value = find_constant(*cast.child);
    return value != nullptr && value->type() == cast.cast_type ? value : nullptr;
  }
  if (expression.expression_class != ExpressionClass::CONSTANT) return nullptr;
  return &expression.Cast<duckdb::ConstantExpression>().value;
}

// extract() returns numeric and date_part() double precision. DuckDB's parser qualifies the former with a schema.
void rewrite_date_part(ExpressionPointer& expression) {
  auto& call = expression->Cast<FunctionExpression>();
  const bool is_extract = call.schema == DEFAULT_SCHEMA;
  const duckdb::Value* constant = find_constant(*call.children[0]);
  if (constant == nullptr) throw_error(make_unsupported_error("date_part with a field that is not a constant"));
  const std::string field = absl::AsciiStrToLower(constant->ToString());
  if (!contains_name(kVectorizedFields, field)) {
    call.function_name = "extract";
  } else if (is_extract) {
    expression = make_cast(std::move(expression), LogicalType::DECIMAL(kMaximumScaledPrecision, 0));
  }
  if (!is_extract) expression = make_cast(std::move(expression), LogicalType::DOUBLE);
}

// The default escape character of LIKE is the backslash; DuckDB has none, and optimizes only patterns without one.
void add_like_escape(FunctionExpression& call, const char* function_with_escape) {
  const duckdb::Value* pattern = find_constant(*call.children[1]);
  if (pattern != nullptr && pattern->ToString().find('\\') == std::string::npos) return;
  call.function_name = function_with_escape;
  call.is_operator = false;
  call.children.push_back(make_constant("\\"));
}

// DuckDB narrows an integer literal to the type of the other operand, so smallint * 1000 would overflow.
void fix_literal_types(FunctionExpression& call) {
  for (ExpressionPointer& operand : call.children) {
    const duckdb::Value* constant = find_constant(*operand);
    if (constant != nullptr && constant->type().IsIntegral()) operand = make_call("+", std::move(operand));
  }
}

void rewrite_call(ExpressionPointer& expression) {
  auto& call = expression->Cast<FunctionExpression>();
  std::string& name = call.function_name;

  const bool is_binary = call.children.size() == 2;
  if (const char* replacement = find_replacement(kLikeWithEscape, name); replacement != nullptr && is_binary) {
    add_like_escape(call, replacement);
  } else if (is_binary && contains_name(kArithmeticFunctions, name)) {
    fix_literal_types(call);
  } else if (is_binary && name == "regexp_full_match") {  // the parser's form of ~
    name = "regexp_matches";
    call.children.push_back(make_constant("s"));
  } else if (is_binary && name == "date_part") {
    rewrite_date_part(expression);
  } else if (name == "count" && call.distinct && call.children.size() == 1) {
    call.children[0] = make_call(kNormalizeFunction, std::move(call.children[0]));
  } else if (name == "quantile_cont") {  // the parser's form of percentile_cont, which would round to a DECIMAL's scale
    for (duckdb::OrderByNode& order : call.order_bys->orders) {
      order.expression = make_cast(std::move(order.expression), LogicalType::DOUBLE);
    }
  }
}

// In PostgreSQL, the alias of a function with one column names that column too.
void name_function_column(duckdb::TableRef& table) {
  if (table.type != duckdb::TableReferenceType::TABLE_FUNCTION || table.alias.empty()) return;
  if (table.column_name_alias.empty()) table.column_name_alias.push_back(table.alias);
}

// Returns n - 1 for $n.
size_t get_parameter_index(const duckdb::ParsedExpression& parameter) {
  size_t number = 0;
  const std::string& identifier = parameter.Cast<duckdb::ParameterExpression>().identifier;
  if (!absl::SimpleAtoi(identifier, &number) || number == 0 || number > kMaximumParameterCount) {
    throw_error(make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", identifier));
  }
  return number - 1;
}

struct QueryRewriter {
  const QueryRequest& request;
  std::vector<TypeId>& parameter_types;
  std::span<const Value> parameter_values;

  void rewrite_node(duckdb::QueryNode& node) const {
    duckdb::ParsedExpressionIterator::EnumerateQueryNodeChildren(
        node, [&](ExpressionPointer& expression) { rewrite_expression(expression); }, name_function_column);
  }

  void rewrite_expression(ExpressionPointer& expression) const {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*expression,
                                                        [&](ExpressionPointer& child) { rewrite_expression(child); });
    std::string alias = std::exchange(expression->alias, {});
    switch (expression->expression_class) {
      case ExpressionClass::SUBQUERY:
        rewrite_node(*expression->Cast<duckdb::SubqueryExpression>().subquery->node);
        break;
      case ExpressionClass::PARAMETER:
        rewrite_parameter(expression);
        break;
      case ExpressionClass::CAST:
        rewrite_cast(expression);
        break;
      case ExpressionClass::FUNCTION:
        rewrite_function(expression);
        break;
      default:
        break;
    }
    expression->alias = std::move(alias);
  }

  void rewrite_parameter(ExpressionPointer& expression) const {
    const size_t index = get_parameter_index(*expression);
    parameter_types.resize(std::max(parameter_types.size(), index + 1), TypeId::kUnspecified);
    if (index < parameter_values.size()) {
      expression = make_typed_constant(parameter_types[index], parameter_values[index]);
    } else if (parameter_types[index] != TypeId::kUnspecified) {
      expression = make_cast(std::move(expression), get_logical_type({parameter_types[index]}));
    }
  }

  void rewrite_cast(ExpressionPointer& expression) const {
    auto& cast = expression->Cast<duckdb::CastExpression>();
    if (cast.cast_type.id() != duckdb::LogicalTypeId::USER) return;
    const std::optional<SqlType> type = parse_translated_type_name(duckdb::UserType::GetTypeName(cast.cast_type));
    if (!type) return;
    cast.cast_type = get_logical_type(*type);
    // rewrite_parameter() has left it bare, so its type is unspecified.
    if (cast.child->expression_class == ExpressionClass::PARAMETER)
      parameter_types[get_parameter_index(*cast.child)] = type->id;
    if (type->modifier < 0 || is_scaled_numeric(*type)) return;
    expression = make_call(kApplyModifierFunction, std::move(expression), make_constant(type->modifier));
  }

  void rewrite_function(ExpressionPointer& expression) const {
    auto& call = expression->Cast<FunctionExpression>();
    if (call.schema == "pg_catalog") call.schema.clear();
    const auto session_function = request.session_functions.find(call.function_name);
    if (session_function == request.session_functions.end() || !call.children.empty()) return rewrite_call(expression);
    expression = make_typed_constant(session_function->second.type, session_function->second.value);
  }
};

}  // namespace

duckdb::unique_ptr<duckdb::SQLStatement> parse_query(const QueryRequest& request, std::vector<TypeId>& parameter_types,
                                                     std::span<const Value> parameter_values) {
  duckdb::ParserOptions options;
  options.preserve_identifier_case = false;
  duckdb::Parser parser(options);
  parser.ParseQuery(request.sql);
  // The two parsers might disagree, so the statement's kind is checked again here.
  if (parser.statements.size() != 1) throw_error(make_unsupported_error("this statement"));
  duckdb::unique_ptr<duckdb::SQLStatement> statement = std::move(parser.statements[0]);
  const bool is_explain = statement->type == duckdb::StatementType::EXPLAIN_STATEMENT;
  duckdb::SQLStatement& select = is_explain ? *statement->Cast<duckdb::ExplainStatement>().stmt : *statement;
  if (select.type != duckdb::StatementType::SELECT_STATEMENT) throw_error(make_unsupported_error("this statement"));
  QueryRewriter{request, parameter_types, parameter_values}.rewrite_node(*select.Cast<duckdb::SelectStatement>().node);
  // Error messages would quote the translated text.
  statement->query.clear();
  if (!parameter_values.empty()) statement->named_param_map.clear();
  return statement;
}

}  // namespace sidedb
