// Lets a node without a transaction engine run the plans that read only system relations.
#pragma once

#include "sql/engine.h"

namespace sidedb {

// An engine that has only catalog. Whatever needs a table, a sequence, a lock or the log is kFeatureNotSupported.
std::unique_ptr<EngineSession> create_catalog_engine(CatalogPointer catalog, Lsn current_lsn);

}  // namespace sidedb
