// nextval, currval, setval and lastval. The binder replaces the sequence's name with its id.
#include "sql/functions/sequence_functions.h"

#include "sql/access/access_checks.h"
#include "sql/functions/function.h"

namespace sidedb {
namespace {

using enum TypeId;

SequenceId get_sequence_id(const FunctionCall& call) { return SequenceId(static_cast<uint32_t>(call.get_integer(0))); }

// The second argument is true if the name was printed from an OID, which needs no USAGE on the schema.
Result<Value> find_sequence_id(const FunctionCall& call) {
  const SearchPath& search_path = call.context.session->connection.get_settings().get_search_path();
  SIDEDB_ASSIGN(const Sequence* sequence,
                resolve_sequence_name(*call.context.get_engine().get_catalog(), call.get_string(0), search_path));
  if (!call.arguments[1].get_boolean()) {
    SIDEDB_TRY(
        check_relation_privileges(*call.context.session, {.kind = RelationKind::kSequence, .sequence = sequence}, 0));
  }
  return Value::make_integer(sequence->id.value);
}

Task<Result<Value>> advance_sequence(FunctionCall call) {
  SessionState& session = *call.context.session;
  const SequenceId sequence = get_sequence_id(call);
  SIDEDB_CO_TRY(check_may_change_sequence(session, sequence, "nextval()"));
  SIDEDB_CO_TRY(check_sequence_privileges(session, sequence, kUsagePrivilege | kUpdatePrivilege));
  const LockTimeoutScope timeout(session);
  SIDEDB_CO_ASSIGN(const int64_t value, co_await session.engine.get_next_sequence_value(sequence));
  session.current_sequence_values[sequence] = value;
  session.last_used_sequence = sequence;
  co_return Value::make_integer(value);
}

Task<Result<Value>> assign_sequence_value(FunctionCall call) {
  SessionState& session = *call.context.session;
  SIDEDB_CO_TRY(check_may_change_sequence(session, get_sequence_id(call), "setval()"));
  SIDEDB_CO_TRY(check_sequence_privileges(session, get_sequence_id(call), kUpdatePrivilege));
  const bool is_called = call.arguments.size() == 2 || call.arguments[2].get_boolean();
  const LockTimeoutScope timeout(session);
  SIDEDB_CO_TRY(co_await session.engine.set_sequence_value(get_sequence_id(call), call.get_integer(1), is_called));
  if (is_called) session.current_sequence_values[get_sequence_id(call)] = call.get_integer(1);
  co_return call.arguments[1];
}

Result<Value> get_current_value(const FunctionCall& call) {
  const SessionState& session = *call.context.session;
  const SequenceId sequence = call.arguments.empty() ? session.last_used_sequence : get_sequence_id(call);
  if (sequence) SIDEDB_TRY(check_sequence_privileges(session, sequence, kUsagePrivilege | kSelectPrivilege));
  const auto found = session.current_sequence_values.find(sequence);
  if (found == session.current_sequence_values.end() || !session.engine.get_catalog()->sequences.contains(sequence)) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState, "{} is not yet defined in this session",
                      call.expression.function->name);
  }
  return Value::make_integer(found->second);
}

}  // namespace

Status check_may_change_sequence(const SessionState& session, SequenceId sequence, std::string_view command) {
  if (!session.transaction.is_read_only) return Ok{};
  const CatalogPointer catalog = session.engine.get_catalog();
  if (catalog->sequences.contains(sequence) && is_temporary_schema(catalog->sequences.at(sequence).schema_name))
    return Ok{};
  return session.check_writable(command);
}

Result<const Sequence*> resolve_sequence_name(const Catalog& catalog, std::string_view name,
                                              const SearchPath& search_path) {
  SIDEDB_ASSIGN(const QualifiedName qualified_name, parse_qualified_name(name));
  SIDEDB_ASSIGN(const CatalogRelation relation, resolve_relation(catalog, qualified_name, search_path));
  if (relation.sequence != nullptr) return relation.sequence;
  return make_error(ErrorCode::kWrongObjectType, "\"{}\" is not a sequence", qualified_name.name);
}

void register_sequence_functions(FunctionRegistry& registry) {
  constexpr uint8_t kVolatile = Function::kVolatile;
  registry.add_function({kSequenceIdFunction, {kText, kBoolean}, kBigint, find_sequence_id, Function::kStable});
  registry.add_function({"nextval", {kBigint}, kBigint, nullptr, kVolatile, advance_sequence});
  registry.add_function({"setval", {kBigint, kBigint}, kBigint, nullptr, kVolatile, assign_sequence_value});
  registry.add_function({"setval", {kBigint, kBigint, kBoolean}, kBigint, nullptr, kVolatile, assign_sequence_value});
  registry.add_function({"currval", {kBigint}, kBigint, get_current_value, kVolatile});
  registry.add_function({"lastval", {}, kBigint, get_current_value, kVolatile});
}

}  // namespace sidedb
