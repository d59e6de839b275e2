// Orders the keep-newer loads whose extracts have no log record between them. Their position is the same, but the next
// record is several bytes long, so the positions inside it can serve as their precedences.
#pragma once

#include "catalog/catalog.h"

namespace sidedb {

// The precedence of a keep-newer load that begins in catalog. It is at or after begin.since_lsn, and before the next
// record. If no position is left, the error is kInvalidParameterValue, or
// kInsufficientResources if the publish of an open load will make one usable.
Result<Lsn> choose_extract_precedence(const Catalog& catalog, const BeginLoad& begin);

// Adds the extract of load, which is being published, to the bounded Catalog::published_extracts.
void record_published_extract(Catalog& catalog, const OpenLoad& load);

}  // namespace sidedb
