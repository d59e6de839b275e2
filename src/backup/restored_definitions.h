// The definitions that a restore installs, as functions of the archived catalog.
#pragma once

#include "catalog/name_resolution.h"
#include "protocol/restore_messages.h"

namespace sidedb {

// staging_tables has the staging table of each table of source, by its id there.
FinishFullRestore plan_full_restore(const Catalog& source,
                                    const std::map<MapId, std::shared_ptr<const Table>>& staging_tables);

// A table of source as a new table of target, still with its archived ids. It has no foreign keys or triggers. Under
// another name it also has no sequences, and its indexes are named after it.
FinishTableRestore plan_table_restore(const Catalog& source, Table table, const Catalog& target,
                                      const QualifiedName& name);

// Fails unless the rows of archived can replace those of current.
Status check_columns_match(const Table& archived, const Table& current);

}  // namespace sidedb
