// libpg_query's PL/pgSQL parser has no catalog, so it cannot tell a row variable from another one.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include "sql/parser/expression_text.h"
#include "sql/routines/error_conditions.h"
#include "sql/routines/plpgsql_program.h"
#include "sql/routines/plpgsql_tokens.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumBlockDepth = 50;
// No SQL text has this name of the operand of a simple CASE.
constexpr std::string_view kCaseOperandName = "CASE operand";

class PlParser {
 public:
  using Words = PlTokenCursor::Words;

  PlParser(PlTokenCursor tokens, PlSignature signature)
      : tokens_(std::move(tokens)),
        signature_(signature),
        program_{std::move(signature.names), signature.variable_count} {
    if (!program_.names.empty()) scope_ = program_.names.size() - 1;
  }

  Result<PlProgram> parse_program() {
    program_.found_index = add_variable("found", "");
    while (tokens_.consume_word("#")) {
      SIDEDB_ASSIGN(const std::string option, tokens_.read_name());
      SIDEDB_ASSIGN(const std::string value, tokens_.read_name());
      if (option != "variable_conflict" || (value != "use_column" && value != "error"))
        return make_unsupported_error(fmt::format("#{} {}", option, value));
      program_.prefers_columns = value == "use_column";
    }
    SIDEDB_ASSIGN(program_.root.label, read_label());
    SIDEDB_ASSIGN(program_.root.action, read_block(program_.root.label));
    tokens_.consume_word(";");
    if (!tokens_.is_at_end()) return tokens_.make_syntax_error();
    return std::move(program_);
  }

 private:
  struct Construct {
    std::string label;
    bool is_loop = false;
  };

  void add_name(std::string name, std::string label, size_t variable_index) {
    program_.names.push_back({std::move(name), std::move(label), variable_index, scope_});
    scope_ = program_.names.size() - 1;
  }

  size_t add_variable(std::string name, std::string label) {
    add_name(std::move(name), std::move(label), program_.variable_count);
    return program_.variable_count++;
  }

  // The variables that are declared until the result is destroyed are visible only so long.
  [[nodiscard]] auto enter_construct(std::string label, bool is_loop) {
    constructs_.push_back({std::move(label), is_loop});
    return absl::MakeCleanup([this, scope = scope_] {
      scope_ = scope;
      constructs_.pop_back();
    });
  }

  Result<std::string> read_label() {
    if (!tokens_.consume_word("<<")) return std::string();
    SIDEDB_ASSIGN(std::string label, tokens_.read_name());
    SIDEDB_TRY(tokens_.expect_word(">>"));
    return label;
  }

  Status read_end_label(const std::string& label) {
    if (tokens_.is_at_end() || tokens_.is_at_any({";"})) return Ok{};
    SIDEDB_ASSIGN(const std::string name, tokens_.read_name());
    if (name == label) return Ok{};
    return make_error(ErrorCode::kSyntaxError, R"(end label "{}" differs from block's label "{}")", name, label);
  }

  Result<NestedStatement> make_select(std::string_view text) const {
    return NestedStatement::parse_statement(fmt::format("SELECT {}", text), scope_);
  }

  Result<NestedStatement> read_expression(Words terminators) {
    SIDEDB_ASSIGN(const std::string text, tokens_.read_until(terminators));
    return make_select(text);
  }

  std::optional<VariablePath> find_path(std::span<const std::string> parts) const {
    const std::vector<std::string_view> views(parts.begin(), parts.end());
    return find_variable(program_.names, scope_, views);
  }

  Result<VariablePath> read_target() {
    SIDEDB_ASSIGN(const std::vector<std::string> parts, tokens_.read_dotted_name());
    const std::optional<VariablePath> path = find_path(parts);
    if (!path) return make_error(ErrorCode::kSyntaxError, "\"{}\" is not a known variable", fmt::join(parts, "."));
    if (constants_.contains(path->variable_index))
      return make_error(ErrorCode::kErrorInAssignment, "variable \"{}\" is declared CONSTANT", parts.front());
    return *path;
  }

