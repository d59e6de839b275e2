#include "pgwire/resumption/interrupted_requests.h"

namespace sidedb {
namespace {

// Follows the statements as if all of them had succeeded.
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
      if (message->type == FrontendType::kSync) is_skipping = false;
    }
    return std::move(requests_);
  }

 private:
  void add_message(FrontendMessage message, uint64_t end_offset) {
    switch (message.type) {
      case FrontendType::kParse:
        if (const auto parse = decode_parse(message.body)) statement_texts_[parse->statement_name] = parse->sql;
        return;
      case FrontendType::kBind:
        if (BindMessage bind; decode_bind(message.body, bind))
          portal_texts_[bind.portal_name] = find_statement_text(bind.statement_name);
        return;
      case FrontendType::kExecute:
        if (const auto execute = decode_execute(message.body)) add_execution(execute->portal_name);
        requests_.block_states[end_offset] = is_in_block_;
        break;
      case FrontendType::kQuery:
        if (const auto sql = decode_query(message.body)) add_statements(*sql);
        requests_.block_states[end_offset] = is_in_block_;
        break;
      case FrontendType::kSync:
        break;
      default:
        return;
    }
    // The message may have committed the statements that were answered before the loss.
    if (progress_.transaction == ClientTransaction::kImplicit) add_unknown_statement();
  }

  std::optional<std::string_view> find_statement_text(std::string_view name) const {
    if (const auto text = statement_texts_.find(name); text != statement_texts_.end()) return text->second;
    const Result<const WireStatementPointer*> statement = portals_.get_statement(name);
    return statement ? std::optional(session_.get_statement_text(***statement)) : std::nullopt;
  }

  void add_execution(std::string_view portal_name) {
    const auto text = portal_texts_.find(portal_name);
    if (text == portal_texts_.end()) return progress_.has_bound_command ? add_unknown_statement() : add_effect({});
    text->second ? add_statements(*text->second) : add_unknown_statement();
  }

  void add_statements(std::string_view sql) {
    const std::optional<StatementEffects> effects = session_.list_statement_effects(sql);
    if (!effects) return add_unknown_statement();
    for (const StatementEffect& effect : *effects) add_effect(effect);
  }

  void add_unknown_statement() { requests_.has_unrepeatable_statement = requests_.may_have_committed = true; }

  void add_effect(const StatementEffect& effect) {
    if (effect.changes_session) requests_.changes_session = true;
    if (!effect.is_repeatable) {
      requests_.has_unrepeatable_statement = true;
      if (!is_in_block_ || effect.block == BlockEffect::kCommit) requests_.may_have_committed = true;
    }
    if (effect.block != BlockEffect::kNone) is_in_block_ = effect.block == BlockEffect::kBegin || effect.is_chained;
  }

  const SessionProgress& progress_;
  const RestorableSession& session_;
  const PortalStore& portals_;
  InterruptedRequests requests_;
  bool is_in_block_;
  std::map<std::string_view, std::string_view> statement_texts_;
  std::map<std::string_view, std::optional<std::string_view>> portal_texts_;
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
