// The catalog at every recent log position, and the list of the files with earlier ones (see catalog_files.h).
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "catalog/catalog_update.h"
#include "common/lsn_set.h"
#include "protocol/log_entry.h"

namespace sidedb {

// Positions whose catalogs an earlier release has discarded, and the catalog at their end.
struct CatalogHistoryGap {
  LsnRange positions;
  CatalogPointer next_catalog = std::make_shared<Catalog>();
};

// A file with a StoredCatalogHistory that covers positions.
struct CatalogHistoryFile {
  LsnRange positions;
  uint64_t checksum = 0;  // of the payload; it names the file
  uint64_t size_bytes = 0;
};

// The stored form: successive catalogs share most of their contents, so only the first is stored whole.
struct StoredCatalogHistory {
  Lsn begin_lsn;
  CatalogPointer first_catalog = std::make_shared<Catalog>();
  std::vector<std::pair<Lsn, std::string>> changes;  // serialized, by record
  std::vector<CatalogHistoryGap> gaps;               // ascending
  // Only a checkpoint has these two. They describe the history before begin_lsn.
  std::vector<CatalogHistoryFile> files;
  std::vector<LogPosition> term_ends;

  void remove_changes_after(Lsn lsn);
};

struct CatalogHistoryPart {
  LsnRange positions;
  StoredCatalogHistory history;  // it may cover other positions too
};

// Not thread-safe.
class CatalogHistory {
 public:
  // catalog is the one in effect at begin_lsn.
  CatalogHistory(Lsn begin_lsn, const CatalogPointer& catalog);
  static Result<CatalogHistory> restore(const StoredCatalogHistory& stored);
  StoredCatalogHistory make_stored_history() const;
  // The catalogs in memory up to end_lsn, without the files.
  StoredCatalogHistory make_stored_history(Lsn end_lsn) const;

  // Applies the serialized changes of the record at record_lsn, which follows all earlier ones.
  Status append_changes(Lsn record_lsn, std::string changes);
  // Drops the catalogs that only positions before lsn need.
  void discard_before(Lsn lsn);

  // The last record up to limit_lsn, or the first at which the changes in memory reach target_bytes. nullopt if those
  // up to limit_lsn take less than minimum_bytes.
  std::optional<Lsn> find_part_end(Lsn limit_lsn, uint64_t minimum_bytes, uint64_t target_bytes) const;
  // Drops the catalogs in memory that only positions before lsn need. It keeps the ends of their terms.
  void release_memory_before(Lsn lsn);
  // Ascending and disjoint, and all before get_begin_lsn().
  const std::vector<CatalogHistoryFile>& get_files() const { return files_; }
  void add_file(const CatalogHistoryFile& file);
  void discard_files(absl::FunctionRef<bool(const CatalogHistoryFile&)> is_discarded) {
    std::erase_if(files_, is_discarded);
  }

  // Of the catalogs in memory.
  Lsn get_begin_lsn() const { return versions_.begin()->first; }
  const CatalogPointer& get_latest_catalog() const { return versions_.rbegin()->second.catalog; }
  // The positions at which the StartTerm records of the history begin, ascending.
  std::vector<LogPosition> list_term_ends() const { return list_term_ends(versions_.end()); }
  // From the catalog whose own LSN is known_lsn to the one at lsn. kSnapshotTooOld if lsn is not in memory.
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

  // As list_term_ends(), for the records before end.
  std::vector<LogPosition> list_term_ends(VersionIterator end) const;

  std::vector<CatalogHistoryFile> files_;
  std::vector<LogPosition> earlier_term_ends_;  // of the records that release_memory_before() has dropped
  std::map<Lsn, Version> versions_;             // by the first position at which each is in effect; never empty
  uint64_t appended_count_ = 0;
};

}  // namespace sidedb
