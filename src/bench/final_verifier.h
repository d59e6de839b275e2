// The check at the end of the night: every row of the three tables and all six queries, against values computed from
// the generator and the client's history.
//
// The history leaves three things open, and the database may choose: whether a transaction whose connection broke
// committed, the order of amendments that overlapped each other or a publish, and the ids, times and UUIDs of created
// shipments. The verifier reads those choices, checks that each is possible, and derives everything else itself.
#pragma once

#include "bench/scan_checker.h"
#include "bench/task_dispatcher.h"

namespace sidedb {

// publishes has one window per refresh. Differences are added to night.wrong_answers; an error means that a query
// failed. Returns the expected number of shipments.
Result<uint64_t> verify_final_state(NightState& night, const ScanChecker& checker, TaskDispatcher& dispatcher,
                                    const TransactionHistory& history, const std::vector<PublishWindow>& publishes,
                                    const std::string& scan_url);

}  // namespace sidedb
