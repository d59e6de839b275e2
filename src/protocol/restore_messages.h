// The RPC with which `sidedb restore` has the primary create tables. See journal/backup-design.md.
#pragma once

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

// table takes over the maps of a staging table. It and its objects get new ids; sequences are those that it owns.
// kDuplicateTable if one of their names is taken.
struct FinishTableRestore {
  Table table;
  std::vector<Sequence> sequences;
};

struct ProposeRestoreStep {
  static constexpr std::string_view kMethod = "primary.propose_restore_step";
  using Response = ProposalResult;
  std::variant<CreateRestoreTable, DropRestoreTables, FinishFullRestore, FinishTableRestore> step;
};

}  // namespace sidedb
