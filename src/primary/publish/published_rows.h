// The rows of a small load. After its publish, the other sealed loads are checked against them as against a commit.
#pragma once

#include "page_client/page_client.h"

namespace sidedb {

// By table, as the load stores them.
using StagedRows = std::map<MapId, std::vector<PreviewRow>>;

struct PublishedRows {
  Lsn lsn;
  BeginLoad load;
  std::shared_ptr<const StagedRows> rows;  // null if they are unknown; the other loads must then repeat their checks
};

// Null if the load replaces its tables or is larger than a transaction should be, or no other open load needs its rows.
Task<Result<std::shared_ptr<const StagedRows>>> read_rows_for_other_loads(PageClient& pages, const Catalog& catalog,
                                                                          const OpenLoad& load);

}  // namespace sidedb