  Result<std::vector<VariablePath>> read_targets() {
    std::vector<VariablePath> targets;
    do {
      SIDEDB_ASSIGN(targets.emplace_back(), read_target());
    } while (tokens_.consume_word(","));
    return targets;
  }

  Status read_declared_type(PlDeclaration& declaration) {
    const size_t start = tokens_.get_position();
    if (const auto name = tokens_.read_dotted_name(); name && tokens_.consume_word("%")) {
      declaration.copied_name = *name;
      declaration.scope = scope_;
      declaration.is_row_type = tokens_.consume_word("rowtype");
      if (!declaration.is_row_type) SIDEDB_TRY(tokens_.expect_word("type"));
      declaration.is_array = tokens_.consume_word("[") && tokens_.consume_word("]");
      return Ok{};
    }
    tokens_.set_position(start);
    SIDEDB_ASSIGN(const std::string text, tokens_.read_until({";", "not", "default", ":=", "=", "collate"}));
    SIDEDB_ASSIGN(const ParsedExpression cast, parse_expression("NULL::" + text));
    if (cast.get_node().node_case != PG_QUERY__NODE__NODE_TYPE_CAST)
      return make_error(ErrorCode::kSyntaxError, "invalid type name \"{}\"", text);
    declaration.type = cast.tree;
    return Ok{};
  }

  Status read_declaration(const std::string& label, PlBlock& block) {
    SIDEDB_ASSIGN(std::string name, tokens_.read_name());
    if (tokens_.consume_word("alias")) {
      SIDEDB_TRY(tokens_.expect_word("for"));
      SIDEDB_ASSIGN(const VariablePath target, read_target());
      add_name(std::move(name), label, target.variable_index);
      return tokens_.expect_word(";");
    }
    if (tokens_.is_at_any({"cursor", "scroll", "no"})) return make_unsupported_error("a cursor in PL/pgSQL");
    const bool is_constant = tokens_.consume_word("constant");
    PlDeclaration& declaration = block.declarations.emplace_back();
    SIDEDB_TRY(read_declared_type(declaration));
    if (tokens_.is_at_any({"collate"})) return make_unsupported_error("COLLATE for a variable");
    declaration.is_not_null = tokens_.consume_word("not") && tokens_.consume_word("null");
    if (tokens_.consume_word("default") || tokens_.consume_word(":=") || tokens_.consume_word("=")) {
      SIDEDB_ASSIGN(declaration.initial_value, read_expression({";"}));
    } else if (declaration.is_not_null) {
      return make_error(ErrorCode::kNullValueNotAllowed,
                        "variable \"{}\" must have a default value, since it's declared NOT NULL", name);
    }
    declaration.variable_index = add_variable(std::move(name), label);
    if (is_constant) constants_.insert(declaration.variable_index);
    return tokens_.expect_word(";");
  }

  Result<PlHandler> read_handler() {
    PlHandler handler;
    do {
      SIDEDB_ASSIGN(const std::string name,
                    tokens_.consume_word("sqlstate") ? tokens_.read_string() : tokens_.read_name());
      handler.has_others |= name == "others";
      if (name == "others") continue;
      SIDEDB_ASSIGN(const std::vector<ErrorCode> codes, resolve_error_condition(name));
      std::ranges::copy(codes, std::back_inserter(handler.conditions));
    } while (tokens_.consume_word("or"));
    SIDEDB_TRY(tokens_.expect_word("then"));
    SIDEDB_ASSIGN(handler.body, read_statements());
    return handler;
  }

  Result<PlBlock> read_block(const std::string& label) {
    const auto construct = enter_construct(label, false);
    PlBlock block;
    if (!tokens_.is_at_any({"declare", "begin"})) return tokens_.make_syntax_error();
    while (!tokens_.consume_word("begin")) {
      if (!tokens_.consume_word("declare")) SIDEDB_TRY(read_declaration(label, block));
    }
    SIDEDB_ASSIGN(block.body, read_statements());
    if (tokens_.consume_word("exception")) {
      block.sqlstate_index = add_variable("sqlstate", label);
      add_variable("sqlerrm", label);
      do {
        SIDEDB_TRY(tokens_.expect_word("when"));
        SIDEDB_ASSIGN(block.handlers.emplace_back(), read_handler());
      } while (tokens_.is_at_any({"when"}));
    }
    SIDEDB_TRY(tokens_.expect_word("end"));
    SIDEDB_TRY(read_end_label(label));
    return block;
  }

