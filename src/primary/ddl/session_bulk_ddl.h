// The implementation of BulkDdlService.
#pragma once

#include "primary/engine_state.h"
#include "sql/bulk_ddl.h"

namespace sidedb {

class SessionBulkDdl final : public BulkDdlService {
 public:
  // shared has a bulk_ddl_client. owner is the session's.
  SessionBulkDdl(SharedState& shared, LoopState& loop, LockOwnerPointer owner)
      : shared_(shared), loop_(loop), owner_(std::move(owner)) {}

  Task<Result<bool>> is_large_table(MapId table) override;
  bool has_loaders() const override;
  Task<Status> wait_for_writers(MapId table) override {
    return shared_.table_locks.wait_for_holders(*owner_, table, TableLockMode::kShare);
  }
  Result<StagingTablePointer> create_staging_table(ObjectId table, Table definition) override;
  // The session destroys this object when its transaction ends.
  void keep_until_transaction_ends(StagingTablePointer table) override { staging_tables_.push_back(std::move(table)); }
  Task<Status> drop_pending_index(MapId table, MapId index) override;
  bool is_being_dropped(MapId index) const override;
  Task<Status> copy_table(TableCopy copy) override;
  Task<Result<std::optional<std::string>>> find_duplicate_entry(MapId index, std::vector<KeyPartFormat> parts,
                                                                bool are_nulls_distinct,
                                                                std::string first_key) override;
  Task<Result<std::optional<TextRow>>> find_first_row(FindFirstRow request) override;

 private:
  // Returns the newest position, and leases all history from there on.
  Lsn retain_latest_lsn();
  // The newest position, once it is durable.
  Task<Result<Lsn>> wait_for_latest_lsn();

  SharedState& shared_;
  LoopState& loop_;
  LockOwnerPointer owner_;
  std::vector<StagingTablePointer> staging_tables_;
  std::pair<MapId, Lsn> last_small_table_;  // with its last publish
};

}  // namespace sidedb
