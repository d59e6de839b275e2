#include <absl/strings/ascii.h>

#include <set>

#include "sql/ddl/ddl_statements.h"

namespace sidedb {
namespace {

struct SequenceOptions {
  TypeId type = TypeId::kBigint;
  std::map<std::string_view, int64_t> numbers;  // by the parser's option name

  int64_t get_number(std::string_view name, int64_t default_value) const {
    const auto found = numbers.find(name);
    return found == numbers.end() ? default_value : found->second;
  }
};

Status read_option(const PgQuery__DefElem& option, SequenceOptions& options) {
  const std::string_view name = option.defname;
  if (name == "as") {
    SIDEDB_ASSIGN(const SqlType type, resolve_type(*option.arg->type_name));
    options.type = type.id;
    if (is_integer_type(type.id)) return Ok{};
    return Error{ErrorCode::kInvalidParameterValue, "sequence type must be smallint, integer, or bigint"};
  }
  if (name == "cycle" && option.arg->boolean->boolval == 0) return Ok{};
  if (name != "start" && name != "increment" && name != "minvalue" && name != "maxvalue" && name != "cache") {
    return make_unsupported_error(fmt::format("sequence option {}", absl::AsciiStrToUpper(name)));
  }
  if (option.arg == nullptr) return Ok{};  // NO MINVALUE or NO MAXVALUE
  SIDEDB_ASSIGN(const std::string text, get_constant_text(*option.arg));
  SIDEDB_ASSIGN(const Value number, parse_text_value(TypeId::kBigint, text));
  options.numbers[name] = number.get_integer();
  return Ok{};
}

// CACHE is validated only: the engine decides how many values it reserves.
Result<Sequence> build_sequence_definition(ParseNodeList option_nodes) {
  SequenceOptions options;
  std::set<std::string_view> option_names;
  for (const ParseNode* node : option_nodes) {
    if (!option_names.insert(node->def_elem->defname).second) {
      return Error{ErrorCode::kSyntaxError, "conflicting or redundant options"};
    }
    SIDEDB_TRY(read_option(*node->def_elem, options));
  }
  const int64_t type_maximum = get_integer_maximum(options.type);
  const int64_t type_minimum = -type_maximum - 1;
  Sequence sequence;
  sequence.increment = options.get_number("increment", 1);
  const bool is_ascending = sequence.increment > 0;
  sequence.minimum = options.get_number("minvalue", is_ascending ? 1 : type_minimum);
  sequence.maximum = options.get_number("maxvalue", is_ascending ? type_maximum : -1);
  sequence.start = options.get_number("start", is_ascending ? sequence.minimum : sequence.maximum);
  if (sequence.increment == 0) return Error{ErrorCode::kInvalidParameterValue, "INCREMENT must not be zero"};
  if (options.get_number("cache", 1) < 1)
    return Error{ErrorCode::kInvalidParameterValue, "CACHE must be greater than zero"};
  if (sequence.minimum < type_minimum || sequence.maximum > type_maximum || sequence.minimum >= sequence.maximum) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "MINVALUE ({}) must be less than MAXVALUE ({}), and both of type {}", sequence.minimum,
                      sequence.maximum, format_type_name(options.type));
  }
  if (sequence.start < sequence.minimum || sequence.start > sequence.maximum) {
    return make_error(ErrorCode::kInvalidParameterValue,
                      "START value ({}) must be between MINVALUE ({}) and MAXVALUE ({})", sequence.start,
                      sequence.minimum, sequence.maximum);
  }
  return sequence;
}

}  // namespace

Task<Status> create_sequence(SessionState& session, const PgQuery__CreateSeqStmt& statement) {
  SIDEDB_CO_TRY(check_supported_fields(statement.base, {"sequence", "options", "if_not_exists"}));
  SIDEDB_CO_ASSIGN(const std::string_view name, get_relation_name(*statement.sequence));
  SIDEDB_CO_TRY(co_await lock_schema_for_ddl(session));
  session.begin_statement();
  SIDEDB_CO_ASSIGN(const bool is_available, check_name_available(session, name, statement.if_not_exists != 0));
  if (!is_available) co_return Ok{};
  SIDEDB_CO_ASSIGN(Sequence sequence, build_sequence_definition(SIDEDB_NODE_LIST(statement, options)));
  sequence.id = SequenceId(session.engine.get_catalog()->last_object_id + 1);
  sequence.name = name;
  session.current_sequence_values.erase(sequence.id);  // the id may be that of a sequence that was rolled back
  co_return session.engine.change_catalog(PutSequence{std::move(sequence)});
}

}  // namespace sidedb