  Result<PlStatements> read_statements() {
    if (++depth_ > kMaximumBlockDepth)
      return make_error(ErrorCode::kStatementTooComplex, "PL/pgSQL statements are nested more than {} levels deep",
                        kMaximumBlockDepth);
    PlStatements statements;
    while (!tokens_.is_at_any({"end", "else", "elsif", "elseif", "when", "exception"})) {
      if (!tokens_.consume_word("null")) {
        PlStatement& statement = statements.emplace_back(PlStatement{.line_number = tokens_.get_line_number()});
        SIDEDB_ASSIGN(statement.label, read_label());
        SIDEDB_ASSIGN(statement.action, read_action(statement.label));
      }
      SIDEDB_TRY(tokens_.expect_word(";"));
    }
    --depth_;
    return statements;
  }

  using Action = decltype(PlStatement::action);

  template <typename Specific>
  static Result<Action> make_action(Result<Specific> action) {
    if (!action) return action.get_error();
    return Action(*std::move(action));
  }

  Result<Action> read_action(const std::string& label) {
    if (tokens_.is_at_any({"declare", "begin"})) return make_action(read_block(label));
    if (tokens_.is_at_any({"loop", "while", "for", "foreach"})) return make_action(read_loop(label));
    if (!label.empty()) return tokens_.make_syntax_error();
    if (is_at_assignment()) return make_action(read_assignment());
    if (tokens_.is_at_any({"if", "case"})) return make_action(read_conditional());
    if (tokens_.is_at_any({"exit", "continue"})) return make_action(read_jump());
    if (tokens_.consume_word("return")) return make_action(read_return());
    if (tokens_.consume_word("raise")) return make_action(read_raise());
    if (tokens_.consume_word("assert")) return make_action(read_assertion());
    if (tokens_.consume_word("get")) return make_action(read_diagnostics());
    if (tokens_.is_at_any({"open", "fetch", "move", "close"})) return make_unsupported_error("a cursor in PL/pgSQL");
    return make_action(read_execution());
  }

  bool is_at_assignment() {
    const size_t start = tokens_.get_position();
    const bool is_assignment = !tokens_.is_at_any({"return", "if", "case", "assert", "perform", "select"}) &&
                               tokens_.read_dotted_name() && tokens_.is_at_any({":=", "=", "["});
    tokens_.set_position(start);
    return is_assignment;
  }

  Result<PlAssignment> read_assignment() {
    PlAssignment assignment;
    SIDEDB_ASSIGN(assignment.target, read_target());
    while (tokens_.consume_word("[")) {
      SIDEDB_ASSIGN(assignment.subscripts.emplace_back(), read_expression({"]"}));
      tokens_.consume_word("]");
    }
    if (!tokens_.consume_word(":=")) SIDEDB_TRY(tokens_.expect_word("="));
    SIDEDB_ASSIGN(assignment.value, read_expression({";"}));
    return assignment;
  }

  Result<PlConditional> read_conditional() {
    const std::string keyword = tokens_.peek_word();
    tokens_.consume_word(keyword);
    PlConditional conditional{.requires_match = keyword == "case"};
    if (conditional.requires_match && !tokens_.consume_word("when")) {
      SIDEDB_ASSIGN(NestedStatement value, read_expression({"when"}));
      conditional.operand = {{add_variable(std::string(kCaseOperandName), "")}, {}, std::move(value)};
      tokens_.consume_word("when");
    }
    const VariableScope scope = scope_;
    do {
      SIDEDB_ASSIGN(const std::string text, tokens_.read_until({"then"}));
      tokens_.consume_word("then");
      auto& [condition, body] = conditional.branches.emplace_back();
      SIDEDB_ASSIGN(condition,
                    make_select(conditional.operand ? fmt::format("\"{}\" IN ({})", kCaseOperandName, text) : text));
      SIDEDB_ASSIGN(body, read_statements());
      scope_ = scope;
    } while (conditional.requires_match ? tokens_.consume_word("when")
                                        : tokens_.consume_word("elsif") || tokens_.consume_word("elseif"));
    if (tokens_.consume_word("else")) {
      SIDEDB_ASSIGN(conditional.branches.emplace_back().second, read_statements());
    }
    SIDEDB_TRY(tokens_.expect_word("end"));
    SIDEDB_TRY(tokens_.expect_word(keyword));
    return conditional;
  }

