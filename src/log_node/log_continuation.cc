#include "log_node/log_continuation.h"

#include "catalog/log_record.h"
#include "common/election_number.h"
#include "runtime/wall_clock.h"

namespace sidedb {
namespace {

// Elections are less frequent, so the number of these intervals since 1970 exceeds every election number, also one that
// has been skipped forward before. A constant skip would not, if the directories are restored from an earlier copy.
constexpr int64_t kElectionIntervalMicroseconds = 200'000;
// Half of the range of election numbers; only a clock that is wrong by 160 years reaches it.
constexpr uint64_t kMaximumClockNumber = uint64_t{1} << (63 - kTermSaltBits);
// The skip if the clock is wrong.
constexpr uint64_t kSkippedTermCount = 1'000'000;

}  // namespace

Term choose_skipped_term(Term term, bool is_skipped) {
  const uint64_t number = get_election_number(term);
  const auto clock_number = static_cast<uint64_t>(get_unix_microseconds() / kElectionIntervalMicroseconds);
  const uint64_t salt = get_environment().draw_random();
  if (clock_number > number && clock_number < kMaximumClockNumber) return make_term(clock_number, salt);
  // A peer whose clock is slightly ahead may have skipped just now.
  const bool is_recent = is_skipped && number - clock_number < kSkippedTermCount;
  return make_term(number + (is_recent ? 1 : kSkippedTermCount), salt);
}

FetchedEntries make_log_continuation(const ContinueLog& request, const Catalog& stored_catalog, Term term) {
  const auto [previous_term, lsn] = request.position;
  if (!request.catalog) {
    const CatalogChange change = StartTerm{term, stored_catalog.primary};
    std::string record;
    begin_log_record(record, std::span(&change, 1));
    finish_log_record(record, get_unix_microseconds());
    const Lsn end_lsn(lsn.value + record.size());
    return {.boundary = {term, end_lsn},
            .entries = {std::make_shared<LogEntry>(LogEntry{term, previous_term, lsn, end_lsn, std::move(record)})}};
  }
  // The catalog of a page server omits the labels.
  const auto catalog = std::make_shared<Catalog>(**request.catalog);
  catalog->omits_labels = false;
  catalog->last_expired_label = std::max(catalog->last_expired_label, stored_catalog.last_expired_label);
  // The log may end with publishes that were never committed.
  LoadsByLabel loads = request.labels.loads;
  for (const PublishedLoads* stored_loads : {&stored_catalog.published_loads, &stored_catalog.expiring_loads}) {
    for (const auto& entry : *stored_loads) {
      if (!request.labels.positions.contains(entry.second.publish_lsn) && entry.second.publish_lsn <= lsn)
        loads.insert(entry);
    }
  }
  for (const auto& [label, load] : loads) {
    PublishedLoads& target =
        load.identity && is_generated_label(label) ? catalog->expiring_loads : catalog->published_loads;
    target.insert(target.end(), {label, load});
  }
  // lsn may be inside an entry of a longer log. With the new term, that log lacks the position and is discarded whole.
  const LogPosition start{term, lsn};
  return {.boundary = start,
          .committed = start,
          .checkpoint = LogCheckpoint{.position = start, .catalog = catalog, .earlier_term_ends = {request.position}}};
}

}  // namespace sidedb
