#include "pgwire/resumption/interrupted_requests.h"

#include "pgwire/frontend_messages.h"
#include "pgwire/message_io.h"

namespace sidedb {
namespace {

constexpr char kReadyForQuery = 'Z';

Error make_unknown_outcome_error() {
  return {ErrorCode::kOutcomeUnknown, "the primary changed, and it is unknown whether the transaction has committed",
          "", "Check for the transaction's effects before you repeat it. This connection is still usable."};
}

// Follows the transaction block as the client believes it to be after each of its messages.
class RequestInterpreter {
 public:
  using TextFinder = absl::FunctionRef<std::optional<std::string_view>(std::string_view)>;

  RequestInterpreter(const InterruptedRequests& requests, const RestorableSession& session, TextFinder find_text,
                     bool may_have_committed)
      : session_(session),
        find_text_(find_text),
        outcome_{
            .is_in_block = requests.transaction_status != static_cast<char>(TransactionStatus::kIdle),
            .is_skipping_until_sync = requests.has_failed,
            .is_loss_unreported = requests.transaction_status == static_cast<char>(TransactionStatus::kInTransaction)},
        unanswered_count_(-int64_t{requests.answered_message_count}),
        may_have_committed_(may_have_committed) {}

  bool may_have_committed() const { return may_have_committed_; }

  void add_message(FrontendMessage message) {
    switch (message.type) {
      case FrontendType::kParse:
        if (const auto parse = decode_parse(message.body)) statement_texts_[parse->statement_name] = parse->sql;
        break;
      case FrontendType::kBind:
        if (BindMessage bind; decode_bind(message.body, bind)) {
          const auto text = statement_texts_.find(bind.statement_name);
          portal_texts_[bind.portal_name] =
              text != statement_texts_.end() ? text->second : find_text_(bind.statement_name);
        }
        outcome_.is_loss_unreported = true;
        break;
      case FrontendType::kExecute:
        if (const auto execute = decode_execute(message.body)) add_statements(portal_texts_[execute->portal_name]);
        break;
      case FrontendType::kDescribe:
      case FrontendType::kClose:
        break;
      case FrontendType::kQuery:
        if (const auto sql = decode_query(message.body)) add_statements(*sql);
        return end_request();
      case FrontendType::kSync:
      case FrontendType::kFunctionCall:
        return end_request();
      default:
        return;
    }
    ++unanswered_count_;
  }

  InterruptionOutcome take_outcome() {
    if (unanswered_count_ > 0 || outcome_.is_skipping_until_sync) report_error();
    return std::move(outcome_);
  }

 private:
  void add_statements(std::optional<std::string_view> sql) {
    for (const TransactionEffect effect :
         sql ? session_.list_transaction_effects(*sql) : TransactionEffects{TransactionEffect::kUnknown}) {
      const bool ends_block = effect == TransactionEffect::kCommit || effect == TransactionEffect::kRollback;
      may_have_committed_ = may_have_committed_ || effect == TransactionEffect::kCommit ||
                            effect == TransactionEffect::kUnknown ||
                            (effect == TransactionEffect::kNone && !outcome_.is_in_block);
      if (ends_block || effect == TransactionEffect::kBegin) outcome_.is_in_block = !ends_block;
      outcome_.is_loss_unreported = !ends_block;
    }
  }

  void report_error() {
    outcome_.is_loss_unreported = false;
    if (std::exchange(outcome_.is_skipping_until_sync, true)) return;
    append_error_message(outcome_.replies, Severity::kError,
                         may_have_committed_ ? make_unknown_outcome_error() : make_lost_transaction_error());
  }

  void end_request() {
    report_error();
    const TransactionStatus status = outcome_.is_in_block ? TransactionStatus::kFailed : TransactionStatus::kIdle;
    MessageBuilder(outcome_.replies, kReadyForQuery).add_integer(static_cast<char>(status));
    outcome_.is_skipping_until_sync = false;
    unanswered_count_ = 0;
  }

  const RestorableSession& session_;
  TextFinder find_text_;
  InterruptionOutcome outcome_;
  int64_t unanswered_count_;  // of the messages of the current request
  std::map<std::string_view, std::string_view> statement_texts_;
  std::map<std::string_view, std::optional<std::string_view>> portal_texts_;
  bool may_have_committed_;
};

}  // namespace

Error make_lost_transaction_error() {
  return {ErrorCode::kSerializationFailure, "the transaction was rolled back because the primary changed", "",
          "Retry the transaction. This connection is still usable."};
}

InterruptionOutcome answer_interrupted_requests(
    const InterruptedRequests& requests, const RestorableSession& session,
    absl::FunctionRef<std::optional<std::string_view>(std::string_view name)> find_statement_text) {
  const auto interpret_messages = [&](bool may_have_committed) {
    RequestInterpreter interpreter(requests, session, find_statement_text, may_have_committed);
    std::string_view input = requests.messages;
    while (const std::optional<FrontendMessage> message = split_message(input)) interpreter.add_message(*message);
    return interpreter;
  };
  // A COMMIT in a later request of the pipeline may have committed the statements of the earlier ones.
  return interpret_messages(interpret_messages(false).may_have_committed()).take_outcome();
}

}  // namespace sidedb