  Status read_arguments(PlQuery& query, Words terminators) {
    do {
      SIDEDB_ASSIGN(query.arguments.emplace_back(), read_expression(terminators));
    } while (tokens_.consume_word(","));
    return Ok{};
  }

  Result<PlQuery> read_query(std::string_view terminator) {
    PlQuery query{.is_dynamic = tokens_.consume_word("execute")};
    if (query.is_dynamic) {
      SIDEDB_ASSIGN(query.statement, read_expression({terminator, "using"}));
      if (tokens_.consume_word("using")) SIDEDB_TRY(read_arguments(query, {terminator, ","}));
    } else {
      SIDEDB_ASSIGN(const std::string text, tokens_.read_until({terminator}));
      SIDEDB_ASSIGN(query.statement, NestedStatement::parse_statement(text, scope_));
    }
    return query;
  }

  Status read_for_header(const std::string& label, PlLoop& loop) {
    const size_t start = tokens_.get_position();
    SIDEDB_TRY(tokens_.read_until({"in"}));
    tokens_.consume_word("in");
    loop.is_reverse = tokens_.consume_word("reverse");
    SIDEDB_ASSIGN(const std::string first_text, tokens_.read_until({"..", "loop"}));
    if (!tokens_.consume_word("..")) {
      tokens_.set_position(start);
      loop.kind = PlLoop::Kind::kRows;
      SIDEDB_ASSIGN(loop.targets, read_targets());
      SIDEDB_TRY(tokens_.expect_word("in"));
      SIDEDB_ASSIGN(loop.query, read_query("loop"));
      return Ok{};
    }
    loop.kind = PlLoop::Kind::kIntegers;
    SIDEDB_ASSIGN(loop.operands.emplace_back(), make_select(first_text));
    do {
      SIDEDB_ASSIGN(loop.operands.emplace_back(), read_expression({"by", "loop"}));
    } while (loop.operands.size() == 2 && tokens_.consume_word("by"));
    const size_t end = tokens_.get_position();
    tokens_.set_position(start);
    SIDEDB_ASSIGN(std::string name, tokens_.read_name());
    SIDEDB_TRY(tokens_.expect_word("in"));
    tokens_.set_position(end);
    loop.targets = {{add_variable(std::move(name), label)}};
    return Ok{};
  }

  Result<PlLoop> read_loop(const std::string& label) {
    const auto construct = enter_construct(label, true);
    PlLoop loop;
    if (tokens_.consume_word("for")) {
      SIDEDB_TRY(read_for_header(label, loop));
    } else if (tokens_.consume_word("foreach")) {
      loop.kind = PlLoop::Kind::kElements;
      SIDEDB_ASSIGN(loop.targets, read_targets());
      if (tokens_.is_at_any({"slice"})) return make_unsupported_error("FOREACH with SLICE");
      SIDEDB_TRY(tokens_.expect_word("in"));
      SIDEDB_TRY(tokens_.expect_word("array"));
      SIDEDB_ASSIGN(loop.operands.emplace_back(), read_expression({"loop"}));
    } else if (tokens_.consume_word("while")) {
      SIDEDB_ASSIGN(loop.operands.emplace_back(), read_expression({"loop"}));
    }
    SIDEDB_TRY(tokens_.expect_word("loop"));
    SIDEDB_ASSIGN(loop.body, read_statements());
    SIDEDB_TRY(tokens_.expect_word("end"));
    SIDEDB_TRY(tokens_.expect_word("loop"));
    SIDEDB_TRY(read_end_label(label));
    return loop;
  }

