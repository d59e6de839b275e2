// Moves the old part of the catalog history to immutable files, and reads it there. So the schema changes that a hold
// or a snapshot keeps take neither memory nor room in each checkpoint. See journal/catalog-history-files.md.
#pragma once

#include "page_server/persistence/data_directory.h"
#include "page_server/replicas/replica_store.h"

namespace sidedb {

// Belongs to the apply loop.
class CatalogFiles {
 public:
  // Files are read and written on pool.
  CatalogFiles(ReplicaStore& store, DataDirectory& directory, Executor& pool)
      : store_(store), directory_(directory), pool_(pool) {}

  // Writes the old catalogs, and removes the files that the history no longer lists. It calls request_checkpoint after
  // it has shortened the history in memory. Never returns.
  Task<> maintain_files(std::function<void()> request_checkpoint);

  // Reads all files every scrub_interval_ms. Never returns.
  Task<> scrub_files();

  // As CatalogHistory::make_update(), also for the positions in files.
  Task<Result<CatalogUpdate>> read_update(Lsn known_lsn, Lsn lsn);
  // The history of the last of positions that the server has. kWrongServer if it has none.
  Task<Result<CatalogHistoryPart>> read_last_part(LsnSet positions);
  // Adds a part that precedes the history in memory and overlaps no file. kPreconditionFailed if the begin of that
  // history changes meanwhile.
  Task<Status> write_part(CatalogHistoryPart part);

 private:
  std::string get_path(uint64_t checksum) const;
  // Forgets a missing or corrupt file, so that its positions are copied from a peer.
  Task<Result<StoredCatalogHistory>> read_file(CatalogHistoryFile file);
  // Returns false if too few changes are old enough.
  Task<Result<bool>> move_oldest_part();
  // Also forgets the files that are missing.
  Task<Status> remove_unused_files();

  ReplicaStore& store_;
  DataDirectory& directory_;
  Executor& pool_;
  Semaphore directory_mutex_{1};
  uint64_t catalog_bytes_ = 0;                           // of the first catalog of the last file written
  std::optional<std::set<uint64_t>> present_checksums_;  // of the files on disk; nullopt if there may be others
};

}  // namespace sidedb
