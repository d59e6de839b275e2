// Opens a load under its label, and keeps it open.
#pragma once

#include "bulk_load/driver/load_context.h"

namespace sidedb {

// Lists and checks the input, waits while another driver has the label open, and sets context's load and tables. If
// that driver's lease lapses, it takes the load over, with an earlier_checkpoint if its work may be reused.
// If the label has been published from the same input, it returns that result instead.
Task<Result<std::optional<LoadResult>>> open_load(LoadContext& context);

// These run until the load has ended.
Task<> renew_load_lease(std::shared_ptr<LoadContext> context);
// Keeps the cached catalog recent, and ends the load when the log shows that it was aborted.
Task<> watch_catalog(std::shared_ptr<LoadContext> context);

}  // namespace sidedb
