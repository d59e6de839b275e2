// The RPC with which `sidedb restore` has the primary create tables. See journal/backup-design.md.
#pragma once

#include "catalog/dependency.h"
#include "protocol/primary_messages.h"

namespace sidedb {

// The name of each staging table of a restore starts with it.
constexpr std::string_view kRestoreTablePrefix = "restore:";

// Does nothing if a staging table has the name of layout.
struct CreateRestoreTable {
  Table layout;
};

// Skips the ids that are not those of a restore's staging tables.
struct DropRestoreTables {
  std::vector<MapId> tables;
};

// Each of tables takes over the maps of a staging table. The cluster must be empty; see check_catalog_is_empty().
struct FinishFullRestore {
  std::vector<Table> tables;
  RestoreCatalog catalog;
};

// table takes over the maps of a staging table; sequences are those that it owns. kDuplicateTable if one of their names
// is taken, and kLoadAborted if the catalog has changed in a way that needs another plan.
struct FinishTableRestore {
  Table table;
  std::vector<Sequence> sequences;
  // That of the planned catalog. The ids of the new objects follow it, and are raised if others have taken them.
  uint32_t last_object_id = 0;
  bool has_literal_of_own_id = false;           // a stored expression has such an id, which thus cannot be raised
  std::map<uint32_t, Dependency> dependencies;  // of table on existing objects, by OID
};

// Each sequence hands out only values beyond the one that is given for it.
struct AdvanceSequences {
  std::map<SequenceId, int64_t> last_values;
};

struct ProposeRestoreStep {
  static constexpr std::string_view kMethod = "primary.propose_restore_step";
  using Response = ProposalResult;
  std::variant<CreateRestoreTable, DropRestoreTables, FinishFullRestore, FinishTableRestore, AdvanceSequences> step;
};

}  // namespace sidedb
