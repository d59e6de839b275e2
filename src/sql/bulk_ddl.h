// The work on large tables that DDL leaves to loaders, page servers and scan workers. It sees only committed rows.
#pragma once

#include "catalog/table_copy.h"
#include "protocol/scan_messages.h"
#include "runtime/task.h"
#include "types/key_encoding.h"

namespace sidedb {

// After its last copy is destroyed, the table is dropped, unless a committed PutTable has taken over its maps.
using StagingTablePointer = std::shared_ptr<const Table>;

// Part of an EngineSession, whose interrupts end its calls. The transaction must have a snapshot, which keeps the
// history that the other nodes read.
class BulkDdlService {
 public:
  virtual ~BulkDdlService() = default;

  // Whether the committed rows are too many to be processed on the primary.
  virtual Task<Result<bool>> is_large_table(MapId table) = 0;
  virtual bool has_loaders() const = 0;
  // Waits for the end of the transactions that have started to write to table, and delays none.
  virtual Task<Status> wait_for_writers(MapId table) = 0;

  // Commits a staging table with new, empty maps for table at once, outside the transaction. The schema is locked.
  virtual Result<StagingTablePointer> create_staging_table(ObjectId table, Table definition) = 0;
  virtual void keep_until_transaction_ends(StagingTablePointer table) = 0;
  // Drops an index that a commit has just made pending, after the transactions that use table now have ended. If the
  // wait for them fails, it returns that error and continues in the background.
  virtual Task<Status> drop_pending_index(MapId table, MapId index) = 0;
  // Whether a pending index was passed to drop_pending_index(). Otherwise it is being built.
  virtual bool is_being_dropped(MapId index) const = 0;
  // Fills copy.target from a position after the call. Later writes to its maps take precedence.
  virtual Task<Status> copy_table(TableCopy copy) = 0;

  // The key of the first entry from first_key on whose parts equal those of its predecessor. Either may be stale.
  virtual Task<Result<std::optional<std::string>>> find_duplicate_entry(MapId index, std::vector<KeyPartFormat> parts,
                                                                        bool are_nulls_distinct,
                                                                        std::string first_key) = 0;
  // Runs request on a scan worker, after setting its position to the newest one.
  virtual Task<Result<std::optional<TextRow>>> find_first_row(FindFirstRow request) = 0;
};

}  // namespace sidedb
