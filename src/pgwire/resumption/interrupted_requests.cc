#include "pgwire/resumption/interrupted_requests.h"

namespace sidedb {
namespace {

// Enough for what drivers send to open a block: BEGIN with its options, and a savepoint.
constexpr size_t kMaximumTrustedBeginBytes = 256;

// What a Parse, Bind, PREPARE or DECLARE has assigned to a name. The lost server may have failed or skipped it, and
// then the name has kept its earlier text. After a failed message, that server has skipped all others up to the next
// Sync.
struct NameDefinition {
  std::optional<std::string_view> text;  // nullopt if it is unknown
  std::optional<size_t> sync_count;      // of the Parse or Bind; text holds until the next Sync
  bool is_ambiguous = true;              // otherwise the name has text or does not exist, also after that Sync
};

// Follows the statements as if all of them had succeeded, except where a failure could have let more of them commit.
class RequestAnalyzer {
 public:
  RequestAnalyzer(const SessionProgress& progress, const RestorableSession& session, const PortalStore& portals)
      : progress_(progress),
        session_(session),
        portals_(portals),
        requests_{.has_unrepeatable_statement = progress.is_partially_answered,
                  .may_have_committed = progress.may_have_committed,
                  .changes_session = progress.has_uncommitted_state},
        is_in_block_(progress.transaction >= ClientTransaction::kBlock) {}

  InterruptedRequests analyze_messages(std::string_view messages) {
    requests_.end_offset = progress_.input_offset + messages.size();
    bool is_skipping = progress_.is_skipping_until_sync;
    while (const std::optional<FrontendMessage> message = split_message(messages)) {
      if (!is_skipping) add_message(*message, requests_.end_offset - messages.size());
      if (message->type != FrontendType::kSync) continue;
      is_skipping = false;
      ++sync_count_;
    }
    return std::move(requests_);
  }

 private:
  void add_message(FrontendMessage message, uint64_t end_offset) {
    switch (message.type) {
      case FrontendType::kParse:
        if (const auto parse = decode_parse(message.body)) add_parse(parse->statement_name, parse->sql);
        return;
      case FrontendType::kBind:
        if (BindMessage bind; decode_bind(message.body, bind)) add_bind(bind.portal_name, bind.statement_name);
        return;
      case FrontendType::kExecute:
        if (const auto execute = decode_execute(message.body)) add_execution(execute->portal_name);
        requests_.block_states[end_offset] = is_in_block_;
        break;
      case FrontendType::kQuery:
        if (const auto sql = decode_query(message.body)) add_statements(*sql);
        requests_.block_states[end_offset] = is_in_block_;
        break;
      case FrontendType::kDescribe:
        if (message.body.starts_with('S')) may_have_failed_ = true;
        return;
      case FrontendType::kSync:
        break;
      default:
        return;
    }
    if (message.type != FrontendType::kExecute && has_skippable_begin_) may_be_outside_block_ = true;
    // The message may have committed the statements that were answered before the loss.
    if (progress_.transaction == ClientTransaction::kImplicit) add_unknown_statement();
  }

  NameDefinition get_statement_definition(std::string_view name) const {
    if (const auto entry = statement_definitions_.find(name); entry != statement_definitions_.end())
      return entry->second;
    const Result<const WireStatementPointer*> statement = portals_.get_statement(name);
    return {.text = statement ? std::optional(session_.get_statement_text(***statement)) : std::nullopt,
            .is_ambiguous = false};
  }

  bool is_ambiguous_now(const NameDefinition& definition) const {
    return definition.is_ambiguous && definition.sync_count != sync_count_;
  }

  // A cancel or a lock timeout can fail the parse of another statement or of a long script, which skips a later BEGIN.
  void add_text_before_begin(std::optional<std::string_view> sql) {
    if (may_have_failed_) return;
    const bool is_short = sql && sql->size() <= kMaximumTrustedBeginBytes;
    const std::optional<StatementEffects> effects = is_short ? session_.list_statement_effects(*sql) : std::nullopt;
    may_have_failed_ = !effects || effects->empty() || effects->front().block != BlockEffect::kBegin;
  }

  void add_parse(std::string_view name, std::string_view sql) {
    add_text_before_begin(sql);
    const NameDefinition previous = get_statement_definition(name);
    // The lost server may have had an unnamed statement that it has not reported.
    const bool is_ambiguous = name.empty() || previous.is_ambiguous || previous.text.value_or(sql) != sql;
    statement_definitions_[std::string(name)] = {sql, sync_count_, is_ambiguous};
  }

