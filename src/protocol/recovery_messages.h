// The RPCs with which an operator recovers the page servers after the log has lost commits.
#pragma once

#include "common/member.h"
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

// For a log node's bulk address, also while it recovers: the members at the end of its log, which may not be committed.
struct ReadStoredMembers {
  static constexpr std::string_view kMethod = "log.read_stored_members";
  static constexpr bool kIsForAnyCluster = true;
  using Response = Members;
};

}  // namespace sidedb
