#include "page_server/history/catalog_history.h"

#include "catalog/log_record.h"

namespace sidedb {
namespace {

constexpr uint64_t kVersionsPerCatalog = 128;
// A gap costs a whole stored catalog.
constexpr ptrdiff_t kMinimumVersionsPerGap = 1024;

}  // namespace

CatalogHistory::CatalogHistory(Lsn begin_lsn, const CatalogPointer& catalog) {
  versions_[begin_lsn].catalog = omit_labels(catalog);
}

Result<CatalogHistory> CatalogHistory::restore(const StoredCatalogHistory& stored) {
  CatalogHistory history(stored.begin_lsn, stored.first_catalog);
  auto gap = stored.gaps.begin();
  const auto append_gaps_before = [&](Lsn lsn) {
    for (; gap != stored.gaps.end() && gap->positions.end < lsn; ++gap) {
      history.versions_[gap->positions.end] = {gap->next_catalog, {}, gap->positions.begin};
    }
  };
  for (const auto& [record_lsn, changes] : stored.changes) {
    append_gaps_before(record_lsn);
    SIDEDB_TRY(history.append_changes(record_lsn, changes));
  }
  append_gaps_before(Lsn::get_maximum());
  return history;
}

StoredCatalogHistory CatalogHistory::make_stored_history() const {
  StoredCatalogHistory stored{versions_.begin()->first, versions_.begin()->second.catalog};
  for (auto version = std::next(versions_.begin()); version != versions_.end(); ++version) {
    if (version->second.gap_begin) {
      stored.gaps.push_back({{version->second.gap_begin, version->first}, version->second.catalog});
    } else {
      stored.changes.emplace_back(version->first, version->second.changes);
    }
  }
  return stored;
}

Status CatalogHistory::append_changes(Lsn record_lsn, std::string changes) {
  SIDEDB_ASSIGN(const std::vector<CatalogChange> parsed_changes, parse_catalog_changes(changes));
  SIDEDB_ASSIGN(CatalogPointer catalog, get_latest_catalog()->apply(parsed_changes, record_lsn));
  Version& last = versions_.rbegin()->second;
  if (++appended_count_ % kVersionsPerCatalog != 0 && versions_.size() > 1 && !last.gap_begin) last.catalog.reset();
  versions_[record_lsn] = {std::move(catalog), std::move(changes)};
  return Ok{};
}

CatalogPointer CatalogHistory::compute_catalog(VersionIterator version) {
  auto base = version;
  while (!base->second.catalog) --base;
  CatalogPointer catalog = base->second.catalog;
  // append_changes() has applied each of these changes before.
  while (base++ != version) catalog = *catalog->apply(*parse_catalog_changes(base->second.changes), base->first);
  return catalog;
}

void CatalogHistory::discard_before(Lsn lsn) {
  if (lsn < get_begin_lsn()) return;
  const auto first = std::prev(versions_.upper_bound(lsn));
  first->second.catalog = compute_catalog(first);
  versions_.erase(versions_.begin(), first);
}

void CatalogHistory::discard_range(LsnRange positions) {
  const auto first = versions_.lower_bound(std::max(positions.begin, Lsn(get_begin_lsn().value + 1)));
  if (first == versions_.end() || first->first >= positions.end) return;
  const auto kept = std::prev(versions_.upper_bound(positions.end));
  if (std::distance(first, kept) < kMinimumVersionsPerGap) return;
  kept->second = {compute_catalog(kept), {}, first->second.gap_begin ? first->second.gap_begin : first->first};
  versions_.erase(first, kept);
}

void CatalogHistory::prepend_history(CatalogHistory earlier) {
  if (const auto last = std::prev(earlier.versions_.end()); last->first > get_begin_lsn()) {
    versions_.begin()->second.gap_begin = last->second.gap_begin;
    earlier.versions_.erase(last);
  } else {
    versions_.erase(versions_.begin());  // the last of earlier is the same catalog
  }
  versions_.merge(earlier.versions_);
}

std::vector<LogPosition> CatalogHistory::list_term_ends() const {
  std::vector<LogPosition> term_ends;
  Term term = versions_.begin()->second.catalog->term;
  for (auto version = std::next(versions_.begin()); version != versions_.end(); ++version) {
    if (version->second.gap_begin) {
      term_ends.clear();  // callers rely on consecutive terms
      term = version->second.catalog->term;
      continue;
    }
    const std::vector<CatalogChange> changes = *parse_catalog_changes(version->second.changes);
    const auto* start = std::get_if<StartTerm>(&changes.front());
    if (start == nullptr) continue;
    const Lsn end_lsn = find_term_begin(*start, version->first, version->second.changes);
    term_ends.push_back({std::exchange(term, start->term), end_lsn});
  }
  return term_ends;
}

Result<CatalogUpdate> CatalogHistory::make_update(Lsn known_lsn, Lsn lsn) const {
  const auto next_version = versions_.upper_bound(lsn);
  if (next_version == versions_.begin() ||
      (next_version != versions_.end() && next_version->second.gap_begin && next_version->second.gap_begin <= lsn)) {
    return make_error(ErrorCode::kSnapshotTooOld, "the catalog at LSN {} was collected; history begins at LSN {}", lsn,
                      next_version->first);
  }
  const auto get_catalog_lsn = [](VersionIterator version) {
    return version->second.catalog ? version->second.catalog->lsn : version->first;
  };
  auto version = versions_.lower_bound(known_lsn);
  if (!known_lsn || known_lsn > get_catalog_lsn(std::prev(next_version)) || get_catalog_lsn(version) != known_lsn) {
    return CatalogUpdate{compute_catalog(std::prev(next_version))};
  }
  CatalogUpdate update;
  while (++version != next_version) {
    if (version->second.gap_begin) return CatalogUpdate{compute_catalog(std::prev(next_version))};
    update.changes.emplace_back(version->first, version->second.changes);
  }
  return update;
}

}  // namespace sidedb