  Result<PlJump> read_jump() {
    PlJump jump{.is_exit = tokens_.consume_word("exit")};
    tokens_.consume_word("continue");
    if (!tokens_.is_at_any({";", "when"})) {
      SIDEDB_ASSIGN(jump.label, tokens_.read_name());
    }
    if (tokens_.consume_word("when")) {
      SIDEDB_ASSIGN(jump.condition, read_expression({";"}));
    }
    const auto is_target = [&](const Construct& construct) {
      return jump.label.empty() ? construct.is_loop
                                : construct.label == jump.label && (jump.is_exit || construct.is_loop);
    };
    if (std::ranges::any_of(constructs_, is_target)) return jump;
    return make_error(ErrorCode::kSyntaxError, "{} {}has no enclosing loop or block",
                      jump.is_exit ? "EXIT" : "CONTINUE", jump.label.empty() ? "" : jump.label + " ");
  }

  Result<PlReturn> read_return() {
    PlReturn result{.adds_rows = tokens_.is_at_any({"next", "query"})};
    if (result.adds_rows && !signature_.returns_set)
      return Error{ErrorCode::kDatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function"};
    if (tokens_.consume_word("query")) {
      SIDEDB_ASSIGN(result.query, read_query(";"));
      return result;
    }
    tokens_.consume_word("next");
    if (!signature_.returns_value || signature_.returns_set != result.adds_rows) {
      if (tokens_.is_at_any({";"})) return result;
      return Error{ErrorCode::kDatatypeMismatch,
                   "RETURN cannot have a parameter in a function that returns a set, void or OUT parameters"};
    }
    const size_t start = tokens_.get_position();
    const Result<std::string> name = tokens_.read_name();
    if (const auto path = name && tokens_.is_at_any({";"}) ? find_path({&*name, 1}) : std::nullopt) {
      result.variable_index = path->variable_index;
      return result;
    }
    tokens_.set_position(start);
    SIDEDB_ASSIGN(result.value, read_expression({";"}));
    return result;
  }

  Status read_raise_format(PlRaise& raise) {
    SIDEDB_ASSIGN(raise.format, tokens_.read_string());
    while (tokens_.consume_word(",")) {
      SIDEDB_ASSIGN(raise.arguments.emplace_back(), read_expression({",", ";", "using"}));
    }
    size_t placeholder_count = 0;
    for (size_t i = 0; (i = raise.format->find('%', i)) != std::string::npos; ++i)
      ++((*raise.format)[i + 1] == '%' ? i : placeholder_count);
    if (placeholder_count == raise.arguments.size()) return Ok{};
    return make_error(ErrorCode::kSyntaxError, "too {} parameters specified for RAISE",
                      placeholder_count > raise.arguments.size() ? "few" : "many");
  }

  Result<PlRaise> read_raise() {
    if (tokens_.is_at_any({";"})) return PlRaise{.level = ""};
    PlRaise raise;
    if (tokens_.is_at_any({"debug", "log", "info", "notice", "warning", "exception"}))
      tokens_.consume_word(raise.level = tokens_.peek_word());
    if (tokens_.is_at_string()) {
      SIDEDB_TRY(read_raise_format(raise));
    } else if (!tokens_.is_at_any({"using"})) {
      SIDEDB_ASSIGN(raise.condition, tokens_.consume_word("sqlstate") ? tokens_.read_string() : tokens_.read_name());
      SIDEDB_TRY(resolve_error_condition(raise.condition));
    }
    for (bool has_option = tokens_.consume_word("using"); has_option; has_option = tokens_.consume_word(",")) {
      if (!tokens_.is_at_any(
              {"message", "detail", "hint", "errcode", "column", "constraint", "datatype", "table", "schema"}))
        return tokens_.make_syntax_error();
      auto& [name, value] = raise.options.emplace_back();
      tokens_.consume_word(name = tokens_.peek_word());
      if (!tokens_.consume_word(":=")) SIDEDB_TRY(tokens_.expect_word("="));
      SIDEDB_ASSIGN(value, read_expression({",", ";"}));
    }
    return raise;
  }

  Result<PlRaise> read_assertion() {
    PlRaise raise{.format = "assertion failed", .condition = "assert_failure"};
    SIDEDB_ASSIGN(raise.assertion, read_expression({",", ";"}));
    if (tokens_.consume_word(",")) {
      SIDEDB_ASSIGN(NestedStatement message, read_expression({";"}));
      raise.options.emplace_back("message", std::move(message));
    }
    return raise;
  }

  Result<PlDiagnostics> read_diagnostics() {
    tokens_.consume_word("current");
    PlDiagnostics diagnostics{.is_stacked = tokens_.consume_word("stacked")};
    SIDEDB_TRY(tokens_.expect_word("diagnostics"));
    do {
      auto& [target, item] = diagnostics.items.emplace_back();
      SIDEDB_ASSIGN(target, read_target());
      if (!tokens_.consume_word(":=")) SIDEDB_TRY(tokens_.expect_word("="));
      if (tokens_.is_at_any({"pg_context", "pg_routine_oid"}))
        return make_unsupported_error("GET DIAGNOSTICS " + tokens_.peek_word());
      if (diagnostics.is_stacked
              ? !tokens_.is_at_any({"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint",
                                    "pg_exception_context", "column_name", "constraint_name", "pg_datatype_name",
                                    "table_name", "schema_name"})
              : !tokens_.is_at_any({"row_count"}))
        return tokens_.make_syntax_error();
      tokens_.consume_word(item = tokens_.peek_word());
    } while (tokens_.consume_word(","));
    return diagnostics;
  }

  Status read_into_clause(PlExecution& execution) {
    if (!execution.targets.empty()) return Error{ErrorCode::kSyntaxError, "INTO specified more than once"};
    execution.is_strict = tokens_.consume_word("strict");
    SIDEDB_ASSIGN(execution.targets, read_targets());
    return Ok{};
  }

  Result<PlExecution> read_execution() {
    PlExecution execution{.discards_rows = tokens_.is_at_any({"perform", "execute"})};
    if (tokens_.consume_word("perform")) {
      SIDEDB_ASSIGN(execution.query.statement, read_expression({";"}));
      return execution;
    }
    if (tokens_.consume_word("execute")) {
      execution.query.is_dynamic = true;
      SIDEDB_ASSIGN(execution.query.statement, read_expression({";", "into", "using"}));
      while (!tokens_.is_at_any({";"})) {
        if (!tokens_.is_at_any({"into", "using"})) return tokens_.make_syntax_error();
        const bool is_into = tokens_.consume_word("into");
        tokens_.consume_word("using");
        SIDEDB_TRY(is_into ? read_into_clause(execution) : read_arguments(execution.query, {",", ";", "into"}));
      }
      return execution;
    }
    std::string text;
    while (!tokens_.is_at_any({";"})) {
      if (!tokens_.consume_word("into")) {
        SIDEDB_ASSIGN(const std::string part, tokens_.read_until({";", "into"}));
        text += part + "\n";
      } else if (absl::EndsWithIgnoreCase(text, "insert\n") || absl::EndsWithIgnoreCase(text, "merge\n")) {
        text += "INTO ";
      } else {
        SIDEDB_TRY(read_into_clause(execution));
      }
    }
    SIDEDB_ASSIGN(execution.query.statement, NestedStatement::parse_statement(text, scope_));
    return execution;
  }

  PlTokenCursor tokens_;
  const PlSignature signature_;
  PlProgram program_;
  VariableScope scope_;
  std::vector<Construct> constructs_;  // the enclosing blocks and loops
  std::set<size_t> constants_;         // by variable index
  size_t depth_ = 0;
};

}  // namespace

Result<PlProgram> parse_plpgsql(const std::string& body, PlSignature signature) {
  SIDEDB_ASSIGN(std::vector<Token> tokens, scan_tokens(body));
  return PlParser({body, std::move(tokens)}, std::move(signature)).parse_program();
}

}  // namespace sidedb
