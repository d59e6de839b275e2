// The LoadCorrectors of the running large writes.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "common/ids.h"
#include "runtime/future.h"

namespace sidedb {

class LoadCorrector;
class RowRecheck;
struct LoopState;
struct SharedState;

// Thread-safe. It does not keep a corrector alive.
class LoadCorrectors {
 public:
  // Call it on the maintenance loop, before any other method.
  void set_maintenance_loop(LoopState& loop);
  // The result's snapshot is the newest one.
  std::shared_ptr<LoadCorrector> create_corrector(SharedState& shared, std::unique_ptr<RowRecheck> recheck);
  // Call it before a load with this label begins.
  void set_label(const std::shared_ptr<LoadCorrector>& corrector, std::string label);
  // Null if the statement has ended, or ran on another primary.
  std::shared_ptr<LoadCorrector> find_corrector(std::string_view label) const;
  // LoadCorrector::count_excluded_rows() for a caller on another loop.
  Task<Status> count_excluded_rows(std::shared_ptr<LoadCorrector> corrector, std::string label) const;
  // On the maintenance loop. Returns the position after which commits are still needed.
  Lsn collect_commits();

 private:
  EventLoop* event_loop_ = nullptr;
  LoopState* loop_state_ = nullptr;
  mutable std::mutex mutex_;
  std::map<std::weak_ptr<LoadCorrector>, std::string, std::owner_less<>> labels_;
};

}  // namespace sidedb
