// The RPC with which an operator recovers a page server after the log has lost commits.
#pragma once

#include "common/result.h"
#include "protocol/log_entry.h"

namespace sidedb {

// For `sidedb log accept-data-loss`: makes the server forget the commits after position, which is in its last term.
// The server restarts to do so, and success is kUnavailable. kObjectNotInPrerequisiteState if its files have them.
struct DiscardLostCommits {
  static constexpr std::string_view kMethod = "page.discard_lost_commits";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Ok;
  LogPosition position;
  bool is_dry_run = false;  // only checks the files
};

}  // namespace sidedb
