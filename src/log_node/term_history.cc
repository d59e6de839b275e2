#include "log_node/term_history.h"

#include <ranges>

#include "common/check.h"

namespace sidedb {

std::vector<LogPosition>::const_iterator TermHistory::find_term_end(Lsn lsn) const {
  return std::ranges::lower_bound(term_ends_, lsn, {}, &LogPosition::lsn);
}

bool TermHistory::contains(LogPosition position) const {
  const auto term_end = find_term_end(position.lsn);
  return position.lsn >= start_.lsn && term_end != term_ends_.end() && term_end->term == position.term;
}

std::optional<Lsn> TermHistory::find_common_lsn(std::span<const LogPosition> other_term_ends) const {
  for (const LogPosition& other_end : std::views::reverse(other_term_ends)) {
    const auto term_end = std::ranges::find(term_ends_, other_end.term, &LogPosition::term);
    if (term_end == term_ends_.end()) continue;
    const Lsn common_lsn = std::min(term_end->lsn, other_end.lsn);
    return common_lsn >= start_.lsn ? std::optional(common_lsn) : std::nullopt;
  }
  return std::nullopt;
}

void TermHistory::add_entry(const LogEntry& entry) {
  SIDEDB_CHECK(contains(entry.get_start()));
  term_ends_.erase(find_term_end(entry.start_lsn), term_ends_.end());
  if (entry.previous_term != entry.term) term_ends_.push_back(entry.get_start());
  term_ends_.push_back(entry.get_end());
}

void TermHistory::advance_start(LogPosition start) {
  if (contains(start)) {
    term_ends_.erase(term_ends_.begin(), find_term_end(start.lsn));
  } else {
    term_ends_ = {start};
  }
  start_ = start;
}

}  // namespace sidedb
