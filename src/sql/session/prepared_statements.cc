#include "sql/session/prepared_statements.h"

#include "sql/parser/tokens.h"
#include "types/cast.h"

namespace sidedb {
namespace {

struct NestedPortal : PortalState {
  Portal portal;
};

struct TypedValue {
  TypeId type = TypeId::kUnknown;
  Value value;
};

// The source text of each argument of an EXECUTE statement.
Result<std::vector<std::string_view>> split_arguments(std::string_view statement_text) {
  const DetachableSection section(statement_text.size());
  SIDEDB_ASSIGN(const std::vector<Token> tokens, scan_tokens(std::string(statement_text)));
  std::vector<std::string_view> arguments;
  size_t begin = 0;
  int depth = 0;
  for (const auto& [kind, token_begin, token_end] : tokens) {
    const bool is_closing = kind == PG_QUERY__TOKEN__ASCII_41 || kind == PG_QUERY__TOKEN__ASCII_93;
    if (depth == 1 && (is_closing || kind == PG_QUERY__TOKEN__ASCII_44)) {
      arguments.push_back(statement_text.substr(begin, token_begin - begin));
      begin = token_end;
    }
    if (depth == 0) begin = token_end;
    depth += int{kind == PG_QUERY__TOKEN__ASCII_40 || kind == PG_QUERY__TOKEN__ASCII_91} - int{is_closing};
  }
  return arguments;
}

Task<Result<TypedValue>> evaluate_argument(SessionHandler& session, const ParseNode& node, std::string_view text,
                                           ResultWriter& writer) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    const PgQuery__AConst& constant = *node.a_const;
    if (constant.isnull != 0) co_return TypedValue{};
    if (constant.val_case == PG_QUERY__A__CONST__VAL_SVAL) {
      co_return TypedValue{TypeId::kUnknown, Value::make_string(constant.sval->sval)};
    }
    if (constant.val_case == PG_QUERY__A__CONST__VAL_IVAL) {
      co_return TypedValue{TypeId::kInteger, Value::make_integer(constant.ival->ival)};
    }
  }
  const std::string query = fmt::format("SELECT {}", text);
  Portal portal;
  SIDEDB_CO_ASSIGN(portal.statement, co_await session.prepare_statement(query, {}));
  if (!portal.statement->parameter_types.empty()) co_return make_unsupported_error("a parameter in EXECUTE");
  MemoryCharge memory;
  ValueRows rows;
  SIDEDB_CO_TRY(co_await collect_rows(session, portal, writer, kNoRowLimit, rows, memory));
  if (rows.size() != 1 || rows[0].size() != 1) co_return make_unsupported_error("a set as an argument of EXECUTE");
  co_return TypedValue{portal.statement->columns[0].type.id, std::move(rows[0][0])};
}

Task<Status> bind_arguments(SessionHandler& session, const ParsedStatement& statement, Portal& portal,
                            ResultWriter& writer) {
  const PgQuery__ExecuteStmt& execution = *statement.get_node().execute_stmt;
  const std::vector<TypeId>& types = portal.statement->parameter_types;
  if (types.empty()) co_return Ok{};  // PostgreSQL ignores the arguments then
  if (execution.n_params != types.size()) {
    co_return Error{ErrorCode::kSyntaxError,
                    fmt::format("wrong number of parameters for prepared statement \"{}\"", execution.name),
                    fmt::format("Expected {} parameters but got {}.", types.size(), execution.n_params)};
  }
  SIDEDB_CO_ASSIGN(const auto argument_texts, split_arguments(statement.tree->get_statement_text(0)));
  for (size_t i = 0; i < types.size(); ++i) {
    SIDEDB_CO_ASSIGN(TypedValue argument,
                     co_await evaluate_argument(session, *execution.params[i], argument_texts[i], writer));
    if (!is_cast_allowed(argument.type, types[i], CastContext::kAssignment)) {
      co_return make_error(ErrorCode::kDatatypeMismatch,
                           "parameter ${} of type {} cannot be coerced to the expected type {}", i + 1,
                           format_type_name(argument.type), format_type_name(types[i]));
    }
    SIDEDB_CO_ASSIGN(portal.parameters.emplace_back(),
                     cast_value(argument.type, {types[i]}, std::move(argument.value), CastContext::kAssignment,
                                writer.get_encoder().text_options));
  }
  co_return Ok{};
}

}  // namespace

Task<Result<ExecutionResult>> prepare_named_statement(SessionHandler& session, PortalStore& portals,
                                                      const ParsedStatement& statement, TypeNameResolver resolve_name) {
  const PgQuery__PrepareStmt& preparation = *statement.get_node().prepare_stmt;
  std::vector<TypeId> parameter_types;
  for (const ParseNode* node : SIDEDB_NODE_LIST(preparation, argtypes)) {
    SIDEDB_CO_ASSIGN(const SqlType type, co_await resolve_name(*node->type_name));
    parameter_types.push_back(type.id);
  }
  SIDEDB_CO_ASSIGN(const std::string_view query, get_inner_query_text(statement));
  SIDEDB_CO_ASSIGN(WireStatementPointer prepared, co_await session.prepare_statement(query, parameter_types));
  SIDEDB_CO_TRY(portals.reserve_statement_name(preparation.name));
  SIDEDB_CO_TRY(portals.add_statement(preparation.name, std::move(prepared)));
  co_return ExecutionResult{"PREPARE"};
}

void describe_execution(const PortalStore& portals, ParsedStatement& statement) {
  if (const auto prepared = portals.get_statement(statement.get_node().execute_stmt->name)) {
    statement.returns_rows = (**prepared)->returns_rows;
    statement.columns = (**prepared)->columns;
  }
}

Task<Result<ExecutionResult>> execute_named_statement(SessionHandler& session, const PortalStore& portals,
                                                      Portal& portal, ResultWriter& writer) {
  if (!portal.state) {
    const PgQuery__ExecuteStmt& execution = *get_parsed_statement(portal).get_node().execute_stmt;
    SIDEDB_CO_ASSIGN(const WireStatementPointer* prepared, portals.get_statement(execution.name));
    SIDEDB_CO_TRY(check_is_nestable(**prepared, "EXECUTE"));
    if (!(*prepared)->has_result_of(*portal.statement)) co_return make_changed_result_error();
    auto nested = std::make_unique<NestedPortal>();
    nested->portal.statement = *prepared;
    SIDEDB_CO_TRY(co_await bind_arguments(session, get_parsed_statement(portal), nested->portal, writer));
    portal.state = std::move(nested);
  }
  co_return co_await session.execute_portal(static_cast<NestedPortal&>(*portal.state).portal, writer);
}

}  // namespace sidedb
