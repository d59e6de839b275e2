#include "sql/offload/query_offloader.h"

#include "catalog/user_object_lookup.h"
#include "pgwire/frontend_messages.h"
#include "pgwire/message_io.h"
#include "sql/bulk_ddl.h"
#include "types/binary_format.h"
#include "types/enum_value.h"

namespace sidedb {
namespace {

Status check_is_transferable(TypeId type) {
  if (has_complete_binary_format(type)) return Ok{};
  return make_offload_refusal(fmt::format("it has a parameter or a result column of type {}", format_type_name(type)));
}

SessionDescription describe_session(const SessionState& session) {
  const SessionSettings& settings = session.connection.get_settings();
  const SessionAuthorization& authorization = settings.get_authorization();
  const TransactionProperties& transaction = session.transaction;
  SessionDescription description{authorization.get_session_role(),
                                 authorization.get_session_user_name(),
                                 session.connection.get_startup_request().database,
                                 session.connection.get_process_id(),
                                 {},
                                 fmt::underlying(transaction.isolation_level),
                                 transaction.is_read_only,
                                 transaction.is_deferrable,
                                 transaction.start_timestamp,
                                 transaction.statement_timestamp,
                                 settings.get_temporary_schema(),
                                 authorization.get_definer_role()};
  for (SessionSettings::Setting& setting : settings.list_assigned_settings()) {
    if (!is_role_setting(setting.name))
      description.settings.emplace_back(std::move(setting.name), std::move(setting.value));
  }
  // The parameter has the name that the role had when it was set.
  const std::string role_name = settings.get_setting(kRoleSetting)->value;
  const bool names_current_user = role_name != "none" && !description.definer_role;
  description.settings.emplace_back(kRoleSetting,
                                    names_current_user ? authorization.get_current_user_name() : role_name);
  return description;
}

}  // namespace

Status QueryOffloader::check_is_possible(std::string_view command_tag) const {
  if (context_.session->get_setting("sidedb.offload")->value == "off")
    return make_offload_refusal("sidedb.offload is off");
  if (context_.get_engine().get_offload_service() == nullptr)
    return make_offload_refusal("this node has no scan workers");
  if (context_.statement_text.empty() || plan_.command_tag != command_tag)
    return make_offload_refusal("it is part of another statement");
  const auto locked_table_count = std::ranges::count_if(plan_.table_references, &TableReference::are_rows_locked);
  if (locked_table_count > (command_tag == "SELECT" ? 0 : 1))
    return make_offload_refusal("it has a locking clause or a data-modifying WITH query");
  for (const TableReference& reference : plan_.table_references) {
    if (reference.are_rows_locked() && context_.session->commit_actions.contains(reference.table->get_object_id()))
      return make_offload_refusal("its target has an ON COMMIT action");
  }
  const auto fires_triggers = [](const TableReference& reference) {
    return reference.are_rows_locked() && std::ranges::any_of(reference.table->triggers, &Trigger::is_enabled);
  };
  if (plan_.calls_routines || std::ranges::any_of(plan_.table_references, fires_triggers))
    return make_offload_refusal("it calls a user-defined function or fires a trigger");
  if (plan_.reads_system_relation) return make_offload_refusal("it reads a system relation");
  return Ok{};
}

Status QueryOffloader::check_can_load(size_t column_count) const {
  if (!context_.get_engine().get_bulk_ddl_service()->has_loaders())
    return make_offload_refusal("the cluster has no loader");
  if (column_count == 0) return make_offload_refusal("its query has no column");
  return Ok{};
}

Task<Result<OffloadedQuery>> QueryOffloader::describe_query(std::vector<std::string> select_list,
                                                            std::vector<TypeId> result_types) {
  for (const TypeId type : result_types) SIDEDB_CO_TRY(check_is_transferable(type));
  OffloadedQuery query{.statement_text = std::string(context_.statement_text),
                       .select_list = std::move(select_list),
                       .parameter_types = plan_.parameter_types,
                       .literal_time_zone_name = context_.literal_time_zone.name(),
                       .result_types = std::move(result_types),
                       .session = describe_session(*context_.session)};
  for (size_t i = 0; i < query.parameter_types.size(); ++i) {
    SIDEDB_CO_TRY(check_is_transferable(query.parameter_types[i]));
    std::optional<std::string>& bytes = query.parameters.emplace_back();
    if (!context_.parameters[i].is_null())
      append_binary_value(bytes.emplace(), query.parameter_types[i], context_.parameters[i]);
  }
  std::vector<MapId> tables;
  for (const TableReference& reference : plan_.table_references) {
    if (reference.is_scanned) tables.push_back(reference.table->id);
  }
  SIDEDB_CO_ASSIGN(query.view, co_await get_service().export_view(std::move(tables)));
  // The workers resolve the names again, and no lock prevents a new relation earlier in the search path.
  const CatalogPointer catalog = context_.get_engine().get_catalog();
  const auto is_defined = [&](const QualifiedName& name) { return bool(find_relation(*catalog, name)); };
  if (std::ranges::any_of(plan_.shadowing_names, is_defined))
    co_return Error{ErrorCode::kSerializationFailure, "a new relation hides one that the statement reads"};
  co_return query;
}

Task<Result<OffloadedRows>> QueryOffloader::run_query(OffloadedQuery query) {
  constexpr uint64_t kMemoryDivisor = 4;
  constexpr uint64_t kMaximumResultBytes = uint64_t{256} << 20;
  const uint64_t maximum_bytes =
      std::min(context_.session->settings.memory_bytes / kMemoryDivisor, kMaximumResultBytes);
  RunOffloadedQuery request{std::move(query), context_.get_row_budget(), maximum_bytes};
  SIDEDB_CO_ASSIGN(OffloadedRows rows, co_await get_service().run_query(std::move(request)));
  if (rows.is_complete) co_return rows;
  Error error = make_error(ErrorCode::kProgramLimitExceeded,
                           "the statement's result exceeds the primary's row budget of {} rows, or {} bytes",
                           context_.get_row_budget(), maximum_bytes);
  error.hint = kRowBudgetHint;
  co_return add_reason(std::move(error), kOffloadedResultTooLarge);
}

Task<Status> QueryOffloader::produce_rows(const OffloadedRows& rows, std::span<const TypeId> types,
                                          std::span<Value> values, RowConsumer consume_row) {
  SIDEDB_CO_TRY(context_.count_buffered_bytes(rows.messages.size()));
  std::map<size_t, std::string> enum_definitions;  // by column
  for (size_t i = 0; i < types.size(); ++i) {
    if (const UserObjectPointer type = find_user_type(*context_.get_engine().get_catalog(), types[i]))
      enum_definitions[i] = encode_enum_definition(*type);
  }
  std::string_view messages = rows.messages;
  while (const std::optional<FrontendMessage> message = split_message(messages)) {
    if (context_.count_memory_row()) SIDEDB_CO_TRY(co_await context_.yield_and_check_interruption());
    ByteReader reader(message->body.substr(sizeof(uint16_t)));
    for (size_t i = 0; i < types.size(); ++i) {
      SIDEDB_CO_ASSIGN(values[i], decode_parameter(types[i], {read_nullable_field(reader), WireFormat::kBinary}, {}));
    }
    for (const auto& [i, definition] : enum_definitions) {
      SIDEDB_CO_ASSIGN(values[i], resolve_enum_value(definition, types[i], values[i]));
    }
    SIDEDB_CO_ASSIGN(const Flow flow, co_await consume_row());
    if (flow == Flow::kStop) break;
  }
  co_return Ok{};
}

Error make_offload_refusal(std::string obstacle) { return {ErrorCode::kFeatureNotSupported, std::move(obstacle)}; }

bool is_offload_refusal(const Error& error) {
  return error.code == ErrorCode::kFeatureNotSupported || error.code == ErrorCode::kUnavailable;
}

Error combine_offload_errors(Error budget_error, Error offload_error) {
  if (!is_offload_refusal(offload_error)) return offload_error;
  budget_error.detail += budget_error.detail.empty() ? "Scan workers cannot run the statement: " : " Nor can a load: ";
  budget_error.detail += offload_error.message + ".";
  return budget_error;
}

}  // namespace sidedb
