// The start of the term with which a log continues after an operator has accepted a loss of commits.
#pragma once

#include "protocol/log_messages.h"
#include "protocol/recovery_messages.h"

namespace sidedb {

// A term that is later than term, and than those of absent log nodes. is_skipped means that term is such a result
// itself, and that no election has followed it.
Term choose_skipped_term(Term term, bool is_skipped);

// What a peer would send that had continued the log in term as request asks: a StartTerm record, or a checkpoint.
// stored_catalog is the catalog at the end of the local log.
FetchedEntries make_log_continuation(const ContinueLog& request, const Catalog& stored_catalog, Term term);

}  // namespace sidedb
