// Applies the bulk budget to a statement that computes on an event loop, whose thread must not sleep.
#pragma once

#include "runtime/bulk_pacing.h"
#include "runtime/computation.h"

namespace sidedb {

// Belongs to the statement's coroutine. All time outside its pauses and end_wait() counts as running time.
class StatementPacer {
 public:
  // budget is null if bulk work is not paced. Both outlive the pacer.
  StatementPacer(BulkClassState* budget, const ComputationControl& control) : budget_(budget), control_(control) {}

  // Pauses until it has the tokens for its CPU time, or until the statement is interrupted.
  Task<> pace_statement() {
    if (budget_ == nullptr) co_return;
    co_await pace_bulk_coroutine(*budget_, get_monotonic_time() - slice_start_time_,
                                 [this] { return !control_.check_status(); });
    end_wait();
  }

  // Also lets the loop's other sessions run.
  Task<> yield_statement() {
    co_await pace_statement();
    co_await yield_to_foreground();
    end_wait();
  }

  // The time since pace_statement() was no running time.
  void end_wait() { slice_start_time_ = get_monotonic_time(); }

 private:
  BulkClassState* budget_;
  const ComputationControl& control_;
  TimePoint slice_start_time_ = get_monotonic_time();
};

}  // namespace sidedb
