// Runs the unfinished items of one stage whose inputs are complete, and replaces the fragments of failed or slow
// workers.
#pragma once

#include "scan/fragments/stage_progress.h"

namespace sidedb {

// What the stages of one query share. Belongs to the loop of its services.
struct QueryProgress {
  QueryProgress(const FragmentServices& fragment_services, SnapshotPointer query_snapshot)
      : services(fragment_services), snapshot(std::move(query_snapshot)), workers(services, snapshot) {}

  const FragmentServices services;
  const SnapshotPointer snapshot;
  QueryWorkers workers;
  std::deque<StageProgress> stages;
  bool is_canceled = false;
};

// Does the first item_count items. It also returns Ok, with unfinished items, once an output of an input is lost. The
// caller holds stage.scheduling.
Task<Status> run_stage_items(std::shared_ptr<QueryProgress> query, StageProgress& stage, size_t item_count);

}  // namespace sidedb
