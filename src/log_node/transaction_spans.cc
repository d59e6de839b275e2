#include "log_node/transaction_spans.h"

#include <algorithm>

namespace sidedb {

void TransactionSpans::add_part(const TransactionPart& part, Lsn lsn) {
  if (part.is_final && part.offset == 0) {
    commit_lsns_.erase(part.start_lsn);
  } else {
    commit_lsns_[part.start_lsn] = part.is_final ? lsn : kOpen;
  }
}

void TransactionSpans::discard_open_transactions() {
  std::erase_if(commit_lsns_, [](const auto& span) { return span.second == kOpen; });
}

Lsn TransactionSpans::limit_truncation(Lsn read_lsn) const {
  const auto unread = std::ranges::find_if(commit_lsns_, [&](const auto& span) { return span.second > read_lsn; });
  return unread == commit_lsns_.end() ? read_lsn : std::min(read_lsn, unread->first);
}

Lsn TransactionSpans::find_first_readable_lsn(Lsn start_lsn) const {
  Lsn lsn = start_lsn;
  for (auto span = commit_lsns_.begin(); span != commit_lsns_.end() && span->first < start_lsn; ++span) {
    if (span->second != kOpen) lsn = std::max(lsn, span->second);
  }
  return lsn;
}

void TransactionSpans::remove_spans_until(Lsn lsn) {
  std::erase_if(commit_lsns_, [&](const auto& span) { return span.second <= lsn; });
}

}  // namespace sidedb
