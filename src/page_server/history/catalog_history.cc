#include "page_server/history/catalog_history.h"

#include "catalog/log_record.h"

namespace sidedb {
namespace {

constexpr uint64_t kVersionsPerCatalog = 128;
// The memory of a version beside its changes, and its share of a catalog.
constexpr uint64_t kVersionOverheadBytes = 256;

}  // namespace

void StoredCatalogHistory::remove_changes_after(Lsn lsn) {
  std::erase_if(changes, [&](const auto& record) { return record.first > lsn; });
  std::erase_if(gaps, [&](const CatalogHistoryGap& gap) { return gap.positions.begin > lsn; });
}

CatalogHistory::CatalogHistory(Lsn begin_lsn, const CatalogPointer& catalog) {
  versions_[begin_lsn].catalog = omit_labels(catalog);
}

Result<CatalogHistory> CatalogHistory::restore(const StoredCatalogHistory& stored) {
  CatalogHistory history(stored.begin_lsn, stored.first_catalog);
  history.files_ = stored.files;
  history.earlier_term_ends_ = stored.term_ends;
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
  StoredCatalogHistory stored = make_stored_history(Lsn::get_maximum());
  stored.files = files_;
  stored.term_ends = earlier_term_ends_;
  return stored;
}

StoredCatalogHistory CatalogHistory::make_stored_history(Lsn end_lsn) const {
  StoredCatalogHistory stored{versions_.begin()->first, versions_.begin()->second.catalog};
  for (auto version = std::next(versions_.begin()); version != versions_.end(); ++version) {
    if ((version->second.gap_begin ? version->second.gap_begin : version->first) > end_lsn) break;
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
  release_memory_before(lsn);
  discard_files([&](const CatalogHistoryFile& file) { return file.positions.end <= lsn; });
  std::erase_if(earlier_term_ends_, [&](const LogPosition& end) { return end.lsn < lsn; });
}

std::optional<Lsn> CatalogHistory::find_part_end(Lsn limit_lsn, uint64_t minimum_bytes, uint64_t target_bytes) const {
  uint64_t size_bytes = 0;
  Lsn end_lsn;
  for (auto version = std::next(versions_.begin());
       version != versions_.end() && version->first <= limit_lsn && size_bytes < target_bytes; ++version) {
    size_bytes += version->second.gap_begin ? minimum_bytes : kVersionOverheadBytes + version->second.changes.size();
    end_lsn = version->first;
  }
  return size_bytes >= minimum_bytes ? std::optional(end_lsn) : std::nullopt;
}

void CatalogHistory::release_memory_before(Lsn lsn) {
  if (lsn < get_begin_lsn()) return;
  const auto first = std::prev(versions_.upper_bound(lsn));
  earlier_term_ends_ = list_term_ends(std::next(first));
  first->second.catalog = compute_catalog(first);
  versions_.erase(versions_.begin(), first);
}

void CatalogHistory::add_file(const CatalogHistoryFile& file) {
  const auto get_begin = [](const CatalogHistoryFile& other) { return other.positions.begin; };
  files_.insert(std::ranges::upper_bound(files_, get_begin(file), {}, get_begin), file);
}

std::vector<LogPosition> CatalogHistory::list_term_ends(VersionIterator end) const {
  std::vector<LogPosition> term_ends = earlier_term_ends_;
  Term term = versions_.begin()->second.catalog->term;
  // This spares the parsing of the changes.
  if (term == get_latest_catalog()->term) return term_ends;
  for (auto version = std::next(versions_.begin()); version != end; ++version) {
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
