// The RPCs behind pg_stat_activity and pg_locks. The primary and the scan workers serve them on their RPC address.
#pragma once

#include <optional>
#include <vector>

#include "catalog/access_control.h"

namespace sidedb {

// A row of pg_locks.
struct LockActivity {
  std::string type;
  std::string mode;
  bool is_granted = true;
  uint32_t relation_oid = 0;
  uint64_t advisory_key = 0;
  uint32_t advisory_key_parts = 0;  // 1 for a bigint, 2 for two integers
};

// Times are timestamptz values.
struct SessionActivity {
  uint32_t process_id = 0;
  NodeName node;  // set by the receiver
  RoleId role;
  std::string database;
  std::string application_name;
  int64_t session_start = 0;
  std::optional<int64_t> transaction_start;
  std::optional<int64_t> query_start;
  int64_t state_change = 0;
  std::string state;
  std::string query;
  std::vector<LockActivity> locks;  // an awaited one is the last
  std::vector<uint32_t> blocking_process_ids;
};

struct ListSessions {
  static constexpr std::string_view kMethod = "session.list_sessions";
  static constexpr bool kHasLargeResponse = true;
  using Response = std::vector<SessionActivity>;
};

// For a gateway. After a change of the primary, its sessions are on no node until it has resumed them. It does that at
// once for all of them, and answers when the primary has them.
struct ResumeSessions {
  static constexpr std::string_view kMethod = "session.resume_sessions";
  using Response = Ok;
};

// Of a node's sessions, those that are starting included.
struct SessionCounts {
  uint64_t role_count = 0;
  uint64_t database_count = 0;
};

struct CountSessions {
  static constexpr std::string_view kMethod = "session.count_sessions";
  using Response = SessionCounts;
  RoleId role;
  ObjectId database;
};

// Cancels the session's statement, or ends the session. The response is false if there is no such session.
struct SignalSession {
  static constexpr std::string_view kMethod = "session.signal_session";
  using Response = bool;
  uint32_t process_id = 0;
  int64_t session_start = 0;  // process ids are reused
  bool terminates = false;
};

}  // namespace sidedb