  void add_bind(std::string_view portal_name, std::string_view statement_name) {
    const NameDefinition statement = get_statement_definition(statement_name);
    add_text_before_begin(statement.text);
    if (is_ambiguous_now(statement)) return add_ambiguous_statement();
    portal_definitions_[std::string(portal_name)] = {statement.text, sync_count_};
    if (portal_name.empty() || !statement.text) return;
    // FETCH can execute a named portal.
    for (const StatementEffect& effect : session_.list_statement_effects(*statement.text).value_or(StatementEffects()))
      requests_.changes_session |= effect.changes_session;
  }

  void add_execution(std::string_view portal_name) {
    const auto entry = portal_definitions_.find(portal_name);
    if (entry == portal_definitions_.end())
      return progress_.has_bound_command ? add_unknown_statement() : add_effect({});
    const NameDefinition& portal = entry->second;
    if (is_ambiguous_now(portal)) return add_ambiguous_statement();
    portal.text ? add_statements(*portal.text) : add_unknown_statement();
  }

  void add_statements(std::string_view sql) {
    const std::optional<StatementEffects> effects = session_.list_statement_effects(sql);
    add_text_before_begin(sql);
    if (!effects) return add_unknown_statement();
    for (const StatementEffect& effect : *effects) add_effect(effect);
  }

  void add_unknown_statement() { requests_.has_unrepeatable_statement = requests_.may_have_committed = true; }

  // This ends the session. Otherwise this server could reply for another statement than the lost one has executed.
  void add_ambiguous_statement() {
    add_unknown_statement();
    requests_.changes_session = true;
  }

  void add_name_effects(const StatementEffect& effect) {
    if (!effect.prepared_name.empty()) statement_definitions_[effect.prepared_name] = {};
    if (!effect.declared_name.empty() && portal_definitions_.contains(effect.declared_name))
      portal_definitions_[effect.declared_name] = {};
    // effect.changes_session describes the statement that had the name before these requests.
    if (!effect.executed_name.empty() && statement_definitions_.contains(effect.executed_name))
      requests_.changes_session = true;
  }

  void add_effect(const StatementEffect& effect) {
    add_name_effects(effect);
    if (effect.changes_session) requests_.changes_session = true;
    if (!effect.is_repeatable) {
      requests_.has_unrepeatable_statement = true;
      if (!is_in_block_ || may_be_outside_block_ || effect.block == BlockEffect::kCommit)
        requests_.may_have_committed = true;
    }
    const bool was_in_block = is_in_block_;
    if (effect.block != BlockEffect::kNone) is_in_block_ = effect.block == BlockEffect::kBegin || effect.is_chained;
    if (!was_in_block && is_in_block_ && may_have_failed_) has_skippable_begin_ = true;
    may_have_failed_ = true;
  }

  const SessionProgress& progress_;
  const RestorableSession& session_;
  const PortalStore& portals_;
  InterruptedRequests requests_;
  bool is_in_block_;
  bool may_have_failed_ = false;       // a message so far has concerned another statement than a first BEGIN
  bool has_skippable_begin_ = false;   // the failure of an earlier statement may have skipped a BEGIN
  bool may_be_outside_block_ = false;  // the request of that BEGIN has ended
  size_t sync_count_ = 0;
  std::map<std::string, NameDefinition, std::less<>> statement_definitions_;
  std::map<std::string, NameDefinition, std::less<>> portal_definitions_;
};

}  // namespace

Error make_lost_transaction_error() {
  return {ErrorCode::kSerializationFailure, "the transaction was rolled back because the primary changed", "",
          "Retry the transaction. This connection is still usable."};
}

Error make_unknown_outcome_error() {
  return {ErrorCode::kOutcomeUnknown, "the primary changed, and it is unknown whether the transaction has committed",
          "", "Check for the transaction's effects before you repeat it. This connection is still usable."};
}

InterruptedRequests analyze_interrupted_requests(const SessionProgress& progress, std::string_view messages,
                                                 const RestorableSession& session, const PortalStore& portals) {
  return RequestAnalyzer(progress, session, portals).analyze_messages(messages);
}

}  // namespace sidedb
