// Orders the keep-newer loads whose extracts have no log record between them. Their position is the same, but the next
// record is several bytes long, so the positions inside it can serve as their precedences.
#pragma once

#include "catalog/catalog.h"
#include "common/error_reason.h"

namespace sidedb {

// BeginLoad::since_unix_microseconds of an extract that is given as an LSN: it follows the timestamps of its position.
constexpr int64_t kTimeOfLsnExtract = INT64_MAX;
// With kInsufficientResources: the begin succeeds once another open load has ended.
constexpr ErrorReason kExtractIsUnordered{"choose_extract_precedence"};

// The precedence of a keep-newer load that begins in catalog. It is at or after begin.since_lsn, and before the next
// record. If no position is left, it shares one, but not with an open load: that is kExtractIsUnordered.
Result<Lsn> choose_extract_precedence(const Catalog& catalog, const BeginLoad& begin);

// The closed range of the precedences of the extracts of table that load is not ordered with, or nullopt if there is no
// such extract. load must have none of their keys.
std::optional<std::pair<Lsn, Lsn>> find_unordered_precedence(const Catalog& catalog, const OpenLoad& load, MapId table);

// The greatest precedence of a load whose --since has the position extract_lsn.
Lsn get_last_explicit_precedence(Lsn extract_lsn);

// Adds the extract of load, which is being published, to Catalog::published_extracts, and evicts the lowest positions.
void record_published_extract(Catalog& catalog, const OpenLoad& load);

}  // namespace sidedb
