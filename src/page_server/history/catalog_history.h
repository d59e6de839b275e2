// The catalog at every log position from the history horizon on.
#pragma once

#include <string>
#include <vector>

#include "catalog/catalog_update.h"
#include "common/lsn_set.h"
#include "protocol/log_entry.h"

namespace sidedb {

// Positions whose catalogs were discarded, and the catalog at their end.
struct CatalogHistoryGap {
  LsnRange positions;
  CatalogPointer next_catalog = std::make_shared<Catalog>();
};

// The stored form: successive catalogs share most of their contents, so only the first is stored whole.
struct StoredCatalogHistory {
  Lsn begin_lsn;
  CatalogPointer first_catalog = std::make_shared<Catalog>();
  std::vector<std::pair<Lsn, std::string>> changes;  // serialized, by record
  std::vector<CatalogHistoryGap> gaps;               // ascending
};

// Not thread-safe.
class CatalogHistory {
 public:
  // catalog is the one in effect at begin_lsn.
  CatalogHistory(Lsn begin_lsn, const CatalogPointer& catalog);
  static Result<CatalogHistory> restore(const StoredCatalogHistory& stored);
  StoredCatalogHistory make_stored_history() const;

  // Applies the serialized changes of the record at record_lsn, which follows all earlier ones.
  Status append_changes(Lsn record_lsn, std::string changes);
  // Drops the catalogs that only positions before lsn need.
  void discard_before(Lsn lsn);
  // Drops the catalogs that only positions need, if they are many. Otherwise a retention hold would keep every later
  // change in each checkpoint.
  void discard_range(LsnRange positions);
  // earlier has the changes up to get_begin_lsn(), and no later one. It may end with a gap around that position.
  void prepend_history(CatalogHistory earlier);

  Lsn get_begin_lsn() const { return versions_.begin()->first; }
  const CatalogPointer& get_latest_catalog() const { return versions_.rbegin()->second.catalog; }
  // The positions at which the StartTerm records of the history begin, ascending.
  std::vector<LogPosition> list_term_ends() const;
  // From the catalog whose own LSN is known_lsn to the one at lsn. kSnapshotTooOld if lsn was discarded.
  Result<CatalogUpdate> make_update(Lsn known_lsn, Lsn lsn) const;

 private:
  struct Version {
    CatalogPointer catalog;  // null in most versions between the first and the last, to save memory
    std::string changes;
    Lsn gap_begin;  // if set, the versions from there up to this one were discarded, and catalog is not null
  };
  using VersionIterator = std::map<Lsn, Version>::const_iterator;

  // Applies the changes since the nearest earlier version that has its catalog.
  static CatalogPointer compute_catalog(VersionIterator version);

  std::map<Lsn, Version> versions_;  // by the first position at which each is in effect; never empty
  uint64_t appended_count_ = 0;
};

}  // namespace sidedb
