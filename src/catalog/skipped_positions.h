// The positions that no record has, because SkipPositions has passed them. See journal/bug-reused-positions.md.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// More positions than a log writes in the 48 hours for which an extract can be loaded. They depend on random_value, so
// that two copies of one log continue at different positions.
uint64_t choose_skipped_count(uint64_t random_value);

// The positions that the record of changes has beyond its bytes.
uint64_t count_skipped_positions(std::span<const CatalogChange> changes);

Status apply_position_skip(Catalog& catalog, const SkipPositions& change);

// The bytes of the records between two positions; zero unless begin precedes end.
uint64_t count_log_bytes(const Catalog& catalog, Lsn begin, Lsn end);

// The end of the skip that contains lsn, or else lsn.
Lsn pass_skipped_positions(const Catalog& catalog, Lsn lsn);

}  // namespace sidedb
